# A restart of all nodes exceeds the bound once merges fill the link (open)

**Found by** a rerun of the script for [the tail bound](tail-bound-of-one-successor.md), in which a commit waited 10.7 s. The first guess was the busy machine.

**Measured** on `1367287`: five nodes on 100 Mbit/s, commits of 5 MB/s to three tenants of one node for up to 130 s, then a restart of all nodes. The machine was shared.
The slowest commit of eight runs took 5.6, 8.1, 8.2, 8.6, 9.5, 11.4, 12.5 and 14.9 s. Five of them recorded the owner's tail:

| Uncovered records, MB | 41 | 67 | 85 | 106 | 140 |
|---|---|---|---|---|---|
| Slowest commit, s | 5.6 | 8.2 | 9.5 | 11.4 | 14.9 |

That is 2 s plus the download at 11 MB/s. So a tail at its bound of 37.5 MB leaves over 4 s of slack, and the restart wastes nothing.

**Cause.** It is [the saturated link](saturated-link-leaves-the-tail-unbounded.md). In two traces, commits and checkpoints each uploaded 5 MB/s, and the tail stayed below 55 MB.
After 57 s, merges began to upload another 5 MB/s on a link of 12.5. Checkpoints fell to about 3 MB/s, and the tail grew from then on.

**Not built.** Merges could wait while the tail exceeds its bound. This load needs more than the link for as long as it lasts, so that only postpones the growth until a tenant has 64 runs
and its checkpoints wait for merges, and it slows queries meanwhile. A fix must delay or refuse commits, which has failed twice.

**Test.** `takeover_meets_the_bound_after_commits_have_saturated_the_link` remains an expected failure.
