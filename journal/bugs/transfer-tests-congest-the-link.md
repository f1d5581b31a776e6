# Transfer tests congested a slow link

**Found by** `blind_write_passes_a_tail_that_a_congested_link_left_unpacked`, after several fixes were combined.

**Symptom.** With commits of 80 kB/s on a link of 100 kB/s, some got 504 on 22 of 60 seeds. Before those fixes, that was 10 of 200.

**Cause.** A segment that is pending for 0.5 s starts a test transfer of its size, which has the log's priority and was hedged as early as a small request.
In one run, attempts with that priority asked for 5 MB, half of it in hedges, beside 4 MB of segments. Each slow segment also read the
[end record](../end-record.md) by itself.

**Fix.** A test's hedge waits for its transfer time on the slowest link. Uploads share the reads of the end record, one at a time.

| Variant | Seeds with a failed commit |
|---|---|
| Shared reads alone | 30 of 100 |
| And later hedges (chosen) | 1 of 136 |
| Shared reads, and tests only after 1, 1.5 or 2 s on a congested link | 20, 38 and 70 of 100 |
| All three, with those delays | 3, 13 and 15 of 100 |

Later tests were the first guess. They caused takeovers of the congested node.

**Still open.** `congested_link_fails_no_commit_with_any_seed` remains an expected failure. Of seeds 1 to 400, one has a 504 and one a takeover of 10.2 s, on a link of 0.8 Mbit/s.
In the first, tests and resent segments fill the link for 15 s, and at 80% load the backlog does not drain in time.

**A failed attempt.** The age of a pending upload was reduced by a multiple of the last large upload's latency, at most 2 s, so that a link which is merely slow starts no test and
counts no stall. With factors of 1, 2 and 4, there were 17, 13 and 11 failing seeds instead of 2. So the tests are not the only cause.

**More attempts.** In one trace the tests still added 0.9 MB to 4.1 MB of segments. In both traced failures, segments had grown from about 40 kB to over 100 kB, became overdue, and were resent beside tests of their size.

| Variant | Seeds with a failed commit | With a takeover above 10 s |
|---|---|---|
| No change | 1 of 400 | 1 |
| After a test, none for twice its duration | 1 of 120 | 1 |
| The same, for four times its duration | 3 of 120 | 1 |
| On a congested link, a resend waits for the transfer time at 8 kB/s, up to 9 s | 0 of 200 | 0 |
| That, and no test for twice its duration | 5 of 200 | 1 |

The later resend was not kept. Its result cannot be told from chance, and an unanswered PUT also counts as congestion, so it could delay the resend of a lost segment by 9 s on a fast link.

**Cost.** A lost test of 128 KiB is repeated after 4 s. A slow segment can wait for two reads of the end record instead of one.
