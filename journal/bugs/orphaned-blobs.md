# Deleted text stayed in a blob that nothing collected

Model testers of the takeover and of the S3 client deleted a row of 600 kB and compacted its tenant. Its text was still under `blobs/` more
than 15 minutes later in three cases: a writer resumed after a pause of 150 s and stored the blob; a delayed copy of its PUT landed after
its deletion; or a node exited after a release, before the deletion had succeeded.

A blob was deleted once, from its owner's memory. A listing followed only a takeover or the deletion of the tenant.

The sweep, which compares a listing with the stored manifest, now also runs:

- with each orphan collection, so after each `compact`, and each open but that of a new name;
- at the end of an epoch that has uploaded a blob, which covers a writer that resumes after the `compact`;
- daily, for each live tenant with a listed blob.

The three tests of `simulated/orphaned_blobs.rs` and
`replaced_writer_deletes_the_blob_that_it_stores_after_the_sweep_of_its_successor` failed before.

Each sweep costs at most one listing, which the tenants of a node share, and a manifest read if it finds a blob.
