# Inherited quantizers: merge vector codes by copying them

**Problem.** In the steady state at full size, builds were 17% of a node's CPU time. Of that, 45% went to vectors: each build trained centroids, read all its rows, and
encoded every vector again. A row passes through about four builds. [Row files](row-files.md) had stopped merges from writing rows, but not from reading them, so a merge of a large tenant
still fetched its whole payload from cache homes.

| Share of builds at full size | Encoding | Reading and unpacking rows | Training and its sample | Text | Zstandard | Edges and their marks | Attributes |
|---|---|---|---|---|---|---|---|
| Before | 22% | 12% | 10% | 21% | 7% | 9% | 5% |

**The floor.** A vector must be encoded once: about 4 µs. Copying its 500 bytes of codes takes about 0.2 µs.

## Options

| Option | Verdict |
|---|---|
| Keep the quantizer of the largest input | Tiering merges three equal runs, so it would save a third, and the list count would never grow. It is one case of the chosen rule |
| Keep the lists of all inputs side by side | The search assumes that a row is in the list of its nearest centroid, and it would scan as much as in separate runs |
| One quantizer for a whole tenant | A checkpoint of 13,000 rows would have 1,000 lists of 13 vectors, which a scan in groups of 32 handles badly |
| Codes without centroids, as in the memtable | Their error is relative to the vector instead of its residual |
| Encode again from the fine codes | The error would add up with each merge |
| **Inherit from any run of the tenant whose list count suits, if a sample still fits** | Chosen. No format changes, and a query cannot tell |

A large tenant's runs have about 13,000, 39,000, 117,000, 350,000 and a million rows, for which training gives 60, 200, 344, 592 and 1,000 lists. With 0.55 to 4 times those counts allowed, the first three sizes
share 200 lists and the last two share 1,000. So a row is encoded twice instead of five times, and not at all in a cleaning.

## Detecting drift

The test in `vector/fit.rs` keeps no state: it checks that the residuals within a list are uncorrelated, and that the lists are balanced. Each cell is the range of 20 samples against 144 centroids that were trained on 300 topics.

| The sample's topics | Correlation | Imbalance |
|---|---|---|
| The same | -0.01 to 0.05 | 1.0 to 1.4 |
| A tenth is new | 0.01 to 0.06 | 1.2 to 1.6 |
| Half is new | 0.07 to 0.09 | 1.8 to 2.5 |
| All are new | 0.09 to 0.11 | 3.1 to 4.5 |
| Only a tenth is left | 0.33 to 0.43 | 4.8 to 5.4 |

**My wrong guess** was a limit of 0.15 for the correlation, which accepted 19 of 20 samples with half of the topics replaced. A new topic does not fall into one list. It spreads over several, and each takes the
part of it that happens to point towards its centroid. The limit is now 0.06, with twice the pairs.

Recall does not rest on this test alone. Each run still measures its own [alignment](probe-margins.md), from a sample of its fine codes. In 2, 8, 24 and 100 dimensions, that gave 1.18, 1.01, 1.02 and 1.00 times the value from
exact vectors. The tests overwrite 30,000 rows three times without drift and under four kinds of it, with and without a 5% filter. The lowest recall@10 of their 72 measurements was above 0.99.

## Measured

These are single profiles of 62 s on a loaded machine, of `lantern bench customer` on one node with 100 tenants, 450,000 rows and 2,500 commits/s. "After" also has postings as 64-bit words, and other changes
of the same day outside builds. Zstandard's code is unchanged, so its row shows how much slower the machine was in the second run.

| Samples | Before | After |
|---|---|---|
| All builds | 21,100 | 12,900 |
| Encoding, training and calibrating vectors | 5,500 | 1,600 |
| Reading and unpacking rows | 2,800 | 600 |
| Text | 4,900 | 3,300 |
| Zstandard | 1,700 | 2,000 |

So builds take 39% less, and the goal was 50%. The second run is no evidence about queries: 12% of them failed while the node used 1.1 cores. Other processes probably starved its query threads, which was not confirmed.
Alternating runs on an idle machine exceeded their time limit and gave no figures.

## Other ways to save bytes and time, not built

| Idea | Why not |
|---|---|
| A Zstandard dictionary | In a Python experiment, one of 16 KiB shrank fields of 1.2 kB from 741 to 549 bytes, and real ones from 550 to 390, in a fifth to a third less time. That is 5% of a stored row, and each erasure would have to compress all rows again |
| Checkpoints of 128 MiB | By arithmetic they save about 3% of builds, and they double the rows that a search scans in memory |

In an hour of simulated churn at a twentieth of the size, before these changes, the runs of the largest tenant were 1.35 times its live data on average and at most 1.45. For 30 Zipf tenants they were 1.34 and 1.47.
Uploads without hedges were 5.4 and 6.3 times the committed data, and inheriting does not lower them.

## What it costs

- **Erasure.** The centroid of a list of one vector is that vector, and an inherited one can outlive its rows. So such a run is never clean: `compact`, a purge and a copy rewrite it, even in a tenant that
  has deleted nothing. A run that `compact` has reserved passes no quantizer on.
- A checkpoint of a large tenant assigns its vectors to 200 lists instead of 60, and its header is 100 kB larger.
- Under `dot`, the largest norm and the extents of copied lists include rows that have been dropped. They stay bounds, and become tight again with the next training.
- The sample reads 32 to about 1,200 scattered rows.
