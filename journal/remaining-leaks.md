# Why four listed leaks remain

These are arguments from the code and from the earlier attempts in the linked files. No new fix was built, and each leak keeps its expected failure.

| Leak | Verdict |
|---|---|
| [0.1.1 reused a name](bugs/inherited-history-took-a-later-retention.md), so the earlier tenant's retention counts from the reuse | It cannot be fixed from the manifest or the history. Two tenants that were deleted at different times between their last record and the reuse leave the same ones, and erasing at the earlier time could destroy a tenant that is still restorable. The deletion's reminder has that time until it is due, but its key does not tell it from the later tenant's reminders |
| [An earlier release undeleted a tenant beside a damaged predecessor](bugs/damaged-predecessor-stops-erasure.md) | It cannot be fixed in full. Only the damaged object says which runs of those epochs the predecessor needs, and a run does not name its tenant. The runs that the later tenant's own history still names at its purge could be told apart, but the tombstone would have to store that list |
| [A late restore starts the deadline again](bugs/restore-undoes-a-compaction.md) | Open, and not impossible. The cleaning of a copy could rewrite the restored runs and replace them in the later roots. But it replaces a run in every root, and here the earlier roots need the rows that are dead after the restore. An owner of 0.4.0 would apply it to those too, so it needs a new kind of obligation in the manifest, and a test of each root's dead marks |
| [A damaged batch keeps other tenants' segments](bugs/damaged-batch-keeps-stream.md) | Open, and not impossible. Two attempts have failed. Moving the damaged tenant's batches out of the stream needs a record that the backups of 0.4.0 would not read, and so a new write version |
