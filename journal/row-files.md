# Row files: merge indexes, not rows

**Problem.** At full size a typical tenant had 6 runs and the largest 20 to 41, and each run costs a query about 16 blocks and 0.3 ms. Runs were also 4.2 of the 7.8 bytes
uploaded for each committed byte. The two pull against each other: [the policy](merge-policy.md) waited for a growth factor of 8 only because a merge copied everything.
Four fifths of what it copied, the rows and their exact vectors, came out unchanged, and every cache home and backup downloaded them again.

**The floor.** Under uniform overwrites with 26% dead data, cleaning the oldest data first finds it 53% live, so a row is written 2.1 times. That is 1.6 bytes for each committed
byte of `churn`. Each time that a row is indexed adds 0.24.

[An earlier model](merge-traffic.md) rejected this design, because it saved only 3 to 17% of the uploads. It kept the growth factor fixed. The gain is mostly that a lower one becomes affordable.

## Options, in a model

A throwaway script tracked the live share of each run and file under the policy's rules. Sizes are in checkpoints: 30 is a typical tenant, and 350 the largest.
A cell has the bytes of runs for each committed byte, the mean run count, and the stored bytes for each live one.

| Design | 30 checkpoints | 350 checkpoints |
|---|---|---|
| Before: factor 8, runs of 4 GiB | 2.94; 7.9; 1.37 | 4.07; 15.7; 1.41 |
| Only a factor of 3 | 3.75; 4.5; 1.30 | 4.50; 13.6; 1.40 |
| Row files, factor 3, 4 GiB | 2.89; 4.5; 1.32 | 2.77; 13.6; 1.40 |
| **Row files, factor 3, 8 GiB** | 2.89; 4.5; 1.32 | 2.99; 8.9; 1.38 |
| The same with factor 4 | 3.40; 4.0; 1.26 | 2.89; 10.0; 1.38 |
| Factor 3, and tiering copies files only above 40% dead | 2.92; 4.5; 1.33 | 2.95; 9.0; 1.39 |
| Factor 3, and tiering never copies | 2.97; 4.4; 1.33 | 2.97; 8.9; 1.39 |

I expected that tiering and cleaning would need different thresholds for copying a file. They make no difference, so there is one: the tenant's cleaning threshold.
It also makes the output of every cleaning fall below that threshold, so cleaning cannot repeat for ever.

## The design

| Question | Choice | Rejected |
|---|---|---|
| Who owns a file? | The run that references it. A file is cleaned only in a merge of that run | A tenant-wide value log with its own cleaner. It needs a second policy, and a second level of indirection or a new index for each cleaning |
| How does a run find a row? | It keeps each file's group list as it is, and a file number and a gap for each row: 1 to 2 bytes stored, 4 in memory | A full address for each row, about 10 bytes in a header that every cold query reads |
| Small checkpoints? | Below 1 MiB of rows they stay one object, and the next merge copies them | Always a file: a PUT more for each checkpoint of a quiet tenant. Reusing the mixed object: its dead index alone is over the threshold |
| Vector codes? | Encoded again from the exact vectors, which the merge reads but does not write | From the old codes: the error would add up with each merge |
| The unit of the history's names? | A file has a name of its own | The name of the run that wrote it, which would keep that run's indexes too |

Three things could have kept erased data or lost live data, and each has a test:

- A merged run has no dead marks, but its files may have dead rows. `unused_row_bytes` records that for `compact` and for copies.
- The cleaning of a copy looks for its source's dead rows in the runs of the first state. It assumes that any merge removes them. I first added a guard for that, but its test also passed without it: a copy starts a new drop generation, so its first merge of each run copies every row. The guard is gone.
- A successor may see write version 4 for a moment, and the positional encoding would have dropped the list of files. A state with row files is always tagged.

## Measured

All figures are from `scripts/benchmark-merges.py` on one node of four cores. The variants ran side by side on an idle machine, from one build with temporary switches.
"Before" is that build without row files, with a factor of 8, runs of 4 GiB and a threshold of 26%. There were fewer than three runs of each, so trust the counts more than the latencies.

**100 tenants:** 600,000 rows, 3,500 commits/s and 250 queries/s, seeds 71 and 72. Most of these tenants have under 15 checkpoints' worth of rows.

| | Runs a tenant | Of the largest | Runs written, MB/s | Stored runs, MB | Cores of builds; of queries | Query p99 ms | $ a million commits |
|---|---|---|---|---|---|---|---|
| Before | 3.5, 3.5 | 8.4, 8.6 | 35.0, 35.7 | 3,494, 3,482 | 0.30, 0.31; 0.48, 0.48 | 17.5, 17.1 | 0.092 |
| Row files | 2.2, 2.3 | 5.2, 5.1 | 33.4, 36.8 | 3,469, 3,407 | 0.33, 0.39; 0.45, 0.45 | 17.8, 19.4 | 0.095 |
| And [paced merges](build-pacing.md) | 2.2, 2.2 | 5.3, 5.2 | 32.5, 32.8 | 3,485, 3,478 | 0.32, 0.33; 0.45, 0.45 | 16.4, 15.1 | 0.095 |

**One tenant:** 1.6 million rows, 5,000 commits/s and 100 queries/s, seed 73. The uploads and the latencies cover 140 s, in which cleaning only begins. The other columns cover 240 s, with the end of the preload.

| | Checkpoints/s | Runs, mean and most | Uploaded / committed, with hedges | Runs written, MB/s | Merge cores | Query p99 ms | Headers, MB |
|---|---|---|---|---|---|---|---|
| Before, with the bound on all key downloads | 1.61 | 18.1, 35 | 6.32 | 93 | 0.75 | 224 | 21 |
| Before, with [provisional snapshots](provisional-snapshots.md) | 0.41 | 15.3, 26 | 5.73 | 83 | 0.69 | 1,326 | 20 |
| Row files | 0.39 | 12.3, 20 | 4.30 | 55 | 1.26 | 409 | 28 |
| And paced merges | 0.39 | 12.9, 21 | 4.17 | 52 | 1.27 | 220 | 29 |

So small tenants gain a third of their runs and few bytes, and the large one gains a third of its bytes and a fifth of its runs.

**My wrong guess** was that a merge of indexes would take half the CPU time of a full one. The large tenant's merges took 1.8 times as much in total, because there are more of them, and training centroids
and encoding vectors and postings are most of each. Keeping the centroids and the codes of the largest input would be the next gain. Queries saved only 4 to 7% of their CPU time.

With the first threshold of 26%, 20 tenants on a busy machine stored 5% less than before and wrote 10% more. The model gave an eighth fewer bytes at 30%, for 4% more space, so that is the default.

## Not built

| Idea | Why not |
|---|---|
| A Zstandard dictionary for each tenant | It saves about 190 of a row's 3,660 bytes, and 3 µs. But a dictionary holds pieces of rows, so each erasure would have to replace it and compress every row again. Row files already compress and copy a row less often |
| Dead marks as a base and deltas | The marks of the largest tenant are about 3 MB. They mattered at two checkpoints a second, and are 5% of a checkpoint of 64 MiB. A tenant of 50 million rows will need them |
| Reused object buffers | Faulting them in was 2.4% of the samples in the first 14 s of an import, while the heap still grew. The allocator already keeps freed memory for about 40 s |
