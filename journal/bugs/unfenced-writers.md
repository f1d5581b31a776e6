# Three losses left a replaced writer unfenced

Each needed a lost or damaged object, and a replaced owner that still ran. That owner then acknowledged a commit that was lost.
The tests are in `lantern-log/tests/protocol/end_records.rs`, and were expected failures before.

| Found by | Cause | Fix | Test |
|---|---|---|---|
| A model tester of the core, on real processes | The final seal, the only fence, was lost while a segment's PUT was in flight | The sealed [end record](../end-record.md) is a second fence | `writer_stays_fenced_after_the_loss_of_its_seal` |
| A model developer, by reading | A fully trimmed stream lost its trim, and a binding started at slot 0. The stream looked unused, so the seal took slot 0 | The writer stores its end record before its first trim | `writer_of_a_stream_that_has_lost_its_only_object_is_fenced` |
| A model tester of the core, on real processes | The manifest was damaged, and the owner's clocks stopped. The erasure sealed only the dedicated streams with a listed segment | A binding record under the tenant's name names the stream | `erasure_without_a_manifest_fences_a_fully_trimmed_dedicated_stream` |

The binding record is written before the open, because an owner could pause between a won open and a later write. Several nodes can try to open
one epoch of a released tenant, so it is a list, from which a loser removes no entry of that epoch.

**Cost.** One GET and one CAS for each open on a dedicated stream. A takeover sends them during its lease wait; a creation or a move waits for them.

**Limits.** A writer is unfenced if both fences are lost, if its seal is lost and its monotonic clock stops, or if it or its successor is of an earlier release.
