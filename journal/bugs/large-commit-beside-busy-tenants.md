# Busy tenants starved a quiet tenant's large commit

**Found by** a model tester of the fixes to admission. On a node of 1 GiB, a commit of 15 MB got 429 in 20 of 20 attempts beside eight busy tenants.

**Cause.** They refilled the space that its refusal had freed, and it needed an almost empty node.

**Fix.** Checkpoints keep freeing the space for 5 s, or until such a record passes. A tenant's only record needs at most 3/4 of the capacity to be free.
Reserving the space was rejected, because it would refuse the neighbours.

**Test.** `large_commit_of_a_quiet_tenant_passes_beside_busy_ones`.

**Cost.** Smaller checkpoints during those 5 s. The largest record leaves 1/12 of the space free instead of 1/3.
