# The purge of a damaged manifest erased the name's earlier tenants

**Found by** a model tester. The `admin` of a reused name deleted it with `purge` while its manifest was damaged, and the earlier tenant's history was erased too.

**Cause.** Only the manifest listed the predecessors, so the new tombstone had none.

**Fix.** `predecessors/<name>` gets each predecessor before a manifest does, and an owner adds those of earlier releases when it opens the tenant. Only that deletion
uses the list. It holds no data, since a predecessor's history is now always an object, and so no purge has to update it: an entry whose object is gone is ignored.
Refusing the deletion unless an operator sends it was rejected, because a damaged tenant must stay deletable.

**Tests.** `predecessor_survives_a_tenants_purge_of_a_damaged_manifest` and `purge_of_a_damaged_manifest_keeps_nothing_that_an_operator_has_purged`.

**Cost.** A GET and up to two PUTs when a name with a history is reused, and a GET when a tenant with predecessors is opened.
By the code, a predecessor that an earlier release has stored inline is not protected, and one that an operator purged in the 3 minutes before the damage stays until its deadline.
