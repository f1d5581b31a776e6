# The database remembers each replacement

## Problem

`restore --replace` had two promises that conflict: a rerun keeps later commits, and the same command replaces the tenant again once it has succeeded.
It chose between them by looking at the tenant, and chose wrongly in both directions: it [purged later commits](bugs/repeated-replacement-purged-later-commits.md),
and it [reported a replacement that it had not made](bugs/abandoned-replacement-made-the-next-a-no-op.md).
A command that is killed just before its exit leaves the same bucket as one that has exited, so no stored state can tell its rerun from a new request.

## Options

| Option | Result |
|---|---|
| An optional request id | The default stays unsafe |
| A required request id | Every runbook changes, also for the first replacement of a tenant |
| Remember a finished command for a day | A later rerun still discards commits, and the answer depends on a clock |
| Replace again if the tenant has no later commit | A commit between that check and the purge is lost, since a purge has no condition on the position |
| **Remember it for good, and let a new request name it** | Chosen. `--supersede ID` works once, because the new replacement gets a new id, so that command is safe to repeat too |

## What is stored

| Time | In `cluster/pending-restores` |
|---|---|
| Before the staging tenant | The entry, with the incarnation to purge |
| Before the manifest write of the swap | The position and the incarnation that this write creates |
| After that write | Nothing more. `cluster/applied-replacements` gets the entry, and keeps it for good |
| Before the purge of the staging tenant | A flag in the entry |

The manifest and the entry are two objects, so a kill can fall between the swap and its record. The rerun then compares the manifest with the stored incarnation and position.
The incarnation alone is not enough: a client that creates, deletes and creates the name reaches the same number. A rollback changes neither. An undelete in that interval changes both,
and the rerun then purges nothing and reports a tenant that was created again.

The entries do not repeat the database's id. They are in that database's prefix, no backup copies them, and a `cluster/id` that is lost and created again must not make the command forget them.
The id goes to the nodes instead, with [every request](bugs/replacement-purged-a-tenant-of-another-database.md).

## The check

`kill_sweeps.rs` kills a replacement, a backup and both kinds of restore after each of their bucket requests. It then applies commits, rollbacks, undeletes, compactions and node crashes, and compares the rerun's result with the acknowledged rows.

I had expected the flag to separate an abandoned replacement from an interrupted one entirely. The sweep found the one request at which it cannot: the flag is stored, the purge is not sent, and the operator purges the staging tenant.
That bucket equals the one after the command's own purge, so for a day the same command counts as the rerun. It exits with 0, and prints the time of the replacement and that later commits are kept.

A model tester's sweep on real processes killed 119 replacements beside a writer. It had allowed a rerun to discard commits once the entry was removed, and had required the exit status 0.
It now requires every commit, and allows the refusal that names `--supersede` after a kill at a write of the entry. It passes in that form.

## What a model tester then found

- The applied replacements were at first a new field of `cluster/pending-restores`. Any `restore --tenant` of 0.4.0 rewrote that object without it, and a rerun then purged later commits. They now have an object of their own.
  The test is `replacement_is_remembered_after_the_pending_restores_are_rewritten`.
- A rerun recognized the backup's copy by its position, which a rebuilt database can reuse. It then exited with 0 and left the old rows. It now compares a hash of the copy's state.
  The test is `repeated_replacement_refuses_another_copy_at_the_same_position`.
- The command fails while `cluster/id` differs from the id with which the node started. That stays, since the id is the only proof that the node serves the bucket. The error now says to restart the node.
