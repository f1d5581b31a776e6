# Collections compare exact keys

**Problem.** Model testers found four ways in which objects that nothing needed stayed for ever or too long. Three collections each had their own comparison of names, and two relied on what a process remembered.

**Decision.** `reachability.rs` alone decides which listed keys a manifest needs. An owner's collection is requested by the manifest write that makes an object unreachable, and the daily sweep applies the same decision to every tenant.
The sweep's due day is in the bucket. It only asks an owner to collect, so it adds no deletion of its own.

| Option for the history's index | Verdict |
|---|---|
| Store `K.requests` under its own name | Rejected. Release 0.4.0 looks that run up as `K`, and would delete it once `K` had left the root |
| Store both names | Rejected. `K` then still cannot tell whether the data run is needed, and the roots of earlier releases would keep their leak |
| Read every root in every collection | Correct, but it takes one GET for each root, where the index takes one for 16 |
| Read only the roots with a name that stands for two listed runs | Chosen. It changes no format, and repairs what earlier releases have left |

These options were compared by reading; none but the last was built.

A damaged root keeps every object with one of its names, as before. A stale listing that shows only one of the two runs keeps it too, until the next collection.

**A side effect.** A new database has no swept day, so it is swept after 100 s. That erased the row of `daily_sweep_erases_a_deleted_tenant_whose_reminder_is_lost` early, and could hide a leak in any other test.
The harness of the simulated tests therefore stores the present day when it starts a cluster.

**A failed seed.** One of 1,183 new seeds with `--history` reported a run that was not deleted. It belonged to a live tenant: the bucket had held the manifest write of a copy until 9 s after the simulation's
deletion of that name got 404. The copy's first attempts had no reply, so that is allowed, and the simulation's check is wrong for this order.
