# No takeover if only large transfers hung, or during a brown-out

**Found by** a model reviewer, from the limits in the manual.

**Symptom.** A node whose transfers above 128 KiB hung kept its tenants indefinitely. One that lost the bucket while all writes were delayed kept them until a peer had recovered.

**Cause.** Tests were limited to 128 KiB, and a witness always needed timely writes.

**Fix.** A late record counts at any size, and a failed transfer is tested at up to 16 MiB. Against a node without any successful request, a witness only has to read.

**Test.** `owner_whose_large_uploads_hang_is_replaced_unless_all_do`, `owner_whose_checkpoint_uploads_hang_is_replaced` and `owner_that_loses_the_bucket_during_a_brownout_of_writes_is_replaced`.
