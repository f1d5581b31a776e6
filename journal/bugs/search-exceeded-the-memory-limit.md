# Searches took 3.5 GiB on a node with a limit of 1 GiB

**Found by** a model tester of limits who had not written the code.

**Symptom.** Four searches of several tenants, of 3 KB each, took the node to 3,485 MiB. One phrase with `prefix` took 1,159 MiB for a row of 1 MB, and the `$in` of an `edge_filter` 743 MiB.

**Cause.** The account of a call to an owner or a holder ended with its reply, and the coordinator decoded that reply without a reservation. The phrase kept one entry for each pair of a token
and a word of the query. A filter on values was compiled without a reservation.

**Fix.** A phase's message carries its reservation until it is dropped, and so does each fetched row. The phrase keeps only the partial matches that a later token can continue.

The counting allocator then found more memory outside the ledger, which is now reserved or avoided:

| Memory | In the test |
|---|---|
| The candidates and result slots of 32 queries with a `limit` of 10,000 | 100 MiB |
| The old and the new table of `distinct` while it grew | 71 MiB |
| The array that `add` or `remove` parses | 69 MiB |
| The dictionary of a memtable's path | 61 MiB |
| The filter of a commit as a JSON value, for its fingerprint | 34 MiB |
| A filter's operands, decoded on a holder or copied for `$elemMatch` | 22 MiB |

A row or an edge that a query parses is reserved too.

**Tests.** `isolation` in the engine tests. On real processes, the tester's two scripts peak at 668 and 103 MiB.

**Cost.** Requests that succeeded by exceeding the limit now get `overloaded` or `limit_exceeded`. A fetch from a shard or a tenant still carries whole rows, whatever `select` says.
