# A late join added a node that had left

**Found by** a model reviewer, by reading the code.

**Symptom.** A list writer is paused with a join in its socket. The sender joins by itself and drains. The writer resumes and adds it again, which looks like a crash. This was shown in a unit test, and not on real processes.

**Cause.** A change applied if the entry was as its sender had read it, and after a departure the entry is again as before the join.

**Fix.** The list records the last version at which it has forgotten a process, and a join that was read before then has no effect.

**Test.** `late_join_does_not_add_a_process_that_has_left`.

**Cost.** A join that races with a departure is sent again. Nodes of 0.4.0 drop both new fields, so they still have the bug.
