# A pause and an outage stalled a writer for 18 s

**Found by** a simulation seed, as a liveness violation on a build with unrelated changes. The faults ended at 36.6 s, and the next segment was confirmed at 51.5 s.

**Cause.** An attempt is resent once it is overdue, which takes twice the store's own latency if that is above 1 s. The node had been paused for 10 s with many PUTs in flight. It read their responses
afterwards, and took 10 s for the store's latency. Its next segments were lost in an outage, with an overdue delay of over 20 s. The first response after the outage corrected the estimate, but each delay had been computed when its PUT was sent.

**Fix.** A delay that assumes a slow store is compared with the current estimate every 0.5 s. That holds for segments and for the hedges of all other requests. Shorter delays are as they were.

| Option | Verdict |
|---|---|
| Ignore a sample whose attempt passed its overdue delay unnoticed | Not built. It covers the pause, but not a store that was really slow before the outage |
| Compute every delay again | Not built. The delays of large transfers on a slow link fluctuate, so their minimum would cause more duplicates |

**Tests.** `writer_resumes_soon_after_a_pause_and_an_outage` and `writer_resumes_soon_after_a_slow_store_and_an_outage` both failed before the fix. The seed itself was not replayed with it, since any change of timing alters a seed.

**The fix is incomplete.** The second test's schedule is not determined by its seeds, and it failed in 15 of 80 executions of its eight seeds. Of 300 seeds, 7 stalled for 12 to 15 s.
The guess was that no response corrects the estimate when every PUT in flight is lost. Resending the oldest slot after the usual delay left 7 long stalls, and also letting that resend pass the window left 5, so neither was kept.
Both are in the commit "Resend the oldest slot as on a fast store".
The cause is open. That test is now an expected failure, with the same scenario and limit and 1,000 seeds.
A second reader noted that this alone would hide a deadlock, or a stall on every seed. So every run must now confirm within a minute, and another test bounds the share of stalls.

**An untested explanation.** The second attempt resent with the priority `Log`, whose responses do not update the latency estimate, so the other lost PUTs would have kept their delays and their share of the window.
A fixed upper bound on every overdue delay was not built. On a store that takes 8 s, it would make every PUT overdue and keep the window stalled, at one PUT in 2 s.
