# Hedges starved a checkpoint on a slow link

The test of a drain under steady writes on a link of 500 KB/s failed on three of eight seeds, after an unrelated change had shifted its timing.
It had been an expected failure earlier, and had started to pass without a known fix.

A trace showed one checkpoint of 1.3 MB taking 19 s. Its run was sent three times and its archive four times. The overdue delay comes from the latency of recent requests,
which were small and fast, so the large upload looked lost while it was moving. Each hedge took half of the link and timed out, and the next one followed.

| Rule for the hedge of a bulk upload | Failed drains of 80 |
|---|---|
| Four times the overdue delay, as before | At least 3 |
| Also wait while the window is congested but not stalled | 2 |
| Also wait while it is congested | 2 |
| Also wait for four times the size divided by the [estimated capacity](../link-capacity.md), up to 30 s | 0 |
| The same, up to 8 s. This was chosen | 0 |

The estimate is a lower bound, and an idle node's is far too low. So such a node now resends a lost upload of a checkpoint or a merge after up to 8 s, instead of a second or two.
Segments, blobs and reads are unchanged. The rule was chosen on this one test, and was not measured on real processes.
