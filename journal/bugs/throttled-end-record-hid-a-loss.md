# Eight seconds of 503 on an intact end record hid a lost commit

**Found by** a model tester of [keys that do not answer](../keys-that-do-not-answer.md), before their release. The bucket had lost the newest segment, and no peer had survived. The tenant opened without an acknowledged row, and `verify` and `backup` exited with 0.

**Cause.** Only a guess tells an unreadable object from throttling. We had argued that a wrong guess reports no corruption, and overlooked that it removes the evidence of one. The sealer then overwrote that evidence.

**Fix.** A search passes the record only if this process or a peer has a report of the writer, which is a bound of its own. A longer wait was rejected, because it is the same guess.

**Test.** `throttled_end_record_hides_no_loss_if_it_is_the_only_evidence`.

**Cost.** After a restart of all nodes, or on a dedicated stream, an end record that always gets 503 blocks its tenants until an operator deletes it, as in 0.4.0. `verify` names it.
