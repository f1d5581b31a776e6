# A request for an unused name fails while LIST does

A model tester of the log fixes made only LIST fail. `GET` of an absent tenant gave 503 for the whole 34 s, where `4e462dd` gave 404.

Since the [fix for lost manifests](lost-manifests.md), a listing tells an unused name from a damaged tenant. Answering 404 without one would bring that wrong answer back,
so no fix was attempted. Expected failure: `unused_name_is_not_found_while_listings_never_end`.
