# A purged run stayed in the bucket beside its request run

**Found by** a model tester who had not written the code. A tenant with a retention had 10,000 small commits, and two of its three users were erased in turn with `compact` and `purge`.
The reply listed no holder, and 961 s later a run still had all 3,334 rows of the second user.

**Cause.** A merge with many request ids writes the runs `K` and `K.requests`. The collections compared names, and both runs have the name `K`. Once a later merge had replaced `K` alone,
the history's root still had that name through `K.requests`. The daily sweep compared the same names, and skipped every tenant with a history.

**Fix.** All collections ask `reachability.rs`, which compares exact keys; see [the decision](../exact-collection.md). The daily sweep now checks every tenant, so it also finds the runs that earlier releases have left.
A second fault of the same kind was found by reading: a live `K` counted as a running build, which protected an unneeded `K.requests`.

**Tests.** `purged_run_is_deleted_beside_its_request_run_also_if_an_earlier_release_left_it`. `run_that_only_a_root_needs_stays_beside_its_request_run_also_while_that_root_is_damaged` checks the opposite error.
The tester's script now sees the rows leave after 157 s.

**Cost.** While both runs of a merge exist, a collection reads each root that has one of them. The daily sweep reads the index pages of each history that has objects besides those of the present snapshot.
