# A backup proves its position from the log

## Problem

A backup copies a checkpoint and then reads the records after it. On a busy tenant the owner deletes those records' blobs first, and each new attempt
read a new tail, so it could fail for ever. The way out was to count three checkpoints and skip the log, which [lost commits](bugs/backup-omitted-commits-during-a-bulk-load.md).

## Options

| Option | Result |
|---|---|
| Count four checkpoints | It rests on the same kind of unstated order, and fails with the next change of the checkpointer |
| Delete the shortcut, and nothing else | Correct, but every attempt aims at a newer position, so a bulk load can fail all ten |
| Compare the stream's end slot with a later manifest's `first_slot` | It downloads no record, but is a second proof beside the tail, with cases for takeovers and closed extents |
| **Read the tail once, and keep it across attempts** | Chosen. The target position is fixed, so each checkpoint of the owner brings the backup closer to it |

The proof is in `crates/lantern-backup/src/tail.rs`. A commit is in the tail, or the log has trimmed it, and then a manifest that is read afterwards covers it.
That read is the second pass, which existed already, so the first attempt reads a manifest as often as before. A tail is dropped if the tenant's epoch changes,
because a takeover after lost segments reuses positions.

A backup whose link cannot download a stream's tail before the log trims it now fails for those tenants, where the shortcut could end it. That was not measured.
