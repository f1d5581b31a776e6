# A lost manifest read as an unused name, and a stale listing as damage

**Found by** three model testers: of takeovers, of the operator's tools, and of the S3 client.

**How it showed.**

- A tenant with runs whose manifest was deleted answered reads with 404. `verify` and `backup` left it out and exited 0.
- After an empty page with a continuation token, a `PUT` created that tenant again, empty and at position 1.
- After a prefix was emptied, a stale listing made an unused name report `corruption` for good.
- On MinIO, a tenant named `team__XLDIR__` worked but was in no listing, and so in no backup.

**Cause.** Only the lookup before a creation or deletion looked for a name's objects, and it took one page of one key for the answer. "All tenants"
was a listing of `tenants/`, written four times. MinIO stores directory objects under that suffix, and does not descend into such a directory.

**Fix.** `lantern-log/src/tenant_listing.rs` answers both questions for nodes, collectors, `verify` and backups. A name has objects if a listing that
follows its tokens shows one and a read finds it. The tenants are the names with a manifest, a run or a blob. Every lookup that finds no manifest
now asks, and concurrent requests for one name share the lookup. A new database and a first backup test their prefix in the same way.

A name with MinIO's suffix gets the empty object `names/<name>.name` before its manifest is created or claimed. Refusing new names of that kind was the first
idea. It would have left the existing ones out of backups, and broken programs on other stores. Direct requests showed that no prefix or delimiter
makes MinIO list such a directory from its parent, so a tenant from an earlier release is listed only once it has been opened.

**Tests.** `simulated/tenants/lost_manifests.rs`; the first three failed before the fix, and the last was written after it.

**Cost.** A request for a name without a manifest takes one more round trip, with two LISTs; a creation looks up twice. A page of tenants takes four concurrent LISTs
instead of one. Older releases ignore `names/`.
