# A refused load commit is confirmed, and never rewritten

**Problem.** A [load ticket](bugs/late-commit-of-another-process.md) keeps a failed load's late commit from overwriting a later load. A sender proved that it still ran by uploading
its commit again, which other loads could overtake forever. About 1,400 lines of rules then admitted such a commit without some of its writes. Four expected failures remained:
one removed the edges of a row that stayed, and three made a running load fail.

## Options

| Option | Verdict |
|---|---|
| Order commits only against loads that reported a failure | A killed process reports nothing |
| A deadline in each commit | A rerun within the deadline is still overwritten, and a short one rejects slow uploads |
| A confirmation that is valid for 5 s, for which only loads that begin afterwards wait | This was the plan. A later load that is already running is overwritten by a late confirmation within those 5 s, which `test_late_commit_does_not_overwrite_the_load_that_refused_it` forbids |
| A confirmation for which nobody waits | It starves if loads begin more often than once per round trip |
| **A renewal is a new ticket, and commits are appended in ticket order** | Chosen. Safety needs no clock and no knowledge of a commit's content, and that test passes unchanged |

`sequencer/load_fence.rs` has the rule and its argument.

## What went wrong

- The owner first held the parsed commit, without a bound. A model tester's load of 24 integer fields a row then filled the tenant's memory share at a limit of 1 GiB, its own confirmations got `overloaded`,
  and it failed after 34 s. Eight late commits made the tenant refuse plain commits for 30 s. The owner now holds the JSON, within 1/24 of the ledger for a tenant and 1/8 for a node.
  That load takes 6 s, as on 0.3.0, and plain commits are not delayed after 160 late ones.
- The SDKs first uploaded a commit again after any final error of its confirmation. That hid unknown outcomes, and made one test take 149 s instead of 20 s.
- The expected upgrade order was nodes first. But the eight uploads of an SDK of 0.3.0 share one link, so at 8 Mbit/s each takes 16 s and misses its reservation. Beside a short load every 0.3 s,
  the tester's load of 20 MB took 88 s on old nodes and had not ended after 400 s on new ones. SDKs are therefore upgraded first, and LangChain keeps the filter in the first commit of a deletion, which old owners need.

## Costs

Three loads of 40,000 rows of 1 kB ran beside four loops of one-row loads, with the store profile `standard`. These are the uploaded megabytes of one run each; 126 is one upload of each commit.
Times were not compared, because only the old node was a release build.

| | Node of 0.3.0 | New node |
|---|---|---|
| Python SDK of 0.3.0 | 203 | 250 |
| New Python SDK | 163 | 126 |

Concurrent loads of one tenant invalidate each other's tickets, so most of their commits need a confirmation, and they wait for the slowest sender's round trip and for each other's evaluations.
A late commit of a stopped load delays them by 5 s. A sender that answers later than that [gets more time](bugs/slow-confirmation-starved-a-load.md).

## Test changes

"The matrix" is `confirmed_commit_takes_effect_unchanged_beside_any_later_load`. For 225 pairs of transactions it compares the reply, the rows and the edges with those of plain commits, after a takeover.
`no_commit_of_a_stopped_load_follows_one_that_a_later_load_sends_afterwards` checks 400 random histories with killed loads, takeovers, and delayed, duplicated and cancelled requests.

| Deleted or changed | Replacement, and the reason |
|---|---|
| `barrier_refuses_exactly_the_starved_commits_whose_row_a_query_matches`, `barrier_of_other_declarations_refuses_a_starved_commit_once`, `barrier_refuses_a_starved_commit_unless_it_is_known_not_to_match`, `barrier_refuses_a_renewed_ticket_with_the_same_number` | No filter is evaluated. The matrix has barriers beside running loads, and the unchanged `test_late_commit_of_a_repeatedly_overtaken_call_does_not_undo_a_deletion_by_filter` a stopped one |
| `starved_deletion_has_the_result_of_preceding_the_later_load_of_edges`, `late_commit_restores_no_edge_that_a_later_load_has_deleted_with_its_row`, both `deletion_by_filter_…`, `overlap_with_a_deletion_is_refused`, `starved_commit_omits_only_what_has_been_replaced_since_its_ticket`, `renewed_ticket_does_not_delete_the_edges_of_a_later_load`, `deletion_completes_while_a_later_load_writes_edges_of_its_row` | The matrix: the commit now really precedes the later load |
| The expected failures `deletion_of_a_row_with_20_mb_of_edges_…`, `load_of_edges_completes_…` and `starved_deletion_keeps_or_removes_…` | Ordinary tests of those names, the last without `starved_` |
| `two_running_loads_need_one_renewal`, `next_commit_of_a_starved_load_is_refused_only_for_an_overlap`, `test_only_one_commit_of_an_overtaken_load_is_repeated` | Each commit may now be refused once. `concurrent_commits_of_one_load_share_a_renewed_ticket_that_lookups_leave_valid`, `test_no_commit_of_an_overtaken_load_is_uploaded_twice` |
| `renewed_ticket_does_not_overwrite_the_later_load_that_shares_its_number` | `late_confirmation_does_not_overwrite_a_later_load_that_was_already_running` |
| `renewed_ticket_keeps_the_order_of_loads_after_a_takeover`, `load_with_the_ticket_of_a_deposed_owner_fences_earlier_loads` | `ticket_that_this_epoch_has_not_issued_is_renewed_and_then_fences_earlier_loads`, and the random histories |
| `renewed_ticket_expires_when_later_writes_are_forgotten`, `refused_commit_is_admitted_after_a_million_writes_of_other_rows`, `forgotten_writes_refuse_earlier_tickets`, `refused_commits_of_two_loads_of_edges_keep_their_unwritten_keys` | No writes are recorded. The remaining bounds have `confirmation_without_a_held_commit_…` and `refusal_beyond_the_budget_of_held_commits_…` |
| LangChain's three `test_call_completes_although_deletions_…`, one of them the expected failure for `$reachable` | One test with those three filters |
| That test, the users of `open_overtaken_store`, `test_overtaken_load_precedes_the_later_load_of_its_row`, `test_error_of_an_overtaken_load_names_its_invalid_row`, `test_import_completes_although_other_loads_overtake_its_commits` | The proxy withheld every request until another load had ended, but that load now waits for the confirmation. `overtake_commits` still starts a load before every request, and withholds a confirmation for 0.5 s. The earlier schedule is the expected failure under "Costs" |
| The case of 100 loads in `test_load_completes_although_other_loads_overtake_its_commit` and in its TypeScript counterpart | Two loads, the second of which outlasts the reservation, for the same reason. TypeScript also has "a commit is uploaded once although another load begins before each of its requests" |
| `test_deletion_fails_at_the_refusal_limit` | Its limit is 1, since the second call now succeeds |

A script that rolls a tenant back during an import failed in its set-up, because the import ended before the rollback: in 4 of 5 runs on 0.3.0, and in 5 of 5 now.
Its adapted copy pauses the import during the rollback, and passes.
