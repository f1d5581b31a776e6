# Concurrent imports failed under backpressure

**Found by** a model tester of limits. Four imports of text into one node of 1 GiB exited 1 with `overloaded` after about 20 s, while the node kept checkpointing.
[Reserving before the append](../memtable-reservation.md) did not end that: all four still failed in one run on shared cores.

**Cause.** A refusal has no queue, so one commit can lose the freed space to others until the client's timeout, which ended the whole import.

**Fix.** An import repeats such a commit, with its request id, for up to 30 timeouts. A quota's refusal is not repeated.

**Test.** `test_import_outlasts_refusals_for_longer_than_its_timeout` failed before the fix. **Cost.** An import into a node that stays overloaded fails 30 times later.

**Measured** once with the tester's script on a debug build: all four imports exit 0, and the quiet tenant gets no refusal.
