# The order of long strings with a common prefix

## The problem

The attribute dictionary keeps 64 bytes and a digest of a long string, so URLs and paths below one directory are in the order of their digests. A page of a scan read every such row: 35 ms instead of
0.035 ms on the tests' deterministic clock, at 40,000 rows. A `count` with `group_by` kept every group that tied with its last one, and was refused at a million values even with a `limit` of 5.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A longer prefix for all strings | Every text body pays for it, and runs with two key forms would have to be merged and compared |
| A second key for every string of up to a few hundred bytes | It stores each title and each short chunk twice, in all tenants |
| Sort a group in memory at its first query | That query, and the first after each merge or move, still reads all rows |
| Store only the ranks | A merge would need all strings of a group in memory |
| **A second dictionary of suffixes, for the large groups only** | Chosen |

A build finds the large groups for free: a block's separator includes the 64 bytes and the marker only if the block starts inside a group. Tenants without such a group store and compute nothing.
The suffixes are front-coded and merge like any other keys, so a row is parsed again only when its group first becomes large. Release 0.4 ignores the end of the header, so no write version is needed.

A count now keeps at most twice its `limit` of groups. If the last one is a long string, a second walk marks one row of each tied group, and an ordered scan of those rows finds the first strings.

With 1.2 million URLs on a real process, the first page took 4 ms, and 6 ms with the distinct part of each URL first. Each figure is one run on a busy machine. Before, a tester had measured about 1 s.

## What is still slow

These cases read the rows of a group, as before. They are answered in bounded memory.

- Strings that share their first 307 bytes, since a key has at most 255.
- A count on a path with arrays, where a row does not identify its value.
- Rows in memory, runs of earlier releases, and runs with a bulk patch of that field, until their next merge.
- A run whose build had to parse a row of over 1 MiB, or over 64 MiB of keys.
- Aggregates, and range filters with a long operand.
