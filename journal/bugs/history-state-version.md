# An earlier release reported intact data as damaged

**Found by** a model tester of the operator's tools. `verify` of `f51facf` printed `DAMAGED … invalid encoding` for an intact tenant with
a text field and a retention. The runbook answers damage with a deletion.

**Cause.** A history embeds schemas, in the checkpoint state and in its archives. Write version 3 extended their encoding and raised the
version of the snapshot state, but an old reader fails on the history before it gets there.

**Fix.** From write version 4 on, a checkpoint state with a history or a predecessor has version 3, with an unchanged layout. The rule does
not look at the schemas, because an archive can hold one that the manifest no longer has.

Nothing can be done at write version 3. `4e462dd` and `f51facf` both read at most version 2, and the first must find the history where the
second fails on it. So a manifest keeps its false report until its first write at version 4.

**Test.** `state_with_a_history_has_version_3_from_write_version_4_on` checks each kind of manifest write at both versions.

**Cost.** After write version 4, `verify` and `backup` of `4e462dd` report `newer_format` for tenants with a history.
