# A merge's vector codes ignored the memory limit

**Found by** a model tester of the core. Compacting 60,000 rows with 256 vector fields of 4 dimensions took 1,465 MiB under a limit of 1 GiB.

**Cause.** A code is padded to 64 dimensions, so these took 860 MB, of which a merge buffered a fixed 512 MiB. Its batches of rows also ignored the fixed size of each vector.

**Fix.** The buffer has at most a quarter of the ledger, and batches count each vector.

**Test.** `merge_buffers_vector_codes_only_up_to_a_share_of_the_ledger` compares one merge under a small and an unlimited ledger. A first test measured the heap, and failed for the wrong reason: the simulated bucket keeps the output there.

**Cost.** None at the default of 4 GiB. Below 3.4 GiB, the lists of a large run have more pieces, each of which is one GET of a cold search.

**Measured** once with the tester's script on a debug build: 690 MiB. The compaction still takes 147 s.
