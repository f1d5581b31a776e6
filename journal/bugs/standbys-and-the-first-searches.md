# Standbys do not shorten the first searches of small tenants

**Open.** `standbys_shorten_the_first_searches_after_a_takeover` requires a gain of 500 ms for 12 tenants of 1.5 MB, at 40 reads a second. A model reviewer restored it.

**Cause.** A trace shows that the takeovers take 3.6 to 4.2 s of the 4.5 s, with or without standbys: the three successors compete for the read limit with their fencing and
tail reads. The index of such a tenant is one GET, so standbys save 12 GETs, or 300 ms. That is less than the backoffs after 503 responses vary. With standbys, the successors also start
to warm the payload at once, which competes with the searches.

**Failed attempt.** Standbys that cache the payload too, so that the searches need no GET. The first failing crash time of each of the seeds 1 to 6:

| Standbys cache | With standbys, s | Without, s |
|---|---|---|
| The index | 4.5 to 6.3 | 4.5 to 4.7 |
| The index and the payload | 4.1 to 4.6 | 4.5 to 4.7 |

That gains 70 to 490 ms, passes on no seed, and would multiply the standbys' downloads by five. What is left to try is a takeover with fewer reads.
