"""A black-box check of Lantern's promises: `python3 -m tests.audit --help`.

It uses only the `lantern` executable and the HTTP API, and shares no code with the Rust checker.
"""
