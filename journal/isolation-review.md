# Loads that the ledger's design did not anticipate

**Problem.** The [ledger](memory-ledger.md) and the [scheduler](scheduler.md) had met only the loads that motivated them. An independent
review derived 23 more from the limits in the API manual. The single-tenant loads that revealed a defect are in `scripts/benchmark-isolation.py`.

Each figure is one run with a limit of 1 GiB, on an 8-core virtual machine that ran up to three loads at once. "Before" is a release
build. "After" is a development build, because a release build took ten minutes.

| Load | Before | After | Cause and change |
|---|---|---|---|
| `search_many_text_fields` | 9,834 MiB | 857 MiB | A field's columns had 136 bytes for every row of the memtable. They now have only the rows with the field |
| `search_many_terms_in_memtable` | 3,991 MiB | 539 MiB | Postings of memtable rows are reserved |
| `read_nested_changes` | 2,846 MiB | 377 MiB | A page is reserved and limited by its parsed size, not by 8 times its records |
| `keep_connections_open` | 2,685 MiB | 704 MiB | An idle connection kept a read buffer of 400 kB. It is now 32 KiB |
| `search_many_terms` | 1,655 MiB | 628 MiB | The cursor of each clause is reserved |
| `traverse_hubs` | 1,612 MiB | 635 MiB | One request runs 512 traversals at once. Their rounds are reserved |
| `search_nearly_matching_phrase` | 32 of 32 later counts time out | All answered in 0.13 s | One poll tested every start in a row, so no timeout could cancel it. Matching is resumable |

These stayed under 900 MiB: 8,192 dimensions, a million rows with one of 128 text fields, 20 million distinct terms, highlights of a million-byte row, groups
of 5 million values or of 500 kB strings, 50,000 selected paths, patches of wide rows, 60 cursors with 32 pins, 115 concurrent reads of past positions
or of the feed, and 29 concurrent copies or restores.

## Decisions

- **One large request of a tenant has priority.** Requests that fill a share with their bodies were all refused when they grew. Making them wait
  would let them deadlock. Now the first that holds 4 MiB and would be refused needs only a third of its tenant's total to stay free. Each burst of 64 bodies
  of 30 MB committed 2 or 3. A request that needs more than a quarter of the ledger beyond its share can still be refused while the others hold theirs.
- **A build that does not fit is recorded in full**, and takes at most 7/8 of what is free at each later check.
- **Phrases stay quadratic.** Bitmaps of positions would be faster on repetitive rows, but need allocations that ordinary rows would pay for. That was not built.

## Connections and schemas

| Load, one run each | Before | After | Change |
|---|---|---|---|
| `keep_many_connections_open` | 1,385 MiB | 434 MiB | Connections share the ledger like one tenant. Beyond that they lose keep-alive |
| `create_large_schemas` | 1,950 MiB | 1,366 MiB | Schemas are recorded, and above 5% of the limit idle tenants are released |
| The same | 1,366 MiB | 752 MiB | The checkpoint states that placement keeps for a minute are freed after 2 s |

Refusing a connection would lock every tenant out, and closing an idle one races with its next request, whose outcome is then unknown. `Connection: close` and
`GOAWAY` do neither. A request's 8 KiB are now reserved on its headers, since one HTTP/2 connection can open 16,384 streams and send no body.

Each doubling of the descriptor table blocked a thread for 24 to 31 ms, in a test program with two threads. A node now grows the table before its threads start.

## Measured, and not changed

- A tenant loaded with about 1.8 GB against a disk cache of 400 MiB had 29 runs and 18 finished merges at the end of the load, and 7 runs 6 s later.
- One node on two cores took 10,000 small commits a second without a refusal. Offered 12,000, it committed 10,107 and refused with a p99 of 20 ms.
  Offered 20,000, it committed 10,551 and 10,755, and refused with a p99 of 242 and 1,410 ms.
- 5,000 new connections that each send 1 MB delay a neighbour's new connections by 0.6 s; it was 1.6 s. Sockets are not read by tenant.
- Loading and compacting 30,000 rows with 256 vector fields did not finish in 75 s. The profile suggests that training decodes all vectors of a row for each field.
- A change whose parsed form exceeds 36% of the memory limit gets `limit_exceeded` from the feed. Returning stored JSON unparsed would avoid that.
