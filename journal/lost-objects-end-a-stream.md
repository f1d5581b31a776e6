# A lost segment or trim was taken for the end of a stream

## How it showed

Model testers of the takeover and of backups deleted objects under real processes.

| Deleted | Result |
|---|---|
| Only the trim, with no request for 10 s after the restart | 40 of 60 rows with status 200, a reused position, and the 20 intact segments deleted |
| Slots 8 and 9 of 16, or 8 to 16 of 30 | 8 rows with status 200, and the later segments deleted |
| One of 80 segments, then `backup` | Exit 0, with 4 of 40 rows of a tenant that had no record in it |

## Cause

Three searches took an absent object for a fact. The sealer read a missing trim as slot 0, looked at only two slots after its seal,
and cached the end for good, even if a binding started after it. The backup stopped at the first 404. `verify` read on, but ignored
packs, so it also named tenants that a takeover recovers whole. The sweep then deleted every listed object after the end, unread.

## Fix

There is one search, in `seal.rs`, with the evidence of `frontier.rs`; [the protocol](../docs/protocol.md#lost-objects) lists it. `LogReader`
runs it without a seal, and then the takeover's own replay. `backup` takes its records from there, and `verify` its end and the
answer to whether a tenant needs a damaged segment.

- The search lists before it seals, so a seal takes a lost slot only if listings lag. Such a seal counts as a missing segment.
- A cached end is verified again once it is 2 s old, or if a binding starts after it. A repair therefore needs no restart.
- A seal stores the first slot that its sealer did not know to be occupied, in a field that was 0. All three released decoders
  ignore that field (read in their sources), so this needs no write version. All other evidence exists in their streams too.
- A lost trim fails only the tenants whose records cannot be shown to be complete. Readers cross a long gap with a listing.

## What each deletion needs

| Place | Deletes | Positive evidence |
|---|---|---|
| `run_trimmer` | The writer's own slots and packs | It has confirmed them, a stored manifest covers each batch, and the trim's CAS has won |
| `trim_covered_segments` | Slots and packs of a sealed stream | Each segment, or a pack's index, was read, and a manifest that was read covers each batch. It stops at an unreadable or missing segment |
| `sweep_stream`, below the trim | Late copies | A stored trim. A missing one deletes nothing |
| `sweep_stream`, after the end | Stale segments, surplus seals, packs | New: the trim equals the end, the seal still exists, and every such object was read. No header, pack or manifest of their tenants contradicts the end. Without a stored trim, seals stay |
| `schedule_damaged_stream_collection` | A whole damaged stream | No listed manifest refers to it. New: the listing is not empty, the end has not moved in 90 s, and the manifest of each tenant in a readable segment was read by name |
| `collect_covered` | Blobs | A stored manifest covers their positions |
| The blob sweep | Blobs | A manifest, read after the listing, can no longer refer to them. A missing or damaged one deletes nothing |

The damaged stream still rests on a listing for a tenant that has batches only in its unreadable segments.

## Tests

These failed on the old sources: ten tests in `lantern-log/tests/protocol/lost_objects.rs`, and those of
`lantern-verify/tests/damage/agreement.rs`. The latter delete each object and each run of segments, wait for the collection, require the
same damaged tenants from a node, `verify` and `backup`, and put the objects back. The model has the scenario
`lost_objects_never_end_a_stream`, and two new mutations. 300 new simulation seeds passed.

## Cost

On virtual time with the `standard` profile:

| | Before | After |
|---|---|---|
| Takeover of 200 tenants, three seeds | 1.534, 1.466, 1.467 s | 1.580, 1.531, 1.528 s |
| Its GETs and LISTs, first seed | 1,496 and 1 | 1,521 and 3 |
| GETs of 14 successors of a full tail | 992 | 1,346 |

A takeover now needs the store to answer listings. A later use of a cached end costs two GETs and one LIST, at most every 2 s.

## Failed attempts

- Probing all 64 slots of the pipeline took the 14 successors to 1,885 GETs, above their test's bound of 1,500. A gap of more than 24
  slots contains the end of a pack, so 24 probes and that pack replace them.
- The first read-only search never ended with reads of up to 1 s: the writer filled and collected each slot that it had found
  empty. It now fixes a slot that the writer has not reached, and stops once the stream has passed that.

## What stays open

The loss of a stream's last segments before any seal leaves no object that differs from a shorter stream. A gap beyond the reach of
the probes looked the same while no later object was listed, until [the end record](bugs/long-gaps.md).
