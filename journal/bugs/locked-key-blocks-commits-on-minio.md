# A key that MinIO had locked stopped commits for 30 s

**Found by** a model tester who had not written the code.

**Symptom.** A host failed during a conditional PUT. If that was a segment or an end record, its tenants waited for 31 s. If it was the member list, all tenants did.

**Cause.** MinIO locks the key before it reads the body, until its idle timeout. The seal needs that slot, and the membership lease needed the member list.

**Fix.** Without the lease, a read of the tenant's manifest now proves that it has not been erased. No protocol can pass a locked slot, so `check-store` and the manual name `MINIO_IDLE_TIMEOUT`; see [keys that do not answer](../keys-that-do-not-answer.md).

**Test.** `unreadable_end_records_or_member_list_delay_no_commit_by_10_seconds`. `locked_slot_blocks_no_takeover` is the expected failure for a slot.

**Cost.** While the member list does not answer, a request waits for up to two manifest reads, and each active tenant makes up to four a second.
