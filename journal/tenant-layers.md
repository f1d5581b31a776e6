# What of history stands above the engine

## The problem

`lantern-tenant` had 19,700 lines, of which `history/` had 4,400. A graph of the `crate::` imports between its 48 top-level modules
had one strongly connected component of **29 modules**, so a reader could start with none of them.

`history/` was the largest cause, because it had three jobs at three heights. It was a stored format, which the checkpoint state contains.
It was a part of the open tenant, which needs the checkpointer. And it was a set of operations that need the whole engine.

## Options

| Option | Lines that leave the crate | Interface | Verdict |
|---|---|---|---|
| Move all of `history/` up, and let the checkpointer call it through a trait | 4,400 | The history is a field of the checkpoint state in two encodings, one of them positional. The checkpointer, the head, the collection and the usage would each need a callback | Not built. The dependency would remain, behind dynamic calls |
| Also move restores and the retention task | About 900 more than the choice | The checkpoint lock, the head's unarchived records, `Checkpoint`, `View`, and nearly every field of the state | Not built. A crate boundary that exposes the locks protects nothing |
| Move what takes no lock and writes no manifest, and order the rest inside the crate | 1,100 | `HistoryReader` with its result types (15 methods), `StateBuilder` (8), and six methods and one field of `CheckpointState` | **Chosen** |

The first plan was to move pins, past reads, restores and retention as well. Reading their calls showed that this was wrong: they are
not users of checkpoints, but contents of them.

## What moved

`lantern-history` has the change feed with the description of a restore, the data transfer of a copy, the reminders of a running copy, and the conversions
of states for backups. It sees no root, archive or record encoding. A copy and a restore from a backup had each started a history with their own code, and now share `StateBuilder::restart_history`.

## What remains in the engine, and why

| Module | Reason |
|---|---|
| `history/` (1,900 lines): roots, archives, predecessors, the timeline | One manifest write publishes a checkpoint together with its history. The collection must read the history to know which runs it may delete |
| `pins`, `retention` | They take the checkpoint lock and publish manifests. Past reads (`at_position`, `at_time`) select their views through them, on the ordinary query path |
| `restore` | A restore closes the log, holds the checkpoint lock, and ends the epoch with one manifest write. After damage it also reads the head's records. An undelete shares its `build_state` |
| `restore/copy_source.rs`, `restore/request_ids.rs` | A copy selects its state and records its request id exactly as a restore does |
| `copy_cleaning` | It replaces runs in the live snapshot, the pins, the cursors and the roots |
| `tombstone` | A deletion writes it, and the collection and the copy of the quotas read it |

## The cycle

| | Top-level modules | Largest cycle |
|---|---|---|
| Before | 48 | 29 |
| After | 59 | None |

Both figures stay the same if calls of a method that one module adds to another module's type count as imports. Cycles between a module and its own submodules
are not counted, and nothing in CI checks the order.

Apart from the division of `history/`, nearly every backward edge was one item in the wrong file:

| Edge | Cause | Now |
|---|---|---|
| `history`, `checkpoint` → `collection` | The names of objects | `object_keys` |
| `record` → `evaluation` | The validation of fields, which completes a redacted error | `field_validation` |
| `checkpoint_state`, `checkpointer` → `pins` | The stored records of pin calls | `pin_records`, `checkpoint` |
| `checkpoint` → `checkpointer` | The type `OverlappedFlush` | `checkpoint` |
| `change` → `engine` | `Engine::run_change` | `engine` |
| `context` → `sequencer`, `checkpoint_state` | A memory budget; three methods that decode a state | `options`; `checkpoint_state` |
| `scope` → `history` | `TimestampOffset` took the scope for its clocks | It takes the clocks |
| `context` → `cursors` | The node's registry points at each tenant's cursors, which point at the node | The trait `EvictableCursors`. This is the only edge that was a true cycle |

## Cost

No stored byte, request or timer has changed. Neither speed nor build time was measured;
with 6% of the lines moved, no shorter build is expected.
