# Should vectors or request ids stay out of merges?

**Problem.** The storage target allows 5 bytes uploaded for each byte committed and 1.5 bytes stored for each live
byte. Vectors are about 60% of a run, and a merge copies them unchanged. Request ids are tiny (33
bytes measured), but stay for 24 hours while the rows that they wrote are overwritten.

**Method.** These figures come from a model, not from the running system: a throwaway script that
tracks only the live fraction of each run under the tiering and cleaning rules of `lantern-tenant`
(growth factor 4, at most 22% dead). A row has 3,076 bytes of vector and 2,100 of everything else,
for 4,600 committed. 90% of commits overwrite a uniformly chosen row. The tenant starts as one run.
Upload includes the log. Space leaves out request ids.

## Vectors in objects of their own, rewritten only to reclaim space

30 minutes of churn; each cell is upload, objects alive, PUTs for each checkpoint.

| Tenant | Vectors in runs | Vectors apart |
|---|---|---|
| 233,000 rows, 2,900 commits/s | 5.0×, 5, 1.3 | 4.3×, 15, 2.3 |
| 2,330 rows, 29 commits/s | 3.4×, 4, 1.7 | 3.3×, 6, 2.9 |
| 4.7 million rows, 2,900 commits/s | 6.1×, 10, 1.0 | 5.1×, 141, 2.0 |
| 47,000 rows, 29 commits/s | 5.8×, 6, 1.1 | 4.8×, 32, 2.1 |

**Not built.** The guess was that it would halve the upload. It saves 3 to 17%, because under
churn most rewrites are for reclaiming dead rows, and those must copy the vectors anyway. It costs
another PUT for each checkpoint, which the request budget has no room for, and spreads a cold rerank over up to 14
times as many objects. It would pay for insert-only loads, where all rewrites are tiering.

## Request ids in runs of their own

After 30 minutes this makes no difference. After 24 hours of the same churn, a small hot tenant has
seven times more bytes of request ids than of rows. Each cell is upload, space.

| Tenant | Together; ids count as live bytes | Together; cleaning ignores ids | Apart; cleaning ignores ids |
|---|---|---|---|
| 233,000 rows, 2,900 commits/s | 4.2×, 2.17× | 13.8×, 1.33× | 5.3×, 1.33× |
| 2,330 rows, 29 commits/s | 2.9×, 2.11× | 9.9×, 1.38× | 3.6×, 1.29× |
| 4.7 million rows, 2,900 commits/s | 5.9×, 1.45× | 6.4×, 1.40× | 6.2×, 1.40× |
| 47,000 rows, 29 commits/s | 6.1×, 1.37× | 6.6×, 1.34× | 6.6×, 1.32× |

Kept together, either the ids hide the dead rows from the cleaning rule, or every cleaning copies
them. **Built**, since runs are unordered and it needs no new format: a merge whose input is at
least a fifth request ids, and at least 256 KiB of them, writes them as a second run.
