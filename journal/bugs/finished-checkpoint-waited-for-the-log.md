# A finished checkpoint waited for the log

**Found by** a model reviewer of the design, and shown by a model tester. Neither had written the code. Commits waited for space in the memtable, and the blob of the newest one
took 4 s. The checkpoint's runs were stored, but its manifest followed 4.0 s later, and 6 or 7 of 12 commits got 429.

**Cause.** While commits wait for space, a flush starts the builds of the next one, and for that it awaits the newest record's confirmation. It joined that start with its own
builds, so it could not finish before the record was confirmed.

**Fix.** The start of the next flush is cancelled when the present builds finish. It has reserved nothing by then, and the next checkpoint starts those builds itself.

**Test.** `finished_checkpoint_is_published_while_a_later_record_is_unconfirmed` rejects the PUT of a blob, and expects the manifest. It failed before the fix.

**Cost.** A cancelled start may have applied records, which the next reader applies again.
