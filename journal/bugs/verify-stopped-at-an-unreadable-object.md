# `verify` stopped at an object that the store never returns

**Found by** a model tester who had not written the code. MinIO answers 503 for an object that its drive has damaged. For a segment, a trim or a blob, `verify` exited with that error and printed no report.

**Cause.** Only the reads of manifests, runs and packs asked whether the store fails that one key.

**Fix.** The reads of segments, trims, end records, blobs, version records and the cluster's objects ask too, and so does the search for a stream's end. A backup's catalog and records do not yet.

**Test.** `verify_names_any_object_that_the_store_never_returns` makes each object of a database unreadable in turn.
