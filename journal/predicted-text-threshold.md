# BM25 with a predicted threshold, and the lookups of filters and graph steps

## Problem

In the eight-node model of `customer`, text, filters and graph steps took 8% of the nodes' CPU time, or 0.65 ms a query, without the analysis of new rows. The aim was a third of that.
**Text now takes 0.68 to 0.78 of its time for short queries, and 0.46 for questions in English. Filters and graph steps gain under a tenth.**

| Share of the nodes' CPU time, before | |
|---|---|
| Scoring | 2.4% |
| Term lookups, of which reads of the disk cache; document frequencies; rows in memory and the rest | 0.8%, 0.4%; 0.5%; 1.5% |
| Filters, of which the dictionaries of memory parts | 2.0%, 1.1% |
| Graph steps, without their rows | 0.65% |

The slow-query log gives `traverse` a quarter of the time of slow queries. But that stage starts with the request, so it includes the wait for the search that the traversal starts from.

## Method

A throwaway program applied ten overwrites to a stored `Snapshot`, evicted the L2 cache, and ran a text search for the best 100 rows. Half of the searches had a filter. All blocks were in memory, and new rows were
analyzed beforehand. The old and the new build shared one core, took turns every ten queries, and gave identical replies. Run one after the other on this busy machine, the same build differed by up to a half.

| Data | Rows | Runs | Text |
|---|---|---|---|
| *Small* | Four tenants of 3,000 to 100,000 | 7 | Zipf words, 95 to 112 in a row |
| *Large* | 1 million | 13 | The same |
| *Varied* | 500,000 | 13 | Log-normal lengths, and a quarter of the words repeat an earlier one |
| *Cranfield* | 300,000 | 13 | Sentences of two Cranfield abstracts, and that collection's questions or words from them |

## Floor

Exact document frequencies of the live rows have to decode every posting once, and the search has to decode most of them again. On *large*, counting takes about 100 µs and lookups and rows in memory about 150, so the floor of this format is
an estimated 0.35 ms, or half of the old time. A third needs frequencies that survive writes, which [cost more than they save](query-recomputation.md#designs-that-the-numbers-ruled-out).

## Result

Mean µs of the stage `text`, before and after, in three runs. The last column is the range of the new p99 as a multiple of the old one; it includes preemption.

| Data, query | | | | p99 |
|---|---|---|---|---|
| *Small*, 2 to 4 words | 192, 130 | 190, 129 | 187, 128 | 0.69 to 0.71 |
| *Small*, 6 to 12 words | 419, 279 | 403, 269 | 381, 253 | 0.67 to 0.72 |
| *Large*, 2 to 4 words | 689, 528 | 760, 576 | 753, 586 | 0.82 to 0.99 |
| *Large*, 6 to 12 words | 2,009, 1,375 | 2,099, 1,488 | 1,933, 1,352 | 0.40 to 0.75 |
| *Large*, 2 to 4 of the 180 most common words | 1,588, 1,188 | 1,574, 1,169 | 1,581, 1,115 | **0.90 to 1.72** |
| *Varied*, 2 to 4 words | 479, 362 | 519, 412 | 508, 394 | 0.68 to 0.72 |
| *Varied*, 6 to 12 words | 1,397, 1,062 | 1,366, 991 | 1,382, 1,023 | **0.86 to 2.25**; 0.63 to 0.77 in three calmer runs of an earlier build |
| *Cranfield*, 2 to 4 words | 637, 438 | 596, 417 | 674, 456 | 0.39 to 0.56 |
| *Cranfield*, whole questions | 2,808, 1,254 | 3,017, 1,429 | 2,854, 1,305 | 0.29 to 0.32 |

In one run each, a single word took 0.77 to 0.95 of its time, a conjunction 0.90 to 0.94, 60 words 0.46 to 0.85, a search under a top-level filter 0.64 to 1.0, and a rare word with a common one 0.99 to 1.03.
Only AVX-512 was timed. In the `bm25` example, which has a single run, short queries on rows of varied lengths are no faster than before, and the best 10 about as fast: there the gain in fixed costs is missing.

## Each change

Figures are the time as a multiple of that before the change, for 2 to 4 words, from one run unless they are a range.

| Change | *Small* | *Large* | *Varied* | *Cranfield* | Its questions |
|---|---|---|---|---|---|
| One pass with bitmaps, reused buffers and overlapped lookups | 0.74 | 0.90 | 0.93 | 0.82 | 0.54 |
| The predicted threshold | 0.93 | 0.87 | 0.85 | 0.87 | 0.88 |
| Selecting by frequency where a term must repeat | 1.01 | 0.98; 0.91 for two common words | 1.02 | | |

- **One pass.** The [pass for rare terms](text-search-cpu.md) set up every run twice. Bitmaps now serve 2 to 64 clauses. A truth table combines up to four, and a bit-sliced counter more, where sets of clauses were enumerated up to a limit.
  Rows with one clause are selected by frequency, block by block. A candidate's bound covers only the clauses that it has.
- **Lookups.** Each step of a term lookup runs in all runs before the next step, so that their cache misses overlap. In the profile of *small*, lookups and counting fell from 12.8% of the samples to 10.5%.
- **The prediction.** With the final threshold known in advance, one run of 500,000 rows had 1,600 candidates instead of 4,000, and took 111 µs instead of 216. So after a fraction f of the allowed rows, the threshold rises to
  the score of rank `f * limit` plus 3.5 deviations. If fewer than `limit` rows reach it in the end, the run is searched again without a prediction. That happens where the best rows have neighboring ids. On 500,000 rows in 50 contiguous topics, with
  queries on one topic, the prediction took 0.86 to 0.98 of the mean time, and 0.94 to 1.18 of the p99. Its row in the table includes undoing the last two failures below.
- **Filters.** Searching the small dictionary of a memory part without allocations takes 0.92 to 1.15 of the stage's time, typically 0.97, in 48 runs.
- **Graph steps.** A memory part that its filter rules out gets no future, an edge is checked only against the kinds of deletion that are pending, and seeks prefetch three blocks ahead. Together they take 0.76 to 0.99 of the stage's time,
  typically 0.93, with its rows. I did not measure them separately.

## Failures and wrong guesses

- I expected bitmaps to take a third of the time, from 3 ns for a candidate's lookup and 1 ns for a posting. A candidate takes 35 ns and about 150 instructions, as in MaxScore, and the first version gained nothing on short queries.
- **A margin of 2.5 deviations** gives each prediction a chance of under 0.5% to fail. But a run has a dozen, so 1% of searches were repeated, which is the p99. With 3.5 it is 0.07%, by simulation.
- **Bitmaps aligned to cache lines** bypassed the allocator's cache of the thread, and took page faults: 0.5% of a real node's query threads. The throwaway program has another allocator and did not show it.
- Keeping the current word in a register while setting bits was 40% slower than loading it again. Copying 32 masked words for every dense block gained nothing.

## Not built

- Bitmaps of a whole run, shared by the count and the search. Writing them to cold memory costs about what decoding twice does, by my estimate.
- A second bitmap for repeated terms, and a run's least length. Both tighten bounds only where all rows have nearly equal lengths.
- Three or four common words in rows of equal length remain the slowest short queries: tens of thousands of rows have all of them, and no single term has to repeat.
