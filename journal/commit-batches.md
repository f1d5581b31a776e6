# Independent commits in one request

## Problem

One Python core made 1,350 commits a second, so a peak of 25,000 needed 19 cores. Most of that was the HTTP request of each commit.

## The route

| Question | Chosen | Not built, and why |
|---|---|---|
| Who parses a commit | Its owner, as before. The receiving node only finds where each member ends | Parsing the batch would spend the receiver's I/O threads on other tenants' JSON, and one bad commit would fail all |
| Where a body is split | On the I/O thread, with a yield every 128 KiB | The CPU queue needs a tenant, which is unknown before the split. `serde_json` cannot yield inside a value |
| The conditional headers | Keys of each commit. The headers are refused | Ignoring them would silently drop a condition |
| The owner and the status of each commit | Two arrays beside `results` | Extra keys in a result would make it differ from the usual reply |
| The deadline | It counts from the arrival of the batch | Counting from the start of each commit would extend it under overload |
| Metrics | Each commit counts under the route `commit` | The alerts would not see the SDKs' commits |

## The SDKs

A batch replaces only the transport of one attempt, below the retry loop. So the rules for incarnations, unknown outcomes and failover exist once.

| Question | Chosen | Not built, and why |
|---|---|---|
| When a batch is sent | When the tasks that were runnable at its first commit have run | A timer adds latency. Waiting for the previous batch's reply adds a whole commit's |
| Which commits share one | Small ones without a filter or a load ticket, whose tenants last had the same owner | With any owner, one node's failure would delay every tenant's commits by its takeover |
| A node of 0.3.0, or a proxy that routes only `/v1/tenants/` | Any 3xx or 4xx reply but 401, 408 and 429 makes the same attempt send the commits alone | A version lookup cannot tell which node a load balancer picks next |

The first TypeScript version gained nothing, although every commit succeeded: the incarnation lookup copied its commit's call, joined a batch, and got the URL
marked as rejecting batches. The fallback hid that, so the tests now count requests.

With the request gone, building a transaction was nearly half of the Python time. It now searches a short operation's JSON for `null` before it visits
the values for NaN, and formats a UUID itself. In V8, an object literal that adds keys after a spread took 3.2 µs against 0.2 for `Object.assign`.
The largest remaining cost in Node.js is garbage collection, at a quarter.

## Measurements

`scripts/benchmark-concurrent-commits.py --commits 10000` ran against `lantern dev --nodes 2`, with 256 commits in flight to 20 tenants. The old and the new
clients alternated three times, on four cores of a heavily shared machine that also ran the nodes.

| Commits for each CPU-second of the client | Before | After | Goal |
|---|---|---|---|
| Python, asyncio | 2,227, 1,453, 1,505 | 3,833, 4,240, 4,287 | 5,000 |
| Python, threads | 763, 744, 720 | 2,056, 1,624, 2,004 | |
| TypeScript | 1,956, 1,486, 1,560 | 5,058, 4,095, 4,484 | 10,000 |
| CPU µs of the nodes for each commit, over all three clients | 383, 480, 454 | 256, 286, 249 | |

Both goals were missed on that machine. In single runs, batches alone took asyncio from 1,298 to 3,222, and the cheaper transactions then to 4,572. The Rust client was not measured.

A later single run of 20,000 commits, also on a shared machine, gave 4,501 for asyncio and 5,470 for TypeScript. On an idle AMD EPYC machine, threads made 2,112 to 2,704 in three runs.
