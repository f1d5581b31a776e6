# A crash after an idle release kept purged rows

**Found by** a model tester of the operator's tools, on real processes. A node was killed after a purge, and again 1 s after it had released the idle tenant.
Sixteen minutes later, a run still had the purged row, and the only reminder was due in eight days.

**Cause.** The orphan collection ended once its keys were in the node's deletion queue, which is in memory and waits 5 s. The tenant was then released without
a reminder, and no sweep opens a released tenant.

**Fix.** The collection ends only after the DELETE has succeeded. Until then the tenant is not idle, and any other release stores a reminder.

**Cost.** A tenant with orphans stays open until its DELETE, normally up to 5 s longer.

**Test.** `purged_row_is_erased_after_a_crash_at_the_release_of_its_idle_tenant` failed before the fix. Its first set-up, which made the root with a restore,
passed without the fix; a restore stores a reminder of its own.
