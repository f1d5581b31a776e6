# What remains of four listed leaks

| Leak | Result |
|---|---|
| [A late restore starts the deadline again](bugs/restore-undoes-a-compaction.md) | Fixed |
| [A damaged batch keeps other tenants' segments](bugs/damaged-batch-keeps-stream.md) | Fixed, except for the damaged segment itself |
| [0.1.1 reused a name](bugs/inherited-history-took-a-later-retention.md) | Fixed while the deletion's reminder exists |
| [An earlier release undeleted a tenant beside a damaged predecessor](bugs/damaged-predecessor-stops-erasure.md) | No fix exists |

None needed a new write version. Each argument below gives two executions with the same observations, in one of which the deletion would destroy data that is promised to stay.

**The damaged segment.** In one execution the store has a changed byte. In the other it has the right bytes, and a faulty proxy or drive changes that byte in every read for a while. Removing another tenant's batch
means writing the object again from what was read, which in the second execution destroys the only copy of an acknowledged commit. Repeating the read only lengthens the fault that is needed. S3 has no write of a byte range.

**The deletion without its reminder.** 0.1.1 overwrote the time of the deletion at the reuse, and its nodes delete a reminder once it is due. The manifest and the history are the same for every deletion between the last record and the reuse.
A listing without the reminder is also what a lost object or a lagging listing shows, while the tenant is still restorable. So absence cannot justify an erasure, and the reuse remains the bound.
If 0.2.0 has separated the history, it has replaced the earlier tenant's deadline by that of the later one's retention. The archives still have the earlier retention, so that part is not impossible. It was not built: it would read the history of every stored predecessor for a case of two old releases.

**The undeleted successor.** Let run X have an epoch before the undelete. In one execution the predecessor wrote X. In the other, the later tenant wrote it, and its history has since expired up to a state without X. The earlier release recorded no boundary between their epochs, and a run does not name its tenant.
So the buckets differ only inside the unreadable history object, and the first execution needs X after a repair. Even a run that the later tenant's history names may be the predecessor's, because 0.1.1 let a tenant restore an inherited state.
The objects leave when the predecessor expires or is purged, so the delay is at most its retention.
