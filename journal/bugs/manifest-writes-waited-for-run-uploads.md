# Manifest writes waited for the uploads of a checkpoint

**Found by** a model tester who had not written the code, and listed as a known issue.

**Symptom.** Near its storage quota, a bulk patch must store field sizes in the manifest before its record. It gave up after 3 s if a checkpoint was running, and a successor then downloaded every patched row before its first write.

**Cause.** A flush held the checkpoint's lock during its builds and uploads.

**Fix.** Every flush now builds in a task of its own, as only the overlapped one did, and the lock is taken to start it and to install its runs. The patch has no timeout any more, so the sizes always precede the record.
A new pin, `compact` and the last step of a release still hold the lock throughout, because they need a checkpoint with no pending flush. The upload of an archive holds it too. A patch waits for those.

**Test.** `takeover_reads_no_rows_that_were_patched_during_a_long_checkpoint`, which was an expected failure.

**Cost.** A merge that ends during a checkpoint can now write a manifest of its own.
