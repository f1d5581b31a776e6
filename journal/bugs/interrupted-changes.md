# Changes that took effect in part

**Found by** a model reviewer of the design. A `PUT …/settings` whose client disconnected after 30 ms saved a retention, but started no
history. A purge that was answered `refused` erased the name's earlier tenant with the next checkpoint.

**Cause.** The checkpoint that starts a history was the rest of the request's future. The purge changed the predecessors in memory before
its own manifest write, and nothing undid that.

**Fix.** `Engine::run_change` runs a change in its own task, and notes its first record or manifest write. Every later failure has the
outcome `unknown`. A purge drops the pins, the history and the predecessors in one manifest write, or none of them. Every call that changes something was read:

| Call | Finding |
|---|---|
| Settings | Fixed. After a crash or a failed checkpoint, the expiry task starts the history, and `GET …/settings` reports a retention only once it has started |
| `compact` with `purge` | Fixed, also for the history's start, which stayed raised after a failed upload |
| Schema `PUT`, pin calls | Had their own tasks. But the end of the epoch after their write counted as "no effect", so they could be routed again and then `refused`. Fixed |
| Purge of a deleted tenant | A disconnect during its CAS skipped the collection. It now has its own task |
| Deletion | The scope is a parameter of the one write. An operator's purge of a damaged tenant took two writes before |
| Commit, `resolve`, field drop | One record, with nothing after it |
| Creation, undelete, copy, restore | One manifest write, in a task that nothing cancels |

**Tests.** The three tests of `history/atomicity.rs` failed before the fix. Two disconnect at every 20 ms of their call.

**Cost.** `GET …/settings` waits for a checkpoint while a retention has no history yet. A pin call without an id that loses its owner during
its manifest write now reports `unknown`, where it ran a second time.
