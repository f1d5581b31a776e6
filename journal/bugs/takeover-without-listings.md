# A takeover waited for listings

**Found by** a model tester of the fixes of the log and of backups, on real processes. While only LIST failed, a dead node's tenant returned 503 for all 42 s of the test. A LIST latency of 5 s gave 10.1 s; build `4e462dd` took 1.0 s.

**Cause.** A regression: the search for lost segments awaited two listings in sequence.

**Fix.** A takeover gives a listing 2 s plus the latency of one GET, so a queue that delays all requests causes no timeout. After one failure it lists no more, and reads the
64 headers after its seal. Collection, erasure, `backup` and `verify` still require the listing. A collector that finds a seal inside a tail logs the corruption and keeps
the later segments while their tenants exist; before, it deleted them once no manifest referred to the stream.

**Cost.** 65 GETs for a stream whose listing times out. Such a kept stream also keeps the erased rows in it. If the bucket loses more than 64 segments in a row, or a trim, *and* LIST
fails during the takeover, the tenant can open without the later commits, as with a stale listing, and only the collector's log says so (since [fixed](long-gaps.md)).
Probing a whole tail instead would take thousands of GETs for each successor.

**Tests.** The three in `unavailable_listings.rs` failed before the fix. The model has no listings, so it is unchanged.
