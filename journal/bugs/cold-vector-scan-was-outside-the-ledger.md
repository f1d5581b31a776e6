# A cold vector search held up to 48 MiB outside the ledger

**Found by** a model reviewer, by reading. A step of a scan holds the codes that it downloads, up to 48 MiB, and a request may have 32 searches.

**Cause.** The pages went into the cache's tables, which may evict them while the search still holds them.

**Fix.** A step reserves what it loads. It reads pages ahead only while the request holds under a quarter of its memory limit, and frees its pages above half. The order of the scan, and so the result, stays the same.

**Cost.** A cold search with little memory takes more round trips, and can now be refused with `overloaded`.

**Test.** `cold_vector_search_reserves_its_codes_and_reads_fewer_ahead_if_memory_is_short`.
