# A sleeping task held a thread, and a search of several tenants stopped its node

**Found** by a model tester who had not written the code, on an idle node. A filtered vector search of eight tenants hung until its timeout in 7 of 240 cases, and with 4,097 ids in the filter always.
Other tenants' reads and conditional commits hung meanwhile. On one sharded tenant, 379 of 400 such searches failed. 0.4.0 did not hang.

**Cause.** A task that yields requests its next thread at once, and the scheduler relied on the yield to wake it. But a search first polls a step with `now_or_never`, whose waker does nothing.
If the time slice ended in that poll, the task went to sleep with a request for a thread, and held the grant until something else woke it. That wasted a core during a read from the bucket.
The session of a shard or of one of several tenants sleeps until its coordinator's next phase, and the coordinator needs a thread, so there it was a deadlock.

**Fix.** The scheduler itself wakes each task for which it has requested a thread. That covers all callers of `now_or_never`, so none was changed.

**Test.** `task_whose_yield_has_not_woken_it_holds_no_thread_while_it_waits`. Before the fix, a task of 10 ms took 60 s in it.

**Why the simulation missed it.** Probably because a simulated slice ends at every yield point, so a later one nearly always wakes the task.
