# A redundant object that always got 503 blocked a takeover

**Found by** a model tester who had not written the code.

**Symptom.** If the store answered every read of an end record, or of a segment whose sections others repeat, with 503, the stream's tenants accepted no commit for as long as the test ran.

**Cause.** The search for the end and the reader of sections passed damaged bytes, but returned the bucket's error.

**Fix.** Once the store has failed only the reads of that key, they pass it like a damaged object; see [keys that do not answer](../keys-that-do-not-answer.md).

**Test.** `unreadable_segment_blocks_no_takeover_if_it_is_redundant`, `unreadable_end_records_or_member_list_delay_no_commit_by_10_seconds`, and the model's `unreadable_end_record_is_overwritten`.

**Cost.** Such a takeover takes about 5 s longer.
