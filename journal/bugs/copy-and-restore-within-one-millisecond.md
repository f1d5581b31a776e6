# A copy or restore by time omitted commits of that millisecond

**Found by** a model tester of the history's fixes. Of about 3,200 accepted copies with a `time` a few milliseconds ahead, 4 had fewer rows than a read at that time.
The restore was shown only in the simulation. A target's node whose clock was ahead of the source owner's widened the window by that offset.

**Cause.** The check accepted the millisecond of the request's start or of the last record, although later records could get the same timestamp. For a copy, it used the
clock of the target's node, which dates none of the source's records.

**Fix.** The owner *seals* the present time: it waits for the millisecond's end, makes the next one the lower bound of all timestamps, and waits for the confirmation of
the earlier records. Only a time up to the sealed one is accepted. A copy's pin stores it at the end of the manifest's trailer. Earlier releases drop that field, so
for a source that one of them owns, the copy uses its own clock as before.

**Tests.** `copy_by_time_has_every_commit_of_its_millisecond`, `restore_by_time_has_every_commit_of_its_millisecond` and
`copy_by_time_is_exact_on_a_node_whose_clock_is_ahead`. The last runs without the store's `Date`, which would hide the offset.

**Cost.** One millisecond for each restore and copy, and up to 7 bytes of manifest.
