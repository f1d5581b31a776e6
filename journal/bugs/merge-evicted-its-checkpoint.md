# A merge evicted the checkpoint that preceded it

**Found by** a model reviewer, who restored the workload of a changed test.

**Symptom.** `compact` right after deletions, on a full disk cache, read the new dead marks from the bucket on some seeds.

**Cause.** Only the warming task protects objects from eviction, and it learns of one up to a second after its checkpoint. The merge's output arrived 0.12 s later, and evicted the unread object first.

**Fix.** For 5 s, the index of an object that the node has built is evicted after all unprotected bytes, and before those that warming retains.
The first version ranked it equal to the retained ones, and protected objects without a known index whole. Three tests of the cache showed that this evicts retained objects.

**Tests.** `compaction_keeps_its_own_checkpoint_cached`, whose 200 seeds now run on eight threads. `merge_reads_from_the_homes_and_erased_data_leaves_them` has its former workload again.

**Cost.** One more pass over the files when everything is protected.
