# A check of the promises for 0.4

A tester who wrote none of the code checked an optimized debug build of `b140d55c` on real processes. No recorded run lost an acknowledged commit or gave a wrong answer.
Directed trials found one regression of the 10 s bound, and one small gap in the position record. **Later commits, including any fixes of these finds, were not checked.**
Everything shared four cores, at up to about 140 commits a second in each run, so this says nothing about full size.

## Recorded runs

Clients recorded every request and reply, and a checker replayed them against a model. Each run was made once, with fresh randomness and shared streams, and ended with a restart on empty disks and a full read.
The faults included SIGKILL of one, two and all nodes, drains, pauses of up to 32 s, full and one-way partitions, bucket partitions and lost responses. Three pauses of 30 s had 2.3 MB of commits in flight.

| Run | Seconds | Faults | Commits | Queries | Violations | Gaps over 10 s |
|---|---|---|---|---|---|---|
| `standard`, three nodes | 280 | 17 | 40,129 | 63,919 | 0 | 0 |
| `hostile`, four nodes in two zones | 280 | 17 | 38,684 | 65,340 | 0 | 0 |
| `standard`, rolling upgrade from 0.3.0 with one rollback | 900 | 23, and 5 replacements | 49,557 | 69,105 | 0 | 0 |

In the upgrade, the write version rose to 5 under load, and 13 of the faults followed that. The checker caught all 12 falsified copies of the first two records.

| Promise | Result |
|---|---|
| P1: an acknowledged commit survives, from the bucket alone | Held |
| P2: one epoch extends a log, and a deposed writer's commits never appear | Held |
| P3: rows, vectors, text and edges change at one position | Held |
| P4: reads include earlier acknowledgements | Held |
| P5: a request id has one outcome, and a refusal saves nothing | Held |
| P5: commits resume within 10 s | Held in the recorded runs. **Broken by repeated short pauses** (find 1) |
| Past positions, cursors, pins, copies and the feed are exact | Held |
| An intact bucket is never called damaged | Held. No reply or node log reported corruption, and all 32 runs of `verify` beside the load exited with 0 |
| A commit gets its position within 20 s or never | Held in the trials below |
| A lost segment that a probe has reported is detected | Held in the trials below |
| Positions rise across erasures, and stay behind the clock for a later restore | They rose. **They passed the clock** (find 2) |
| Wrong clocks, the 24 hours of request ids, and a takeover of 200 tenants | Not checked |

## Directed trials

| Change | Trial | Result |
|---|---|---|
| [Write deadlines](write-deadlines.md) | A replaced writer resumes after 30 s with 60 commits | No newer row was overwritten in 36 trials |
| | One pause of the owner, for 1.2, 10, 16, 18 or 30 s | The other nodes refused nothing, and their longest gap was 3.2 s. The resumed node refused commits for 1.1 s after 18 s and for 3.2 s after 30 s, as designed |
| [Reported slots](reported-slots.md) | SIGKILL 0.6 s after the last commit, with and without a restart | `corruption` in both trials that deleted the last segment, and all rows in both that did not |
| [Position record](position-record.md) | Four successive erasures without a manifest; one was interrupted, and one had no position record | Positions always rose |

## Finds

**1. Repeated short pauses block a tenant for as long as they continue.** One of three nodes alternates between 1.2 s of SIGSTOP and 0.15 s of running, for 45 s. A client commits to its tenant through a healthy node.
No commit succeeded for 28.9 s, and no takeover happened. Release 0.3.0 had a longest gap of 1.4 s and no error. Each ran once.
`PauseDetector` dates a request from the first pause within the last 3 s of running time, so every request has expired once those pauses add up to 17 s.
`compute_forwarded_deadline` applies that estimate even if the sender has supplied a deadline. The node still answers probes, so it keeps its tenants.

**2. Interrupted erasures put a name ahead of the clock.** After a lost manifest, all nodes were killed 7.8 s into each of three purges, and a fourth succeeded. The next commit had a position 3.62 s ahead of the clock.
Each attempt of `reserve_tombstone_position` raises the record by 10⁷ before it waits, but waits at most 10 s from its own claim.
A restore into a new bucket within that lead could repeat positions; that step was not run.

## Second reading of the test changes

These verdicts come from the diffs; the tests were not run.

| Test | Verdict |
|---|---|
| `paused_node_is_replaced_and_takes_nothing_back` | **Not as strict.** It now allows refusals by the resumed node while that is not ready. Its workload is the same, and `assert_taken_over` keeps the latency bounds. The reason is valid for this design, and the brief permits such refusals, but it is a change of behavior and not the repair of a wrong test |
| `resumed_node_refuses_no_commit_once_it_is_ready` | It has the original assertions for clients that follow readiness. It allows 5 s until readiness, where the design needs 3 s. Neither test covers find 1 |
| `loss_of_a_segment_that_was_acknowledged_just_before_a_crash_is_found` | It is stricter with peers, because it also checks the repair. Without peers, its counterpart asserts the loss, which the guarantees now state |
| `seal_of_an_earlier_release_reveals_the_loss_of_the_last_segment` | Its replacement asserts the loss, so this is a stated limit and no fix. The argument that an intact bucket looks the same is sound |
| `restore_starts_above_the_positions_of_a_repair_after_the_last_backup` | As strict: only the expectation of failure is gone |
| `every_position_and_time_is_readable_across_roots_pages_and_a_crash` | As strict at write version 4. The new case has a similar margin: 3,320 bytes against 3,058 |
| `large_marks_are_stored_apart_and_read_on_first_use` | 1,000 bytes still excludes inline marks. **It covers less**: its fixture encodes only the tagged state, although write version 4 stores the positional one |
| `restore_refuses_a_copy_above_the_write_version_of_its_target` | It adds a check of the stored formats. **It lost one case**: an older tenant of the same backup restores after the refusal |
| `forwarded_purges.rs`, and the test of a default retention for an owner of version 2 | The deletion is right, since such peers cannot join. `only_an_operators_purge_erases_an_earlier_tenant_through_any_node` covers forwarded purges |
| The tests of a newer state, a newer member list and a cold move | As strict: only offsets and version numbers changed |
| `drain_under_steady_writes_on_a_slow_link_moves_the_tenant` | It keeps its seed and adds seven, so it demands more of a fix |
