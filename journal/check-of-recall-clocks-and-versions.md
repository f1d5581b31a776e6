# An independent check of recall, clocks and upgrades

Three mechanisms were replaced for release 0.4.0. A tester who had written none of them ran real node processes and `s3sim` against each, and read the changes to their tests.
Each scenario ran once, unless a fix or an error in its script is mentioned.

## Recall: short queries missed the target

The check used 35 new synthetic distributions of 30,000 rows, each with 50 queries, three metrics, and no filter or one of three filters. It tested the first version of the calibrated margin.
Thirty distributions had a recall@10 of at least 0.95 in all 12 combinations. The other five missed it, all under the cosine metric.

| Rows and queries | No filter | A random 30% of the rows | Release 0.3.0, at worst |
|---|---|---|---|
| TF-IDF of 12 Zipf-distributed words in 256 dimensions; queries of 2 words | 0.948 | 0.910 | 0.990 |
| The same; queries of 3 words | 0.940 | 0.920 | 0.998 |
| The same; queries of 5 words | 0.916 | 0.980 | Not run |
| The mean of 6 of 3,000 word vectors in 96 dimensions; queries of 2 words | 0.942 | 0.964 | 0.996 |
| 100 clusters, and 1% of the rows and all queries in a subspace of 4 dimensions | 0.970 | 0.946 | Not run |

This regression went to the margin's author. The likely cause is that the calibration uses stored rows as queries, which resemble neither short queries nor a rare region.

The five scripts of the earlier wrong answers passed. On two distributions, recall was at least 0.99 on runs that 0.3.0 had written, after 50 s of deletions and updates, and after a compaction.
Release 0.3.0 searched and verified the new runs. Its recall for 30 captions among images was 0.618 on them, and also 0.618 after it had rebuilt them itself.

## Clocks: an evicted node's right clock stopped counting

An evicted node counted only through its own probes. That failed in four ways, although the node with the right clock was running and reachable.

| Trigger | Wrong answers of `at_time` before the fix | After it |
|---|---|---|
| The store is 2 hours ahead, and a node with its clock joins. The rejected node cannot read the member list, so it never probes the new one | 4 | 0 |
| The same after a jump of 2 hours back. The `Date` of `s3sim` then stops, while it checks signatures by its new time | 17 | 0 |
| The store and two nodes jump back, and the right node runs 0.3.0, whose probes have no time | 146 | 0 |
| The offset is below 10 minutes, and the node is evicted for another reason | Found by reading | 0 in a simulated test |

The simulated test of the first case also got `snapshot_expired` within the retention.

A member now goes on probing an evicted peer while their clocks differ, and sends it the member list. The first attempt compared the peer with the store instead. It fixed only the first case, because a stopped `Date` is close to the right clock.
Letting the evicted node fetch the list from any unknown prober was rejected, since that prober could belong to another database.

Two limits remain, within the assumption that an owner hears from a right clock. Nobody finds the evicted node if all others restart on new addresses.
A process that starts after the eviction counts that node only if it runs 0.4.0 and differs by at least 10 minutes. As expected, times were wrong again once the only right node had been killed.

These scenarios found no fault:

- With right clocks, 15 pauses of 3.5 to 35 s stopped nodes, the store or all of them, beside a node of 0.3.0. All 1,067 sampled times of 12,731 commits were exact, and no status reported a clock. The same held for 988 times around a pause of 615 s.
- An offset of 600 s gave no wrong answer while a right clock ran: on a node of 0.3.0, on all other clocks, and on the store and a node that joined.
- 400 creations and copies used incarnations that they had looked up earlier, around the time of the tombstones' expiry, and 16 raced with `restore --tenant`. Each name had one winner and its rows after a crash. No late request took effect.

## Upgrades: no fault

Each of the four releases ran 400 random operations on five names, which it reused up to 24 times. In a fifth bucket, the four ran in sequence.
The check compared the present rows, up to 251 past states by position and by time, and copies of 30% of them. It did so after the upgrade, and again after the migration, write version 5 and a crash.
Tenants that 0.1.0 created have no history, which the script wrongly expected at first. The sequence ran again without that error; the bucket of 0.1.0 alone was checked only at write version 4.

A new node refused to start beside write versions 2 and 3. Older nodes could not restart, and resumed ones confirmed no write. A resumed node of 0.1.0 passed `/readyz` and reported `corruption`, which is a known effect.

## Verdict on the test changes

The lists in [clocks](clocks-are-bounds.md), [identifiers](identifiers-from-the-node.md) and [releases](previous-release-only.md) cover every deleted test. The commit of the calibrated margin deleted and weakened none.

| Test | Verdict |
|---|---|
| `time_is_exact_or_refused_with_one_wrong_clock` | It is weaker, as the design requires. Its last read must be exact, so a system that refuses every time fails it |
| `copy_by_time_is_exact_on_a_node_whose_clock_is_ahead` | A system that refuses every read failed it, but one that refuses every copy passed, also before the change. It now requires eight exact copies once all clocks have passed the time |
| `tenant_matches_the_reference_model_before_and_after_an_upgrade` | It had lost its pages and drops on an old analyzer. Its 100 random steps are back, and omit only declarations without a drop. Seed 303 may generate another history than it first did |
| `unpin_by_another_client_of_an_earlier_sdk_removes_the_pin`, `node_of_version_1_that_was_evicted_before_the_upgrade_gets_a_notice`, `test_unpin_removes_the_long_pin_of_its_caller` | The behavior that these expected failures showed remains. An upgrade step avoids each |
