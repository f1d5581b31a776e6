# A saturated link leaves the tail unbounded

This page has the first two attempts. [The third](saturated-link-left-a-long-tail.md) fixed it.

**Found by** a benchmark: with commits at the rate of the link, the tail reached 523 MiB, and commits that read waited 50 s after a failure. The simulated test took 25 s.

**Cause.** The tail bound only requests checkpoints. Segments go first, so those starve, and no commit is refused below 1 GiB. A third of the successors' downloads were
[whole runs](takeover-downloads-whole-indexes.md), which is fixed.

**The first attempt** refused busy tenants at 5 s of download, after 6 s of mostly congested uploads. The outage only fell to 20 s, probably because of the whole runs. It also refused large
commits on an unlimited link, whose transfers look like congestion.

**The second attempt** is commit `b36ce3f`, which was reverted. While uploads were congested, it refused the largest tenants near 4.5 s of download, counting the uncovered records or the segments after
the newest pack. It also started checkpoints earlier, and suspended segment copies. The test passed on 39 of 40 seeds. On the other, an interim index named a merged pack whose upload never ended;
merging nothing in a late pack fixed that.

A model tester of the fix then found two regressions on real processes, without any fault:

| Load on 100 Mbit/s | Effect |
|---|---|
| 200 tenants at 37% of the link | 30% of the commits got 429; none did before |
| One bulk load beside 150 quiet tenants of 230 kB | 19% of the quiet tenants' commits got 429 |

Checkpoints make the link look congested, which stops packs. The unpacked segments then grow, which requests checkpoints of all tenants. Those bytes fall only when the last old tenant
has checkpointed, so a refusal frees nothing. That is worse than the bug, which needs both saturation and a failure.

**For a next attempt.** Packs should go before checkpoints, so that only uncovered records need a bound. A refusal should follow a tenant's rate and not what it holds.
Test with 200 tenants at a third of the link: the scaled tests, with 1 and 24 tenants at a fifth, passed.
