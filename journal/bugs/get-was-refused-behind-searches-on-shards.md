# On shards, a `get` of one id was refused with the searches

**Found by** a model tester of shards. While a tenant's searches exceeded its CPU time, 27 to 55 of 300 gets had 429, with a p99 of 1.4 s. Without shards, none had.

**Cause.** A `get` reads its rows from the holders, which admitted and queued every phase as a task of unbounded size.

**Fix.** The request says whether the query is short, and the holder uses that queue. The tester's script now has 300 of 300 gets, with a p99 of 42 ms. A holder of 0.4.0 ignores the field.

**Test.** `get_precedes_the_searches_that_overload_the_holders`.
