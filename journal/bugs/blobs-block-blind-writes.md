# Large commits blocked blind writes after a takeover

**Found by** a model tester of takeovers: with a retention, blind writes waited 14 s behind large patches.

**Cause.** A blind write needs the hashes of the tail's request ids. Only a pack's index had them, so a successor downloaded each later blob whole
before it opened the tenant. At first that concerned only records whose resolutions precede their id. Since [a damaged prefix](damaged-blob-prefix.md) hid a retry, it concerned every blob.

**Fix.** From write version 4, a segment's directory is followed by the hashes of its blobs, under the directory's checksum. Every released decoder ignores bytes after the directory.
The hash is now a part of the blob's reference, which replaces the separate map of the pack queue.

**A rejected attempt** added a record type that repeats the id in the blob's first KiB. No checksum covers that prefix, so it would have let a retry commit twice again.

**Tests.** `blind_write_passes_retained_blobs_with_large_patches` (17 s of virtual time before) and `segment_gives_the_key_hashes_of_its_blobs_and_the_download_finds_their_damage`.

**Cost.** About 7 bytes for each blob. A packed blob that shares its batch with a schema change is still read before the open.
