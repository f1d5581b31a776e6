# Erased rows stayed if a pin ended after the history had expired

**Found by** a model tester who had not written the code. A pin and a root had the same run. After `compact`, the root expired, and later the pin ended. The run was still stored 940 s after that, and by the code for ever in an unwritten tenant.

**Cause.** An object that a root may name is deleted only by a collection, and only the end of a root started one. The same held for every run that an epoch had found at its start.

**Fix.** Each manifest write compares the keys that it stops naming with those of the last root. If that root lacks one that was pinned or left to the collection, a collection starts, or a release stores a reminder.
Two related gaps were closed, which only reading has shown. A collection that waited for a cursor postponed every later one. A release stored no reminder for objects that only a reader still held.

**Test.** `runs_of_a_pin_that_outlives_the_history_are_deleted_after_its_end`.

**Cost.** One listing after the end of a pin whose runs were merged meanwhile, and after merges in an epoch that has not seen its history's last root. That listing keeps the tenant open for 2 to 3 minutes.
