# A deleted tenant whose reminder was lost was never erased

**Found by** a model tester of the core, who deleted a tenant with a retention of 20 s and then its `expiry/` object. Its runs remained after 990 s.

**Cause.** Only a reminder makes a tombstone expire.

**Fix.** Each collection of a tombstone, and so the daily sweep, stores the reminder of an overdue history again. By the code, a tenant that is idle but not deleted
still keeps its history after such a loss, until it is next opened.

**Test.** `daily_sweep_erases_a_deleted_tenant_whose_reminder_is_lost`.

**Cost.** One PUT for each overdue tombstone. The erasure is up to a day late, since finding the loss sooner means reading all manifests more often.
