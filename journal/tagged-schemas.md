# A schema keeps its new fields from write version 6

## The problem

Snapshot states had been tagged since write version 5, but log records and the values of a history are postcard. A schema's positional form was written by hand, so a new field
was left out of it without any error: it survived a checkpoint, and was lost in a takeover, a past read or a backup that replayed the log. Each schema feature had therefore taken a
record type of its own (0x02, 0x03, 0x06, 0x08, 0x0a). Sparse fields, trigram indexes, expiry settings and tenant keys would each have needed another.

## Options

| Option | Result |
|---|---|
| One more record type for each feature | It repeats the mistake, and covers no history |
| Tag all history values at write version 6 | Inline values have no version byte, and one index mixes values of several releases. Every reader and writer would need the write version |
| Keep unknown fields as opaque bytes | A node cannot keep a field that it does not know consistent, for example when it drops the name that the field refers to |
| **Let the schema choose its own positional form** | Chosen. No container changes |

`schema/legacy.rs` has a frozen copy of the types of release 0.4, with the same names. A schema is converted to that copy and back through the tagged encoding, which is what a node of 0.4 would
do to it. If the result is equal, the old bytes are written. Otherwise an impossible vector count announces the tagged form. The same comparison gives the schema's lowest write version, so a
field whose author forgets the gate is refused at version 5 instead of being lost. `Language` and `AnalyzerVersion` are not copied, so a new variant of those still needs an explicit gate.

The field `write_version`, which every change sets from version 6 on, is the first new field. It lets a successor with an outdated member list change the schema. It also makes the tagged
path the usual one in every test, and is the probe of `history/schema_fields.rs` and of the readers' test.

The version of a snapshot state is now simply the writer's write version. That covers new layouts of runs without further code, and it is what `restore` compares.

Two objects stay positional: the manifest of a backup, and the copy of the quotas. A new field of `Manifest` or of `Quotas` does not reach them.

## A wrong guess

I deleted the record that wrapped new schemas, and left the checkpoint state at version 4, because an old program fails on such data in any case. But it fails with the wrong word: `verify` of
`b9ec3a0b` printed `DAMAGED … unknown record type` for an intact tenant with a retention, and the runbook answers damage with a deletion. [That had happened before](bugs/history-state-version.md).
Record type 0x0c and checkpoint state 5 exist only to prevent it. This release also checks the type inside a timestamp, so the next one needs no such record.
`test_previous_release_reports_no_damage_at_write_version_6` runs the old program. A record with a time range, which needs clocks that differ by over 2 s, still gets the false report.

## What remains of write version 4

Its messages, and the encoders of its manifests, states and plan are deleted. Two things stay:

- The positional encoder of the member list. A new node writes a challenge into an obsolete list, to find the running members that it cannot reach.
- The end record that release 0.3.0 cannot read, with its part of the model. A paused process of that release can still resume.

Release 0.4.0 has write version 5 too, so nothing keeps it out of a cluster, and the few branches for its messages stay.

## A rolling upgrade under load

One run had three nodes of `b9ec3a0b`, the `standard` bucket, and `churn` with 300 commits and 30 queries a second for 830 s. Everything shared two cores of a busy machine, and the new nodes were
a test build with assertions. Two nodes were upgraded, one of them after a SIGKILL. One was rolled back, and then all were upgraded. After the write version had risen, one was killed and one restarted.

| Check | Result |
|---|---|
| 249,460 commits and 24,738 queries | None failed, and the audit was clean. The p99 of commits was 112 ms, and the slowest took 1.7 s |
| A tenant with a retention, whose schema or settings changed every 2 s | Each of 72 past positions had its rows, and the feed had all 389 changes |
| `verify` of `b9ec3a0b` | Clean in the mixed cluster. After the rise it reported newer formats and no damage |

## Test changes

| Deleted or changed | Replacement | Reason |
|---|---|---|
| `other_tests_pass_at_write_version_4`; the case of version 4 in `no_section_is_repeated_…` | None | The log has no write version any more |
| The positional bytes of peer messages | Their names are still checked | Nothing sends them |
| Samples of stored types were encoded and compared | Their bytes are decoded and compared | The encoders are gone |
| Versions 3 to 5 in the simulated upgrades and the tests of restores, pins and feeds | Versions 4 to 6 | The range has moved |
| `state_with_a_history_has_version_3_at_write_version_4` | `…_version_5_at_write_version_6` | The same |
| `timestamped_extended_schema_has_an_outer_type_…` | `schema_record_is_tagged_from_write_version_6_and_has_the_same_change` | The same |
| `zones_appear_at_write_version_5_and_survive_an_eviction` | `zones_survive_an_eviction` | Zones always appear |
| Three Python tests of features beside 0.3.0 | Two of backups between 0.4.1 and this release | Those nodes cannot run together |
