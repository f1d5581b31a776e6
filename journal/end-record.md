# The end record

**Problem.** Five open bugs had one cause: after a loss, an empty slot, a missing trim or a listing was taken for a fact.
See [unfenced writers](bugs/unfenced-writers.md), [long gaps](bugs/long-gaps.md) and [the slow segment](bugs/lost-slow-segment.md).

**Decision.** One object for each stream, at a fixed key outside its directory, holds a lower bound of the end and a sealed flag.
[The protocol](../docs/protocol.md#the-end-record) has the rules. Earlier releases never read the key, and what it says stays true whatever they do, so it needs no write version.

| Option | Why not |
|---|---|
| Append the bound to the trim | One loss would remove both |
| Read the record after every PUT | A second round trip for every commit |
| Read it only after a slow PUT | An idle writer's PUT is fast, and can follow the takeover by hours |
| Let later sealers raise a sealed record | A second successor that passes the lost seal would let the writer confirm a slot that the first has not replayed |
| Seal the record before the slot | The end is not known then, so segments that count would get an unknown outcome |
| Use the read lease of 800 ms | The second read of the seal would follow the lease wait, and add three round trips to each takeover |

These were rejected by reasoning, and not built.

**Tests.** `end_records.rs`, and the model's `end_record_outlasts_lost_seals_and_segments` (1.2 and 0.9 million states) with three new mutations.

`binding_overrides_an_earlier_end_that_the_collector_has_found` and `collector_reports_and_keeps_the_segments_that_a_takeover_has_missed` need a search
that finds a false end, so their setup also removes the record; their assertions are the same. `damage_to_any_object_is_named_and_never_changes_an_answer` took every key
outside `streams/` for a tenant's. It now requires of an end record what it requires of a pack: `verify` names it, and no tenant is affected.
The record also hid the mutations `DeleteAfterContradictedEnd` and `LeaseOutsidePrefix`. So `segment_after_the_seal_does_not_renew_the_lease`,
`sweep_keeps_the_segments_that_are_listed_only_after_the_seal` and
`takeover_without_listings_reports_a_gap_of_up_to_one_pipeline` remove it, and `check_lost_slots` runs with and without it.

**Cost.** The `flush_policy` example on virtual time, one node of 15, 120 s, seeds 1 to 3:

| Load of the node | p50 before, after (ms) | p99 before, after (ms) | $/hour before, after |
|---|---|---|---|
| 1,667 commits/s | 62, 62 | 105–106, 104–107 | 1.04, 1.05 |
| The same on `hostile` | 75–77, 75–78 | 221–306, 249–260 | 1.06, 1.07–1.08 |
| 0.7 commits/s | 34–39, 46–49 | 66–82, 116–151 | 0.02–0.03, 0.03 |
| 167 commits/s on 200 dedicated streams | 48, 52–53 | 132–135, 140–142 | 3.06–3.09, 3.31–3.34 |

So a commit after a quiet period pays: it waits for a GET beside its PUT. A takeover of 200 tenants takes 1.44, 1.51 and 1.52 s, against the 1.58, 1.53 and 1.53 s
[recorded earlier](lost-objects-end-a-stream.md#cost). Each sealer sends three more GETs and at most one more CAS. Each stream leaves about 35 more bytes.
