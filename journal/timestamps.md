# Timestamps and row versions in the attribute index

## Problem

Timestamps compared as text, so `12:00+09:00` sorted after `04:00-05:00`, and `07.500Z` before `07Z`. `$version` was ignored.
No option below was benchmarked; they differ in their answers.

| Option | Why not |
|---|---|
| A declared timestamp type | Wrong by default, and rows would not return what was written |
| A type of its own in the order, between numbers and strings | `{"$gte": "2024-03"}` would stop matching |
| Keep the keys, and parse those within a day of each bound | Fine for filters, but orders and groups would need a reordering window in every walk |
| **Sort a timestamp as its UTC spelling among the strings** | Chosen. Partial operands keep working. `$prefix` needs a second key with the written text |

A date alone equals its midnight in UTC. As a plain string it would sort just before midnight, and a range from one midnight to the
next would return the dates of the following day.

A run of format version 1 has each timestamp's full text in its keys, so a path is converted from the dictionary, once, without
reading rows. Row versions are only in the rows, which are read.

## What the tests found

- `$prefix` on a version 1 run found nothing: it skipped every key that parses as a timestamp, and there those are the written texts.
- Seeds 1037 and 2056 of the comparison with the reference model filtered by `$version` after a write in the same commit. The engine
  gave those rows made-up positions, since no filter had read them before. The commit's position is unknown until it is appended, so
  they now have a version above every position.
