# Resident vector codes, and a cascade of bounds

## Problem

The vector side took 1.5 of the 4.5 CPU ms of a typical query under writes, and 5.6 of 12.8 ms on 1.8 million rows. A quarter of that was the
scan itself. The rest was block lookups, the quantization of the query for each list, masks and fine codes. A filter that passes 1% took seven times
the CPU time of Qdrant Edge. On real embeddings the [margin](probe-margins.md) scans three quarters of the codes. The coarse kernel relied on the
population count of AVX-512, which the machines of the full-size run lack.

## Roofline

One core of the development machine read about 7 GB/s, with other work on its sibling thread, and retired about 1.5 instructions a cycle. So a
coarse code of 108 bytes costs 15 ns, in which about 60 instructions run. Fewer bytes for each scanned row were the only large gain on real
embeddings, and fewer instructions for each list the only one on small tenants.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What is a resident handle? | One value for a whole run, evicted whole; weak pointers into the block cache; a table with a slot for each block | The table. A run of 0.9 million rows has 490 MB of codes, so it must be evicted in pieces, and a weak pointer still costs two cache misses and an atomic increment for each page. Only the table was built |
| How is the query prepared? | For each list, as before; once for a run | Once. The term of an estimate that depends on the centroid does not depend on the query, so it is folded into each row's offset. The query's rounding error then grows with its distance from the run's origin, so it has 5 bits instead of 4, and the bound includes that error |
| Is that a new stored format? | Store the resident form; decode it on loading | Decode it. Old runs gain at once, and there is one encoder. It costs 100 to 170 ns a row once, against 16 µs for building that row, and 156 bytes of memory instead of 108 |
| How are fewer bytes scanned on real embeddings? | A smaller margin; more lists; reject rows by a part of their code | The last. Its error follows from the random rotation and not from the data, so it holds for every distribution. The margin has no slack on bags of words, and more lists cost build time in proportion |
| How does a selective filter find its rows? | Test every ordinal; score fine codes directly; an inverse map | The map, filled by the queries that load the lists, so that it is not stored. Fine codes are seven cache lines each, against fewer than three for a sign code in one piece |
| How is a page of results made cheaper? | Make the first page approximate; skip only what is provable | The latter. A later page is exact and cannot know what the first one missed, so it would repeat or omit a row |

[An earlier attempt](vector-search-cpu.md#not-kept) at rejecting rows by a third of their dimensions gained nothing. It could skip only a whole group of 16
interleaved codes, and one surviving row kept a group. The codes are therefore kept twice: the first 256 bits interleaved, and the whole code in one piece.

## Measurements

Two nodes had the same rows in 4 to 8 runs, with a seventh deleted, and answered 200 queries alternately on a shared Ice Lake machine. A cell is the median ms of the
`vector` stage, with its rerank, in each of three repeats. The new build also has other changes, such as row files, and the two nodes merged their runs independently.
*Large* is 200,000 rows of the benchmark's distribution, *small* is eight such tenants of 2,500 to 30,000 rows in turn, and *real* is 150,000 passages embedded with all-MiniLM-L6-v2.

| Query | Large, before | After | Small, before | After | Real, before | After |
|---|---|---|---|---|---|---|
| Vector | 0.51, 0.50, 0.53 | 0.33, 0.36, 0.33 | 0.30, 0.27, 0.23 | 0.19, 0.18, 0.14 | 1.85, 1.85, 1.86 | 0.96, 0.92, 1.22 |
| Hybrid | 0.73, 0.72, 0.69 | 0.52, 0.50, 0.47 | 0.52, 0.56, 0.53 | 0.37, 0.33, 0.33 | 2.92, 2.52, 2.55 | 1.65, 1.68, 2.13 |
| Hybrid, 10% filter | 0.84, 0.83, 0.82 | 0.50, 0.43, 0.51 | 0.49, 0.49, 0.51 | 0.23, 0.22, 0.23 | 2.49, 2.91, 3.50 | 1.32, 1.42, 1.74 |
| Vector, 1% filter | 8.62, 8.31, 8.16 | 1.24, 1.19, 0.99 | 0.15, 0.21, 0.15 | 0.18, 0.20, 0.18 | 1.96, 1.83, 2.91 | 0.56, 0.72, 0.68 |
| Vector with `offset` | 5.01, 4.96, 4.77 | 2.01, 2.48, 2.45 | 0.42, 0.40, 0.55 | 0.32, 0.43, 0.36 | 5.34, 5.45, 4.99 | **6.58, 7.52, 8.07** |

- **Recall@10** on real vectors was 0.9995 before and after, and 0.998 for five-word queries. In hybrid searches whose text matches nothing it was 0.987 to 0.993 in both builds.
  Nine hard distributions under three metrics, with and without a 5% filter, had at least 0.985, and their 324 pages equalled the exact result.
- **Bytes.** A search of real vectors in one run still visits 74% of the rows, but reads 44 bytes of each instead of 60, or instead of 108 at 768 dimensions. On the `latent` distribution it visits 8%.
- **A small cache.** With `--memory-limit 512MiB`, a filtered hybrid search of *large* took 0.82 to 0.84 ms instead of 1.14 to 1.18. Reads from a device were not measured.
- **AVX2.** In a harness with one run, the AVX2 kernels took 0.8 to 1.3 times as long as those for AVX-512, which is within that machine's noise. The old kernel was not timed on AVX2.
- **Cold GETs** on the same stored runs, before and after: 52 to 56 and 51 for a hybrid search of *large*, 125 and 128 to 135 for one of *real*, and 1,699 and 288 under the 1% filter.
  A page of *large* takes **89 instead of 44**, since it now needs a first round to find its threshold, and skipped lists divide the later ranges.

The changes were built together, so profiles give their separate gains only roughly. Under the 1% filter, the new limit for exact scans removed about 9 ms on *large*, and the inverse map
3.3 ns for each row of a scanned list. The lookups of lists and pages now take about 25 µs of a hybrid query.

## Wrong guesses

- **The first version gained only 0 to 45% on most queries.** I had assumed that reading single codes is bound by memory. It took 170 instructions a code: the compiler had turned a chain of
  additions into shifts and masks, and each code looked up its list again. The loop now runs for one list at a time, and AVX-512 uses the code as the mask of an addition.
- **A head of 128 bits** for 384 dimensions passed so many rows that the nearest 100 of 150,000 real vectors took 2.1 ms, against 1.3 ms with 192 bits, 1.1 ms with 256 and 1.2 ms with the whole code.
- **Gather instructions** did not speed up the test of ordinals: 307 against 324 µs for 100,000 rows. The inverse map removes that test instead.
- **The 1% filter was slow for another reason than I expected.** A run read its allowed vectors exactly if they were fewer than about 900 of 120,000, on the assumption that a stored vector costs half as
  much as a chunk of codes. It costs 3 to 7 µs, and a list 0.6 µs. The limit is now a quarter of the list count.
- **Two standard errors are too few for the query's rounding.** In a very tight cluster that error exceeds all distances, so every near row is at the threshold, and recall fell to 0.976. It now counts one and a half times.
- A lower confidence for the ranks 20 to 100 of a hybrid search would halve its fine codes. I did not build it: the fused top 10 are mostly rows that both sides rank, at any rank.

## What remains

The share of the lists that a search scans is unchanged. A page of results on real embeddings still scans all of them, and neither its heads nor most of its sign codes reject a row at 8 standard errors.
Under a 1% filter, a list has two or three allowed rows, and ranking, bounding and opening it costs more than scoring those.
