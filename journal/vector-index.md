# The vector index

## Problem

Recall@10 of 0.95 under any filter and on any data, for about 30 µs of CPU a commit, in runs that mostly
hold 25 to 1,000 rows and sometimes a million, and readable from the bucket in a few round trips. A graph
index costs over 1,000 µs an insert and needs a round trip for each hop, so the choice was among codes and
inverted files. All timings below come from a shared machine with a load of 60 to 120 on 32 cores, where the
same binary varied by up to 50%. Shares of a profile are more reliable than the times.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where do centroids come from? | Shared by a tenant's runs, with codes copied through merges; or trained for each run | For each run. A merge streams the `f32` vectors anyway. With 8-bit centroids and integer dot products, encoding and training were about 12% of the write path (16 µs a commit over all merges). Nothing drifts when topics arrive one at a time, and there is no tenant-wide state |
| How many rows are reranked? | A fixed number; or those within a few standard errors | Standard errors. Isotropic clusters, where neighbours differ by less than the error of a 1-bit code, reach a recall of 1.0 without a setting |
| 1-bit codes only? | They are 108 bytes; 4-bit codes add 388 | Both. A hybrid search wants 100 ranked rows, and reranking them from the bucket would take hundreds of GETs. The fine codes come in the same GET as the coarse ones. They cost 8% of a row's stored size. I did not build the 1-bit-only variant |
| Order of the `f32` vectors | By list or by ordinal | By ordinal, so merges stream. Fine codes leave about 15 vectors to fetch |
| How many lists are scanned? | A fixed share; or until the results stop changing | The latter: see below |

## What went wrong

**The first stopping rule lost recall after overwrites.** Each run stopped when the later half of its lists
held few of the tenant's 40 nearest rows. Small runs are scanned whole, so their rows filled those 40
after the large run had scanned only 8 lists. Runs with lists now decide together, on their own rows only.

| 100,000 rows, 60% overwritten | Each run alone | Together |
|---|---|---|
| Uniform noise | 0.856 | 0.998 |
| Uniform noise, 10% filter | 0.938 | 1.0 |
| Isotropic clusters, filter on another topic | 0.925 | 0.994 |
| Real embeddings | 0.963 | 0.982 |

CPU time stayed within the noise. Fresh, merged data had hidden the flaw completely (0.98 and more).

**I guessed that rows in memory need no codes,** since there are at most about a thousand. In a profile of one
node's share of `peak`, exact distances were 7.5% of the node's CPU and the largest single item: 3 KB a row,
bound by memory latency. Those rows now get a 4-bit code on first use.

**The rotation did not vectorize.** Written over chunks of 16 lanes, the butterfly compiled to masked partial
loads, and the encoding kernel took 7.1% of the write path, three quarters of it there. As a plain loop over
pairs it compiles to two permutes. The kernel's remaining top item is the first read of the vector.

**A very selective filter scanned every list.** 1,000 matching rows of a million took 8.9 ms, because each list
had to be opened to find its one row. A run now compares the cost of its first round with that of reading the
matching vectors.

## Smaller steps

| Change | Gain |
|---|---|
| Software prefetch of the next code group, fine code and vector | Hybrid on 30,000 rows: 1,521 and 1,461 µs before, 1,104 and 1,374 after, alternately. Over half of each kernel's samples had been on its first load |
| A fused search of a large tenant reranks 20 rows instead of 100 | Hybrid on 40,000 rows: 775, 942, 947 µs before; 1,079, 830, 666 after. That is within the noise; the saved reads were about a fifth of the profile. Forced on Cranfield, nDCG@10 went from 0.4252 to between 0.4241 and 0.4251 |
| Ids are read only for ties that can reach the result, beside the rows | Cold hybrid on a million rows, after the manifest: p50 444 to 370 ms, p99 599 to 430 ms (together with the next row) |
| The lists of the next doubling are downloaded in the background | Cold vector: p99 744 to 527 ms, p50 368 to 384 ms, for 101 GETs instead of 66 and 46 MB instead of 32 |
| Lists and postings are downloaded beside the filter's bitmaps | Cold hybrid with a 10% filter: p50 501 to 380 ms (together with the two rows above) |

## Not tried

- A map from ordinal to list, so that a selective or correlated filter skips lists without reading them.
- Sending cold GETs twice. A round of 60 GETs takes its slowest one, about 130 ms against a mean of 50, but
  a takeover needs the bucket's read limit more.
- Hand-written AVX2 and NEON kernels. Both are compiler output, and NEON has never been run.
