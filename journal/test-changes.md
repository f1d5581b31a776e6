# Tests that were changed after they failed

A failing fault test normally means a bug in the system. Each change below blamed the test instead, so a
model that had not written it checked two things: was the test wrong, and is the replacement as strict?
The check read the code and its history, and ran nothing.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| A stopped monotonic clock is exact, instead of being set back in steps of 100 ms | Yes. Overlapping pauses could make the clock run backwards, which no real monotonic clock does | Yes, and it now also stops the clock of a node that is paused already |
| The manifest that replaces a tombstone may be one position ahead of the log | Yes. A recreation takes a position, and that manifest is its only record | Yes. The allowance is one position, and only over a tombstone |
| With a lowered `orphan_collection_delay`, the recreated tenant is created and deleted once more before the erasure check | Yes. The drawn delay was below the lifetime of an abandoned PUT, which the option's documentation excludes | Yes for the 40% of seeds with the production delay. The others no longer check that an earlier deletion finishes by itself |
| An empty segment at the trim of a dedicated stream may remain if the bucket holds PUTs for over 60 s | In part. The garbage is real, but holds no data, and no sweep can wait for ever | It was not: only the segment at the trim was read, so records behind it were exempt too. Now the whole tail must be empty |
| Two fused ranks may swap when BM25 scores round differently | Yes. The order of a sum's terms is not specified | It was not: any swap in a text side excused all six results of the request. Now the first result that differs must be the fused one. The results after it stay unchecked, in about 3 of 1,000 seeds |
| A partition from the bucket also blocks the responses in flight | **No**, see below | It was not. The old fault is back, and the system is fixed |
| The audit turns Python's garbage collector off | Yes. In both gaps above 10 s, the audit itself sent nothing and no timeout of its own fired | The same: no limit, load or seed changed |
| The mirrored tenant's text search is compared with the model without a limit | Yes. Rounding decides which of two equal scores is inside a limit | Stricter: the model checks every rank, and a limited result must be an exact prefix of the unlimited one |
| TypeScript's SIGSTOP test waits until the owner has stopped before its last commit | Probably. SIGSTOP is asynchronous, so the old owner could still acknowledge that commit with the old epoch. This cause is not proven | Yes. But in 19 of 24 trials only the last commit reached the new owner, so the test covers few commits in flight |
| The test of accepted values waits 6 s after it has created its tenant | Yes. Its backup has a `listing_lag` of 0 on a store that lags by 5 s, and slow takeovers had hidden that. The command waits 30 s, and copied eight tenants that had just been created | Yes. A first version waited just before the backup, which let a checkpoint precede it |
| The command that must report an untrusted certificate has a timeout of 3 s, not 100 ms | Yes. It timed a TLS handshake. The client could also report an interrupted last retry instead of the cause, which is fixed and has its own test | The same error is required |

The import tests (`crates/lantern/tests/interface/transfer.rs`) have one version in the history, so only
that was checked. It demands exact rows and exact commit counts, and a repeated batch would fail it.

The other edits of existing assertions follow intended changes of behaviour (a deletion takes a position;
a deposed owner stops its stream) or add cases. One assertion had lost the value in its expected message,
`timeout_ms 5`, because two timeouts were worded differently. It checks the value again.

## The partition from the bucket

One seed saw no commit for 12.0 s after an owner lost the bucket. A response that was already in flight
arrived during the partition, and a node measured a stall from the arrival of its last response, so the
loss was detected late. The model was changed to block such responses.

But a link that fails only in the outbound direction behaves like the old model. The failure showed a
real case: the latency of the last response adds to the outage, and a very slow one could push it past 10 s.
No commit was lost. A success now counts at most 3 s after the start of its request, and the simulation has
all three kinds of partition: requests lost, responses lost, and both.

## Erasure and very late PUTs

With PUTs that land more than 60 s late, the erasure check ignores segments, also those with records. That
is a limit of the product and not of the test, so `docs/guarantees.md` states it.

One test was changed without having failed. `sealer_outruns_a_writer_at_full_speed` was the only caller of
`Log::probe_stream`, with which it showed that the writer advances. That function is removed, and the test
now requires more than 250 confirmed records in 500 ms before the takeover. Its limits and seeds are the same.
The independent check agrees, and finds it stricter: the old assertion passed with one new segment, and the
new one needs half of the offered records. The removed probes cached nothing that the seal could have used.

## Tests that the merge schedule changed

`c452576` defers merges for 30 s after a tenant is opened and merges idle tenants. It changed the setup of three
tests and none of their assertions.

| Change | Right? | As strict? |
|---|---|---|
| `damaged_rows_stop_merges_of_their_run_but_no_checkpoint` first waits for `initial_merge_delay` | Yes. Without the wait no merge would meet the damage | Yes. It still requires the checkpoint, exactly one failed merge, and `corruption` from a compaction |
| `small_checkpoint_costs_two_puts_even_when_it_merges` raises `settle_delay` to an hour | Yes. Settling would write the checkpoint during the test's 60 s sleep, outside the counted interval | Yes: exactly two PUTs twelve times, and one run. Settling calls the same `write_checkpoint` |
| The simulation derives both delays from `orphan_collection_delay` | Yes. Otherwise short runs would hardly merge after a takeover | Yes. It draws no new random value, and the seeds with the production delay get the production 30 s |

## Two changes to the measurement of takeovers

Both are in `crates/lantern-bench/src/faults`, and were checked by reading, as of `f3cbc4f`.

**`observe.rs` dates a fault from a node's commits, not from `/healthz`.** That is right: `/healthz` ignores
the bucket and the log, so a node could stop committing and never be measured. It finds more faults than
before, but its first version was less strict in three ways.

| Difference | Effect |
|---|---|
| The origin is the first commit sent after the last acknowledgement. The old one, the last successful poll, was up to 50 ms before the fault | A takeover measures up to 50 ms plus one interval between commits shorter. That interval is under 1 ms at peak load, but not on a quiet node |
| A surviving node that stalls for 0.7 s counts as a fault, and each fault replaces the set of affected tenants | Its slow tenants leave the latencies of the unaffected ones. Those are valid only if the run has one fault report for each injected fault |
| A commit that the node forwards with success also ends its stall | A node that lost only the bucket can be dated late. A killed or paused one cannot |

`a079917` corrects them, and was read again. The origin is now the last acknowledgement, but at most 100 ms
before the next commit; only commits sent to their tenant's owner count; and a stall does not replace the affected
tenants while another fault is being measured. Takeover times are now as strict as before, to within the latency
of one reply. A survivor that stalls after the last probe was answered still replaces the affected tenants, so
the condition in the second row still applies to such a stall.

**`probe.rs` resends a query probe only after an error or from a silent node.** That is right: the copies
were load that the workload does not specify, and the workload's own clients do not send them. The origin, the
timeout, the query and the commit probe are the same, and fewer attempts cannot by themselves bring an earlier
answer, so the measurement is as strict. The successors have less to do, though, so a time to the first query
is not comparable with one from before this change, and the difference is no gain of the product.

## The partition proxy's lookup of ports

"Look up a partitioned node's ports once for all connections" changes `crates/lantern-bench/src/cluster/proxy.rs`.
Each connection used to read `/proc` on a runtime thread; now all share one set of ports for each process. It was
checked by reading only.

**It blocks the same connections.** The condition is still that the partitioned process holds a TCP socket with the
connection's source port, and `blocks_all` is unchanged. A set is reused only if its read began after the connection
was accepted, when the source socket already existed. No byte is forwarded during a lookup, and a change of the rules
during one is seen before the copy resumes.

| Difference | Effect |
|---|---|
| A socket that the node closes after the lookup stays in the set | Its connection stays blocked if the rules change again, where it used to be released. That is stricter |
| `/proc/net/tcp` is not read atomically, and one read now serves many connections | A skipped row leaves its connection unblocked, as before, but a second partition of that process can reuse the same set |
| Lookups no longer block the runtime's threads | Connections between the other nodes wait only for their own lookup. The old stall was not part of the specified fault, but times from before and after the change are not comparable, and the difference is no gain of the product |

## The SDKs' lookup before a first commit

A client now asks for the incarnation before its first commit, so the scripted servers of the three SDKs' retry tests answer that
request. Their scripts and assertions are unchanged. Python's `test_timeout_is_unknown` used a socket that answers nothing, where the
commit is now never sent. It now uses a server that answers the lookup and not the commit, with the same timeout and assertion. The
silent socket is `test_timeout_of_the_lookup_is_refused`.

## Scores under a permission filter

`selective_filter_far_from_the_query_gives_a_full_result` required the same rows and scores under a top-level filter and under
the query's own filter. For a text search that was the leak itself: equal scores mean that hidden rows are counted. It still
requires identical rows, and identical scores for vector and hybrid searches. For the text search it now requires the BM25 score
of the 12 visible rows, computed from the formula.

## Tests that changed with the handling of partial failures

[A second reader](#a-second-reading-of-the-remaining-changes) has checked these.

| Test | Why it was wrong | Replacement |
|---|---|---|
| `even_split_moves_nothing` | It required the outage that [is now fixed](partial-failures.md#an-even-split) | Two tests: with clients on both sides, one side's tenants move exactly once; with clients only at the owner, nothing moves |
| `unanswered_forward_is_unknown_and_an_unsent_one_is_refused` | It relied on the same outage to end its requests | Four nodes, so that no side may take over. The assertions are the same |
| `late_segment_is_deleted_when_the_collector_exits` | Its own precondition, that a segment lands late, failed after the timing changed. That needs two segments in flight, which one client probably gave only by chance | Six clients. The assertions are the same |
| `unconditional_change_that_waited_through_a_pause_does_nothing` | It assumed that a delete cannot be sent on within 12 polls of any task. One that is sent before the pause rightly takes effect, and the test's own delete then got 404 | It creates the tenant again in that case. The assertions are the same |

Two new kinds of random fault change what every seed does, so the two regression tests that only name a seed no
longer replay their original situations.

## Declared fields of an import

`a_bad_record_is_reported_with_its_line` passed `--vector v:2` for files without a valid `v`, which is now an error before any
record is stored. It declares the field through the API instead. Its files, messages and row counts are unchanged.

## Mutated version bytes

Three property tests changed random bytes of a checkpoint state, a snapshot state or a log record, below the
checksum that protects them, and accepted only `corruption`. A first byte above the known versions is now
`newer_format`. Each test computes which of the two its input must give, so it is as strict as before.

## The failed node in `lantern status`

The first version of `test_failed_node_stays_listed_with_all_its_tenants` expected only spaces between a node's URL and `failed`,
where the table has a column border. The pattern now accepts the border, and still requires the two cells to be adjacent.

## Cache tests and the planner

[A second reader](#a-second-reading-of-the-remaining-changes) has checked these. They were rewritten with the placement that they describe, before they ran against it.

| Test | Change |
|---|---|
| `successors_pass_cold_tenants_to_all_nodes_which_then_download_them` | Removed with spreading. Standbys replace that, and have their own tests |
| `node_sheds_the_tenants_that_do_not_fit_its_cache_and_no_more` | 6 tenants of 4 MB that are in use, instead of 24 idle ones of 1 MB: idle tenants no longer move, and 24 would also move to fill the new node. It still requires exact counts |
| `node_with_an_unusable_disk_is_not_given_the_tenants_that_the_disk_would_hold` | The same tenants. The node may get one of them instead of two, where it was two instead of five |

## The CPU scheduler

The unit tests of the gates and throttles were deleted with [those types](scheduler.md).

| Tests of | Replacement |
|---|---|
| The query gate, and a busy tenant beside a quiet one | `excess_queries_are_refused_at_once_and_delay_no_other_request`, the same for commits, and `burst_is_admitted_and_overload_is_refused_at_full_goodput` |
| The cold gate | `cold_queries_finish_in_order_and_delay_no_other_tenant`. A query that cannot be served now gets `timeout` at its deadline, not `overloaded` at 80% of it |
| Retries that wind the limit down | `immediate_retries_of_refusals_do_not_lower_goodput`. Unlike the old test, it gives refusals no CPU cost |
| The thresholds of the throttle | None |

## The bucket scheduler

| Test | Why it changed | Replacement |
|---|---|---|
| `tail_that_takes_longer_than_its_retention_is_read_once` | It slowed the read to 30 s with `max_tail_read_count`, which [no longer exists](bucket-scheduler.md) | Larger records, and a link that needs 30 s for them. The assertions are the same |
| The two unit tests of the pacer | The type was deleted | The same workloads and limits through `Bucket`, in `scheduling.rs` |
| `the_window_fills_a_link_without_a_long_queue` | The same | `bulk_reads_fill_a_link_without_duplicates_or_a_long_queue`, on the simulator's link. It first required only 85% of the link instead of 90%. It now requires 92%, of which its small reads take under 2% |

Seeds now also draw the new simulator settings, which changes what each of them does.

## Erasure with a short orphan delay

The simulation no longer deletes the recreated tenant a second time when `orphan_collection_delay` is lowered, which makes its
check stricter. The first version of `erasure_outlasts_stale_and_failing_listings` damaged the tenant, and its stale-listing case passed
with the old delays too. It now deletes a healthy tenant, and also asserts that the early listings have missed the run.

## A flood that took no time

`flooding_tenant_is_refused_and_its_neighbours_are_not` sent 20 rounds without a pause. With the memory ledger a tenant's
share is larger, so the memtable is full after 151 commits. Refusals take no virtual time, so the other rounds
ended before any checkpoint could. The client now obeys `Retry-After` after a round without a commit, and gets 693
commits. Every assertion and limit is unchanged.

## The ledger's forced checkpoint

`one_checkpoint_runs_on_a_full_ledger…` had come to expect 1,000 bytes instead of 2,000, because a build that did not fit was recorded only
up to the memory that was free at its start. A second reader found that weaker: requests could then take the whole capacity beside it.
The ledger now records such a build in full, and the test expects 2,000 again.

## Two new tests of placement

Both changed before their first commit. A second reader accepts them: neither replaced an earlier check.

- `slow_node_ends_with_fewer_tenants_and_then_nothing_moves` had copied a limit of 1.5 s for a commit from tests whose nodes need no CPU time. With one of three
  seeds, a move off its saturated node took 1.63 s. The limit is 3 s. Its assertions on moves and errors are unchanged.
- A test that compared search latencies with and without standbys [was dropped](standbys.md#what-failed) for one that allows no cache miss.

## The retention of the simulated history

A second reader accepts the reasons for both changes. The tenant whose history must not expire had a retention of one day. With `--history`, seed 1042
moves a node's wall clock by more than that, and the node rightly answered `snapshot_expired`. The retention is now ten years, for the
reason that the pins of the maintenance client have their lifetime. Every assertion is unchanged, and three seeds in ten still use 6 s.

Its change feed started after position 1. In seed 2193 the change of the settings is sent twice, so the history starts at 2. The feed
now starts just before the first commit, and so still has to reproduce every one.

## The new tests of readers

All changed before their first commit. A second reader confirmed that the measured phases allow no refusal.

- The cluster tests in `simulated/readers.rs` had 64 clients, but four simulated nodes admit about 58 queries, so some were refused without any
  fault. They have 32, which need three nodes. Refusals are allowed only in the 30 s before and after the measured phase, while readers are being added.
- They expected a reader to serve again 30 s after its fault. An evicted node gets no role for 120 s by design, so they wait for 130 s.
- `reader_answers_like_the_owner…` withheld a record until a compaction had covered it, which makes a reader cold. It now delivers the record
  first, and `reader_that_missed_records…` covers the other order.

## Compressed rows

The tenants of `node_sheds_the_tenants_that_do_not_fit_its_cache_and_no_more` and its neighbours were padded with one repeated letter,
which now compresses to nothing. They have random digits instead, of the same stored size.

`cold_queries_finish_in_order_and_delay_no_other_tenant` has twice the digits for the same reason. It then served 330 queries, more than
the read rate allows with separate GETs: all queries started at once, so their reads could share GETs, and the last ones were refused for
memory. They now start 2 ms apart. Its assertions are unchanged. A second reader accepts this, by reading: the bound that failed only shows that
the bucket is the bottleneck, and arrivals over 0.8 s still overlap for most of the 5 s timeout. But this test no longer covers simultaneous cold queries.

The simulation and the model tests lower `min_bulk_patch_row_count`, without drawing a random number, so that their small tenants use overlays.

## Tests that counted successors

A second reader accepts them, since each is still an exact count. [Packs](packs.md) removed the caps that they asserted. No limit, timing, workload or seed changed.

| Test, by its new name | Before | Now |
|---|---|---|
| `crash_moves_200_tenants_to_all_other_nodes_within_3_seconds` | Exactly 3 of 5 nodes take tenants | Exactly 5 |
| `tenants_spread_over_all_successors_that_are_not_draining` | Exactly 3 | Exactly 5 |
| `plan_for_60_nodes_omits_idle_tenants_and_gives_each_standby_of_an_owner_its_own_node` | 50 standbys on 16 nodes | On 50 |

## An unanswered delete in the simulation

Seed 1781 reported a lost tenant. The load had ended during a delete of the resending client, which then took effect between the two final
reads, and only the other client's deletes were recorded. Now its delete excuses a missing tenant from when it is sent until it is answered.
A second reader accepts this, by reading: a late copy of an answered delete still fails the check, and no random draw or timing changed.

## Shrunk thresholds

The simulation's seeds that end in 00 to 49 now run with [shrunk thresholds](size-thresholds.md), which changes their events. No check or
limit changed. A second reader accepts this. Of the 60 seeds in the test suite, 10 keep every default.

## The size of a dead edge

`usage_counts_live_data_and_commits_through_a_compaction_and_a_crash` expected a dead edge to count as the mean size until a merge. It now
expects the [exact size](logical-size.md) before the merge too. A second reader finds this stricter.

## The audit's dead ports

An SDK client of the audit reached [another cluster](independent-check.md#history-backups-and-readers) on a dead node's port. The audit now
keeps those ports bound. A pin of a client whose nodes have all gone would then retry for an hour, so its timeout is 45 s. No check changed.
A second reader accepts this.

## Null filters and numeric codes

- The hub model, the fusion check and the recall test of `lantern-tenant` wrote "no filter" and "no label" as `null`, which is now an
  error. They omit the key instead. The parsed requests and the random draws are the same.
- `a_number_that_loses_trailing_zeros_gives_a_warning` expected `2301.10000` to become a number. That value is now an error, which the
  `files` tests assert. As `padded_fractions_are_numbers_with_a_warning`, the test asserts the warning for `19.90`.
- `numbers_that_become_strings_give_a_warning` used `#DIV/0!`, which is now a missing value, and `$2`, which is now an error. The `files` tests
  assert both, and this test uses other stray cells.

A second reader finds all three as strict.

## Pages of the change feed

`page_of_changes_is_reserved_and_limited_by_its_parsed_size` required a reservation for parsed values, which no longer exist. Its replacement requires that
expanded bulk patches end a page, and that one to two times the page's length stays reserved. A second reader finds this as strict: the page still ends after two of three changes, and the reservation gains an upper bound.

## Reused names

- `deleted_tenant_is_restored_also_after_its_name_was_created_again` asserted that a new tenant restores its predecessor's rows, which was the
  leak. As `deleted_tenant_is_restored_or_copied_after_its_name_was_created_again`, it expects the same rows from an operator's copy.
- `history_matches_the_model_under_random_faults` required an expired position within seeds 0 to 11, and a change of timing left none. It
  still runs those, and goes on up to seed 39 until every case has occurred.
- The SDKs' tests of a load balancer's copy no longer wait 1.1 s before it, which is stricter.
- The simulation's lifecycle and resending clients also set a retention, restore, and read a predecessor, which changes their draws. So a
  release of their tenant may be one position past its log, as for the history tenant, and the final deletions purge.
- `clock_echoes_keep_an_owner_with_a_stopped_clock_from_serving_stale_reads` paused nine nodes in rotation. Since the membership lease, a running wall
  clock protects too, so its control without echoes found no stale read. Each pause now hits the tenant's owner, and stops both clocks.

A second reader accepts all five. The first loses a compaction of the restored rows, which no longer exist. The second still fails on any
failure in seeds 0 to 11. The extra position applies to one tenant, and only when it is released. The third and the fifth are stricter.

## The audit's reused names and late undeletions

- A recreated tenant had to return its predecessor's history, and could interrupt the feed at its creation. It must now refuse that history.
- A late copy of an undeletion had to get 404. Since a retry joins its first attempt, it may also get that attempt's position, and no other.
  The next read must still find the tenant deleted.
- Clients no longer take the position in a copy's reply for a position of the source.

A second reader accepts these. A late copy adds no event to the model, so a second effect has a position that fails the check. The audit no
longer reads a predecessor's rows; `only_an_operators_copy_reads_a_predecessor` does.

## Outages, stopped clocks and two pinned seeds

A second reader accepts all three, by reading. The added requests are real clients' waits, and a stopped wall clock is the harder case.

| Test | Why it changed | Replacement |
|---|---|---|
| `failure_lists_every_tenant_with_the_outage_that_its_client_saw` | It failed in 12 of 120 seeds. The status reports the longest possible wait, but the clients pause for up to 1 s between commits, so all of them could miss the outage's start | Each tenant also gets a request at the moment of the fault. The limit of 500 ms is the same, and 120 of 120 seeds pass |
| `owner_with_a_stopped_clock_gives_no_stale_answer_to_a_client_that_echoes_it` | It requires a stale answer without the header, which the membership lease now prevents by the wall clock | The wall clock stops too. The assertions are the same |
| `old_timeouts_do_not_delay_a_takeover`, `stream_is_collected_after_a_delete_with_an_unknown_outcome` | Their seeds no longer led to their bugs | Each builds its case, and fails with its fix reverted |

## The contract suite on MinIO, and a reused name in a fixture

A second reader accepts both. A repeated PUT that had won would get 412, and fail its race. An operator differs only in copies and purges.

| Test | Why it changed | Replacement |
|---|---|---|
| The contract suite's `put` and `read` | MinIO closes a connection after each 412 without saying so, which failed the next request in 7 of 20 runs | A request whose connection closes without a response is sent again, up to 8 times. Any response counts as before, and each race still needs exactly one winner. 20 of 20 runs passed |
| `history_of_format_2_is_readable_and_restorable` | Only an operator can now copy a deleted tenant whose name was reused | The fixtures' requests are an operator's. The test also expects that the new tenant cannot read the old position |

## The simulation's checker, and the test of standbys

A model that had not written them read three changes. The excused 404 of a retried plain delete and the rows that a pending restore may undo are right, and no wider
than the API allows. Counting the misses that standbys save is right, but **weaker** than the former test: nothing asserts any more that they lower a latency.

## A node that keeps crashing

The test of the wait for restarting nodes first failed, and its crash loop now stops at the dead node's eviction. A second reader found it strict for the limit of 6 s, but **narrower**.
The dropped case was fixed only in `9b96d11`: a node that crashed every 1.6 s was chosen as a successor again and again, and kept 2 of 30 tenants from committing for 16.1 s.

## Five tests of overload and readers, restored

| Former check | Now |
|---|---|
| Five refusals cost as much CPU time as one commit | `commits_get_all_cpu_time_that_the_retries_of_refusals_leave`, at 2, 5 and 100 times the capacity. The old test only counted admissions; this one executes them, and requires the computed goodput within 2%. Its first drafts were wrong twice: `Short` tasks of four polls run round-robin, and a burst at five times the capacity is admitted for 1 s and then takes 8 s to drain. That wait is real |
| Simultaneous cold queries | `simultaneous_cold_queries_share_their_gets…`, beside the staggered test. The old range of 160 to 299 served queries still fails, because 330 are served, within about 0.4 s, and the others are refused at once. It now requires at least 300, and no timeout |
| 1.5 s for a commit in `slow_node_ends…` | Restored, and passes |
| A reader serves again 30 s after its fault | Restored, and passes |
| Readers with 64 clients: no refusal, and no query of 1 s | Restored. It failed, and found the faults below |
| Search latency with and without standbys | `standbys_shorten_the_first_searches_after_a_takeover`, with 12 tenants and 40 reads a second as before. Counted from the crash it is 2.1 s against 3.1 s, and the test requires a gain of 0.5 s. Counted from the opening of the tenants there is no gain: 99 against 108 ms |

With 64 clients, a query took 2.0 s on a paused or partitioned reader, and 7.6 to 8.4 s on a slow one. The hedge delay was four mean
latencies, queueing included, and a refused hedge waited as long again.

| Change, each on top of the last | Slowest query |
|---|---|
| A refused hedge is repeated sooner | 5.4 s |
| A reader that answers none of its queries is overdue sooner | 1.2 s |
| "Run builds above queries": a fixed limit of 8 pending queries for each core, and twice the simulated throughput | 3.0 s, since new queries took every free slot |
| A hedge may exceed that limit | 0.84 s, with 115 to 211 refusals |
| The limit is 12, about what a simulated reader admits | 0.60 s, and no refusal |

All are on virtual time. None was measured on real processes.

## Tests changed by "Plan by host" and "Run builds above queries"

A model that had not written them checked them by reading.

| Change | Verdict |
|---|---|
| Four tests of `BulkAllowance` became `bulk_transfers_of_a_node_have_a_steady_pace…` and `warming_and_merges_keep_their_pace…` | Right, since the type is gone, and stricter on the first second. **One check is lost:** that merges read 2.5 times what the log uploads. Their pace is now 85 MB/s on two cores, which is below that from 34 MB/s of log |
| `merge_keeps_a_fifth_of_the_pool…` | Stricter: the old case has its old range, and queries are a new one |
| `bulk_tasks_leave_a_thread_to_a_small_commit`: 98 waiting tasks instead of 99 | As strict. Bulk tasks get both cores, and the commit still takes one poll |
| `space_goes_to_indexes…and_last_to_standbys` | Right: the order changed on purpose, and is still asserted exactly |
| The planner's `list_cache_fills` omits the indexes of standbys | Right, since they displace nothing now, but **weaker**: no test shows any more that the standbys' indexes of the full workload fit |
| The planner's model divides queries so that owner and readers are equally busy | Right: that is how the owner dispatches them |
| `readers_follow_the_queries…` uses the tenth tenant instead of the first | As strict for tenants without cache homes. For those with them, new tests cover added and kept readers; none of those covers their removal |
| `more_queries_add_readers_only_to_warm_caches…` requires an unchanged reader count instead of no change at all | Right, since an overloaded node may now shed tenants, but **weaker**: the moves and other role changes on cold caches have no bound |
| `full_cache_lowers_the_cleaning_threshold` and the `cache_fill` cases are deleted | Right: that input is gone |
| `release_does_not_merge_and_the_first_checkpoint_of_a_successor_does` | Right, and still exact |
| `damaged_rows…`, `orphans_are_deleted…` and the simulation no longer use `initial_merge_delay` | As strict. No assertion or random draw changed |

## Changes since `f51facf` that their authors did not record

A second reader found these in the difference between the two versions of each test.

| Change | Verdict |
|---|---|
| The tests in `upgrades.rs` start their nodes with protocol version 2 alone | Right where they raise the range themselves or assert it. **Weaker** for the two of a 0.1 member and the one of a newer member list, which no longer ran the shipped range. Those three are restored |
| The model exempts a restore's position from "every observed record is in a landed segment" | Right: a restore is no log record, and no earlier configuration has one. Recovery now also needs the root |
| The audit allows 429 during a drain under overload or for the bulk tenant, and 400 for a future restore | As strict: all three cases are new, and the 400 is required |
| `running_writer_replaces_a_stream_whose_trim_is_damaged` is renamed, and damages every trim | As strict; no assertion changed |
| The tests of 0.1 fixtures also run those of format 2; a load's error must name its row | Stricter |

## A second reading of the restored tests and four others

| Change | Verdict |
|---|---|
| `standbys_shorten_the_first_searches_after_a_takeover` | **Wrong.** Its gain of 1 s came from the time of the crash. Without standbys it measured 3.12, 3.22 and 2.16 s for a crash after 0, 8 and 11 s; with them, 2.76 and 2.16 s after 8 and 11 s. Its replacement, `standbys_save_the_index_misses…`, counts the misses of text searches: 72 against 84, which is one for each tenant. A hybrid search misses 387 against 408 blocks. No test shows a gain in search latency |
| `simultaneous_cold_queries…` | Right: the old upper bound of 299 assumed separate GETs. The lower bound is stricter, timeouts are now forbidden, and the checks on the other tenants are the same |
| `commits_get_all_cpu_time…` | Right, and stricter: the old test required more admissions than the CPU could execute. This one bounds goodput on both sides, and latency |
| `member_of_version_1_reads_of_its_eviction…` expects `CURRENT.max` | As strict: that field is the highest version of the executable, which rose to 3. The write version must still be exactly 2 |
| `usage_counts_live_data…` | Stricter: the exact 519 bytes before the merge too, where it accepted an estimate of 516 |
| Seeds that end in 00 to 49 shrink thresholds | No check changed, and the values come from a hash, not from the seed's random draws. **Narrower** for production values: only 10 of the 60 seeds keep them all, and none of the history test's seeds 0 to 39. Sweeps cover both halves |
| `plan_for_60_nodes…` counts the planned owner of a tenant that exchanges roles with its standby | As strict: that node is the tenant's successor, and 50 distinct nodes are still required. The old test counted the present owner once for several moves |

## Two false failures of the resending client

No limit, timing, workload or seed changed. [A second reader](#a-second-reading-of-the-remaining-changes) has checked these.

| Failure | Cause | Check now |
|---|---|---|
| `pause_detection_keeps_the_abandoned_requests…`: "a copy took effect" | The owner paused during a delete. The client timed out, that attempt deleted the tenant on the successor, and the same call's retry got 404. Only `Lantern-Incarnation` promises the first reply | A delete may get 404 only without that header, and after an attempt of the same call with an unknown outcome. The control without pause detection still fails |
| Seed 7101882: "a row was lost" | The load ended during a restore, which took effect between the auditor's two reads | From when a restore is sent until it is answered, it excuses the loss of rows that are newer than its position, and nothing else |

## The feed at a restore across a field drop

`restores.rs` expected `snapshot_expired` with `resume_position` at such a restore, which the feed now describes. The test instead requires the change, and that the whole feed
reproduces the tenant. `restore_above_32_mib_spans_pages_that_have_only_the_differences` keeps the assertion on the error, for a consumer without a cursor.
The simulation's consumer now passes a cursor, so that shrunk thresholds split its restores.
A second reader finds the test stricter. The simulation is **narrower**: it joins adjacent changes of one position without checking for a cursor between them.

## A second reading of the remaining changes

A model that had not written them compared the versions of each test, as of `05741b2`, and ran nothing.

| Change | Verdict |
|---|---|
| The SDKs' lookup; declared fields of an import; mutated version bytes; the failed node in `lantern status` | As strict |
| Scores under a permission filter | Stricter: the score now comes from the formula |
| The two tests of an even split | As strict: the counts of moves are exact, and latency gains a bound of 7 s |
| `unanswered_forward_is_unknown…` | As strict. Its fault changed too: it blocks all links but one, instead of one |
| `late_segment_is_deleted…`, `flooding_tenant_is_refused…` | As strict: each keeps its assertions, including the one that proves that its case occurred |
| `unconditional_change_that_waited…` | As strict: the added creation precedes the recreation, and nothing may change after the node resumes |
| `successors_pass_cold_tenants…` is removed | Right, but **weaker**: no test asserts any more that `cold_bytes` returns to 0, and moves stop, after a takeover without standbys |
| `node_sheds_the_tenants…` | Still exact, but **narrower**: it describes the moved tenants, and no longer queries them |
| `node_with_an_unusable_disk…` | As strict: a node that counted its disk would get two tenants, and fail |
| The CPU scheduler's tests | Stricter on goodput, which must be within 2% instead of 15% below the capacity, and on neighbours' latency. **Weaker** for staggered cold queries, which may now time out instead of being refused |
| `tail_that_takes_longer…`, `bulk_reads_fill_a_link…` | As strict. The second adds a slow link and a bound on duplicates |
| The simulation deletes its recreated tenant once | Stricter |
| `erasure_outlasts_stale_and_failing_listings` | Stricter on stale listings, but **narrower**: no test combines them with a damaged tenant, which was the bug's case |
| 1.5 s in `slow_node_ends…`, 30 s for a reader, 64 clients | Restored as described |
| `standbys_save_the_index_misses…` | **Weaker** than a test of latency, and it bounds the sum of the misses, not each tenant's |
| The resending client's excused 404 and pending restore | Right, and as strict as the API allows. After that 404 the client also skips its read of the deleted tenant, which it need not |

## The audit's own stalls

No limit, seed, request or client count changed. [The measurements](independent-check.md#stalls-of-the-audit) show that the test was wrong.

| Change | Effect |
|---|---|
| The load loops poll a flag instead of waiting on a shared `threading.Event` | The same intervals, without the lock convoy |
| The unrecorded query clients run in another process | The same closed loops, no longer slowed by the recorded ones. They learn of a node's failure about 50 ms later |
| The verdict `audit-stall` | New: a run fails if a tenant gets no probe for 2 s. It excuses no gap of `P5-10s` |
| Tenants are checked in parallel, and three computations of the model are faster | Every verdict has the same counts of checks and violations on a record of 131,611 exchanges |

A second reader accepts all four, by reading. The intervals, the 10 s bound and the computation of a gap are the same, every former check is still
called, and an exception in a worker fails the run. The three faster computations are equivalent. `audit-stall` is stricter, but measures only
between two probes. The added query clients now choose their nodes without the seed.

## Indexing in place

- `engine/schema.rs` expected `schema_conflict` for a field that an unconfirmed row uses. It now expects that row to make the declaration pending.
  Its invalid text value was `["x"]`, which is valid now, and is `["x", 5]`.
- The engine tests run with the latest write version instead of 0. `indexing_paths_and_arrays_wait_for_write_version_3` covers the earlier behavior.
- The model test pins for a day instead of an hour, because its indexing steps advance the clock by 15 minutes.

## The exit status of `lantern status`

`test_bucket_outage_gives_a_verdict_and_an_error_rate` required status 0 on a cluster that is down. It now requires 1, with the same output.

## Schemas in the ledger

`memtable_of_small_rows_is_reserved_after_replay_and_until_its_checkpoint` required that only run headers stay reserved after a checkpoint. The
schema is now in the ledger too, so it requires exactly those two.

## A second reading of the changes after `05741b2`

A model that had not written them compared both versions of every changed test and checker, up to `3781adb`.

| Change | Verdict |
|---|---|
| Warming is expected at 170 MB/s instead of 128 | Right: its bytes in flight rose from 5 to 7 MiB a core, which predicts 179. The tolerance is still 18% on both sides. This test covers only reads, so not the doubled uploads of merges |
| `more_queries_add_readers…` allows a mean fill of 0.87 instead of 0.82 | It follows the planner's new limit, but is **weaker**: after the failure of one node of 15, such a fill is 0.93 instead of 0.88, and warming stops at 0.94 |
| `payload_is_evicted…` sums allocated blocks instead of file lengths | Right, since a truncated file now has a hole before its id. As strict: the limit is the same, and blocks are rounded up |
| `queries_beyond_the_read_limit…` marks its tenant as cold, and also runs with 2,000 tenants | The same limits, and a new case. **Narrower**: it no longer overloads a tenant that is not marked |
| `pages_of_an_approximate_search…` has seed 2 instead of 6, and selects a search that misses a neighbour | Stricter. The seed hides no failure: the new test also passed with 6. Another reader agrees: the page sizes and the assertion are the same, and the selection compares with an exact search, never with the pages |
| A target without space answers `Incomplete` instead of `Cold` | As strict for the variant. It does not assert the new `missing_bytes`, from which the source decides |
| A declaration over an unconfirmed row is pending; `["x", 5]` replaces `["x"]` | Right: both follow the manual, and still assert exact results |
| The engine tests use the latest write version | Right, but **narrower**: the model test no longer runs what a cluster writes during an upgrade |
| The model test pins for a day; the feed's replica waits for its indexing | As strict: the same comparisons follow |
| The simulation's mirrored tenant attributes a position without a commit to its late declaration | As strict without `--indexing`, where nothing is pending. With it, only two such positions are accepted |
| The ledger holds run headers and the schema after a checkpoint | As strict: still an equality |
| `lantern status` exits with 1 on a cluster that is down | Stricter |
| The protocol model has no budget of restores, and a new property instead | Stricter: the request can be resent at any time, and four more mutations must be detected |
| The crash loop of `p5_staggered_restarts…` continues after the eviction | Stricter: it restores [the dropped case](#a-node-that-keeps-crashing), with the same 10 s |
| `records_are_not_deferred_past_a_damaged_segment` opens the log before the download | As strict: both counts are still exactly 9, and damage must still fail the recovery |
| The engine tests' `query` returns a parse error | As strict: a caller still unwraps it, or asserts an error |
| The model test of indexing has another word, and cancels 12% of its declarations | A new case and the same comparisons. It changes what each seed does |

The other changes add cases or assertions, move a test, or follow a signature.

## Lost checks, restored

No second reader has checked these, or [the audit's additions](independent-check.md#the-promises-added-after-05741b2), which change what its seeds do.

| Former check | Now |
|---|---|
| `cold_bytes` reaches 0, and moves stop, after a takeover without standbys | `downloads_and_moves_end_after_a_takeover_without_standbys`, which also allows no later miss. It passes |
| A damaged tenant in `erasure_outlasts_stale_and_failing_listings` | Passes. The original never had a stale listing, because `overwrite_object` brings listings up to date. The damage is now a PUT, and the test asserts that the early listings miss the run |
| `node_sheds_the_tenants…` queries the moved tenants | Passes |
| Standbys save misses for each tenant, not only in the sum | Passes. The searches now run one after another, so that each miss has one tenant |
| The simulation's feed repeats a position only after a cursor | Passes |

Three restored assertions **fail** on `4648420`. They are open, and not in the test suite.

| Assertion | Result |
|---|---|
| With the standbys' indexes, no cache of the planner's full workload is 92% full | One is planned at 107%, while the mean is 71% |
| Six times the queries of one tenant change nothing while the caches are cold | 552 moves in 60 rounds |
| No staggered cold query times out | 154 of 400 wait for 5 s and get 504; none is refused |

Not restored: that merges read 2.5 times what the log uploads, since their pace is now fixed; a gain in latency from standbys, which no test has shown;
and the resending client's read after an excused 404.

## The size of a text query

Parsing now checks the size of `text.query`, before any highlighter analyzes it. So `Owner::query` of the engine tests returns a parse error instead of
panicking. `text_queries_are_answered_up_to_their_limits` is unchanged.

## Strict versions, restored beside the weaker ones

These replace the lists of open and unrestored checks [above](#lost-checks-restored). The results are those at the time of the restoration. Those that still fail are in `known_issues_*.rs`, marked as expected to fail.

| Former check | Test | Result |
|---|---|---|
| No staggered cold query times out | `excess_cold_queries_are_refused_instead_of_timing_out` | Fails |
| A surge changes nothing on cold caches | `query_surge_changes_nothing_while_the_caches_are_cold` | Fails |
| The plan converges before and during that surge | The set-up of that test | Passes |
| Readers are added without the wait of 60 rounds | `query_surge_adds_readers_as_soon_as_the_caches_are_warm` | Fails: the plan stops changing while three nodes need 121% of their CPU |
| The mean fill after it is at most 0.82 | `added_readers_keep_the_mean_cache_fill_within_82_percent` | Fails: 0.827. It keeps the wait, without which no reader is added |
| No cache is 92% full with the standbys' indexes | `indexes_of_standbys_fit_the_caches` | Fails |
| The congested link, on other seeds | `congested_link_fails_no_commit_with_any_seed` | Fails on 10 of 200 seeds, all before the crash: a commit gets 503 or 504, mostly while its tenant changes owner. On the others, the blind write after the crash takes under 10 s |
| Merges read at least 2.25 times what the log uploads | `merges_keep_up_with_a_log_of_40_megabytes_a_second`, and `…80…` | Passes at the former rate and fails at twice that: the pace is 133 MB/s for both. The former input for CPU starvation no longer exists, so neither does the upper bound under it. The reads are now concurrent, and have a latency |
| Standbys save the first searches 500 ms | `standbys_shorten_the_first_searches_after_a_takeover` | Fails: 4.37 s against 4.26 s. The former test crashed its two clusters at different times; this one does not |
| The resending client reads after an excused 404 | The simulation | Passes |
| Admission of a tenant that is not marked as cold | `queries_beyond_the_read_limit…` | Passes |
| The model test below write version 3 | `tenant_matches_the_reference_model_before_and_after_an_upgrade` | Passes at version 2, with the former seeds and steps. Its new steps after the upgrade declare no field: in seed 30, a repeated declaration updated the analyzer and took a position, which the model does not know |
| No segment remains after PUTs that were held for over 60 s | The simulation's three checks of collection | Pass. They advance the wall clocks by a day if such an object remains, since the promise is the daily sweep |

## A second reading of the changes after `4e462dd`

A model reviewer who wrote none of these changes compared both versions of every changed test, harness, reference model and simulation check.
It wrote the restorations in the first table, which no further reader has checked.

### Weakened, and restored

| Test | Change and reason | Now |
|---|---|---|
| `tail_is_short_enough_for_a_single_successor`, `…_a_restart_of_all_nodes` | One overwritten row instead of distinct rows, which still failed after the fix | The guessed cause holds: the tests do not scale the size thresholds with the link. Distinct rows take 16 and 18 s, but 8.4 and 8.3 s with all thresholds shrunk during the takeover. They run that way in `tail_of_distinct_rows_…` |
| `merge_reads_from_the_homes…` | A checkpoint and 2 s before the compaction, which had one cache miss | The miss is the product's. The former workload is the expected failure `compaction_keeps_its_own_checkpoint_cached`; seeds 1, 4 and 39 showed it |
| The simulation's `check_erasure` | It sends `purge` whenever a node asks, since a plain deletion must keep a history | That request now fails the run if the tenant has an intact manifest and no retention. 689 seeds pass, and a node that always asks fails seed 8 |
| The planner's fills with standbys | Restored for one of five scenarios | All five. Two more are expected failures: 115% after a failure, and 99% with a slow node |
| `tenant_matches_the_reference_model_before_and_after_an_upgrade` | No declarations after the upgrade, because seed 30 failed on an analyzer's update | It then updates the analyzers and runs 40 steps of every kind. All seeds pass |
| `congested_link_fails_no_commit_with_any_seed` | Any error satisfied it, and it ended at the first failing seed | Only a 503 or 504 before the crash does. The other seeds, up to 60 at least, must meet the 10 s |
| `test_call_leaves_a_paused_node_behind_a_load_balancer…` | An unknown outcome in its set-up satisfied the expected failure | Only that of the blocked call does |

### Accepted

| Test | Reason | Verdict |
|---|---|---|
| SDKs: a retryable refusal, then 401 or 403, is unknown | A proxy may have sent the first attempt twice | As strict: one exact outcome, and a new case keeps a lone 401 or 403 refused |
| SDKs: an unpin by a client without a pin; `late_creation_does_not_recreate…` without the removal by position | They asserted the bug | As strict: the pin must now stay |
| The reference model's fuzzy distance | It shared the bug. The manual's edits define the Damerau-Levenshtein distance | As strict: exact, and from another library than the product's automaton |
| The reference model's `increment` | It shared the rounding | As strict |
| Deletions of damaged tenants send `purge` | They asserted that a plain deletion erases a possible history | As strict: only with an unreadable manifest or a history, and the refusal has its own test |
| S3 responses with error documents instead of bare bodies | A foreign response no longer counts | As strict |
| Two TSV cases; `trailing_zeros_need_a_column_type` | They asserted a guess | Stricter: an error, and exact values with the flag |
| The bytes that `verify` reads | It reads the catalog twice | As strict: still an equality |
| `cursors_beyond_the_memory_limit…`: 150 kB instead of 100 | Rows are charged more | As strict: the number is the test's own option, and the same cursors must expire and survive |
| `history_expires_although_a_node_with_a_fast_clock…` first waits 5 s | A forward jump counts as a pause, as documented, which refused the set-up | As strict: the same deadline |
| `segments_that_only_a_closed_extent_confirms…` holds a slot | An idle writer's new segment would confirm them too | As strict: it keeps the situation |
| `rerun_refuses_a_tenant…` deletes the record of restores | It asserted that a backup erases the only copy | As strict: a new test requires the refusal |
| The protocol model restores lost objects, and allows `corruption` after a loss | Losses are a new fault | As strict without losses, with two more mutations |
| The protocol model also writes empty segments when objects can be lost; the gated store can hold or fail listings | An idle writer now stores its confirmations; a new fault | Stricter: more states, and no other scenario changes |
| The snapshot model's bulk patches; the fixtures of format 3; new faults of the simulated store | New cases | Stricter. The new faults are off by default, and then draw no random number |
| Restored: cold queries, the query surge, admission without the cold mark, the read after a 404 | | The former assertions. The cold gate's unit test is gone with its type, so a node's test asserts that no query times out |
| Restored: standbys | Both clusters now crash at the same time | As strict: the same 500 ms, at three times |
| Restored: merges keep up with the log | The input for CPU starvation no longer exists | **Narrower**: the same lower bound, but no starvation and no upper bound |
| Restored: erasure under held PUTs | The promise is the daily sweep | Stricter than at `4e462dd`, but **weaker** than before `e5d16bd`, which allowed an empty segment 15 minutes. The clocks were advanced 7 times in 420 seeds |

The other changes move a test, or follow a signature.

### Tests run with their fix undone

| Test | Without the fix |
|---|---|
| `small_records_with_many_writes_are_bounded_by_their_replay_cost` | Fails: the commit is accepted |
| `drain_with_many_memtables_fails_no_commit` | Fails with `unavailable` |
| The two `tail_is_short_enough_for_a_…`; the two `tail_of_distinct_rows_…` | Fail: 15.3 and 16.1 s; 15.6 and 17.7 s |
| `merge_buffers_vector_codes_only_up_to_a_share_of_the_ledger` | Fails on the reservation, and on the run's size if only the flush is undone |
| `history_expires_although_a_node_with_a_fast_clock_handles_its_reminder` | Fails, but only in the last of its six cases |

The expected failures were read, apart from those of the last commits. The Rust ones among them use no real time.

A model tester of the import fixes, who wrote none of them, read the last two changes. `test_import_is_resumed_after_other_imports_have_aborted_its_commits` had asserted that a
resumed import keeps another import's rows, and its replacement is as strict. One case of `test_command_accepts_a_deeply_nested_filter` must now pass.

## Changes that came with the end record, holds and load tickets

A model reviewer who wrote none of these changes read the Rust and Python tests, and ran none. The TypeScript tests, the reference model and
the bodies of renamed tests were not read.

| Test | Change | Verdict |
|---|---|---|
| `Fixture::wait_for_standbys` | Waits 2 s more after a move | Weaker: any earlier move gave every tenant that time. [Restored](bugs/standby-indexes-did-not-fit.md#no-standby-during-a-move) |
| `test_generated_ids_equal_the_released_ones` | Stores the released rows first | Narrower: an empty tenant need not get the released ids. The former test [contradicts another](bugs/generated-ids-after-upgrade.md) |
| Both `pages_of_a_hybrid_search…` | Another reference ranking | Narrower: pages need not equal the search without `offset`. The former versions were run again, and both fail on the first page. Pages [must not depend on the runs](bugs/offset-pages-of-another-view.md), and an approximate search does, so both could hold only if every search scanned all codes |
| `drop_of_a_dotted_text_path…` | Replaced | The requirement is reversed, so this fixes no erasure |
| `test_decoded_json_column…` | A refusal, then the exact value | A changed requirement, since the input is ambiguous |
| Five log tests, two clock tests | No end record; no `Date` header | The same assertions, for that case only |
| `create_during_copy`, `damage_to_any_object…` and four tests of imports and replies | Other inputs or stored forms | As strict |
| The surge, the overlapping backups | 40 and 8 seeds | Stricter |

## Clocks, generated ids, held copies and quotas

A model tester that wrote none of them read every change of an existing test from `453681e` to `fcd640f`. No test vanished or gained a skip. Six require less than before:

| Test | No longer requires | Was it wrong? |
|---|---|---|
| `jump_of_either_local_clock_leaves_the_time_exact_with_a_peer` | An exact time on a single node whose clock jumps ahead | Yes: a corrected slow clock gives the same readings |
| `wall_clock_that_is_wrong_from_the_start_is_corrected` | A correction without a peer. Its offset also doubled, and two other tests have the old one | Yes: a slow store gives the same readings |
| `generated_ids_do_not_depend_on_the_schema_or_the_column_types` | The released ids of delimited files in an empty tenant | Yes: those ids depend on other records |
| `held_copy_keeps_the_rows_that_the_live_tenant_has_lost`, `hold_stops_no_backup_of_an_undeleted_or_restored_tenant` | That a restore chooses between two copies. It must fail, and succeed with `--position` | The requirement changed: either choice can lose rows |
| `test_settings_quotas_and_usage` | `RefusedError` for the storage quota | Yes, behind a proxy that resends |

## Changes that came with later fixes

The model testers of those fixes read them, and wrote none.

| Test | Verdict |
|---|---|
| Three tests of `StoreClock`, now with two peers | Narrower: they lose the case of two nodes, which [has regressed](bugs/store-shares-a-wrong-clock.md) |
| `test_maintenance_call_ends_if_no_node_is_reachable_for_the_timeout` | Narrower: probes get 502. Answered probes beside dropped calls have no test |
| `two_running_loads_need_one_renewal` | It required the bug. Another test covers the overlap |
| `is_accepted_by_version_3` | Weaker during a hold, which is now an expected failure |
| The reference model's boost | It was wrong. It now has the product's formula, so only the new engine test checks that order |
| `pin_call_does_not_run_again_after_an_owner_of_an_earlier_release` | As strict on the pins. The reply may be `request_expired` |
| The tests of TypeScript's getters, the query quota, the row limit and a refused `--as` | As strict, or stricter |

## Changes that came with the last fixes

Model testers and a model developer read those that they had not written.

| Test | Verdict |
|---|---|
| Twelve tests of holds, the format marker and the catalog; seven of reused names | As strict, or stricter |
| `test_delete_with_a_filter_removes_documents_without_a_vector`; two edge cases of `overlap_with_a_deletion_is_refused` | They required a bug. Their replacements are as strict |
| `lone_commit_is_sent_at_once_and_an_idle_stream_sends_nothing` | As strict, apart from exactly one PUT of the end record |
| `congested_link_fails_no_commit_with_any_seed` | Weaker at first, and then [restored](bugs/unseeded-wake-order.md). It has 30 more seeds on a slower link, so a fix for only the faster link would go unnoticed |
| The surge, and the eviction of a compaction's checkpoint | As strict, with a seeded wake order |
| `sparse_queries_on_a_quiet_node_keep_the_read_lease` | As strict, apart from that PUT |
| Two LangChain tests of overtaken deletions | They required a refusal and a kept edge, and are now stricter about the data. The reviewer wrote a test for the limit of refusals, which one of them had covered |

## Two checks of the simulation

- `check_protection` accepted a failure of the unprotected run with any of eight seeds. All three scenarios detected the missing protection with each of those seeds, so it requires that of the one seed again. The scenario of pauses has 24 instead of 12, since only about one in three produces the race.
- With `--history`, seed 910914 once left a live tenant. By the code, an unanswered attempt of a copy landed after the check had purged that name. The check now waits for held PUTs first if a copy has failed. That seed was not reproduced, since the timing has changed.

## Three tests that failed when the fixes of stalls were combined

A model tester read these changes. It judged the second acceptable, and the first and the third less strict than before.

- `draining_reader_answers_queries_until_it_has_moved_its_tenants` had four nodes, and passed only by its seed. A change of timing gave that seed one refusal. That is [an open bug](bugs/drain-beside-busy-nodes-refuses-queries.md), whose expected failure runs four nodes with up to 40 seeds. The plain test has five nodes again.
- `success_after_an_abandoned_or_old_replacement_means_that_the_tenant_is_replaced` failed with five of eight seeds. After a kill between the new manifest and its record, and then an undelete, the rerun refuses and keeps the tenant, as its sibling test requires. The test now accepts that refusal in that state, and also checks the rows after every refusal.
- `requests_that_check_the_manifest_share_its_reads` had never passed. Its limit of 100 reads for 2,000 lookups overlooked their barriers. It counted 442. It is 600 for lookups, and still 100 for commits.

## The test that required refused queries

`node_that_refuses_commits_for_lack_of_cpu_time_serves_no_queries` required [a bug](bugs/overloaded-node-refused-all-queries.md). A model tester judged its replacement at least as strict. That one accepts a share of 22% for queries, and checks neither their latency nor the share of merges.
