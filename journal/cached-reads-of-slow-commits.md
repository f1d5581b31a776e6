# A slow filter commit keeps its reads for the next evaluation

## Problem

A `patch_where` whose rows exceed the cache takes 40 s to read them in the test. One write to any of those rows discarded the result, so under steady writes it never finished.

## Options

| Option | Verdict |
|---|---|
| Evaluate again behind the closed append gate | It stops the tenant's commits for 40 s |
| Evaluate only the changed rows, and merge the two records | It needs the least CPU time, but has to rebuild bulk patches, `affected`, `max_rows`, the size limits and the feed's resolutions from two parts. Not built |
| **Cache the reads, and evaluate in full** | Chosen. A missing entry costs only a read, and every rule is still checked in one place |

An entry is dropped when a later record writes its row, and all are dropped at a change of the schema. An increment caches only the new values, so 10,000 rows of 3 kB need about 1 MB.
Evaluations continue with the gate open while each takes at most half as long as the one before, and the last one closes it.

The SDKs now [hedge](client-hedges.md) a slow commit. A second attempt with the same request id therefore waits for the first, instead of reading every row beside it.

## The matches of later operations

At first only the first operation cached its matches, and updated them by applying the later records to an empty snapshot. That cannot work for a later operation, which sees the request's own writes too.
Each operation now keeps its matches and the ids that have changed since. It reads those rows from its own snapshot, and tests only them. That also covers bulk patches, which used to discard the matches.
A filter with `$reachable` depends on other rows, so it is still evaluated in full.
