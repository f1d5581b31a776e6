# A request for an unused name fails while LIST does

A model tester of the log fixes made only LIST fail. `GET` of an absent tenant gave 503 for the whole 34 s, where `4e462dd` gave 404.

Since the [fix for lost manifests](lost-manifests.md), a listing tells an unused name from a damaged tenant. Runs have random keys, so no GET can tell a bucket that has lost a manifest of a released build from
one that never had that name, and a 404 would be wrong in the first. A record for each name would help only databases that have had it from their start, and was not built. Expected failure: `unused_name_is_not_found_while_listings_never_end`.
