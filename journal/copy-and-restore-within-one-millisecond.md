# A copy or restore by time omits commits of that millisecond (open)

**Found by** a model tester of the history's fixes. Of about 3,200 accepted copies with a `time` a few milliseconds ahead, 4 had fewer rows than a read at that time.
The restore was shown only in the simulation.

**Cause.** `check_past_time` accepts the millisecond of the request's start or of the last record, although later records can get the same timestamp.

**Not fixed,** and no fix was tried before the round ended. The pin and the barrier must follow the end of the selected millisecond.

**Tests.** `copy_by_time_has_every_commit_of_its_millisecond` and `restore_by_time_has_every_commit_of_its_millisecond` are expected to fail.
