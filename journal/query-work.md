# Removing work from hybrid queries

## Problem

At full size, a query of the largest tenant took 13 to 19 CPU ms on a reader, applies included. In that reader's profile, freezes and
applies had 22% of the samples and queries 15%. Each new checkpoint makes a reader apply and freeze the records after it again, and
its share of sorting postings was over five times the owner's. The aim was to halve the total. **The gain is 17 to 20% on large tenants.**

A throwaway harness applied commits to a stored `Snapshot`, then parsed, ran and encoded one query of `customer`. A fifth of the rows
were dead. The memory cache had 700 bytes a row, and the disk cache was in tmpfs, so **device reads and cache homes cost nothing here**.

| Rows | Runs | Commits a query | Records applied again at each checkpoint |
|---|---|---|---|
| 15,000 to 300,000 | 8 | 10 | None |
| 1.5 million | 10 | 10 | None |
| 4.7 million, as one of three readers | 16 | 30 | 8,000, every 13,000 |

## Roofline

These are estimates, at 10 GB/s for one core. A query of 1.5 million rows reads about 2.5 MB of codes, 0.5 MB of postings, 1 MB of
lengths and sets of rows, and 11 rows from the disk cache: 0.5 ms. Its ten commits need 0.2 ms for analysis and key lookups. At 4.7
million rows with 30 commits the floor is about 1.9 ms. On a busy machine they took 4.0 and 7.8 ms.

## Each change

The variants of a comparison shared one CPU at the same time, once, on a machine at a load of 20 to 60. Figures are CPU µs a
query, with applies and freezes. Each pair is its own comparison.

| Change | 300,000 rows | 1.5 million | 4.7 million |
|---|---|---|---|
| An index in memory parts, and no freeze | 2,740 to 2,521 | 4,029 to 3,831 | 7,779 to 7,204 |
| Edge deletions merged, not resolved | 2,521 to 2,393 | 3,831 to 3,684 | 7,204 to 6,524 |
| Filter blocks before the directory | | 3,707 to 3,471 | 8,326 to 8,155 |
| Fewer lists in small runs | 2,103 to 2,083 | 3,712 to 3,567 | |
| A row's vector and fields in one read | 2,333 to 2,310 | | |
| Term blocks of 4 KiB instead of 16 | 2,092 to 2,082 | | |

**No freeze.** A freeze costs 11 to 18 µs a row. I expected the Bloom filters of memory parts to be cheap enough without it, and was
wrong: 1.5 million rows went from 3,471 to 4,007 µs, since each matching row is several cache misses. One counting sort of a part's
terms, at about 1 µs a row, removed those. Reusing a reader's frozen runs across checkpoints was not built: it would still freeze each row once.
At first, concurrent queries each built the index, which took a node to 1,389 MiB under a limit of 1 GiB. One query now builds it.

**Edge deletions.** A graph step looked every pending deletion up in each run that it touched. A scan now merges the links of the
chain under Bloom filters, and checks only the edges that it finds. At 4.7 million rows, a query with a step went from 14.0 to 8.3 ms,
and the disk cache's reads from 1,745 to 1,128 KB a query. An owner still resolves the deletions in its checkpoint, which the harness omits.

**Filter blocks.** Graph steps now use cached filters, and gain 14 to 16%. Most of the gain at 1.5 million rows is noise: the
other queries of that comparison were 5% faster too.

**Fewer lists.** On 76,000 all-mpnet-base-v2 embeddings in four layouts of 1 to 8 runs, recall@10 was 0.982 to 0.992 before and 0.982 to
0.995 after, with no gain in time. On 1.5 million synthetic vectors, the agreement with a much deeper scan fell from 1.0 to 0.997.

**One read** saves five of a query's 16 payload reads. Requests to a cache home are not shared, so a reranked vector was also
requested twice. With only the index cached, a hybrid query went from 11.9 to 11.0 GETs.

**Term blocks** gain 5% at 15,000 rows. The disk cache's reads fell from 328 to 129 KB a query there, and from 258 to 164 at 300,000 rows.

Computing each centroid's cost once, and boundaries on demand, halved that function's 2% of the samples.

## All of it

`05741b2` and `4e11f59`, which also has other work, with thin LTO, alternately on an otherwise idle 32-core machine. Three processes
ran at a time. Both builds read the same runs of 4.7 million rows, whose term blocks have 16 KiB.

| CPU ms | Before | After |
|---|---|---|
| 15,000 rows | 1.55, 1.61, 1.56 | 1.48, 1.38, 1.54 |
| 300,000 | 2.38, 2.34, 2.41 | 2.07, 1.94, 2.39 |
| 1.5 million | 3.38, 3.32, 3.17 | 2.60, 2.65, 2.95 |
| 4.7 million | 7.84, 7.81, 7.88 | 6.64, 6.26, 6.50 |
| Its queries with a graph step, without applies | 13.8, 13.6, 13.8 | 7.4, 6.9, 7.2 |
| Its queries with no step or filter, without applies | 5.8, 5.8, 5.9 | 5.9, 5.6, 5.8 |
| The `graph` example's search through a hub, median | 7.5, 7.7, 7.4 | 6.5, 6.9, 6.5 |

The disk cache's reads fell from 601 to 244 KB a query at 1.5 million rows, and from 1,525 to 785 at 4.7 million. So the gain is in the
work around a search: **a plain search of the largest tenant is no faster**.

A text search of 1.5 million rows takes 0.76, 0.82 and 0.80 ms, and under a top-level filter of an eighth 0.99, 1.51 and 1.03. That is
unchanged, and **misses the aim of 20%**. The sum of the visible rows' lengths accounts for about 0.3 ms.

## Not kept

| Attempt | Result |
|---|---|
| Lists from 2,048 vectors instead of 8,192 | At most 4% on synthetic vectors, and 5% slower on real ones |
| A stopping rule on 40 of a fused search's 100 candidates | 11% at 70,000 rows, 3% on real vectors and none at 15,000, for 0.003 of recall with text that is unrelated to the vectors. Related text would lose more |
| A first round of one list in 128; tighter margins for coarse codes | Under 1%: the nearest rows are spread over nearly all fine blocks of their lists |
| AVX-512 gathers for membership tests, and bit planes by comparison | Both slower |
| The executable's code in huge pages | No change |
| For hubs, branch-free tests of dead edges instead of the cursor | 27% slower |

Scoring postings by their block's least length first was not built. It would help only where rows have nearly equal lengths, as the benchmark's do.

## Near-duplicates

The [stopping rule](vector-search-cpu.md#recall-in-few-dimensions) took 40 copies of a vector for 40 observations. Rows of one list whose
estimates are within a quarter of a deviation now count once, and a scan with under 24 observations is repeated for more rows.
On the real embeddings and the benchmark's vectors, the count of blocks read did not change.

The data is 300,000 Euclidean vectors in groups, with centres and queries uniform in [−1, 1]. Each cell is the range of recall@10 over no
filter and two filters on another region, 200 queries each.

| Rows in a group, dimensions, noise | Before | After | CPU µs without a filter |
|---|---|---|---|
| 10, 16, 0.001 | 0.874 to 0.890 | 0.990 to 1.0 | 381 to 963 |
| 40, 8, 0.001 | 0.857 to 0.965 | 0.995 to 1.0 | 278 to 652 |
| 40, 32, 0.001 | 0.470 to 0.518 | 0.995 to 1.0 | 489 to 2,864 |
| 200, 32, 0.001 | 0.725 to 0.763 | 0.980 to 1.0 | 483 to 3,213 |
| 40, 32, 0.01 | 0.527 to 0.576 | **0.880 to 0.947** | 547 to 1,318 |
| 40, 32, 0.1 | 0.679 to 0.689 | **0.773 to 0.799** | 473 to 945 |

**Looser groups still miss 0.95.** Counting at most four observations for each list raised the last two rows to 0.93 or more, but doubled
the cost on the benchmark's vectors, and added 5 to 14% on real ones. [A rule on lists](bugs/recall-between-groups.md) has replaced this one.
