# The CPU time of a hybrid query outside its vector side

## Problem

Queries are half of the CPU time of `customer`. The aim was to halve everything but their vector side. **The gain is about 10%.**

A throwaway benchmark applied ten commits to a `Snapshot`, then parsed, ran and encoded one query of `customer`. It alternated between
tenants and evicted the L2 cache before each step. Rows had no vectors, all blocks were in the memory cache, and the build had no LTO.
*Typical* is 11,000 and 83,000 rows in 8 and 10 runs; *large* is a million rows in 14 runs. Both have up to 2,400 rows in memory parts.

| Share of the samples, before | *Typical*, 1.4 ms | *Large*, 3 ms |
|---|---|---|
| Text: term lookups, document frequencies and scoring in runs | 13% | 33% |
| Text: rows in memory, of which analysis | about 17%, 8% | about 10%, 4% |
| Filters, of which dictionaries of memory parts | 13%, 9% | 11%, 5% |
| Applying commits, of which key lookups | 18%, 6% | 13%, 6% |
| Graph steps, of which resolving edge deletions | 9%, 6% | 12%, 7% |
| Reading and projecting result rows | 12% | 7% |

The roofline of *typical* is an estimated 0.25 ms: 800 dependent cache misses, the analysis of nine rows, and the decompression and JSON
of fourteen. Afterwards no function has 5% of its samples.

## Each change

All variants of a comparison shared one CPU at the same time, three times, and gave byte-identical replies. Figures are CPU µs for the commits and
the query. Each row includes those above it.

| | *Typical* | *Large* | Gain by itself |
|---|---|---|---|
| Before | 1,580, 1,376, 1,576 | 3,109, 2,858, 2,807 | |
| Bloom filters for the tables of memory parts | 1,559, 1,355, 1,559 | | 1% |
| Dictionaries in memory: one hash lookup for a path instead of one for each value, and prefetching | 1,522, 1,297, 1,476 | | 4% |
| `TextColumns` points to the terms instead of the row | 1,484, 1,271, 1,434 | | 2% |
| Projection without allocated names or a second parse of strings | 1,485, 1,265, 1,436 | 2,933, 2,675, 2,680 | None. Not kept |
| Larger windows for rare clauses, merged by sorting | 1,476, 1,253, 1,424 | 2,875, 2,565, 2,597 | 1%; 3% |
| Overlapped misses in Bloom filters, table directories and block seeks | 1,464, 1,254, 1,397 | 2,814, 2,468, 2,534 | 1%; 3% |
| Vectorized unions and fewer passes over sets of rows | 1,461, 1,247, 1,398 | 2,760, 2,433, 2,524 | None; 1% |
| Prefetching the blocks of result rows | 1,457, 1,243, 1,378 | | Under 1% |

Two later comparisons, each with its own baseline:

| | *Typical* | *Large* | Gain by itself |
|---|---|---|---|
| Baseline | 1,300, 1,295, 1,491 | 2,357, 2,279, 2,624 | |
| Prefetching row lengths while postings are selected | 1,299, 1,297, 1,499 | 2,330, 2,249, 2,600 | None; 1% |
| Baseline | 1,166, 1,179, 1,307 | 2,067, 2,199, 2,191 | |
| Prefetching the term blocks and lists of all clauses | 1,157, 1,168, 1,290 | 2,063, 2,170, 2,147 | 1%. Not kept, for 50 lines |

Merging memory parts five at a time instead of three gained nothing: 1,158, 1,168, 1,268 against 1,155, 1,161, 1,285.

## A wrong guess

I expected the fixed costs of each run to dominate. The same tenants in 3 runs instead of 8 and 10 took 877, 1,130 and 821 µs against 958, 1,267
and 940: only 11% less. More than a third of *typical* is work for each commit that the next query performs: applying it, analyzing its
row, and resolving its edge deletions. On an owner, the next checkpoint would otherwise do most of that work.

## Not tried

- Checking a graph step against one index of all pending edge deletions. Resolving them reads an edge block for each deletion, which
  a reader's checkpoint never needs.
- Scoring with a block's least length first, and reading exact lengths only for the rows that survive the probes: at most 4% of *large*.
- Profile-guided optimization, which suits a flat profile with cold instruction caches.
