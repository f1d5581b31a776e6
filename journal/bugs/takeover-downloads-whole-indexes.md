# A takeover downloaded every small index before the first commit

**Found by** a model tester of the core. After a node with 200 tenants of 4,000 chunks died, a `patch` of one row waited 32 s in every tenant, on idle links of 100 Mbit/s. The successors downloaded 562 MB.

**Cause.** The cache widens a miss to a whole small object, or to 4 MiB of a small index, because a search reads most of that. It did so for the key and request lookups of commits and replays too,
and for the run headers that every open prefetched.

**Fix.** A commit's reads are not widened, except for objects of up to 64 KiB. While the bucket throttles reads, requests are scarcer than bytes, and objects of up to 512 KiB are read whole as before.
An open no longer prefetches headers: a replay or a query reads those that it needs.

**Test.** `first_commits_after_a_takeover_download_only_the_blocks_that_they_read`. With 3,000 chunks a tenant, the tester's script took 2.1 s and downloaded 16 MB;
its variants took 2.0 and 3.2 s (one run each, debug build).

**Cost.** A commit on a cold tenant takes a GET for each header, filter and block instead of one for the run. The first query after a takeover reads the headers itself, one more round trip.
