# Separate clients on one slow uplink cancel healthy uploads

**Found** by a model tester of the clients' and the importer's fixes. 100 Python clients each committed 100 kB over a shared 2 Mbit/s link with `timeout=60`. All calls failed after 60 s, with 89 and 90 rows stored in two runs. With release `4e462dd` all succeeded in 42 s, so this is a regression.

**Cause**, from reading the code. `InFlightUploads` is per client in all three SDKs, so the reply timeout omits the uploads of other clients. Only Python was run.

**Not fixed.** Untried proposal: a process-wide counter would cover threads, but not processes.

**Test.** None yet. The reproduction depends on bandwidth and wall-clock timeouts, and takes over a minute.
