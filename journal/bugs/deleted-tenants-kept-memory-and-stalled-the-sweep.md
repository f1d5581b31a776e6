# Deleted tenants kept memory outside the ledger, and their sweep stalled a node

**Found by** a model tester who had not written the code. Each deletion kept 3 KiB for 18 minutes. After a crash with 150,000 tombstones, the sweep held a commit for over 50 s.

**Cause.** Each tombstone had two sleeping tasks, and a sweep started all of them at once. Each of their listings then scanned all other waiting listings under one mutex.

**Fix.** Pending collections are closures in a [queue](../opening-admission.md) with bounded concurrency, and are recorded in the ledger. Above 10% of the memory limit a sweep waits, and above 20% deletions
are refused. A listing removes only its own entry, and ends when another one's page has answered it.

**Tests.** `tenants/deleted_tenants.rs`. On the old code, 1,000 tombstones had over 2,000 tasks in both tests.

**Cost.** With 1 GiB, a sweep starts about 200,000 collections in 18 minutes, and a node accepts about 400,000 deletions in that time.
