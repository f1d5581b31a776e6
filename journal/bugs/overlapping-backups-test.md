# The test of overlapping backups depended on one interleaving

**Found by** a model developer, after an unrelated change of the log's timing. `overlapping_runs_leave_every_acknowledged_generation_restorable` requires one of 30 overlapping
backups to succeed, so that it checks something. All 30 were refused, each because another run had written first.

**Cause.** Nothing promises that one of several overlapping runs wins. The guard held by chance, for one seed and one timing.

**Fix.** The same workload runs with eight seeds, the old one included. Every acknowledged generation of each must be restorable, and one seed must have both a success and a refusal.
