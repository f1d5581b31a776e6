# A deletion kept expired data for one more retention

**Found by** a model tester of the operator's tools. A row was deleted and compacted, and its tenant was deleted 1.22 retentions later. The row outlasted the bound of 1.25 retentions and 15 minutes.

**Cause.** Only an owner removed expired roots. A tombstone or a predecessor kept its whole history until the retention after the deletion.

**Fix.** If an older root expires before that, the deletion stores a reminder for each eighth of the retention from then on. Each one removes the expired roots and archives from the tombstone's history and from
the name's predecessors, also if a later tenant is open. Storing them all at once needs no new field in a predecessor.

**Test.** `deletion_does_not_delay_the_erasure_of_replaced_data`.

**Cost.** Up to eight more PUTs for a deletion. Each reminder reads the name's predecessors, and one that removes something writes the manifest, which raises a tombstone's `next_incarnation`.
A tenant that an earlier release has deleted has no such reminders.
