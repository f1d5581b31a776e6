# Long paths and highlighters outside a query's budget

**Found by** a model tester of limits, on real processes with `--memory-limit 1GiB`. One `$elemMatch` with a field name of 10 MB took 3.1 GiB, and 32 searches
that highlight 256 fields took 1.7 GiB. A `select` with a path of 500 kB kept its thread for 8 to 12 s after its timeout.

**Causes.** A path had no limit, and `create_candidate_filter` copied it for each condition. `Highlighter::new` analyzed the query for each field. Neither reserved anything.
`select_value` built and compared a prefix for each element of an array. Reading the code showed that the parser also copies a path for each of its operators, under up to 60 levels of `$not`.

**Fix.** A path has at most 1,024 bytes, twice the limit of a declared one. The parser bounds its own copies, but accepts any path with a single operator, which is how the change feed stores
filters. Candidate filters and highlighters are charged to the request, and fields with one analyzer share a finder. `select` tests a prefix once for a whole array.
The limit alone, which the tester proposed, would not have fixed `select`: the long name may be a stored one below a short path.

**Tests** in `lantern-tenant/tests/engine/query_limits.rs` measure the heap. Before the fix, the peaks were 823 MB for candidate filters, 142 MB for one search's highlighters and 57 MB
for parsing 1 MiB, and the `select` allocated 3.0 GB.

**Cost.** A stored name of over 1,024 bytes can no longer be named in a query. It is still stored and returned.
