# A hybrid search reads its exact vectors in rounds

## Problem

The [exact first rows](exact-fused-ranks.md) of a hybrid search need stored vectors, and each is a GET unless it is cached. With caches smaller than the data, nearly all GETs were those.
On [real embeddings](real-embeddings.md) a warm search read about 160 vectors. A cold one also downloaded, in the same round trip, every candidate that a second step might need.

## The floor

I expected to get near the ten returned rows. But the best fused rows of a related text have vector ranks down to about 60, where dozens of candidates lie within four errors of a fine code.
An exact *score* needs the order of all of them. In a NumPy model of 200,000 rows, a search that knew its ten rows in advance still read:

| Bits of a fine code | 4 | 5 | 6 | 8 |
|---|---|---|---|---|
| Vectors | 93 | 67 | 47 | 23 |

The fifth bit [was free](separate-codes.md). Three more would add about 6% to the runs and more to the uploads, since each merge rewrites the index.
Scores from estimates would need ten reads, but would depend on how the rows are divided into runs. Neither was built.

## Options

These are mean vectors and rounds in the model, at 100,000 rows with four bits.

| Order of the reads | Related text | Unrelated text |
|---|---|---|
| Everything at once, as a cold search did | 273 in 1.0 | 42 in 1.0 |
| The contenders, and then all their neighbors, as a warm search did | 173 in 2.0 | 19 in 1.1 |
| The same, except for contenders whose score no rank can change | 137 in 2.0 | 18 in 1.1 |
| Also the expected ten before the other contenders | 115 in 2.8 | 13 in 2.2 |
| **The contenders; then the neighbors of the expected ten, and only the nearer neighbors of the others** | 105 in 2.0 | 17 in 1.1 |

With shards, a round is a phase on each, so the search still reads everything at once unless that is far more.

Fewer reads do not mean fewer GETs in a small tenant, where 300 ranges had merged into about 25. So if the possible reads are at most 256 KiB apart in a run, the search downloads the run's rows in pieces of 4 MiB.
The first version asked the cache for whole objects, which it reads in ranges of 1 MiB, and took 18 GETs.

## Measurements

Both builds read the same stored runs of prose, at write version 5. The machine was busy, and the builds took turns three times.

| Rows | Warm vectors | Warm CPU ms | Cold GETs | Cold MB |
|---|---|---|---|---|
| 13,000, before | 163 | 4.4, 4.1, 4.4 | 28 | 15 |
| After | 111 | 3.6, 3.6, 3.6 | 12 | 17 |
| 500,000, before | 155 | 13.1, 13.3, 14.9 | 429 | 133 |
| After | 111 | 12.2, 13.8, 13.8 | 313 | 126 |

A cold search takes one more round trip, and sometimes two. Rows after the tenth rest on estimates more often than before.

Of 2,000 searches of 13,000 rows, one differed from `"exact": true` before, and three with these rounds and five-bit codes. Each had the same rows in the same order, lacked a candidate that a coarse code had rejected, and erred by at most 0.00006 in a score.
