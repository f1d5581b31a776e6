# Suspicions that a tester could not confirm

A model tester of the core tried the caveats of the manual and this journal on build `4e462dd`, with real processes and the S3 simulator. Each confirmed bug has its own file. These are the other results, mostly of one run each.

| Suspicion | Result |
|---|---|
| A late change with the conditional headers runs again | Held for 16 kinds of change and 8 later events, apart from forgotten pin calls |
| The same without those headers; a plain `min_position` read on a stopped clock | They run again, and it is stale, as the manual says |
| Commits are acknowledged after the prefix is emptied | For 0.3 to 0.6 s, within the promised second |
| A search or an edge reveals hidden rows | No hidden row in 1,600 searches. An edge to a hidden id is omitted and one to an absent id is not, as the manual says |
| A copy's cleaning never finishes | It finished in 120 s at 137 MB. Not tried at full size |
| A bucket partition or a bulk import stops commits | The longest waits were 4.5 and 0.9 s, at small scale |
| Dropped fields are unbounded | 7,765 drops of 500-byte names made a manifest of 3.9 MB; the node stayed within its memory limit |
| A field's first prefix query is slow | With 200,000 rows it timed out once, as the manual says |
| A subtraction overflows; commits fail on a saturated link in the benchmark | Not tried |

## The remaining leads

A model developer went through the leads for which the first testers had no time. The runs used real processes of build `fcd640f`.

| Lead | Result |
|---|---|
| A hybrid side of weight 0 underflows under a boost | Confirmed: its rows without the boost's field came in the order of their ids. With a weight of 0.001 they kept their ranks |
| One 403 on a manifest write stops the node's other tenants | A neighbour's 60 commits all succeeded, the slowest in 1.4 s (one run) |
| A node keeps its tenants while 90% of its requests are throttled | It stayed ready. No commit failed, and the longest gaps were 4.2, 6.4 and 6.8 s in three runs of a minute |
| A 404 that echoes a name with `NoSuchKey` reads as absent | By reading, no longer: only the error code is compared |
| A superseded pin write runs again | By reading, no longer: a change that has sent a manifest write fails with an unknown outcome |
| The estimate of the link counts failed uploads, and never falls | [Confirmed](bugs/failed-uploads-raised-the-tail-bound.md) in a simulated cluster |
| Distributed MinIO, its limit on versions, and server-side encryption | Not tried |

The manual's caveats on the takeover bound are the README's stalls, apart from a node whose transfers hang only above 128 KiB, which was not tried.
The loss of the last unsealed segments cannot be repaired without a second copy, and a late request without the conditional headers cannot be told from a new one.

## The manual's caveats

A model tester of the operator's tools ran each once, on real processes of build `1367287`.

| Caveat | Result |
|---|---|
| The loss of the last unsealed segments leaves no trace | [A loss](bugs/lost-segments-of-an-idle-stream.md), also after 15 idle seconds |
| Nor does that of a new tenant's manifest | Not reproduced: `corruption` after 0 and 5 s |
| Blind commits are acknowledged before a damaged tail is found | They are. Reads failed, and after the repair all 155 rows were there |
| A crash loses `query_count` | It does; the other figures stayed |
| A request id older than 24 hours stays unknown; a commit is resent across a deletion and an undelete | Each increment was applied once |
| Base64 of a dropped vector field is stored as text | Only without the conditional headers |
| Lagging listings hide a new tenant | From the list, `verify`, and a backup whose `--listing-lag` is below the real lag |
| Another tool's copy needs stopped nodes | One copy across a checkpoint got `corruption`. Other interleavings were not tried |
| Pages without `at_position` shift; cursors expire | As documented. A cursor was right at 585 s, and one had expired at 630 s |
| A vector search's boost sees only 10,000 rows | It omitted the only recent row, which was the farthest of 12,000 |
| A default retention applies only to new tenants | It does. `undelete` of the older one then misleadingly prints "outcome unknown" |
| CSV skips totals and markers; NaN is missing in an export; pending declarations | No data record was lost in 8 files. The export warns, and `--vector` fails with its cause |
| Old nodes match all rows for a null filter | Only `c840d98` and `f51facf` |
| A missing key file keeps the keys; LangChain's `delete()` and clamped scores | As documented |
| Patches that `f51facf` reverted stay so | Inconclusive: four shapes of patch did not trigger that bug |

Not run: collisions of term hashes, an owner's clock that is 9% slow, retries of the 0.1 SDKs, retried maintenance on a recreated tenant, INT96 precision,
deleted data in old copies and aborted outcomes, scores across an upgrade, and timing leaks.
