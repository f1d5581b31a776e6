# Read whole objects in ranges of 1 MiB

**Problem.** `restore` and `verify` timed out on objects of 16 MiB at 16 Mbit/s or less. The scheduler presumes an overdue transfer lost and starts further ones beside it, so several shared the link and none ended within the timeout of 30 s.

**Options.** `Bucket::get_with_size` now reads ranges, each with its own timeout. The table has the simulated seconds of `restore` / `verify` for three tenants with 123 MB, at the standard latencies, from one deterministic run each. A dash is a timeout.

| Range, and ranges at once for each object | 2 Mbit/s | 4 | 10 | 16 | 100 | 1,000 | 5,000 |
|---|---|---|---|---|---|---|---|
| The link's limit | 494 | 247 | 99 | 62 | 9.9 | 1.0 | 0.2 |
| The whole object, as before | – / – | – / – | – / – | 63 / – | 12.4 / 12.5 | 2.0 / 2.6 | 1.3 / 1.6 |
| 4 MiB, 4 | – / – | – / – | 101 / – | 65 / 65 | 13.3 / 13.7 | 1.7 / 1.9 | 1.0 / 1.5 |
| 1 MiB, 1 | 502 / – | 255 / 255 | 107 / 107 | 70 / 70 | 12.8 / 12.2 | 2.1 / 2.1 | 1.6 / 1.9 |
| **1 MiB, 4** | – / – | 255 / – | 106 / 107 | 70 / 70 | 11.5 / 11.7 | 1.5 / 1.9 | 0.9 / 1.2 |
| 1 MiB, 16 | – / – | – / – | 106 / 107 | 70 / 70 | 12.8 / 11.4 | 1.4 / 1.9 | 0.9 / 1.2 |

**Choice.** Four ranges of 1 MiB. One at a time reaches slower links, but is slower than before on fast ones, where a node's `copy` uses the same read. The cost is 16 GETs in place of one.

**Still open.** Ranges do not remove the cause, so links of 4 Mbit/s still fail. Uploads have the same cause and cannot be split without multipart uploads: at 10 Mbit/s towards the target,
a `restore` of 41 MB times out, and a `backup` succeeds after sending 166 MB. `restore_uploads_full_size_objects_over_a_link_of_10_megabits` is an expected failure. The fix belongs in the scheduler.

## Test changes

`restore_of_full_size_objects_succeeds_over_a_link_of_10_megabits` was an expected failure, and passes unchanged. It moved to `slow_links.rs` with the other test of a slow link.
