# A coordinator and part searchers

## Problem

One node executed a whole query, and 18 files of `lantern-query` used the snapshot's parts directly. A tenant larger than a node, a search across
tenants and aggregates all need the same boundary: work on a set of parts, and work that merges its results.

## Decision

A `PartSearcher` has three phases, `prepare`, `score` and `fetch`, whose requests and replies are plain data. A `Coordinator` sends each phase to all
searchers and merges the replies. With one searcher it returns that reply, and copies nothing.

| Question | Options | Choice |
|---|---|---|
| How does a searcher name its parts? | Local indexes that the coordinator translates; or a snapshot with an empty part in place of each foreign one | The snapshot. No location is translated, the vector and row code is unchanged, and a read that goes to the wrong searcher fails |
| How is a set of rows passed? | Bitmaps, as before; or a description | A description, `RowSelection`: conditions and excluded rows. A bitmap of 50 million rows has 6 MB, which no message can carry 300 times a second. A searcher caches the bitmaps of its last four conditions |
| Who evaluates `$reachable`? | The searcher, through a callback; or the coordinator, beforehand | The coordinator, which passes Roaring bitmaps. A cold filter that has both `$reachable` and other conditions now reads them one after the other. That adds a round trip, but no GET |
| Who tests a deferred `$elemMatch`? | The coordinator, on fetched rows; or the searcher | The searcher, so that rejected rows never cross the network |
| How do patterns get summed statistics? | A counting pass before the scoring pass; or scoring under local statistics first | The second. Counting a pattern's rows is most of the work, and with one searcher the local statistics are the sum, so those scores are kept |
| How does `exact_bonus` cross searchers? | Return exact and inexact hits apart, and add it in the coordinator; or another round | Another round. Adding the bonus rounds some distinct scores to one value, so a searcher's best rows without it may lack a row that then wins a tie by its id |

The same grouping removed a limit. Patterns took 10 bytes for every row of the tenant, and so failed from 27 million rows. Filters held up to 16 bitmaps of all rows.
Both now work on groups of parts with at most 16 million rows. A pattern search of several groups scores each of them three times.
On 28 million small rows, a rare prefix then took 150 ms, a prefix of nearly all rows 2.6 s, and a filter of 20 members 75 ms.

## Check

`TenantOptions::search_shard_count` divides the parts at random among searchers in one process, with a new partition at each position. Two seeds in five of the
model tests use it. It gains nothing, and is 1 everywhere else.

## Not divided yet

`scan`, `count` with `group_by`, `edges`, the filters of traversal steps and the `_where` commits still read the indexes of the whole snapshot. Their ids and rows already go through `fetch`.
