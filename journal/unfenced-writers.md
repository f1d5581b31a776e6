# Three losses that leave a replaced writer unfenced

All three are open. Each needs a lost or damaged object, and a replaced owner that still runs. That owner then acknowledges a commit
that is lost. No fix was attempted, for lack of time; each has an expected failure in `lantern-log/tests/protocol/known_issues_lost_objects.rs`.

| Found by | Cause | Test | Possible fix |
|---|---|---|---|
| A model tester of the core, on real processes | The final seal is lost while a segment's PUT is in flight. It is the only fence | `writer_stays_fenced_after_the_loss_of_its_seal` | The sealer also stores the end in a second object, which a writer reads after a stall. Reading manifests instead would add a GET for each tenant in every brownout |
| The same | The manifest is damaged, and the owner's clocks stop. The erasure seals only the dedicated streams with a listed segment | `erasure_without_a_manifest_fences_a_fully_trimmed_dedicated_stream` | Store each dedicated binding under the tenant's name. Sealing every stream that has only a trim would seal one for each released epoch, and still miss unlisted ones |
| A model developer, by reading | A fully trimmed stream loses its trim, and a binding starts at slot 0. The stream looks unused, so the seal takes slot 0 | `writer_of_a_stream_that_has_lost_its_only_object_is_fenced` | Store a trim before the first binding, and mark such streams |
