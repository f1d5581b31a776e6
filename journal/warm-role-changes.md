# Queries stay off the bucket while roles and runs change

## Problem

The eight-node model had a query p99 of 36, 4,139 and 253 ms. The worst run had 4,518 refusals at the gate `cpu`, 45 timeouts and five times the GETs. Its logs were not kept, so **its cause is inferred and not traced**.

A fourth run had a p99 of 60 ms, and its samples and logs show what queries waited for. They made about 1,800 GETs for 120,000 queries. A p99 of 20 ms allows 1,200 slow queries for all causes together, and the floor is no GET.

| Event | GETs of queries | Highest p99 of a second |
|---|---|---|
| The second largest tenant got more cache homes | 400 | 110 ms |
| The largest tenant installed a merge of 4.3 GB. The caches were full, and 1.3 GB were missing afterwards | 1,200 | 184 ms |
| That merge ran, and the readers used two of their three cores | 100 | 119 ms |

Two of the three candidates are not in that run. No tenant moved for `cpu_imbalance` after the preload, and no query was refused in the measured time. But the plan replaced a reader of the third largest tenant during the warm-up, and in another run those of the two largest.
The largest needs both of its readers. Without one, its owner gets the excess, refuses most of it, and times out the burst that it has admitted. A small cluster gave
[just that mix of refusals and timeouts](readers-before-refusals.md) while it had no reader.

## Decisions

| Gap | Chosen | Not built |
|---|---|---|
| A new home is asked before it has its share | The former home is asked next. Each node keeps a plan that is 20 to 40 s old, which shares its entries with the present one | The plan names the former homes, which older nodes would drop |
| A reader evicts the index of the checkpoint that it still serves, to download the next | It gets those blocks from the owner | |
| A home evicts payload that such a reader still asks for | Objects that no role needs any more are evicted last for 30 s, payload after indexes | Ranking them above standbys' indexes, which would then be downloaded again |
| A merge's output does not fit a reader | Payload gets space before the reader's index, which can wait | The planner reserves space for merges. That would take the model's mean fill from 74% to an estimated 82%, where it stops adding readers |

**What failed.** The first version retained the released objects like needed ones, within the space that downloads had not filled yet. Downloads filled that space before the next pass, and then evicted needed objects.
`index_of_three_caches_is_searched_without_the_bucket` failed with two of six seeds. Released objects now have a rank of their own in the disk tier.

## Measurements

Tests on virtual time show no GET for a new home or for a reader's lost index. **The gain in the eight-node model was not measured.** A model of a tenth of its size ran once with each build, with that first version: queries made 163 GETs before, and 94 after.
Its caches had space for most merges, so it says little.

## What stands in the way

- Most remaining GETs of that model were for objects that the owner had just built and evicted before their homes had them. A cache of 540 MiB keeps only 27 MB of those.
- A merge's output and its inputs must both be cached for a moment. Where they do not fit, queries still miss.
- The 16 moves a minute at full size are not explained. Neither model moves tenants for `cpu_imbalance` under a steady load.
