# The CPU time of applies, analysis and builds

**Problem.** In the eight-node model of `customer`, the work that follows a commit's acknowledgement had about 14% of the nodes' samples, or 110 µs a commit. The aim was half.
**It is missed: the changes below save 7 to 12% of that work.** No stored byte changes.

| Share of all samples, before | |
|---|---|
| Builds: vectors 1.0, merging postings 1.0, Zstandard 0.9, row copies 0.6, inversion 0.5, attributes 0.5, edges 0.5, the rest 0.9 | 5.9% |
| Applies: memory parts and their merges 1.5, key lookups 0.9, decoding 0.5, net changes 0.3, the rest 0.5 | 3.7% |
| Analysis of text, and the columns and indexes of memory parts | 2.2% |
| Attribute keys and dictionaries of memory parts | 1.2% |
| Vector codes of rows in memory | 0.6% |
| Freeing memtables 0.5, and resolving edge deletions in checkpoints 0.4 | 0.9% |

Readers had about 40% of the decoding, and they repeat the other steps of an apply and the analysis for the same records.

**The floor** for a row that is indexed once and merged twice is an estimated 53 µs without readers: 15 for the apply, attributes, edges and keys, 17 for text, and 7 each for vector codes, compression and copies. No function has a tenth of the total.

## Method

```sh
perf record -e cpu-clock -g target/release/examples/engine --simulated-clock --churn --warmup-seconds 1 FLAGS
```

The variants ran at the same time on four cores of a heavily shared machine, and swapped cores four times a second. Without that, equal code differed by up to 10% between cores.
Samples are grouped by function, so each change has its own figure. Page faults are left out, because the in-memory bucket keeps every buffer. The preload is included, and there are no readers.

| Workload | Flags | Samples of this work, after / before |
|---|---|---|
| 100 Zipf tenants | `--rows 100000 --commit-rate 1667 --query-rate 167 --tenants 100 --seconds 70` | 0.90, 0.90, 0.90, 0.90 |
| One tenant | `--rows 150000 --commit-rate 2660 --query-rate 90 --tenants 1 --seconds 40` | 0.92, 0.93 |
| 400 tenants of 100 rows | `--rows 40000 --commit-rate 1000 --query-rate 100 --tenants 400 --uniform --seconds 100` | 0.90, 0.88 |
| A load of 650,000, and twice 500,000 rows | `--tenants 1 --cache-gib 1 --seconds 1` | 0.92, 0.92, 0.92 |

That would be 2% of the process, and **its total did not show it**: it ranged from 2% less to 2% more. Queries took 1 to 6% more samples in every pair, mostly in functions that did not change, and so did the load generator in some.
The compiler inlined those differently, which is my explanation. Filters took a tenth more, probably because their dictionaries are no longer built just before they are read.

## Each change

| Change | Its functions, after / before: 100 tenants | One tenant | 400 small tenants | Loads |
|---|---|---|---|---|
| Words are split by a mask of 64 bytes, and English words without a suffix skip the stem cache | 0.73 to 0.76 | 0.79 | 0.73, 0.77 | 0.78 |
| A row's members are a sorted list instead of a tree | 0.65 to 0.79 | 0.72, 0.77 | 0.71, 0.78 | 0.73 |
| The inverter numbers terms in a prefetched table without branches | 0.74 to 0.77 | 0.69, 0.71 | 0.64, 0.68 | 0.78 |
| A merged memory part inherits the dictionaries of paths | 0.64 to 0.68 | 0.51, 0.64 | **1.14, 1.29** | |
| New memory parts: filters while the table is written, and a sort by 16 leading bytes | 0.78 to 0.84 | 0.89, 0.90 | 0.73, 0.80 | 0.88 to 1.00 |
| Merges of memory parts: key suffixes are copied and compared in chunks | 0.88 to 0.92 | 0.83, 0.88 | 0.91, 0.98 | |
| The same for the edges of runs | 0.84 to 1.03 | 0.93, 0.98 | 0.83, 0.98 | 1.00 |
| Key lookups in a memory part need no future | 0.93 to 1.01 | 0.91, 1.02 | 0.81, 0.90 | 0.95 |
| An apply prefetches its records | 0.79 to 0.89 | 0.89 | 0.74, 0.82 | 1.02 |
| A small apply does not measure the run headers | 0.59 to 0.68 | 0.55, 0.60 | 0.75, 0.77 | |
| Edge deletions pass the filter blocks before they are sorted | 0.86 to 0.95 | 0.64, 0.67 | 1.00, 1.02 | 0.19 to 0.22 |

For parts of a few dozen rows, merging dictionaries costs more than reading the rows. That is 0.2 µs a row, so there is no threshold.

**The stem cache.** Half of the time of splitting words was one prefetch instruction, which probably waited for the TLB. The benchmark's invented words rarely end in an English suffix, so they gain more than real text does.
These are µs for a text of 1 KiB with warm caches, in three alternating runs. The prose is this project's documentation, and both versions gave equal tokens.

| Text, analyzer | Before | After |
|---|---|---|
| The benchmark's, English | 6.4, 4.6, 4.7 | 3.9, 3.5, 4.7 |
| Prose, English | 11.1, 8.1, 7.7 | 7.0, 6.7, 7.0 |
| Prose, German | 9.7, 8.1, 8.1 | 6.6, 7.2, 6.7 |
| Prose with accents, French | 15.6, 12.1, 11.6 | 10.9, 10.7, 11.1 |
| Prose in Cyrillic letters, Russian | 78.5, 54.1, 50.5 | 51.6, 52.8, 51.8 |
| 30 bytes of prose, English | 0.56, 0.49, 0.52 | 0.33, 0.35, 0.34 |

**The rotation** is about half of encoding a vector, and each vector is encoded for the memtable and for a run. Three stages in registers take 768 dimensions from 2.18, 2.20 and 2.18 µs to 1.32, 1.54 and 1.32 under AVX2,
in a loop of their own. At 128 and 384 dimensions they halve the time, and at 1,536 they save 20 to 48%. Under AVX-512, which the tables above used, they gain nothing and are not used. Two fused stages in plain Rust saved 8 to 30% at 768 dimensions under AVX2, and were slower under AVX-512.

## The merge policies are at a flat optimum

Each variant ran once. For runs, the workload was 50 tenants with 150,000 rows, 435 commits and 43 queries a second, for 400 s, on fixed cores.

| Growth factor of runs | CPU µs a commit, with queries | Uploaded / committed | Runs of the largest tenant |
|---|---|---|---|
| 2.2 | 375 | 5.08 | 2.8 |
| **3** | 383 | 4.84 | 3.9 |
| 4.5 | 390 | 4.96 | 5.2 |

| A memory part is merged with smaller ones of | Samples of merging memory parts | Of queries | Of queries and all this work |
|---|---|---|---|
| **Twice its size** | 934 | 25,580 | 42,740 |
| Its size | 1,190 | 25,870 | 43,190 |
| Its size, up to 12 MiB instead of 4 | 1,350 | 25,610 | 42,670 |
| Half its size | 1,420 | 25,830 | 43,450 |

**My wrong guess** was that each memory part costs a query enough to pay for eager merges. A first comparison on fixed cores seemed to show 7%, which was the difference between the cores.

The model uploads 5.4 times the committed data, and 7.3 times with hedges. Runs are about 2.8 of that by subtraction. With the present dead fraction, [no policy writes much less](row-files.md), and a higher one stores more.

## Not kept

| Attempt | Result |
|---|---|
| A prefetch of the slots of an `OccurrenceIndex`, whose stores had half of its samples in the model | 254 and 256 samples |
| Mapping the ordinals of a posting block in a loop of their own | 1,605 and 1,696 samples |
| Zstandard with a longer minimum match or a smaller hash table | 7.1 to 9.7 µs against 9.1 for the benchmark's rows, and no faster for prose of 1 KiB |
| Zstandard without matches | 5.6 µs for 1% more bytes, but prose grows by 8%, and repetitive JSON 2.7 times. It would suit only the benchmark |

Not built: an own encoder of Zstandard frames with shared Huffman tables, for an estimated 0.5% of a node; edge tables that are built on first use, for 0.3%;
and rows in memory that are encoded under a run's quantizer, so that a checkpoint copies their codes, for 0.4%.

## What limits a bulk load

The load of 50 million rows reached 18,800 rows a second on 4.3 of eight cores. The generator keeps 12 batches of 50 rows in flight for each node, divides that number among the generators, and only one of them writes a given tenant.
With 15 nodes and five generators, that is 1,800 rows. On the simulated clock, where computing takes no time, the `engine` example loaded 450,000 rows at these rates, once each, with its window changed for the purpose:

| Rows in flight | Rows a second | Bound |
|---|---|---|
| 1,800 | 21,100 | The 85 ms of a commit |
| 9,000 | 57,100 | Probably the memtable: a record stays in it for up to two checkpoints, each of which uploads for about 0.5 s |

So the window explains the measured rate and the idle cores, if that run used all five generators, which its record does not say. With a larger window, CPU time comes next: 4.3 cores for 18,800 rows are 230 µs a row,
so eight cores would load 35,000. Resolving edge deletions took 3 to 8 µs a row with about ten runs, and is repeated for each run. It now takes a fifth of that. The load was not repeated at full size.
