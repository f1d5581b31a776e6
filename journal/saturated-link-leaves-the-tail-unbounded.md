# A saturated link left the tail unbounded

**Found by** a benchmark: with commits at the rate of the link, the tail reached 523 MiB, and commits that read waited 50 s after a failure. The simulated test took 25 s.

**Cause.** The tail bound only requested checkpoints. Segments go first, so those starved, and no commit was refused below 1 GiB. Half of the successors' downloads were
[whole runs](takeover-downloads-whole-indexes.md), which is a bug of its own.

**Fix.** While uploads are congested, checkpoints start at half of 4.5 s of download, and a tenant is refused if it holds more than 16 times what is left of that. The tail counts with the uncovered records or the segments after
the newest pack, whichever is more; those count a quarter more, since the outage was 9.8 s otherwise. Each tenant may hold an equal part of half the bound in any case.
Segments are not sent twice while the tail exceeds its ordinary bound by a tenth. Without that, the copies slowed a checkpoint to 8 s, and a writer at a fifth of the link was refused on 3 of 16 seeds.

**A failed attempt** refused at 5 s of download after 6 s of mostly congested uploads. The outage only fell to 20 s, probably because of the whole runs. It also refused large
commits on an unlimited link, whose transfers look like congestion. The bound now also grows with the upload window, which such commits open at once.
With refusals alone, and whole runs only on an uncongested link, the outage was 10.3 s: the first reads precede that signal.
The share rule of the memory budget, twice what is left of 4 s, refused a single writer at a fifth of the link before its checkpoint had started.

**Tests.** `takeover_meets_the_bound_after_commits_have_saturated_the_link`, `saturated_link_refuses_only_the_busy_tenant_and_keeps_accepting_its_commits`,
`steady_commits_at_a_fifth_of_the_link_are_not_refused` and `large_commits_on_a_fast_link_are_not_refused`. The fix was not measured on real processes.

**Cost.** A saturated node accepts what its link can both log and checkpoint. In one trace all checkpoints merged runs at once, and busy tenants were refused for over 10 s.
Before copies were suspended, one tenant that wrote a third of a link of 2 MB/s had 6% of its commits refused.
