# A drain never handed over a tenant under steady writes

**Found by** a model tester of the core. A tenant wrote at 36% of a 100 Mbit/s link. After SIGTERM the drain ended incomplete, no commit succeeded for 9.6 to 10.6 s,
and some got 429. Build `4e462dd` had a gap of 7.9 s and no error.

**Cause.** The [fix that closes admission last](admission-closed-before-uploads.md) repeats checkpoints until one takes at most 3 s. Log, runs and archives together
fill the link at this rate, so none did.

**Fix.** If the memtable grows by 1/64 in a second of that preparation, each commit waits 2 s before it is sequenced, until the preparation ends. A restore does
the same. A planned move does not, because it can be cancelled. The wait holds no lock and no CPU slot.

**Tests.** Without the delay, `drain_under_steady_writes_moves_the_tenant` runs into the drain's timeout, and
`restore_under_steady_writes_of_eight_connections_fails_no_commit` gets 503. The tester's script now completes the drain, with a gap of 2.2 s and no error (debug build).

**Wrong guesses.** The drain test first used a link of 4 Mbit/s, and still failed at two of six start times. Deferring all merges changed nothing, and throttling
during the target's warming fixed neither. On that link, a checkpoint's uploads time out and are hedged, which was over half of the bytes sent. The tests use 20 Mbit/s.
At 20 and 40 Mbit/s and three start times, both pass with the delay and fail without it.

**Cost.** Each connection of such a tenant makes one commit in 2 s, for about 8 s in the tester's script.

**Open.** The delay does not slow clients that send without waiting for replies. `restore_under_steady_writes_fails_no_commit` has those, on the link of 4 Mbit/s, and
now fails 190 commits instead of 162. A drain with such clients, such a link or a long warming can still end in a takeover.
The test on that link is kept as the expected failure `drain_under_steady_writes_on_a_slow_link_moves_the_tenant`.
A model tester of the fix still got 503s from a restore under eight waiting connections at 100 Mbit/s, in three of four runs, with gaps of 8 to 10 s instead of 19.

**Later.** The test on the slow link passed all 80 combinations of seeds and start times, where about half had failed, and is now an ordinary test. The cause was not isolated: row files, the wait of large commits
during lagging checkpoints and the new delay for hedges of large uploads all arrived in between. The restore still fails commits on 12 of 13 seeds, so its expected failure now tries four.
