# The identity of a database, and the generations of its backup

## Problem

A prefix was emptied, the application created its tenant again, and the scheduled backup replaced the only copy. Its one guard was
that positions must not fall, which a few commits defeat. Nothing here was timed; the figures are request counts.

## Where the id lives

| Option | Result |
|---|---|
| In the member list | A new format that waits for the write version, and the list may be lost and rebuilt |
| A hash of `cluster/peer-secret` | Every old database has one, but rotating the secret would change the identity |
| **`cluster/id`, created by the first node** | Old nodes ignore it, so a rolling upgrade needs no gate |

A node reads the id only when the member list is missing or does not name it. A poll of its own would double an idle node's GETs,
and would stop the whole cluster after the loss of that one object. A restore creates a new id: otherwise a staging copy could overwrite
production's backup.

## Backups without an id

| Evidence that the source is the same database | Result |
|---|---|
| Higher positions or epochs | None; that was the fault |
| A common object key | Proof, but a small tenant rewrites its one run at every checkpoint |
| Any common request | An application that seeds its tenants with fixed request ids passes |
| **A common object, or every tenant's last request at the same position with the same fingerprint** | Chosen. It fails for a small database with a deleted tenant or expired request ids, which then needs `--adopt` |

## Generations

Rotating over N prefixes needs almost no code, but stores and uploads each run N times. A generation is instead one object with all
manifests. Each run reads all generations to find the objects that they need, and lists `runs/` once, where it listed once for each changed tenant.
That listing also finds what a killed run has left, which an unchanged tenant used to keep for good.

A lock against overlapping runs would need a timeout after a crash. The newest run replaces `backup.json` instead, and older runs then neither
delete nor add a generation. They still finish copying, so a first backup that outlasts the schedule's interval completes.

## Keys that come back

A tenant's restore revives runs that its backup has deleted, so a delayed DELETE could remove their next copy, which no later run noticed.
Checking each run's listing would repair that only one run later, and waiting needs a bound on the delay. So a copy's key now has the
counter of the backup's manifest, which rises before every deletion. It costs no request.

## The second after a prefix is emptied

A node notices at its next poll, and acknowledged commits for up to 0.9 s. Such a commit is lost exactly as if the deletion had come
0.9 s later, and no check can exclude that order, since a deletion may follow any check. So the acknowledgement is no fault. What the node
left behind was one: a tenant created in that second appeared in the next database on the prefix, and a checkpoint left a run and a
placeholder, so that its name reported `corruption` there.

| Option | Result |
|---|---|
| Read `cluster/id` beside every write | Doubles the requests, and a write in flight still lands |
| The node deletes its last writes when it notices | If only `cluster/` was deleted, that destroys acknowledged commits |
| The id in every key | A new layout of every released database |
| **A new database refuses a prefix with objects of tenants** | Chosen. Three listings, once in a database's life |
| **A creation first reads the member list, and so does an open without the membership lease** | Chosen. They need no earlier object of their own database, so they could otherwise enter one that is already running |

Segments stay behind, in a stream that no manifest names. A run or blob that is in flight can still land after a new database has
started. Its name then reports `corruption` until it is deleted, and no query reads the object.
