# Clocks are bounds, not votes

## Problem

Release 0.3.0 let a majority of the nodes confirm the store's clock, and discarded a clock that it had seen jump. Ten fixes had refined those rules, and four expected failures remained:
history expired early under a clock that all shared, a wrong majority made `at_time` select a later state, a peer kept its vote for a day after it had left, and a history that started under a fast clock called retained times expired.
The cause of most is that a wrong majority and a wrong minority give the same readings.

## Decision

The present time is the range from the earliest clock to the latest. If any one clock is right, the range contains the true time. A record stores the range. A deadline counts from its end and is compared
with its start, so nothing expires early. A time selects a position only if that record's range has ended and the next one's has not begun, so it selects no wrong state.

The first design counted only members within 15 minutes of the store. Reasoning about it showed five faults; that design was never built.

| Fault | Change |
|---|---|
| If the store and one node are two hours off, the right nodes are dropped twice: by the limit, and because the store rejects them and they are evicted. That is a loss which 0.3.0 had fixed | An evicted node goes on probing the members, so a probe now carries the sender's time. The right clock counts as long as its node runs, also after the wrong node restarts. A request has no bound on its delay, so only offsets of 10 minutes or more are taken from one |
| Without any limit, a node in the year 2100 would date records, and timestamps never descend, so that tenant would never erase anything again | The ends differ. The start is not used for later deadlines, so every clock counts for it, and the status is `degraded` while one is behind. The end ignores nodes that are over 25 hours from the store |
| With that limit, a store in 1970 that checks no signature dates would override all nodes | If no node is within 25 hours of the store, the end advances from its last good value by the monotonic clock. A process without such a value refuses writes, as S3 would |
| A peer's reading ended after 10 s. A node that resumed from a pause could run an expiry before its next probe | Readings age in ticks of the node's own responses from the store |
| The exact answer after a correction matched records by the length and the end of their range. A record that another process had dated under an earlier fast clock could match, and a time then selected an earlier state | The tenant remembers the positions that it has dated itself, with their offset from the monotonic clock |

**The monotonic limit.** Expiry never passes an end of the range of the last 24 hours plus the monotonic time since then. The design took the store's time instead of the end, but then one `Date` in 1970 would have stopped
erasure for a day. The limit does not widen records' ranges, because a laptop's virtual machine would then refuse times for a day after each sleep.

A restore or a copy by a time that may still be in the future is refused unless a later record exists. Otherwise a fast peer would have let it omit commits.

| Rejected option | Why |
|---|---|
| Trust only the store | It is right on S3, but a self-hosted store's error would erase data of all tenants |
| Ignore clocks that are over 25 hours behind too | Erasure would then never stall, but a store and a node that are a year ahead would erase all history beside a right node. Late erasure can be repaired, and early erasure cannot |
| Keep the reading of an evicted node for a day, as 0.3.0 did | It ends with a restart, and it keeps the clock of a node that the operator has stopped |

**Cost.** One node that is over 3 s off makes times near commits refused in all tenants, where a majority used to answer. If it is ahead, that lasts as long as its offset, at most 25 hours. A probe is longer by 8 bytes and the sender's address.

## What is impossible

- **All clocks are wrong alike.** Add a constant to every clock in a run. No node reads anything that it could not read in a correct run at that later time, so it must give the same answers, and a time then selects a state that is off by the constant.
- **All clocks jump ahead and all nodes restart.** The readings equal those after an outage of that length, after which erasure is due. While a process survives, the readings equal those after a pause that stopped its monotonic clock. So the limit can be finite only; it is a day.
- **An unlimited offset for the end.** "The store and node A are right and B is D ahead" has the readings of "B is right and the others are D behind". Safety in the second run delays erasure by D in the first. So a bound on that delay is also a bound on the tolerated error.
- **A pause that stops both of a host's clocks** is invisible to its node until another clock is read.

## Tests

`one_right_clock_bounds_the_time_whatever_the_others_do` checks the range through 100,000 random rounds. `one_right_clock_suffices_through_random_offsets_jumps_joins_and_leaves` checks reads of real nodes by position and by time; seeds 1 to 96 passed. Neither test was run on the earlier code.

Three node processes and `s3sim` also ran once with 30 writers in 12 tenants and a retention of 600 s. A preloaded library set the store and two nodes two hours behind, right, two hours ahead and right again, so the store rejected the
right node, and one node was killed in each phase. All 22,905 commits succeeded. Of 667 recorded states, every position stayed readable, 269 times were exact, 398 were refused and none was wrong.
All 146 times after the correction of the fast clocks were refused, which shows the cost of timestamps that never descend.

## Test changes

| Test | Change and reason |
|---|---|
| `history_survives_a_fast_clock_that_the_store_shares_with_all_nodes`, `time_is_exact_or_refused_if_the_store_shares_its_wrong_clock_with_most_nodes` | These expected failures are ordinary tests, with the same assertions |
| `time_after_a_purge_on_a_fast_clock_has_not_expired` | The same. It now requires `invalid_request`, also after a restart, and `snapshot_expired` for a time before the purge |
| `time_is_exact_or_refused_with_one_wrong_clock` | It now allows a refusal if the owner of a cluster is wrong. Those readings equal the ones of the test for a wrong majority, so no system passes both with an answer |
| `copy_by_time_is_exact_on_a_node_whose_clock_is_ahead` | It required an answer for a time inside a record's range, which relied on jump detection. It now requires that every copy and the read are refused, and that a time after the range is exact |

The unit tests of `StoreClock` were rewritten, because most asserted the result of a vote.

| Earlier tests | Test of the new outcome |
|---|---|
| `jump_of_either_local_clock_leaves_the_time_exact_with_a_peer`, `backward_jump_or_jump_of_the_monotonic_clock_leaves_the_time_exact_without_a_peer` | `range_spans_all_clocks_whatever_the_majority_shows` and `jump_of_the_monotonic_clock_widens_the_range_until_the_next_readings` |
| `jump_of_the_wall_clock_widens_the_range_unless_the_store_would_reject_it`, `wall_clock_that_is_wrong_from_the_start_is_corrected`, `peer_confirms_the_store_only_if_no_other_contradicts_it`, `differing_peers_widen_the_range_unless_most_nodes_agree_with_the_store` | Their offsets are rows of `range_spans_all_clocks_whatever_the_majority_shows`, each from the start and as a jump, and each with a correction. The slow response is in `responses_narrow_the_estimate_of_a_skewed_node` |
| `range_contains_the_true_time_at_every_phase_of_the_date` | It stays, without its last assertion that a majority makes the time exact |
| `only_a_lasting_change_of_the_date_is_followed` | `wrong_date_of_one_server_widens_the_range_until_the_next_response` |
| `end_of_a_range_is_confirmed_only_by_a_correction_of_the_earlier_clock` | The unchanged `time_selects_no_later_commit_with_a_slow_store_clock` and `time_after_a_clock_jump_is_exact_or_refused_once_the_offset_has_elapsed`, and the new `correction_of_a_slow_store_confirms_no_timestamp_of_an_earlier_fast_clock` |
| `outvoted_peer_does_not_widen_the_range_while_another_peer_is_down`, `peer_that_restarts_on_another_address_does_not_outvote_the_store`, `peer_that_restarts_on_another_address_does_not_confirm_the_store` | The number of peers no longer matters. `one_right_clock_bounds_the_time_whatever_the_others_do` has peers that join and leave |
| `peers_that_a_fast_store_rejects_count_after_their_eviction`, `peer_that_a_drifting_store_rejects_counts_after_its_eviction` | `peer_that_the_store_rejects_counts_while_it_sends_probes`, `jump_that_all_clocks_share_reaches_the_cutoff_after_a_day`, and with real nodes `right_clock_of_an_evicted_node_counts_while_the_store_is_hours_off` |
| `evicted_peer_whose_clock_jumped_back_delays_no_expiry`, and the expected failure `slow_peer_that_the_store_accepts_loses_its_vote_when_it_leaves` | `clock_of_a_stopped_peer_ceases_to_count` |

## The two costs of one wrong clock cannot be removed

A model reviewer counted two effects of this design as regressions: one slow clock delays all erasure without a bound, and one that is 3 s off makes `at_time` refuse the times near commits. Release 0.3.0 outvoted that clock.
Both follow from the promise that one right clock suffices. Compare two runs with the same requests, in which node B's clock reads D less than those of the store and of all other nodes:

- In the first run, B is D behind and the others are right.
- In the second, B is right and the others are D ahead. It takes place D earlier.

Every clock shows the same value at the same step of both runs, so every node acts alike in both.

**Times.** Let the majority's clocks show T at a commit, and let a client read at T − D/2. The right answer lacks the commit in the first run, and has it in the second. So any answer is wrong in one of them, and only a refusal is right in both.

**Erasure.** Suppose that the clocks agreed when a state was replaced, and began to differ afterwards: B's jumped back in the first run, and the others' jumped ahead in the second, while all nodes were stopped, so that no monotonic clock measured that time.
If the state is erased at most L late in the first run, it is erased at least D − L early in the second. A bound L on the delay is therefore a loss of retained data for every D above L.

**What is not impossible.** A process that has run without interruption since the state was replaced could measure its age on the monotonic clock, and erase it on time. That was not built. It helps only if a node's uptime exceeds the retention, so the delay would still have no bound,
and it would let one jump of one monotonic clock erase data early, where that clock now can only delay an expiry.

The alternative is the vote of 0.3.0, which erased history early and selected wrong states when most clocks shared an error. A late erasure and a refusal end when the operator corrects or stops the node that `lantern status` names. An early erasure cannot be undone.

**A second reading** confirmed both arguments, and tried a lower bound from the monotonic clock: the last time at which all clocks agreed, plus the time since. It fails in a third run, in which all clocks were D ahead from the start, and B's is then corrected.
That run has the readings of B's jump back, so the bound would erase by the wrong clocks beside a right one.

The tests accepted a refusal for every time. They now require an answer wherever both runs have the same one: `wrong_clock_refuses_only_times_within_its_offset_of_a_commit` covers 18 faults,
and `time_is_exact_or_refused_with_one_wrong_clock` requires the answer after the correction of a slow clock. The refusals in `present_times.rs` and `clock_jumps.rs` are for times inside a record's range, and stay.
One refusal is not forced: after a fast clock is corrected, new records keep its time as the end of their range until that has passed. Storing their true end needs a new kind of record, and so a write version. It was not built.
