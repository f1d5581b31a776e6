# Pacing merges, and pacing a bulk load

## Merges and the query tail

**Problem.** The slowest 1% of a typical node's queries came within 3 s in which builds used 1.6 cores instead of 0.3. The fair queue gives merges a third of the cores only against a
*backlog* of queries. Without one, they get every free core, and their threads precede those of queries in the kernel. So a query that has been granted a thread still waits for a core.

| Option | Verdict |
|---|---|
| Swap the two priorities | An earlier profile gave a p99 of 208 and 620 ms against 740 and 1,037. It lets queries starve the checkpoints that commits depend on |
| A rate for merges that follows the run count | Not built. It is one more controller |
| Fewer merge permits | Not built. It also slows an idle node and a bulk load, and merges that wait for the bucket hold permits |
| At most a quarter of the cores while any query runs or waits | **Built.** It has no state, and is above the 20% that merges are promised |

| Query p99 / p99.9 ms | Without the limit | With it |
|---|---|---|
| 100 tenants, seed 71 | 17.8 / 36 | 16.4 / 30 |
| The same, seed 72 | 19.4 / 40 | 15.1 / 31 |
| One tenant of 1.6 million rows | 409 / 1,393, and 43 refusals | 220 / 333, and none |

The large tenant had 12.9 runs on average instead of 12.3. [Row files](row-files.md) describes these runs. Its tail is still far too long, and I did not trace the rest.

## Bulk load

**Problem.** An import used 2.7 of 4 cores, and got about 750 refusals in 500,000 rows.

A record stays in the memtable until the checkpoint after the running one has been published. So the throughput is at most the memtable's limit divided by the time of two checkpoints.
A refusal adds the client's backoff to that, and sends and parses the batch twice. Large commits now wait for space instead.

| 500,000 rows, two runs side by side | Rows/s | Refusals | Cores of 4 | Uploads, MB/s |
|---|---|---|---|---|
| Before | 23,600, 23,500 | 768, 707 | 2.5, 2.8 | 240, 250 |
| Row files | 22,300, 23,700 | 819, 752 | 2.9, 2.7 | 191, 194 |
| **And waiting** | 28,000, 25,100 | 0, 0 | 3.0, 3.0 | 227, 218 |
| And a memtable of 600 instead of 352 MiB | 25,700, 25,300 | 0, 0 | 2.9, 3.0 | 207, 205 |

The times include the start and exclude the last merges. The goal was 3.6 cores, and it is missed. I expected a larger memtable to help, and it did not: each checkpoint only became larger,
and commits still stopped while it was uploaded. What remains is to build the next runs while the last ones are uploaded and published. That was not built.
