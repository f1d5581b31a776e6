# A check of the code layout, the fused rerank and the order of long strings

I am a model, and I wrote none of the code that I checked. I read those changes since 0.4.1, and then used one node and `s3sim` as real processes on a busy machine.
I found no wrong answer beyond the documented error rates, no loss and no leak. I measured no speed.

## Vectors

Random tenants had 10,000 to 26,000 rows of 1 to 449 dimensions, under all metrics and both types. Their vectors were clusters, duplicates, near-duplicates, lattices, one-hot,
sparse, mostly zero, of low rank, of unequal norms, far from the origin, dominated by one dimension, or real embeddings. Queries had filters and offsets, and followed overwrites and deletions.
NumPy checked the distances of `"exact": true`, which was the reference for the other searches, including the order of ties.

| Test | Compared | Differences |
|---|---|---|
| 88 tenants at write version 6, before and after `compact` | 117,926 rows of 4,400 vector searches, and as many searches with `offset` | 0 |
| The same | 8,800 hybrid searches | 3, see below |
| The same | The first ten rows of those under a larger `limit`; 792 searches repeated after a restart with an empty cache | 0 |
| 6 tenants that 0.4.1 wrote: at version 5, after the rise to 6 with a new run, after more checkpoints, and after `compact` | 660 vector, 660 paged and 1,320 hybrid searches; 54 repeated after a restart | 0 |
| 300,000 real embeddings, which take several steps and stripes, before and after `compact` | 960 vector, paged and hybrid searches each | 0 |
| Such a tenant with 8 clients and 63 SIGKILLs, with 3 GiB and with 512 MiB of memory | 8,500 replies, against those of the warm node | 0 |
| 25 distributions of 40,000 rows that are hard for lists | Recall@10 | 1.000 for each, as with 0.4.1 |
| 11 tenants in a memtable, in new runs and in runs of 0.4.1 | 4,718 exact, paged and text searches | 0 |
| AVX-512, and AVX2 and the baseline under QEMU | The results of 300 searches | 0 |

**The hybrid differences** are of the kind that [the manual](../docs/search.md#hybrid-search) allows. In two, a vector rank was off by one. In the third, among duplicates of two dimensions, the fourth row differed.
To see whether the new rerank has made them more frequent, I sent the same 9,600 hybrid searches to each release, on those three tenants and five with many ties.
This release had 5 differences and 0.4.1 had 4, which are too few to tell the two apart. One of the 5 changed the set of ten rows, and none of the 4.
Four of the 5 remained under `max_distance`, which reads every candidate, so a code had rejected the row before the rerank.

## Long strings

A Python model checked complete scans in both directions, with pages of 1 to 2,500 rows, and `count` with `group_by`, with and without filters. The strings had multi-byte characters and NUL
around bytes 64 and 307. They were in arrays, nested objects and dotted names, among other scalars. Upserts, patches, bulk patches, deletions, drops, checkpoints and compactions came in random order.

| Run | Tenants | Scans | Counts | Differences |
|---|---|---|---|---|
| Write version 6 | 92 | 3,132 | 6,264 | 0 |
| Write version 5, with 40 switches between this release and 0.4.1 | 7 | 256 | 512 | 0 |

**Erasure.** I put a marker into suffixes, and into the 64 bytes that name a group. I removed those strings by `delete`, `delete_where`, `upsert`, `patch`, `patch_where` with `set` and with `unset`,
and the drop of a flat and of a nested field. Within a minute of `compact`, no file of the bucket had their markers, while those of a control tenant remained.
The same held when 0.4.1 compacted runs that this release had written at version 5. `verify` of both releases accepted those runs.

## Earlier wrong answers

Of 83 reproductions of wrong answers that earlier releases fixed, 80 pass. The others gave no verdict. One needs a build that I did not have. In two, the Python client refuses the call with a `ValueError`:
`unpin_snapshot` by a position with several pins, as in 0.4.1, and a LlamaIndex retriever whose ids an image node has had.

## Changed tests

| Test | Verdict |
|---|---|
| `diversified_search_only_appends_rows_for_a_larger_limit` | As strict. Its reference is now exact. It no longer expects exact ranks after the tenth from an approximate hybrid search, which was never promised |
| `model::thresholds` | As strict. It has one more case and two more shrunk thresholds, and no assertion has changed. The new case checks fixed ids and not the reference model |
| The vector tests of `lantern-index` | They had become weaker: several ran only on five-bit codes, although write version 5 and every memtable use four-bit ones. Their author now runs those on both, with the same limits |
| The two tests of damage at any offset in `history::restores` | Stricter. They allowed 13 and 11 failures at any of 40 offsets, and now allow a failure only in the header or, in the first test, the request ids. No new assertion has the message of the expected failure. They no longer notice a header that grows, which was not their subject |

I read these changes, and did not run the tests.

## Not covered

- Several nodes: shards, readers and searches of several tenants.
- Arm, more than 449 dimensions, and runs that are large enough to flush their code buffer.
- `boost`, `limit_per` and `diversify` on approximate searches without `offset`.
- Faults of the bucket, damaged blocks, and kills during a merge.
- Runs that get no suffix dictionary because of the size of their rows, and erasure from the disk cache or under a retention.
- I did not inspect manifests, so I do not know how long each upgraded tenant kept runs of both layouts.
