# The parts of a takeover added up to more than 10 s

**Found by** a model tester who had not written the code, after a design review had added up the constants.

**Symptom.** One of two nodes paused shortly after a slow probe, on links of 100 Mbit/s, with a tail of 31 MB and a bulk patch of scattered rows. A commit with a precondition took 11 to 13 s.

**Cause.** Four allowances had been chosen separately: the congested probe timeout (3 s), the challenge after it (2.5 s), the tail (3 s) and the key tables (2 s).

**Fix.** `takeover_budget.rs` derives the downloads from the 10 s, less the detection and the fencing. The tail and the key tables share those 4 s. A challenge starts after the plain probe timeout, so it runs beside the
congested one. The eviction still waits for both, so a congested cluster loses no protection.

**Tests.** `takeover_grid.rs` has cases with two nodes and the congested timeout. The tester's script takes 6.7 s with the debug build, in one run on four free cores. A run beside nine busy processes on those cores took 12.1 s.

**Cost.** A congested cluster in which half of the members are silent for 1.5 s writes challenges that it used to omit. A tenant with three eighths of the budget is checkpointed, which is 19 MB on an idle node, where it was 37 MB.

**Still open.** A node with slow reads fails after up to 5.5 s, which is 0.75 s more than the budget assumes. Key tables are bounded only by checkpoints, so one bulk patch can exceed their share until its checkpoint ends.
