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

Three things could have kept data that must be erased, and each has a test in `history/row_files.rs` or `copy_cleaning.rs`:

- A merged run has no dead marks, but its files may have dead rows. `unused_row_bytes` records that for `compact` and for copies.
- The cleaning of a copy looks for its source's dead rows in the runs of the first state. It assumed that any merge removes them, so merges reuse no file until it has ended.
- A successor may see write version 4 for a moment, and the positional encoding would have dropped the list of files. A state with row files is always tagged.

## Measured

One run each on a busy machine, with `scripts/benchmark-merges.py`: 20 tenants, 300,000 rows, 2,000 commits/s and 1,500 MiB of memory. These tenants have only about
15 checkpoints' worth of rows, where the model expects the least.

| | Runs a tenant | Of the largest | Runs written, MB/s | Stored runs, MB | Merge cores |
|---|---|---|---|---|---|
| Before | 4.5 | 8.8 | 21.1 | 1,838 | 0.08 |
| Row files | 2.7 | 4.9 | 23.2 | 1,741 | 0.13 |

## Not built

| Idea | Why not |
|---|---|
| A Zstandard dictionary for each tenant | It saves about 190 of a row's 3,660 bytes, and 3 µs. But a dictionary holds pieces of rows, so each erasure would have to replace it and compress every row again. Row files already compress and copy a row less often |
| Dead marks as a base and deltas | The marks of the largest tenant are about 3 MB. They mattered at two checkpoints a second, and are 5% of a checkpoint of 64 MiB. A tenant of 50 million rows will need them |
