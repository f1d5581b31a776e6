# An independent check of failure handling and caches

A model tester who wrote none of the code checked the [verdicts](verdicts.md), [repeated refusals](cost-of-a-refusal.md), [former owners](former-owners.md), [whole-tenant caches](whole-tenants.md)
and query counts of 0.5.0. It read the code behind each promise, recorded clients on real processes under faults, and read the changed tests.
All runs shared four cores of a saturated machine, often two or three clusters at once, so the times say little about speed.

**No acknowledged commit was lost, no query had a wrong or stale answer, and no deleted file outlived its deadline.** One usage figure was wrong.

## Findings

| Trigger | Effect | Outcome |
|---|---|---|
| Two successive owners are paused or cut off within 6 minutes | `query_count` lost the first owner's queries: 98 of 146 remained, without a crash | [Fixed](bugs/query-count-lost-by-a-pause.md), with a test that failed first |
| A replaced node returns, and is drained 1 s later | It exits before it has reported its queries: 49 more were lost | [Fixed](bugs/query-count-lost-by-a-pause.md) after this check, and tested only in virtual time |
| A drain in the audit of large tenants, on cores that other clusters also used | 4 of 2,205 checks of `sigterm` failed; the printed ones are refusals by the gate `cpu`. That run also failed `audit-stall`, since its own client stood still for up to 2.6 s | Not fixed. The probable cause is the shared cores: without the tester's other clusters, two drains of the same workload passed 9,284 checks. That is a different run, and does not undo this one |

## Promises

| Promise | From the code | On real processes |
|---|---|---|
| Bytes from a former owner or a cache disk never reach an answer or the bucket unverified | A copied range is stored unverified, but every read verifies each block against its object and offset, and merges use the same path. Objects without a checksum seed are not copied | Caches were damaged with zeros, random bytes and misplaced blocks before and during 8 drains, pauses and kills. All 127,952 rows read were right, and `lantern verify` found no damage after a compaction. The nodes logged 30 checksum mismatches |
| A hole in a cache file is a miss | Pages are marked absent before the hole is punched, and an overlapping read is repeated under the lock. A restart keeps a partial file only up to its first hole | The second of those runs had caches of about half the data, and 10 to 14 files with inner holes at each sample, also across restarts |
| Deleted data leaves the caches within 15 minutes | Only open tenants, recently confirmed checkpoints and the manifests of large idle tenants protect an object, whatever the plan says | Three tenants were purged just after their replaced owner had returned, and one was created again. Three others were compacted. The last old file left after 691 to 721 s |
| A refusal saves nothing, and concerns one attempt | A repeated refusal is given only before any attempt, and only a reply with the outcome `refused` is repeated | 266,200 attempts under overload and faults got 67,934 refusals from `checkpoints` and 54,022 from `memory`. No commit with only refused attempts was saved |
| A complete failure is replaced within 10 s, whatever the budget | Verdicts on links and on a lost bucket precede the budget | See the next table |
| Mixed releases agree on verdicts | Below write version 6 a partial failure takes effect at once, as in 0.4.1. Only the wait for a silent member differs, and a majority decides that | 14 faults, all but the first two on a mix of both releases. The longest gap between commits was 6.2 s, and 4.6 s after a partial failure |

The longest gap between a tenant's commits, in seconds, from one run each of the debug build. Each fault followed the node's recovery from the previous one by 3 s.

| Fault of an owner | Budget spent, five nodes | Suspended, three nodes |
|---|---|---|
| Killed while its eviction is deferred | 1.5 | 1.3 |
| Paused while its eviction is deferred | | 6.1 |
| Loses the bucket while its eviction is deferred | 3.7 | 3.6 |
| Loses its outbound links | 1.6, perhaps after the budget had returned | 8.2, while its eviction was deferred |
| Starved, and then paused | 6.1 | 6.1 |
| Starved, and then loses the bucket | 3.8 | 4.1 |
| Starved, and then cut off | 6.0, perhaps after the budget had returned | 6.1 |
| Loses its inbound links; loses all responses; is throttled completely | | 6.1; 4.4; 3.8 |

A gap of a deferred node counts from its complete failure. With only its writes hanging, it kept its tenants and acknowledged no commit, as documented.

## Recorded runs

| Run | Size | Result |
|---|---|---|
| Six nodes with caches of 4 MiB. Kills, pauses, starvation, partitions, drains, stalled shards, and old, damaged and empty disks | 15 faults, 23,490 transactions, 12,945 queries | No violation. The longest gap was 6.5 s. The checker caught 20 of 20 falsified records |
| Five nodes of mixed releases | 14 faults, 13,801 transactions, 6,660 queries | No violation |
| Three overloaded nodes with 256 MiB, 400 reads a second and suspended evictions | 7 faults, 140,866 transactions | No violation of a promise, and 7 of 7 falsifications caught. The tester's added rule that no epoch changes during stalled shards fired twice, for planned returns after the preceding pause |
| `tests.audit --large-tenants`, with 10 kinds of fault | 125,614 exchanges | 37 verdicts held, 4 were untested, and the two above failed. The longest gap was 9.4 s |
| `tests.audit --peer-partitions`, with 10 kinds of fault | 66,024 exchanges | 39 verdicts held, and 4 were untested. The longest gap was 6.1 s |

## Changed tests

| Test | As strict? |
|---|---|
| The two in `stalls_under_load.rs`, two in `cascade.rs`, and `tenant_that_exceeds_all_caches_...` | Stricter: they lost only their `should_panic` |
| `contention_delays_no_commit_by_over_10_seconds` | It is an expected failure on 20 seeds, after it had passed on 3 by luck. That is honest, but no passing test now bounds a commit's latency under contention below its timeout |
| The simulation's wait for the eviction budget | For every case that the guarantees cover. It no longer checks a second partial failure within two minutes, because that promise is weaker than in 0.4.1. `second_partial_failure_waits_for_the_end_of_the_period` checks the new one |
| `cold_queries_leave_the_reads_to_warming_...`, with 20 s instead of 12 | It still fails without its rule. Seeds 1 to 6 took 22, 25, 21, 25, 28 and 22 s without it, and 18, 17, 16, 19, 20 and 18 s with it. No other bound separates those, so there is no margin |
| The console's failed node | Stricter: it also checks the evidence |
| `memtable_reduces_free_memory_...` | Yes. It is still exact, and its 100 follows from the checkpoints' share |
| The two tests that replace `space_goes_to_indexes_...` | Yes, for the new order. They keep the weights of 3 and 5 around the factor of 4, and the standby's last position |
| `shared_payload_...`, `released_index_...`, `target_of_a_move_...`, the tests of `view.rs` and `goodput.rs` | Yes. The expected values are unchanged |
| The planner's `find_lasting_roles` | For lasting roles. Its counts of role changes omit the former owner, which is right only while that role downloads nothing |
| `cold_node_with_a_backlog_...` | The assertion is, but the case is narrower: all tenants are now cold. A warm tenant of such a node needs the budget of cold bytes |
| The two cursor tests with an eighth of the option | Yes. The effective limit is 150,000 bytes as before |
| `pages_of_an_approximate_search_...` | Stricter: it asserts that the search misses a row |
| `takeover_follows_the_end_of_a_lock_...` | Yes. Its row count and its bound of 33 s fail with other messages than the expected one |

## Not covered

- The SDKs' retry budget was only read, in Python, and used by the audit. The gate for cold queries refused no query in the runs that check rows.
- No metric shows a copied range or a repeated refusal, so the runs do not prove how often either occurred. The counters showed only about 70 queries on former owners and other readers in the runs with damaged caches.
- The fix of the query count was tested only in virtual time.
- Shards, dedicated streams, more than six nodes, wrong clocks, a change of the write version during a fault, and the audit's erasure check.
