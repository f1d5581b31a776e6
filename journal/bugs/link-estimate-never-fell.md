# The estimate of the link's rate never fell

**Found by** a model tester of takeovers, by reading. A simulated cluster then showed it: a node wrote at four times the slowest supported rate, the links fell to that rate,
and it wrote on slowly. After its crash, a commit with a filter waited 12.5 s.

**Cause.** The tail bound is 3 s of the highest upload rate, which was that of the process's whole life.

**Fix.** It is the highest of the last five samples, which span 30 s.

**Test.** `tail_bound_falls_after_the_link_has_become_slower` failed before the fix.

**Cost.** A node whose load has fallen checkpoints as often as one that never had the peak. The lower limit of 37.5 MB is unchanged. No benchmark was run.

**Still open.** A tail that was written on the fast link is too long for the slow one until the samples have expired and a checkpoint has ended:
`takeover_meets_the_bound_right_after_the_link_has_become_slower` is an expected failure. No measurement predicts that change.
Only a fixed bound of 37.5 MB would cover it, at any write rate. That was not built, because its smaller runs could not be measured at full size.
