# Probes are evidence of a stream's newest segments

## Problem

With three nodes, an owner committed ten rows, idled for 3 s and crashed, and the bucket lost its last segment. The successor served nine rows without an error.
The end record lags by up to 10 s. Probes already carried the first unconfirmed slot, but without the stream's id, so it could only be a hint: a process that replaces its
stream would have made the new one look damaged.

## Decision

A probe carries the stream's id with the slot. Every member keeps the highest slot of each listed stream, and every seal starts there. A confirmed slot
stays confirmed, so an old report is never false. The writer samples its slot every 100 ms and probes every 250 ms, which leaves about 0.4 s.

| Rejected | Why |
|---|---|
| Pass the slot from the task that watches for failures | A request can start the seal first, and collection and erasure seal too. The log therefore asks for the slot in every search |
| Keep only the reports that a process received itself | A process that restarts at once is the only successor of its predecessor, and has had no probe from it. Members now pass the slots of orphaned streams to new processes |
| Raise the end record after each segment | It doubles the PUTs of a quiet stream, and a store that loses its newest object can lose that one too |

The model found that the collector needs the report as well: without it, a seal in the slot of a lost segment let the next segment be deleted. The real collector uses the same search, and so has it.

## What no design can detect

Each argument gives two executions in which the deciding process gets the same responses. One has an intact bucket and must succeed, so the other does too.
`docs/guarantees.md` states the outcomes.

| Loss | The intact execution |
|---|---|
| The newest segment, before any report or later object | The writer crashed while that PUT was in flight. Waiting for a second object before the acknowledgement only moves the problem to the loss of both. Waiting for a peer would make acknowledgements depend on another node's memory |
| The segment before a seal of release 0.2.0 | That seal was one of a window, and its sealer crashed before the lower ones landed. Its bytes name no occupied slot |
| The manifest of a tenant without any other object under its name | The tenant was never created. Only a read of all streams for each unused name would find its batches; the collector does find them |
| The seal and the end record of a running writer | No takeover happened. Reading the manifest before each acknowledgement would be a third fence, at one GET for each tenant in each segment, and could be lost too |
| The seal, while the writer's monotonic clock has stopped | No time has passed, so the append lease holds. Reading the end record after each PUT would close this case, but add a round trip to every commit |

The third and the last are thus limits of the requests that Lantern can afford, and not of every protocol. All five need a store that breaks its assumption.

## Test changes

| Expected failure | Replacement |
|---|---|
| `loss_of_a_segment_that_was_acknowledged_just_before_a_crash_is_found`, which had no peers | A test of that name with two and three nodes, with and without a restart. `loss_of_the_newest_segment_without_a_report_leaves_the_earlier_records` has the old set-up and the stated outcome |
| `seal_of_an_earlier_release_reveals_the_loss_of_the_last_segment` | `loss_of_the_segment_before_a_seal_of_release_0_2_leaves_the_earlier_records`, with the same set-up |
