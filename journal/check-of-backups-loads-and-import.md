# An independent check of backups, loads and imports

A model tester who wrote none of their code checked [`restore --replace`](replace-without-holds.md), the confirmation of a load's commits, [exact imports](import-exactly-or-refuse.md) and
[filter operands](impossible-filter-operands.md). All runs used real processes, with MinIO, TLS and tokens, on three cores of a busy machine.

## Findings

| Trigger | Effect | Outcome |
|---|---|---|
| `--replace` of a reused name, with `admin` on a prefix only | It purged the tenant and then failed, because the earlier tenant's history kept the name in use | Fixed: it first requests the cluster's status, which needs `admin` on all tenants |
| A `--replace` fails before its purge, and the same command runs days later | It exited with 0, but restored the old staging tenant instead of the newest state | Fixed: after a day it purges nothing, and the operator purges one of the two tenants. Selecting again automatically could copy the mistake that the operator wants to undo |
| The reply to the last write of `--replace` is lost | It said that the tenant was replaced, and advised a rerun for the cleanup. That rerun discarded later commits | Fixed: the error requires the rerun before the writers start |
| A default `load` of rows with 24 integers is overtaken once, on a node with 1 GiB, and confirmations take 1 s | Held commits filled the tenant's memory share, so their confirmations were refused. The load failed after 34 s, and takes 6 s on 0.3.0. Eight late commits also blocked a plain commit for 30 s | Fixed by holding JSON within a budget. That load takes 5 s, and 160 late commits delay no plain commit |
| The Python SDK of 0.3.0 loads 20 MB at 8 Mbit/s, beside a small load every 0.3 s | It had not ended after 500 s. It takes 88 s with nodes of 0.3.0, and the new SDK takes 20 s | An upgrade step: upgrade the SDKs first |
| The conversion dates a state by its manifests' modification times, as after an interrupted run of 0.3.0 without `--keep` | Those have whole seconds, so an `--at` up to 2 s before the last manifest selects that state, with later commits | Open, and 0.3.0 has the same rounding. It occurred in 2 of 13 plain conversions. It has no test: one attempt in simulated time did not reproduce it. Rounding up would refuse an `--at` just after the run |

Each fix of `--replace` has a test that failed before it. One of them first required exactly one failure of the last write, which was a wrong guess; it requires at least one.

**A rerun after a kill just before the exit** replaces the tenant again. That is acceptable: the stored state equals that after a success, so only an id from the caller could distinguish them.
The runbook now starts the writers only after the exit status 0, and a second replacement then discards no commit.
A rerun that only has the cleanup left replaces nothing, however late it is. It prints the time of the replacement that it has completed.

**The script for a deletion behind nginx** had once ended in `TimeoutError`. It passed twice here. Without a build of the TypeScript SDK, its driver exits and the script raises that error after 150 s.
That is the probable cause, since a new checkout has no such build; the failed run's log was not available.

## Checks without a finding

| Check | Result |
|---|---|
| `--replace` with nodes of 0.4.0, of 0.3.0 and of both, also of a deleted tenant and under quotas of 0 | The rows and settings were the backup's |
| 59 replacements before the fixes and 23 after them, each with a killed or paused node, a killed MinIO or a killed command | All three nodes had the backup's rows, and no staging tenant remained |
| A `backup` of 0.3.0 paused at each of its 52 writes, in a plain run, one with `--keep` and an adoption, while a new run converted the backup | `verify`, the next run and a restore of the newest state succeeded. With `--keep`, so did that of the earlier generation |
| Eleven backups across a rolling upgrade and the rise to write version 5 | 19 replacements from four generations were exact. A cluster at version 4 refused the tagged copies without a purge, and served the others |
| 3,428 failed loads whose commits or confirmations arrived late, through 36 kills and pauses, in five combinations of old and new Python SDKs and nodes; 450 more after the memory fix | None overwrote the later load |
| 240 races of `copy` and `resolve`, with kills | Their outcomes never disagreed. In 14, `resolve` failed because the target did not exist yet |
| 275 failed LangChain calls, each continued by a new store object; `loadEdges` of 30,000 lines | Each tenant had the expected number of documents, and `loadEdges` reported every line |
| 880 round trips of large and mixed numbers through exports of both releases, pandas and Arrow | 743 were exact and 132 refused. In five, the value was equal, but `convert_dtypes` had made a float an integer |
| 17 Arrow columns of unusual types, and 14 filters on system fields | No valid value was rounded, and no valid filter was refused |

One refusal is a cost of the new export: a column with both floats and large integers is JSON, so it needs `--column-type` after a plain `pandas.read_parquet`.
Deferred deletions need a day, and ran only in simulated time. The TypeScript and Rust SDKs of 0.3.0 were not run against new nodes.

## Review of the test changes

The three changes deleted 64, 25 and 15 tests. Each is in its journal's list, by name or by group. The tester read the changed tests and most replacements,
but matched the deleted tests of holds and of the load fence by their names and listed cases only. The replacements cover those cases, and these tests are weaker by design:

- Backup tests expect an erasure one or two days later.
- Load tests withhold a confirmation for 0.5 s, and no longer until the other load ends. The earlier schedule now starves a load, which is a known issue.
- Changed column types of an import by 0.2.0 are refused, where 0.3.0 kept the ids.
- `load` accepts a large integer of an older export if the table has not passed through pandas.

Nothing tested that a copy above the cluster's write version purges no tenant. `copy_above_the_write_version_of_the_cluster_purges_nothing` does now.
