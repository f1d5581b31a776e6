# Packs

Every successor read a failed node's whole tail. Six of them needed up to 7,200 GETs and 3 to 7 s on a busy bucket, and keeping
the tail at 1,200 segments made every tenant checkpoint each 30 s or sooner.

All figures are from the `node_share` example on virtual time, one run each: 200 tenants, 1,667 commits/s, 14 successors.

## Variants

45 s of commits without queries, and then a crash with 700 reads a second available.

| Variant | All open | GETs, and how many got 503 | MiB read | $ a million | MB/s uploaded |
|---|---|---|---|---|---|
| No packs, 1,200 segments | 18.0 s; 15,307 commits failed | 218,557; 205,306 | 3,388 | 0.212 | 21.2 |
| **A pack every 24 slots** | 1.4 s | 1,306; 15 | 344 | 0.176 | 29.5 |
| A pack every 96 slots | 1.4 s | 1,142; 13 | 317 | 0.177 | 27.9 |

The first row's GETs include the successors' probes. The last row was lucky: its crash came 15 slots after a pack. At 95 slots, 14
successors read 1,330 segments, which alone nearly uses up the target of 1,500, so 24 stays. With packs, 45 s is too short for
the first checkpoints; after 150 s the bill is $0.184 to $0.185.

These were rejected by arithmetic, for a tail of 4,800 segments, and not built:

| Variant | Why not |
|---|---|
| No merging | 200 packs times 14 successors are 2,800 reads |
| Tenants ordered by name | 200 tenants times about 20 fragments are 4,000 reads |
| A second level of packs | As few reads, but an object of 65 to 130 MB every 20 s. Merging one group in each pack needs no extra PUT and no burst |
| Deleting packed segments | It saves only storage, and makes a pack the only copy |

## What it costs

Packs are 1.4 times the records' bytes on 15 nodes and 1.25 times on five. I expected 1.2, and that the largest tenants would
be left out, but even a tenant with a third of a node's commits has only 110 KB in a segment. The bucket holds about 45 GB
of log at the whole peak (arithmetic).

| Link, records | Commit p99 without packs | With |
|---|---|---|
| Unlimited, 7.7 MB/s | 106 ms | 109 ms |
| 1 Gbit/s, 7.7 MB/s | 116 ms | 119 ms |
| 100 Mbit/s, 1.8 MB/s, three nodes | 389 ms | 491 ms |

## Finding the end

The search took about 75 header reads, which 14 successors multiply to 1,050. Probes between nodes now carry the writer's first
unconfirmed slot. It only says where to look first, and all 14 together read 154 headers. A full tail at a tenth of the load
then took 14 index reads, 31 trims, 490 to 510 ranges and 100 to 180 segments.

## Who checkpoints

With a long tail, memory decides. A tenant that writes `r` bytes a second and checkpoints every `t` seconds holds `r t / 2`, and
the sum of `1 / t` is lowest when `r t²`, its size times its age, is equal for all. For 600 Zipf tenants on one of five nodes,
that predicts about half the checkpoints of "largest first" (11 against 23 a second; the latter was not run). Measured: 12.5 and 13.2.

## Blind writes

I planned a section of record headers in each fragment, which would have doubled the range reads. Four bytes of hash in the
index are enough, because a match only makes the commit wait. On 100 Mbit/s links:

| | 14 successors: all open, commit p99, failed | 2 successors: commit p99, failed |
|---|---|---|
| Packs alone | 8.2 s, 10.0 s, 159 | infinite, 1,516 |
| Open before the fragments arrive | 3.4 s, 3.0 s, 0 | infinite, 785 |
| Fragments in a lower class, and shorter ranges for few successors | 2.1 s, 2.4 s, 0 | 1.7 s, 0 |
| The same with UUIDv7 ids, which need no run | 1.5 s, 1.7 s, 0 | 1.8 s, 0 |

Over one commit in a thousand still takes about 8 s, and the longest with two successors 10.1 to 11.5 s. [The cause](#two-successors-on-100-mbits) was traced later.

On a link of 2.7 Mbit/s, 18 ranges in flight added 0.9 s to each round trip. Reads now start four at a time and double.

The first version had a wrong answer, which simulation seed 715 found: the summary ignored a damaged segment after the newest
pack, so the tenant reused its positions.

## Weaknesses that the new timing exposed

- Sealers whose PUTs rejected each other gave up. They now go on, and poll for the winner's seal meanwhile.
- The outage after a lost bucket was dated from a poll up to a second late.
- Eight concurrent handovers from a saturated node held requests for 2.6 to 3.4 s. Three run at once now.
- Fourteen successors' probes are about 1,000 reads a second. They stop while reads are throttled.

## Two successors on 100 Mbit/s

One run each. The untraced slow commits were the retries of those in flight at the crash: their ids matched a hash, so they waited
for the whole download, although their records were in the segments after the last pack. The head now gets those records at once.
With `nodes=3 commits=5000 takeover_link_mbit=100` the longest commit fell from 14.9 s to 2.2 s, together with the changes below.

Deferral does nothing for a commit that reads, or for a tenant with a retention. So the uncovered bytes are now also bounded by what
the successors download in 3 s. With `nodes=3 commits=1200 retention_seconds=604800` and 100 Mbit/s throughout:

| | Uncovered | Longest commit | $ a million |
|---|---|---|---|
| 256 MiB | 219 MiB | 1,030 failed | 0.68 |
| Bounded by bandwidth | 79 MiB | 7.1 s | 0.79 |
| Also, gaps are read only above 400 ranges | 70 MiB | 6.4 s | 0.80 |

The bill on 15 nodes stays at $0.184. At `commits=3000` the load saturates the link, checkpoints lag, and 523 MiB are uncovered with
either bound; the takeover then takes 48 to 50 s. Only refusing commits earlier would bound that, which was not built.

## Where the reads go

GETs in the first second after a crash, with 14 successors and 700 reads a second. Retries after a 503 are included.

| Member list | Headers, trims, indexes | Segments | Ranges | Manifests | Runs | Sum |
|---|---|---|---|---|---|---|
| 159 | 226 | 324 | 494 | 243 | 54 | 1,500 |

The member list took 225 before a node fetched a newer one by a probe. This crash came 23 slots after a pack. The next half second has
927 reads of runs, half of them retries, so 2,245 are made until all tenants are open. The longest commit took 1.6 s.

## Memory of a takeover

Three real nodes had 3,000 equal tenants and a limit of 1.5 GiB, and one was killed. A successor's resident memory doubled within two
seconds: it kept the downloaded ranges for 10 s beside the records copied from them, and started 500 checkpoints at once. Ranges are now
decoded on arrival, and 64 checkpoints run for memory at a time. The peak of a development build fell from 1.61 to 1.17 GB. That is one
run each on a loaded machine, with other commits in between, and the two changes were not measured apart.

## A saturated link

`nodes=3 commits=3000` on 100 Mbit/s, with 340 to 420 MiB uncovered. One run each. Packs lagged, so both successors read thousands of segments before any open.

| Variant | All open | Longest commit | Steady commit p99 |
|---|---|---|---|
| Packs only | 27 s | 12,176 failed | 606 ms |
| An index without payloads whenever the packs are two behind | 3.3 s | 4.4 s | 636 ms |
| **Also one behind on a congested link, at most once a second; segments are paced like ranges** | 1.5 s | 2.0 s | 717 ms |
| With a retention and `commits=2400`: before | 38 s | 9,687 failed | 562 ms |
| The same, after | 5.2 s | 5.7 s | 406 ms |

Of three more runs of the chosen variant, one had 2 failed commits and a steady p99 of 810 ms. Its seed did not repeat them, and their cause is unknown.
An interim index has its own key, one slot before the pack's. With the pack's key, a short congestion would leave those slots unpacked for good.
Refusing commits once the tail exceeds 5 s of download would also bound the commits that read. It was not built.

Timestamps no longer prevent deferral: a blind write may get an earlier one than a deferred record, and the history raises it. A writer hashes a blob
before its upload, and a successor reads 1 KiB of each blob after the newest index. Nodes of version 2 would take the new hashes for corruption, so no
index has hashes before write version 3.

## Fewer reads

GETs after a crash with 700 reads a second, retries included. One run each, with the same seed, but the crash does not come in the same slot.

| Variant | Headers | Ranges | Log, manifests and members | Runs in 12 s | Longest commit |
|---|---|---|---|---|---|
| Before | 240 | 665 | 1,780 | 2,550 | 1.5 s |
| **No header is read twice; 300 ranges instead of 400** | 156 | 381 | 1,260 | 3,100 | 1.4 s |
| Also, a tenant without a standby reads no run until it is needed | 155 | 403 | 1,360 | 2,720 | 2.2 s |
| Also, no more ranges in flight while reads are throttled | 154 | 430 | 1,380 | 2,640 | 1.8 s |
| Also, no tenant reads a run early, and 150 ranges | 154 | 383 | 1,330 | 2,350 | 3.8 s |

The last three were dropped. I expected late replay to save reads, but the checkpoint that follows within 4 s needs the same ones.
So the runs keep a whole takeover above 1,500 reads. About 1,300 more manifests are read in 12 s, probably by the collector's passes.

## A longer tail for many tenants

One node with 3,000 tenants made 1,000 PUTs a second. Letting the bound on uncovered records grow with the tenants showed no gain on 1,500
tenants (`nodes=2`, 25 + 15 s): 77 checkpoints a second with 504 MiB uncovered, against 80 with 266 MiB. That run may be too short. It was not kept.
