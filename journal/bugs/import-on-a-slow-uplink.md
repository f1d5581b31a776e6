# An import made no progress on a slow uplink

A model tester of deployments imported 32 MB over 10 Mbit/s. Each of three runs timed out, with 1 of 8,000 rows stored. The import started
up to 64 commits of 1 MiB at once, which shared the link and all missed their timeout of 15 s.

The bytes in flight now have a window. It starts at two commits, doubles in each round trip while commits take less than a quarter of the
timeout, and shrinks while they take longer. A commit that a resumed import only looks up leaves it alone. By calculation, this costs five
round trips before 64 commits are in flight, and the default timeout is enough for 1.2 Mbit/s.

Tests: `test_import_sends_two_commits_before_it_knows_the_latency_of_the_link` and `window_fills_the_link_within_the_timeout`.
