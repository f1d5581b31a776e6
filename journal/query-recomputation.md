# What a hybrid query need not compute

## Problem

A hybrid query under writes took 4 ms of CPU time on a typical node, and 9 to 13 ms on 1.8 million rows. The estimated floors are 0.35 and 1 ms, and the aim was a third of the measured time.
This entry covers text, filters, rows and fusion. The vector scan and the scheduler have their own.

All times here are from a shared machine with a load average of 75 to 115 on 32 cores. One attempt on an idle machine ran into its time limit and printed nothing.

## Profile

`lantern bench` drove one node on four cores. Cells are CPU µs a query on the compute threads, before these changes.

| | `churn`, 200 tenants, 300,000 rows | `churn`, one tenant, 400,000 rows | `documents` |
|---|---|---|---|
| Vector side | 980 | 1,370 | 505 |
| Applying records | 280 | 200 | 115 |
| Tokenizing new rows, and their columns | 190 | 170 | 135 |
| Term lookups; document frequencies; BM25 in runs | 105; under 18; 80 | 65; 65; 460 | 45; under 18; 45 |
| Filters, with the keys of new rows | 165 | 220 | 210 |
| Reading rows; projecting and encoding them | 200; 165 | 230; 125 | 155; 215 |
| Traversals, without their rows | 55 | 75 | 250 |
| All, with commits that run on those threads | 2,890 | 3,920 | 2,900 |

Outside the vector side, no function has more than 4%. Queries arrive milliseconds apart on different threads and tenants, so most of the time is first touches of code and data.

## Each change

| Change | Gain by itself | Cost |
|---|---|---|
| Whole fields are copied into the reply as text, and stored JSON is split by matching quotes | Projecting and encoding fell from 169 to 91 µs in the first workload, with both builds running at once | `serde_json` still validates the text, in 19 µs |
| A fused search reuses the distances of its rerank | Reading rows fell from 155 to 127 µs in the same run | |
| Each term is looked up once, in a resident table | 58 to 51 µs. I expected half, but most of the time is reads of rare terms' blocks from the disk cache | 3% of the text index for slots |
| Bitmaps of repeated conditions are cached for each run | On 100,000 rows, `$in` of 100 groups went from 0.35 to 0.16 ms, and a range from 0.054 to 0.025 | Up to 128 bitmaps a run, evicted like blocks |
| A filter on a patched path corrects the patched rows' bits | The first filter after a patch of 370 rows went from 5.9 to 0.09 ms, on 100,000 rows | Every filter parses each patch of that field. An order or a group still merges the dictionary |
| Commits of 256 KiB, or 64 records, are applied and analyzed in the background if the tenant is being searched | A text search after a commit of 400 chunks went from 7.8 to 1.2 ms | It moves work and removes none |
| `limit_per` excludes capped arrays through a trie of their values | 279 to 14 ms on 100,000 rows with equal tags | 4 bytes a row during the walk |
| A phrase with patterns has no limit on rejected rows, and checks positions | Among 100,000 rows in another order, three words take 54 ms and two words 388. Both were refused | Two words with a prefix have no positions to check |
| BM25 intersects bitmaps first | See below | |

Together, without the BM25 change, they took little from the mean. Each pair is CPU µs of the query class, for both builds running at once on the same cores:

| Workload | Before | After |
|---|---|---|
| `churn`, 200 tenants, 150,000 rows | 1,883; 2,627 | 1,870; 2,562 |
| `churn`, one tenant, 200,000 rows | 3,424 | 3,311 |
| `documents` | 1,863; 2,059 | 1,790; 1,945 |

That is 1 to 6%, and includes the [division into searchers](part-searcher.md), which I did not measure alone. In the second pair of the first row, both nodes were starved of CPU time and refused queries:
2,478 before and 6,634 after. I did not find out whether the changes caused that difference.

**So this side does not come near a third.** What it removes is the slow cases.

## BM25

`cargo run --release -p lantern-index --example bm25` searches one run of 500,000 rows. The floor is the time to decode every posting once, which is what counting document frequencies takes: 60 µs for
2 to 4 words, and 200 for 6 to 12. MaxScore took about 300 and 1,400. The slowest queries drove with a term of 1 to 4% of the rows, and paid 35 ns a posting to score it and probe the other lists.
A threshold known in advance saved only a fifth, so the order of the rows is not the problem.

The new search sets a bit for each posting, intersects the sets of terms whose bounds reach the threshold, and finds a row's frequency by its rank in the bitmap.

| µs for the best 100: mean, median, p99 | Cursors | Bitmaps where they apply |
|---|---|---|
| 2 to 4 words, rows of 95 to 115 words | 274, 180, 1,229 | 262, 200, 1,070 |
| 2 to 4 words, rows of 20 to 300 words | 337, 226, 1,585 | 319, 248, 1,459 |
| 6 to 12 words, rows of 95 to 115 words | 1,197, 1,058, 3,173 | 799, 740, 1,657 |
| 6 to 12 words, rows of 20 to 300 words | 1,373, 1,186, 3,687 | 1,204, 1,075, 3,152 |

Both ran at once, and gave the same hits and scores. Short queries gain 5% in the mean and lose 10% at the median. I kept it for questions in natural language, which have more words, and for the slowest queries.

- I expected a factor of three. But a window's bound allows the greatest frequency in it, so an estimated 9,000 rows a query are still scored, and loading the bitmaps takes 150 µs.
- Used for every disjunction, it was slower at the median for 2 to 4 words: 274 µs against 198. So it needs three terms, and a driving posting in every 128 rows.
- A second bitmap for frequencies above one would tighten the bounds only where rows have nearly equal lengths. I did not build it.

## Designs that the numbers ruled out

- **Document frequencies that survive writes.** They are cached only while a run's dead marks stay the same, which helps tenants that are rarely written. Advancing a count costs a probe for each
  row that has died since. At 2,900 commits and 290 queries a second, the 200th most common word recurs after 4,600 deaths, and probing those costs more than counting its list again. Under a
  top-level filter nothing is cached, so no count can reveal a hidden row.
- **Cached sets of live rows.** Under writes, every query sees new marks. The complement was slow only because `FixedBitSet` computes a mask for each word, so it is now a plain loop.
- **Tokenizing every commit in the background.** A tenant gets ten commits between two queries, mostly one at a time. An apply for each would multiply its fixed cost by ten.
- **Expanding a prefix to terms, to check its positions.** The vocabulary has surface forms, and I could not show that the term of a surface form is indexed for every token that has it, in all four analyzer versions.
- **Graph steps.** A two-hop traversal divides evenly among seeks in edge tables, seeks in key tables, hints and ids. I found no work to remove.
