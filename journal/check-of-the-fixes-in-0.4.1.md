# Independent checks of the fixes in 0.4.1

Nine model testers used the unchanged binary, and none had written the code. Three tested 0.4.0, and six tried to break the fixes. Each find has a file in [`bugs/`](bugs) or a row in the known issues.

| Subject | Finds | What held |
|---|---|---|
| 0.4.0: the record of commits under faults | 4 | 24,758 commits under 54 faults. The checker detected 15 of 15 planted errors |
| 0.4.0: clients | 7 | |
| 0.4.0: an operator's tasks | 6 | |
| Fixes in clients and import | 7 | 14,000 requests with unusual JSON showed no hidden row |
| Fixes in backup and restore | 3 | 144 of 144 backups were complete |
| Fixes in the log and in deadlines | 6 | Two records with nodes of both releases, with 13,088 commits under 33 faults |
| Fixes in search | 2 | 479 of 483 random tenants were exact. 0.4.0 read, merged and verified the new runs |
| Fixes in erasure | 4 | No needed object was deleted |
| Fixes in isolation | 3 | 5,258 queries matched 0.4.0. Takeovers under a flood of missing names took at most 4.6 s |

Every tester of a fix found a defect in it or beside it, and several were regressions. Most of the fixes for those finds have had no further tester.

## Costs and leads

- A wall-clock step of 30 s forward refuses about 100 commits on open connections, where 0.4.0 refused none. It is the price of counting a pause that stops the monotonic clock.
- Of 3,000 concurrent creations, 852 get 429 from the gate `openings`. The SDKs retry them.
- In one of two restarts under a flood of missing names, 199 tenants got one 429 each.
- One tester saw one checksum mismatch in a disk cache, which has no explanation yet.
- The simulation with `--history` fails at seed 910914. By reading, the fault is the checker's.

## Second readings of changed tests

| Test | Verdict |
|---|---|
| Those of partitions, lost segments, a resumed owner, replacements, Azure, `verify`, delimited text, LangChain's deletion and the swept day | As strict or stricter |
| The import of an appended record, and `buffered_commit_expires_only_after_its_timeout` | Weaker at first, and restored. One case of the second is now an expected failure |
| The rerun of a replacement that is advised only for the cleanup | Stricter on the data, and looser on the exit status |
| `search_within_a_cluster_reads_few_lists` | **Looser**: under 100 blocks instead of 88, because a search now skips only what a proof excludes |
| The pages of an approximate search | Its precondition is looser, and no test now covers a late row |
| Python's and TypeScript's unpin by position | Slightly weaker; a case was added afterwards |
| `check_protection` | As strict with the protection. Without it, one of eight seeds must fail, instead of a fixed one |
| `start_with_idle_tenants` | As strict for its callers, but it no longer creates 5,000 tenants at once |
| The longer `timeout_ms` of the model of several tenants, and `check_earliest_position` | As strict |
| `resumed_owner_accepts_a_new_conditional_commit_to_a_recreated_tenant` | Its first version asserted a regression. It now sends the incarnation, and another test requires the refusal without it, as in 0.4.0 |

Two statements in the manual are weaker. A larger `limit` can find a row that a vector search had missed, and then does not only append. A cold search can take more round trips.

## The fixes of stalls, overload and the remaining losses

Nine more model testers used unchanged binaries. Three tested the build with the fixes above, and six tried to break the later ones.

| Subject | Finds | What held |
|---|---|---|
| The record of commits under faults | 4 | The checker detected 11 of 11 planted errors |
| Clients | 8 | |
| An operator's tasks | 4 | |
| Fixes in deadlines, replacements and the stores | 5 | |
| Fixes in the log, in erasure and in the store's client | 7 | 37,134 commits with unreadable keys, kills and pauses, also beside 0.4.0; 1,171 restores and 430 copies with compactions |
| Fixes in shards and the SDKs | 4 | About 5,000 requests on shards matched a plain node, and 410 hedged calls had no double effect |
| Fixes in failure detection and overload | 3 | 18 rounds of random pairs of faults lost no commit and gave no stale read |
| Fixes in filters and memory | 2, both below 512 MiB | 114 slow commits with traversals matched a serial model in 738 states |
| The pacing of the tail, write outages and late evidence | 2 | Pacing refused nothing on healthy, starved or paused nodes. Two records with 17 faults had no violation |

Again most finds were regressions of the fixes. The fixes for the finds in the stores and in the last row have had no further tester. No tester ran the console.

Open leads:

- With `--memory-limit 256MiB`, 32 cold vector searches in one request get 413 or 200 by the state of the cache, and resident memory reaches 1.4 to 2.0 times the limit. It was 2.0 to 2.8 times before.
- A repeated unpin by position may remove another caller's newer pin. It comes from reading the code.
- On MinIO, a redaction may recreate a trimmed segment. It comes from reading the code too.
- Of about 7,200 new simulation seeds from 2000000, three fail, and 1,400 with `--history` from 3000000 pass. Seeds 2004225 and 2004938 have no commit for 10.4 and 10.7 s after one node's downloads are limited to under 2 kB.
  Seed 2003039 exceeds its 120 s of real time, where a seed usually takes under one. Its cause, [a quadratic filter on ids](bugs/id-filter-searched-every-run-for-each-group.md), is fixed.
- One stall of 13 s did not recur in seven repeats.
- `restart_on_empty_disks_meets_the_bound_at_the_read_limit` exceeds 10 s with 1 to 3 of 24 other seeds, where two earlier builds had none. The cause is unknown.
- The grid of takeovers on slow links took 10.6 and 10.9 s with two of six other seeds.

| Changed test | Verdict of its second reader |
|---|---|
| `surge.rs`, the drain of a reader, `bulk_reads_fill_a_link`, `run_that_no_holder_can_read`, `request_of_several_megabytes`, and the tests of pins, hedges and load tickets | As strict or stricter |
| The two tests of a repeatedly overtaken load | Weaker at first, with two refusals instead of four, and restored |
| `restore_repairs_damage_at_any_offset_of_a_later_run` | Weaker at first. Its dropped case is an expected failure again, with the measured bounds |
| `writer_resumes_soon_after_a_slow_store_and_an_outage` | It allows no stall, but runs 250 seeds instead of 1,000 |
| The test of pipelined writes | It no longer checks the first reply |
