# Delayed writes caused takeovers

**Found by** a model tester of takeovers, and again by a failure of its regression test in CI after a dozen local passes.

**Symptom.** While the bucket delayed 70% of all writes, healthy nodes lost their tenants: 33 takeovers in 100 s of virtual time.

**First fix.** A node whose hedges happened to succeed had counted as a witness that the bucket worked. It became no witness while over 15% of its PUTs of the last 10 s were overdue.
That passed one seed at eight shares, but left a takeover in about 1% of all brown-outs.

## The remaining cause

A sweep recorded each node's stall and uptime every 250 ms, on five nodes with 30 tenants. In runs of 100 s, four of seven takeovers came within 7 s of the start of the brown-out, so most later runs were 12 s long.

- **The stall rested on three attempts.** A transfer test is 1 KiB larger than the transfer that it stands for, so the segments that succeeded meanwhile did not end it. It made attempts after 0, 0.3 and 2.3 s.
  If the store delays a share p of all writes, all three fail with probability p³, which is one test in eight at 50%.
- **The witness averaged over the time before the brown-out.** Three overdue PUTs stall its window, and it then sends one PUT a second. With 120 earlier PUTs in its sample, it stayed below 15% for 6 s.
- **An idle witness made only three tests in that time**, and a hedge could rescue each.

The hedges of the log and the estimate of the link's capacity, which were the first suspects, play no part.

## The fix

With m failed attempts on one node and k timely ones on another, a false failure has probability pᵐ(1 − p)ᵏ. That is small for every p only if both m and k are large.

1. A test that has lasted 0.75 s makes another attempt every 250 ms.
2. A witness judges the last 2 s, which is less than any stall that fails a node.
3. While a peer reports a stall, a witness starts a test every 250 ms. Tests use eight keys in turn, because some stores accept one write a second to a key.

The table counts runs with a takeover. The margin is the longest stall at a time when enough witnesses existed, as a share of the stall that fails a node.

| Workload | Before | After | Longest stall after |
|---|---|---|---|
| 30 tenants, 12 s, shares of 10 to 90% | 13 of 1,603 | 0 of 981 | 30% |
| 30 tenants, 100 s, shares of up to 70% | 7 of 587 | 1 of 287 | 100% |
| The same for 20 s, with a commit of 600 kB every 2 s | 4 of 323 | 0 of 336 | 33% |
| 3 tenants, so that most witnesses are idle, 12 s, shares of 30 to 70% | 28 of 657 | 0 of 1,405 | 80% |

These runs of 12 s, on a build without the limit for slow links, show the parts.

| Variant | Tenants | Takeovers | Longest stall |
|---|---|---|---|
| Only 1 | 30 | 0 of 688 | 59% |
| Only 2 and 3 | 30 | 0 of 648 | 76% |
| Only 1 and 2 | 3 | 1 of 1,254 | 100% |
| Only 1 and 3 | 3 | 0 of 1,150 | 88% |
| All three | 30 | 0 of 1,870 | 30% |

## Two versions that failed

**Additional attempts in every test** let a node pass although most of its own writes hung. With 70% of one node's writes delayed, the median of the longest commit rose from 5.2 to 12.2 s, and only 5 of 40 runs
replaced the node, instead of 36 of 37. Each report now has the sender's recent numbers of PUTs and of overdue PUTs. If those of the peers rule out a share above 2%, three attempts are enough evidence, and the test makes no more.
The median is then 4.9 s, and 32 of 32 runs replace the node.

**Additional attempts of every size** repeated [an earlier bug](transfer-tests-congest-the-link.md). On a link of 100 kB/s, all 60 seeds of `congested_link_fails_no_commit_with_any_seed` failed a commit, and two other tests of slow links failed.
Frequent tests now take at most an eighth of the link's estimated capacity, or 32 kB/s.

## Lightly loaded nodes

One run of 100 s still had a takeover. Its trace has no sizes, but earlier traces show pending uploads of 8 to 13 kB late in such runs. Segments of 200 bytes show a capacity of far less than eight times the rate
of such tests, so neither side tests frequently. The commit "Let a node with few uploads test its transfers frequently" also allows that below 640 kB of uploads in 10 s, and the next one limits it to 32 KiB.

| Variant | Takeovers in 100 s | Longest stall | Failing seeds of `blind_write_passes_a_tail_that_a_congested_link_left_unpacked` |
|---|---|---|---|
| Before the whole fix | 7 of 587 | 100% | 7 of 200 |
| Only the limit by capacity | 1 of 287 | 100% | 7 of 200 |
| Below 640 kB, any size | 0 of 518 | 42% | 18 of 40 |
| Below 320 kB, any size | Not measured | | 27 of 200 |
| Below 640 kB, up to 32 KiB (chosen) | 0 of 353 | 42% | 7 of 200 |

The chosen variant does not cover larger uploads. `idle_witnesses_do_not_fail_a_writer_with_one_large_upload` is the expected failure for them.

## A link that has just become slow

The limit by capacity failed in CI, in two tests of `quota_takeover` that were not among those run beforehand. They slow the link of a single node to 50 and 114 kB/s during a checkpoint, and a commit got 504.
The estimate of the capacity stays high for up to 16 s, which allows additional attempts of 128 KiB. Those attempts only serve to refute a witness, so a node now makes none unless a peer has had no trouble for 1 s.
The first of those tests then passed 20 of 20 seeds, instead of 2. If only one node's link becomes slow and its peers are idle, it still makes them until the estimate expires. That case was not measured.

The final version had no takeover in 224 runs of 100 s at shares of 20 to 70%, and none in 1,873 runs of 12 s with three tenants.

## Tests

`brownout_of_delayed_writes_starts_no_takeover` is unchanged. `idle_witnesses_do_not_fail_a_writer_when_a_brownout_starts` has 90 runs of a scenario in which about 6% failed before the fix.
`only_node_with_delayed_writes_is_replaced` covers the first version that failed.

## Costs and limits

- While a node reports a stall, each peer makes four reads, PUTs and DELETEs a second instead of one.
- A node that really loses the bucket during such a brown-out keeps its tenants until another has recovered.
- The rule is statistical. A false failure remains possible, most of all with idle witnesses, or with transfers too large for frequent tests at the estimated capacity.
- If 50 to 90% of only one node's writes hang, a commit waits for over 10 s in about one run in eight, as it did before. That is a known issue.
