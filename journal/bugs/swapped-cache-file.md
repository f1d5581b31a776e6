# A cache file of another object passed verification

**Found by** a model tester of the core, who copied one cache file over another while the node ran. Both held runs of Lantern 0.1, and one tenant read the other's row.

**Cause.** Only the checksums of newer runs cover the object and the offset. The id at the end of a cache file is checked only at start. Objects of a history have no seed either.

**Fix.** On disk, an object without a seed is XORed with a hash of its id and each word's offset. Foreign or shifted bytes then fail the block's checksum, and are fetched again.
Reading the id after each read was rejected, because it misses a partial overwrite.

**Test.** `intact_blocks_of_another_file_or_offset_are_fetched_again` returned the other object's block before the fix.

**Cost.** One hash for each 8 bytes of such an object that are read from disk or written to it, and a copy at the write; neither was measured. Newer runs are unaffected.
After an upgrade or a rollback, each such cache file fails once, counts as a disk error and is downloaded again. The bucket's format is unchanged.
