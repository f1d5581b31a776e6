# Two losses that the manual called undetectable could be detected

**Found by** a model reviewer who compared `docs/guarantees.md` with [the journal](../reported-slots.md), which called them limits of cost. The manual now says for each loss
whether it is impossible to detect, or what that would cost.

## A seal, while the replaced writer's monotonic clock had stopped

That writer acknowledged commits that no successor had, because the append lease was only on the monotonic clock. All leases now end when the wall clock gains 10 ms on it, which costs one read after each
forward step of the wall clock. The test is `writer_whose_monotonic_clock_stopped_acknowledges_nothing_after_the_loss_of_its_seal`, and the test that asserted the loss now also stops the wall clock.

A pause that stops both clocks remains. A read of the end record after each segment would detect it, at the cost of a second round trip for every commit, and was not built.

## The manifest of a tenant in its first second

Its name looks unused, because a creation does not wait for the version record that proves the name's use. **This is open.** Waiting for it was built, and its test passed. It costs a creation one round trip.
It also shifts the random latencies of every simulated test, and four unrelated ones then failed with CI's seed:

| Test | Failing seeds with the wait | On 0.4.0 |
|---|---|---|
| `concurrent_commits_stay_within_the_memtable_limit_and_a_quiet_tenant_is_admitted` | 3 of 20 | 2 of 20 |
| `tenants_are_listed_while_the_store_never_returns_a_manifest` | 1 of 100 | 2 of 100 |
| `index_of_three_caches_is_searched_without_the_bucket` | 3 of 12 | 2 of 12 |
| `drain_under_steady_writes_on_a_slow_link_moves_the_tenant` | 2 of 13 | 1 of 51 |

All four also fail on 0.4.0 with other seeds. The wait can land once their causes are fixed; changing their seeds would hide those.
