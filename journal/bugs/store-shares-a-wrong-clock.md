# A wrong clock that the store shared with a node went undetected (partly open)

**Found by** a model tester of the [fix for a shared slow clock](store-and-peer-share-a-slow-clock.md). With the store on the owner's host, or on that of its only peer, pins and history expired early and `at_time` selected a wrong state.

**Cause.** An owner that agreed with the store ignored its peers, and a single peer could confirm the store against the owner.

**Fix.** A node keeps each peer's time. The store's time alone counts only if most nodes agree with it; otherwise a record's range spans all clocks. Expiry waits for every peer's clock, so one right node prevents an early erasure by a fast clock.
The first version gave every tie a range, and failed `copy_by_time_is_exact_on_a_node_whose_clock_is_ahead`. Of two nodes, one whose clock was seen to jump therefore counts as wrong.

**Tests.** `time_is_exact_or_refused_if_the_store_shares_its_wrong_clock`, `wrong_clock_that_the_store_shares_expires_nothing_early`, `history_survives_a_fast_clock_that_the_store_shares_with_the_owner` and
`differing_peers_widen_the_range_unless_most_nodes_agree_with_the_store`.

**Changed tests.** Three tests of `StoreClock` let one peer confirm the store against a node that differed from its start, which is this bug. They now have two peers, and the same assertions.

**Cost.** If one of two nodes drifts, both refuse the times near their commits. A slow node delays all expiry by its offset, up to 15 minutes.

## What a model tester of this fix found

| Find | Result |
|---|---|
| A restarted peer voted twice, against a right store or for a wrong one | [Fixed](restarted-peer-votes-twice.md) |
| With one of three nodes down, a wrong one made a tie | A peer that was outvoted stays so: `outvoted_peer_does_not_widen_the_range_while_another_peer_is_down` |
| If one of two nodes starts ahead, the other's new tenants [report times as expired](history-starts-under-a-fast-clock.md) | A regression that stays. The owner has the readings of a slow host with the store, where the old rule erased history |

## What stays open

- A store that is over 15 minutes off rejects the right nodes, and the node on its host evicts them. Once [their clocks stop counting](evicted-peers-clocks.md), this is the next case.
- If the store and all nodes share a clock, its jump ahead has the readings of a pause of their host, after which expiry is due. A constant offset changes no reading at all. No rule is right for both.
- If most nodes share it, the readings equal those of a wrong minority. Only a refusal is right for both, so one drifting node would end `at_time` for every busy tenant of its cluster.
  `time_is_exact_or_refused_with_one_wrong_clock` requires an answer there.

Expected failures: `history_survives_a_fast_clock_that_the_store_shares_with_all_nodes` and `time_is_exact_or_refused_if_the_store_shares_its_wrong_clock_with_most_nodes`.
