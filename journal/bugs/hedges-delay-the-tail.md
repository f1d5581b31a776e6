# Hedges delayed the download of a tail

**Found by** `merges_of_a_successor_follow_the_download_of_the_tail`, which took 11.0 s once manifests were tagged. Their size was not the
cause. Over 60 seeds, the outage was either about 8.5 s or 10 to 13 s, and exceeded 10 s for 22 seeds at write version 4 and for 24 at 5.

**Cause.** A successor that has not measured its link requests all packs at once. On 4 Mbit/s they take 4.2 s, but are overdue after 0.35 s.
The window shrinks only if a small request happens to be answered at the right moment. Otherwise each pack was hedged after a second, and
the hedges took a third of the link.

**Fix.** A large transfer already reads one byte before its hedge. If the link is stalled and that read takes over twice the usual latency,
the link has a queue, so the transfers are moving. The read is then repeated every 250 ms, for at most the transfer time of the slowest
link. A lost transfer on an idle link is hedged as before, unless that read is slow by chance.

**What failed.** The usual latency was first averaged over all small reads. That fixed an isolated test, but left 18 and 22 of the 60 seeds
over 10 s, because the reads of the last segments had queued behind each other and raised the average. Counting only reads that end on an
idle link fixed all seeds. A stricter isolated test then showed that overdue reads must not count either, since they have left the budget.

**Result.** The worst of the 120 runs takes 8.96 s. `first_reads_that_saturate_a_slow_link_are_not_delayed_by_their_hedges` passes for all of
its 100 seeds; its first form failed for all of them before the fix.

**Not measured.** The fix has run only against the simulated link. A link with little buffering shows no queue, and behaves as before.
