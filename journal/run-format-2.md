# Run format 2: index apart from payload

## Problem

A compacted chunk took 5,448 bytes, of which a search ranks with about 1,000. Both shared objects, so a tenant was warm only
when all of it was cached. A returned row took two reads, a hybrid search reranked about 25 vectors (every candidate, if at most
4,096 rows were allowed), and a block's CRC did not say which object it came from.

## Roofline

| | Floor | Why | Now |
|---|---|---|---|
| GETs with a cached index | 10 | One for each returned row | 11.4 to 11.6 at 13,000 rows, 12.0 at 500,000; at most 14 |
| GETs of a first search, 13,000 rows | about 20 | The same, and one for each of about ten runs | 25 to 30 |
| Bytes of a vector | about 2,560 | Three nearly random bytes a value, and an estimated 2.7 bits for the fourth | 2,690 |
| Compressions of a row | 1 | At its first checkpoint | 1 |

## Decisions

**Two address spaces.** Sections call `write_block` or `write_payload_block`, and the writer fills two objects at once. Writing
the sections in index order instead would have needed a second pass over the text, because postings and positions are merged together.

**The checksum seed is stored, not derived from the key.** A copy or a backup uses `CopyObject`, which changes the key. The mask
is applied when an object is finished, since only then is a block's offset known.

**Vectors beside rows, in a block of their own.** Only this layout was built; the others are arithmetic.

| Layout | Reads for a result | Bytes to rerank a row | Bytes a row in a cold scan of fields |
|---|---|---|---|
| Separate sections (0.1) | 2 | 3,076 | 1,230, or about 800 compressed |
| One block for both | 1 | 3,500, and 1 MiB for the largest row | 3,500, all verified and cached |
| Adjacent blocks | 1 | 2,700 | 3,500 downloaded, 800 verified and cached |

So a cold scan without vectors downloads about three times what it did. The row directory takes 2 bytes a row in the run header.
In blocks of its own it would have added a round trip to a cold search.

**Each row is compressed alone**, with Zstandard at level 1 and no dictionary. Blocks of rows or a dictionary for each run would
compress better, but every merge would compress every row again. Fields below 256 bytes are not compressed.

**Vectors are packed to 28 bits a value**, which saves 383 bytes at 768 dimensions. The other 340 of the 724 bytes that a chunk
lost are from its fields, less the framing.

**One pass over the payload.** The row section hands its batches to the vector encoder, so a merge reads vectors once, plus the sample.

## Which rows a hybrid search reranks

Recall@10 is against the same search with an exact vector side. The real data is 9,577 passages of Cranfield and its 225 queries,
embedded with all-MiniLM-L6-v2 (384 dimensions). "Unrelated" pairs each vector with another query's text, and the filter keeps an eighth.

| Reranked | Payload GETs | Synthetic | Real | Real, unrelated | Real, filtered | Filtered, unrelated |
|---|---|---|---|---|---|---|
| 0.1: the nearest 20, or all up to 4,096 rows | | 0.997 | 0.974 | 0.991 | 1.000 | 1.000 |
| The nearest 20 | 26.4 | 0.990 | 0.974 | 0.991 | 0.986 | 0.976 |
| None | 9.8 | 0.982 | 0.964 | 0.972 | 0.974 | 0.967 |
| **The 12 best fused rows** | 11.4 | 0.993 | 0.973 | 0.988 | 0.984 | 0.983 |

The selection uses fixed depths, so `limit` cannot change it. Small searches lose 1.6 points. Unfiltered recall on this real data is
below 0.98 in 0.1 as well, so reranking is not its cause; that was not investigated.

With precise codes, 20 to 34 rows may be among the nearest 20. Above 48, the codes are taken to be too coarse, and all are reranked.

## Each change's gain

`--example cold_query --samples 40`: means for a 13,000-row tenant after a takeover, on virtual time, seed 1. Any change of timing also
changes which runs are merged, which moves the means by a few GETs.

| After | GETs | MB | ms |
|---|---|---|---|
| Before these changes | 110.5 | 14.1 | 252 |
| The layout, with the nearest 20 reranked at every size | 66.4 | 11.8 | 246 |
| An index of up to 4 MiB in one GET | 55.4 | 13.1 | 219 |
| The 12 best fused rows | 40.4 | 12.8 | 192 |
| An index of up to 16 MiB in aligned pieces | 27.1 | 23.9 | 216 |
| Pieces that overlap by 128 KiB | 30.0 | 21.4 | 155 |

Aligned pieces were slower at first: a block that crossed a boundary downloaded both pieces again in one GET. Pieces cost 50% more bytes than
0.1's first search, and a cold `get` pays for them too. Warming would download the same pieces next.

Pieces were first used for every run with a small index. That made large tenants slower than before, because they have such runs too:

| A released tenant of 500,000 rows, one run of 12 samples | GETs | MB | ms |
|---|---|---|---|
| Before | 147 | 25 | 495 |
| Pieces for each small run | 83 | 48 | 554 |
| **Pieces only if all indexes total at most 24 MiB** | 105 | 25 | 448 |

The final build at 13,000 rows, on three seeds: 25.1, 25.6 and 29.6 GETs against 110.5, 93.9 and 119.9 before, and 154, 160 and 162 ms against
252, 232 and 280. The aim of 25 is just missed, because each small run takes a GET. The worst samples took 33, 34 and 121; the last was not
explained, and the count includes the node's background reads.

## Cost

Microseconds of CPU time a commit, in alternating runs on one 8-core machine that ran other benchmarks meanwhile:

| | Before | After |
|---|---|---|
| `write_path`, checkpoints | 33.3, 20.7, 22.5 | 31.4, 27.2, 27.5 |
| `write_path`, merges | 64.7, 39.5, 32.2 | 56.3, 33.9, 39.4 |
| `engine --simulated-clock --query-rate 167` | 306, 268, 255 | 262, 257, 272 |

Compression costs about 6 µs a row, once. `write_path` uploads 9,020 bytes a commit instead of 10,450. In `engine`, runs take 1.04 times the
live data instead of 1.20; its later build also has unrelated changes.

## Wrong guesses

Two tests relied on rows that do not compress; `test-changes.md` has them. The size of a batch of rows was derived from the stored
size of a run, which compression makes too small; it now uses the logical size.
