# The list of tenants was incomplete, and unbounded in its cost

**Found by** two model testers: of the S3 client, and of the guards between tenants.

**How it showed.**

- On MinIO, `GET /v1/tenants` ended at 1,966 of 2,300 tenants without a cursor.
- With 1,000 tenants `lab-N`, a token for `lab` listed nothing.
- 900 concurrent listings with that token made another tenant's queries time out, and took 1.3 GiB under a limit of 1.

**Cause.** The cursor became `start-after=tenants/acme/manifest`. MinIO then also walks `acme-…`, counts those keys towards `max-keys`, drops them,
and calls the short page the last. The manifest sweep paged the same way, and the shared listing of runs and blobs started at `runs/acme/`, so it could tell
waiting tenants that they had no objects to erase. A token's names were used as prefixes, of which one page was read, and `lab-` sorts before `lab/`. Every listing read
all its manifests at the log's priority, 64 at a time, with no bound on listings.

**Fix.** No listing starts inside a directory. With 282 random names over `a-.0` on MinIO 2025-01-20 and pages of 1, 5 and 50 keys, starting after
`NAME/manifest` gave 22, 22 and 14 wrong pages. Starting after `NAME0` or `NAME`, and continuation tokens, gave none. A page of tenants now uses the first and the
shared listing the second. Putting the store's token in the cursor was rejected: cursors are names today, and nodes of two releases must understand each other's.

A token with names reads exactly those manifests. All listings of a node share 64 reads at the priority of queries, and keep no manifest. Eight listings of one
selection of tenants run at once; another gets `overloaded` if it cannot start within 5 s.

**Tests.** `simulated/tenants/listings.rs`. Before the fix, the paging test listed 1 of 7 tenants, and the flood drew about 140,000 throttled requests.
The test of named tenants uses a new function, so only the tester's script showed that case failing. `no_prefix_is_answered_from_a_page_that_omits_its_keys` covers the shared listing.

**Cost.** Concurrent listings of many tenants share one budget, so each is slower.
