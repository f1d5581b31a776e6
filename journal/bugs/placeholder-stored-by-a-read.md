# One read made the loss of a manifest permanent on MinIO

A model tester of the fixes for lost manifests deleted an open tenant's manifest, read the tenant through another node, and stopped the owner.
The tenant stayed `corruption`. Without the read, the owner's last write recreated the manifest, because MinIO ignores `If-Match` on a missing key.

The fix that made every lookup notice a lost manifest had reused a function that also stores a placeholder, so this was a regression.

A lookup now only reports the damage, and a deletion stores the placeholder. Each request for such a tenant repeats the listings.
Test: `owner_rewrites_its_lost_manifest_after_a_read_on_another_node`.
