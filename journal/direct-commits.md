# A small commit is sequenced straight from its body

## Problem

At 1,667 commits a second, a node's I/O threads took 247 µs for each, on a shared Intel machine. [Earlier work](commit-cpu.md) had shown that this time is
mostly cache misses after each wake-up, so it follows the amount of code that a commit runs.

| Stage | µs |
|---|---|
| Parsing into `Value` trees, with its memory estimate | 22 |
| Sequencing: fingerprint 6, row 5, the record's copy 3, append 9, and the loop for transactions | 36 |
| The node's layers of futures: conditions, staleness, departure, deadline | 20 |
| The HTTP handler | 20 |
| `h2` and `hyper`, with 9 for their writes | 53 |
| Parking, waking and `recv` | 35 |
| The log and its bucket requests | 60 |

## Roofline

The body is read once, the vector is decoded once, and 4.7 KB are hashed and copied into memory that no cache has. That is about 5 µs, and the append's
bookkeeping about as much again.

## Design

A blind write is parsed into slices of its body, and gets its position in the poll that has read it. The future that remains only awaits the segment.

| Question | Chosen | Not built, and why |
|---|---|---|
| Who words errors | The general path alone. The direct one returns `None` before it has had any effect | Errors in both would have to be kept equal forever |
| Which JSON is borrowed | Strings without escapes, lists of those, unsigned integers and vectors. Any other field value goes to `serde_json` by itself | Declining the whole body would exclude every text with a newline. Writing floats and escapes would repeat `serde_json` |
| How equality is shown | Property tests compare both records byte for byte, also for mutated bodies. The engine's tests try the direct path first | |
| An id that a run may hold | The general path looks it up. A UUIDv7 that is newer than every applied one needs no lookup | An asynchronous direct path would bring the layers back. Ids without a timestamp therefore gain nothing once the tenant has applied one, and lose the direct attempt |
| The parser | A scanner of 200 lines | A borrowed `Deserialize` keeps the visitors of `serde_json`, which are most of the cold code. An earlier trial took 5.3 µs for it against 6.4 for `Value` trees, with warm caches. It also cannot decode a vector by the schema without a seed for every type |

The direct path ends in the same `append_record`, which enforces the write deadline, the memtable's limit and the tenant's share. A reserved id has a record like any
other, so it is declined. So is a body with a load ticket, and the load fence orders only those.

## Measurements

`lantern bench customer --nodes 1 --tenants 100 --skew 1.15 --preload 40000 --duration 20 --node-flags '--cores 3'` ran on an idle AMD EPYC machine, three times, each
with two copies of both builds side by side. The figures include a tenth of a query for each commit.

| | Before | After |
|---|---|---|
| µs of the I/O threads | 167, 165; 151, 146; 157, 155 | 146, 147; 128, 125; 133, 135 |
| Commits a CPU-second of the node | 3,186, 3,215; 3,711, 3,812; 3,551, 3,625 | 3,510, 3,397; 4,104, 4,224; 3,955, 3,862 |
| Commit p99, ms | 115, 119; 102, 101; 105, 106 | 115, 121; 101, 102; 105, 103 |
| Cores at 12,000 commits a second without queries | 1.14, 1.09, 1.12 | 0.93, 0.83, 0.92 |

In the profile, parsing and sequencing fell from 58 to 31 µs, of which 3 are page faults of a growing memtable. I had expected 15. The scanner's few branches are
mispredicted like all others, and the append's 8 µs are misses in the tenant's own state.
