# The survivor of many nodes exceeded its memory limit

**Found by** a model tester of limits: after 14 failures, one node with a limit of 1 GiB used 1.5 GiB while it replayed all tails.

**Cause.** Each tail is bounded for one successor, but a successor replayed any number of them at once.

**Fix.** A replay waits while memtables exceed their budget by half, which no admitted commits and no single ordinary tail reach. Checkpoints of the earlier tenants then free the memory.
If no replay has been admitted for 5 s, the waiting ones proceed, because the memtables may be those of damaged tenants.

**Test.** `survivor_of_many_nodes_stays_within_its_memory_limit`. The fix was not measured on real processes.

**Cost.** After such a failure, later tenants open only after the checkpoints of earlier ones.

**Limit.** The downloaded records of waiting tenants are outside the ledger. They take at most half of what their memtables will.
