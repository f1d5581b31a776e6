# Reusing a name dropped the deleted tenant's intact last state

**Found by** a model tester of the operator's tools. A run that only the history needed was lost, the intact tenant was deleted, and a client created the name again.
An operator's copy of the earlier tenant then got `corruption`, although an undelete before the creation returned every row.

**Cause.** A predecessor keeps only the history, and the tombstone's checkpoint was no root of it. It is the mistake of the [irreversible rollback](rollback-depends-on-unread-history.md).

**Fix.** A deletion makes its checkpoint a root. A creation does that for a tombstone of an earlier release. Doing it only there was rejected: the root's objects would have the
later tenant's epoch, and so raise the [bound](damaged-predecessor-stops-erasure.md) below which a damaged predecessor keeps everything.

**Test.** `last_state_of_a_predecessor_needs_no_older_root`.

**Cost.** A deletion with a retention takes up to one more round trip, and the last runs stay as long as the predecessor.
