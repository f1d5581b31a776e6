# Coarse codes apart from fine codes, and a fifth bit

## Problem

A search of [real embeddings](real-embeddings.md) scans every list, and a list was stored with its fine codes. So a cold search downloaded all codes, although it needs under 1% of the fine ones.
Its steps also took lists in order of distance, which is a random order in the run. The target was 130 GETs and 50 MB for a hybrid search of 500,000 rows.

## Decisions

| Question | Choice and reason |
|---|---|
| Where are the coarse codes? | In stripes of 4 MiB, each after the pages of its lists. One region would make a merge buffer all of them, and a GET is no larger anyway |
| What does a fine code store? | It repeated the coarse code's bit. It now has the four lower bits of a five-bit level, which halves the error at no size. The step follows each vector's largest value: by arithmetic, clamping at three deviations would give a few vectors in a hundred far larger errors than their bound |
| How is an earlier run converted? | A merge keeps its centroids and encodes its vectors again. Copied codes would never gain the bit |
| How large is a step? | As many rows as before. A step of 48 MiB of coarse codes would save round trips, but quadruple the memory that a query must reserve. The next step is prefetched instead |
| When are fine codes read? | After the nearest lists, only once the waiting matches would lower the threshold much, or at the end of a step. A miss then downloads the pages of the whole queue |

## Each change alone

These are cold searches of prose, as GETs / MB for a vector search and for a hybrid one. Each is the mean of four or five queries.

| Change | Rows | Without | With |
|---|---|---|---|
| Steps of adjacent lists and deferred refinement, on runs of the earlier layout | 500,000 | 241 / 138; 320 / 129 | 107 / 134; 301 / 140 |
| The separate layout with its fifth bit, in other runs | 500,000 | 107 / 134; 301 / 140 | 191 / 61; 335 / 82 |
| Steps of adjacent lists | 500,000 | 234 / 62; 392 / 89 | 193 / 63; 359 / 92 |
| Deferred refinement | 500,000 | 227 / 60; 376 / 91 | 193 / 63; 359 / 92 |
| Lists in order of proximity | 200,000 | 94 / 36; 210 / 47 | 86 / 35; 204 / 47 |
| The fifth bit | 200,000 | 87 / 37; 238 / 49 | 86 / 35; 204 / 47 |
| Together: gaps of 256 KiB between pages, no lookup of the codes of a related text's hits, and the prefetch | 500,000 | 193 / 63; 359 / 92 | 152 / 71; 275 / 99 |
| Gaps of 512 KiB, not kept | 500,000 | 152 / 71; 275 / 99 | 120 / 82; 243 / 111 |

The fifth bit also cut the stored vectors of a hybrid search from 110 to 76, and its fine codes from 3,531 to 2,899. Deferred refinement may cost a warm search 5%: the medians of nine turns were 9.5 against 9.0 ms, within the machine's noise.

## Result

`benchmarks/search/growth.py` ran 0.4.1 and this build, with the [new rerank](fused-rerank.md), on a machine whose cores were all busy. Recall@10 was 1.000 throughout, also for passages and quotations under e5-small-v2.

| Rows | Search | CPU ms, 0.4.1 | Now | Cold GETs / MB, 0.4.1 | Now |
|---|---|---|---|---|---|
| 13,000 | Vector | 0.8, 0.7, 0.7 | 0.7, 0.6, 0.7 | 15 / 6 | 13 / 6 |
| | Hybrid | 3.1, 3.2, 3.3 | 2.2, 2.9, 2.2 | 32 / 13 | 7 / 18 |
| 500,000 | Vector | 6.6, 9.1, 6.8 | 8.6, 8.2, 8.7 | 224 / 132 | 135 / 56 |
| | Hybrid | 12.4, 10.1, 9.8 | 11.2, 7.2, 10.4 | 469 / 120 | 242 / 85 |
| 1,371,812 | Vector | 18.8, 19.1, 19.1 | 16.6, 17.3, 16.5 | 646 / 214 | 192 / 94 |
| | Hybrid | 19.4, 15.2, 14.5 | 13.8, 15.9, 13.4 | 976 / 294 | 327 / 130 |
| 300,000, e5-small-v2 | Vector | 9.4, 9.0, 11.4 | 10.4, 13.3, 13.3 | 95 / 82 | **118** / 62 |
| | Hybrid | 15.9, 14.9, 13.0 | 17.5, 12.4, 11.9 | 296 / 90 | 240 / 71 |

Two rows show a slower vector search. The builds had different runs there, so I repeated the second with one run each and nine turns: the medians were 9.7 and 9.5 ms, and 14.2 and 12.0 for a hybrid search.
Loading all 1,371,812 rows took 109 s of CPU time before and 96 s now, in one run each. On 200,000 clustered rows of `lantern bench`, a vector search took 0.94 and 0.85 ms, and 88 / 26 and 57 / 10 on an empty cache.

## What stands in the way

**The target is missed at 500,000 rows.** I expected the fine codes to cost a few MB. But the 2,500 matches of a hybrid search lie in a fifth of all pages of 16 KiB.
In a NumPy model, reading only their pages takes 560 GETs for 19 MB, and bridging gaps of 128 KiB or 512 KiB takes 125 for 39 MB or 28 for 64 MB. Sorting a list by residual norm changed nothing.
The coarse codes add 30 MB, the exact scores about 80 GETs, and the headers, postings and nearest lists 45. Fewer matches need either fewer scanned lists or a weaker guarantee.

Smaller lists can keep this layout: second copies and centroids would be further sections, and a header tag selects the format. A match in a second copy needs the coarse code of the first, for its offset and its top bits, which the row map locates.
A run that wants fine codes without that dependency can use `FineFormat::FourBits`.
