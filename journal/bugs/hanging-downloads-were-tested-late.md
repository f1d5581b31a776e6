# A node whose larger downloads hung was replaced after more than 10 s (partly open)

**Found by** the simulation: seed 4002015, and seeds 2004225 and 2004938 on an earlier build. Only the first was traced.

**Symptom.** One node's downloads of over 2.8 kB hung while its other requests worked. A commit that had to read a run waited for 10.5 s.

| Step in seed 4002015 | Time |
|---|---|
| The GET becomes overdue, and gets a hedge | 0.3 s |
| The hedge times out, which makes the download pending | 2.0 s |
| The delay before a pending transfer is tested | 0.6 s |
| The grace period of the test | 2.0 s |
| A stall of 2 s, counted at half speed | 4.3 s |
| The takeover and the commit | 1.4 s |

**Cause.** An upload is pending from its start, but a download only from a timeout. So the node spent 2.9 s before it began the test whose duration is the stall.
That fitted into 10 s, except in the 2 minutes after slow probes, when a stall counts at half its length. The seed's earlier faults had caused that state.

**Fix.** A download is pending as soon as its hedge is overdue too (`OverdueDownload`). A response or a cancellation ends that report, and only the hedge's timeout makes it last.
The test therefore starts about 1.7 s sooner. The evidence that fails a node is unchanged: the same test must hang for as long, and the same witnesses must pass it.

| Option | Why not |
|---|---|
| No grace period for the test of a download that has timed out | By arithmetic, it would fail a node whose reads take 2 to 4 s, which must keep its tenants |
| Count this stall at full speed during congestion | Congestion delays large transfers most, so it would weaken the evidence where takeovers cost most |
| Record an overdue download like one that has timed out | A whole object of unknown size counts as 128 KiB, so its own success would not end the entry. On a store with reads of 0.7 s, each poll of the member list would leave one, and an evicted node does not rejoin while it has one |
| Only the first hedge counts | Built. One of the test's three cases stayed at 10.9 s, because its first hedge got a 503 |

**Tests.** `owner_whose_large_downloads_hang_is_replaced_unless_all_do` pauses a node for 1 s, and then limits the downloads of an owner with a cold cache, or those of all nodes.
`download_is_pending_while_its_hedge_is_overdue_and_after_its_timeout` checks the report.

| Limit | Before | After | With the limit on all nodes |
|---|---|---|---|
| 2.8 kB | 10.9 s | 9.0 s | No takeover |
| 100 kB | 10.6 s | 9.1 s | No takeover |
| 200 kB | 10.9 s | 9.1 s | No takeover |

With 240 values of `LANTERN_TEST_SEED`, the 720 cases have a median of 9.1 s, and none with the limit on all nodes starts a takeover. The margin is small: the longest takes 9.999 s, with a download of 450 kB.
Larger downloads become overdue later, and were not measured.

**Cost.** A download that is unanswered for about 1.2 s, where it was 2.9 s, causes one test upload and download of its size. A node runs one such test at a time, and none over 16 KiB while its small requests are slow.

**Open.** A model tester who had not written the fix found that it gains about 1 s on real processes, which is not enough under load. The test above has one tenant and one commit.
The tester gave each of nine tenants two patches a second of mostly uncached rows, and paused a third node for 1 s. After 6 s, a proxy made the owner's responses of over 2,800 bytes hang.

| Real processes | Slowest commit in seconds, with retries |
|---|---|
| Before the fix | 11.3, 11.3, 11.4 |
| After the fix | 9.9 (fault 3 s after the pause), 10.1, 10.2, 10.3, 10.3, 10.3, 10.5, 10.6 |
| After the fix, without the pause | 8.0, 8.1, 8.2 (the last at 100 Mbit/s) |
| 0.4.0 | 9.4 (one run) |

By the code and one log, the verdict comes about 9 s after the fault, and the takeovers of five tenants then take 1.1 to 1.4 s. The machine's load average was 50 to 70, which may explain a few tenths of a second.

`busy_owner_with_hanging_downloads_is_replaced_after_congestion` is an expected failure with those patches, on virtual time. With the standard links it failed too rarely for a stable test, and more tenants did not change that, so it uses 100 Mbit/s.

| Virtual time | Seeds over 10 s | Slowest commit | Without the pause |
|---|---|---|---|
| 9 tenants of 200 rows of 20 kB | 1 of 40 | 9.2 to 10.1 s | 7.5 to 8.1 s |
| 15 tenants | 1 of 40 | 9.4 to 10.1 s | 7.6 to 8.1 s |
| 9 tenants, 200 Mbit/s | 3 of 25 | 9.5 to 10.2 s | 7.7 to 8.2 s |
| 9 tenants, 100 Mbit/s (the test) | 19 of 25 | 9.7 to 10.3 s | 7.8 to 8.4 s |
| 9 tenants of 8 rows of 900 kB | 3 of 6 | 9.7 to 11.3 s | 7.9 to 9.4 s |
