# An optimistic sequencer over lazily applied records

## The problem

A commit must be evaluated against every earlier record, confirmed or not, yet the sequencer may
not wait for the bucket, and one tenant must take 20,000 commits/s. Nearly all commits are blind
writes, which depend only on the schema and on their request id being new.

## Options

| Option | Why not |
|---|---|
| One task for each tenant, fed by a channel | Two hand-offs for each commit, and a cold `patch` stalls the queue. Not built |
| A multi-version memtable that each commit updates | Puts about eight ordered inserts on the acknowledgement path and on replay. Not built |
| **Keep the records as bytes, evaluate without a lock, validate and append under one** | Chosen |

Under the lock a blind commit does one hash lookup, one insert and the log's append. The rest of it
(fingerprint, vector decoding, encoding) is outside. `perf` attributes 14 µs to all of that at
20,000 commits/s, and 20 µs at 1,667, where each request starts with cold CPU caches.

Request ids need no reservation. The check under the lock lets one duplicate through, and the others
then wait for its position. A reservation would only have saved their evaluation.

A reader of an old snapshot needs the records since then, which an apply would drop. Restarting the
read could starve on a busy tenant, so a guard keeps those records instead.

## One fingerprint, not two

Vectors as arrays and as base64 must hash alike, but only the schema says which fields are vectors,
and it can change before a retry.

- Hashing every array of numbers as f32 would make `[16777216]` and `[16777217]` one request.
- A literal and a decoded fingerprint cost 16 more bytes for each id, and still miss a retry that is
  encoded differently after the field was dropped.
- Chosen: the checkpoint state keeps the positions between which each name was a vector field, and a
  retry is hashed with the vector fields of its first attempt.

## Filters in transactions

A `_where` runs on a private snapshot that includes the unconfirmed records. Rechecking only the rows
written since would need no gate, but is wrong for `$reachable`, so the second attempt closes the
append gate instead.

The first version built that snapshot from the applied one for each attempt. With 1,000 document
replacements a second (`delete_where` and 16 upserts), each applied about 1,100 unconfirmed rows
again. Continuing from the last fork took that test from 5.0 s to 0.44 s (one run each, test profile,
shared machine).

## Bugs

- The model test found that a guarded write at or below the snapshot's position replaced the
  snapshot's row, so a `patch` brought back a dropped field.
- A recreated tenant started at the deleted one's last position, so that position named two states:
  an old cursor got an empty page, and an old position precondition passed. A deletion now takes a
  position.
- A position precondition beyond the head always passed, which silently disabled the guard.
