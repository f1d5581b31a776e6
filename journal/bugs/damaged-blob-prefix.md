# A damaged request id in a blob let a retry commit twice

**Found by** a model tester of the core, on real processes. One bit of a blob's request id was flipped, the takeover deferred its tail, and the client retried during the
download. The request got a second position, and undid a later commit.

**Cause.** For a blob without a hash in a pack's index, the takeover hashed the id in its first KiB. Only the whole blob has a checksum.

**Fix.** It reads and verifies the whole blob. From write version 4, [a hash in the segment](blobs-block-blind-writes.md) avoids that read.

**Test.** `tenant_does_not_open_with_a_key_hash_from_a_damaged_blob` failed before the fix.

**Cost.** Before write version 4, on a slow link, a tenant's open waits for its blobs after the newest index, usually those of at most 24 slots, and they are downloaded twice. This was not measured.
