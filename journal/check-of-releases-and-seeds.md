# A check of the earlier releases, and 10,500 new seeds

A tester who wrote none of the code checked release 0.4.0 against the data and the clients of its predecessors, and with new simulation seeds.
**Nothing lost a commit or gave a wrong answer.** The finds are an overflow, a stall of a one-node cluster, a test that hung, and two gaps in the upgrade guide.

Build A is `ebc59c7e`. Build B is "Store no reminder for a pin that never expires"; it also has the last changes of the failure detection. All real processes ran the release build of A, on a busy machine.

## Simulation, models and mutations

| Check | Build | Result |
|---|---|---|
| 8,250 seeds from 7,000,000 on: 6,600 plain, 1,250 with `--history`, 400 with `--indexing` | A | 3 failed, and 1 timed out. 1.5 million commits, 114,000 faults |
| The other 2,250 seeds up to 7,010,499: 1,800, 350 and 100 | B | None failed a check, and 1 timed out. 430,000 commits, 31,000 faults |
| The 16 model tests of the log and the 2 of the readers, as part of `scripts/test.sh` | A | Passed |
| 37 mutations of the log and 4 of the readers | A | Each failed a test |

- **Seeds 7000946 and 7001538, with `--history`: an overflow.** An idle release multiplied the earliest pin expiry by 1,000, and the pin of a copy's cleaning expires at `u64::MAX`.
  A debug build panicked. By its code, a release build stored a reminder that was never due, so a key with the tenant's name outlived a purge. Both seeds pass with the fix.
  The first version of the regression test passed without the fix, because the node survives a task's panic. It now asserts that no task has panicked.
- **Seed 7005647: no commit for 11.5 s, which stays open.** The only node was draining when the faults ended. It released four tenants at once, and no node could take them.
  The fifth tenant's last checkpoints took 8 s, with 186 GETs of shrunk blocks and a cache of 78 KiB. The seed also fails on B. A directed test, which is expected to fail, has an outage of 17.8 s.
- **Seeds 7004439 and 7009819 exceeded the runner's limit of 120 s of real time.** I first blamed the busy machine, but it is only part of the cause: both have shrunk thresholds and 24 clients on one tenant.
  Replayed without that limit, both passed, in 99 s and 138 s of CPU time.
- **Under `OmitLastSeal`, one test waited forever for the omitted seal**, so `scripts/check-mutations.sh` would never have ended. That wait now has a timeout in virtual time. A second reader found the test as strict, since it only turns a hang into a failure.

## Buckets and backups

`tests/test_upgrades.py` passed all 24 tests with the four releases' programs.

Each release also wrote a tenant of 22,700 rows and 42,700 edges: three vector fields, two text fields, bulk patches, deletions, a pin, several runs and a log tail.
From 0.1.1 on it had a retention and a restore. A small tenant and a deleted one stood beside it, and the node ended by SIGKILL.
A node of A with an empty cache then had to repeat that release's complete exports and scans, 200 queries, the outcomes of the commits, the past states and the change feed.
Scores could differ by 0.01%. The rows and edges were also compared with a model of the commits, and the comparison detected a falsified score and a falsified row.

| State | 0.1.0 | 0.1.1 | 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| The bucket; after a compaction at write version 4; after one at 5 | Equal | Equal | Equal | Equal |
| The release's backup, restored; after a compaction | It has no `backup` | Equal | Equal | Equal |
| That backup after a run of A's `backup`, restored; after a compaction | Equal, with a new backup | Equal | Equal | Equal |

Sixty of the queries were approximate vector searches, whose recall@10 against the release's exact search was 1.000 in every state. `verify` found no damage.

## A rolling upgrade under load

Three nodes went from 0.3.0 to A, with one rollback, in a run of 17 minutes with nine tenants. Ten faults fell between and just after the replacements, and 25 followed the rise to write version 5.
A model replayed all 155,162 commits, and compared 305,374 queries. It found no violation and no outage above 10 s.

An earlier run is incomplete, by my mistake: I had switched on the checker's falsifications, which would have exceeded the script's timeout on so long a record, and I stopped it.
Seven of its nine tenants had been checked without a violation, and the checker had detected both falsifications that it reached.

## The clients of 0.3.0

All shell samples of that release's quick start, access, import, recovery and store check pages ran, and so did the Python and TypeScript samples of its client manual.
Its TypeScript tests passed 100 of 102. Its Python tests, with those of its commands and its example, passed 611 of 658, beside 9 expected failures.

| Failed tests | Cause | The upgrade guide |
|---|---|---|
| 19 | A Parquet export stores large integers as decimals, so 17 tests miss the rounding error that they expect, and one expected failure passes. One old export needs `--column-type` | Named it |
| 16 | Other loads overtake a commit, while the test withholds its second upload for over 5 s | Named it for loads, and now for LangChain too |
| 11 | `--generate-ids` refuses a grown file whose column type has changed; one test counts its queries | Named it |
| 3 | A copy takes one position in its source | **Now names it** |

A missing error could hide a rounded value, so I loaded such exports through pandas and Arrow with the old SDK: nine cases were exact, and one was refused.
Three concurrent loads of that SDK into one tenant stored all 120,000 rows.

## Not checked

- Real processes of B, and rolling upgrades with dedicated streams, zones, TLS or tokens.
- Old buckets above about 25,000 rows, on another store than the simulator, or with sharding after the upgrade.
- The Rust SDK of 0.3.0, and its console, chart and audit tests.
- The fixtures of format 5 lack a member with a zone, a plan with shards, and the record of a pending restore.
