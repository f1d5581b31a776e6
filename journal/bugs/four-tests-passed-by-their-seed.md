# Four tests passed only with their frozen seed

**Found by** a model developer, whose [change of a creation's timing](losses-called-undetectable.md) made them fail. No test and no seed was changed.

| Test | Failing seeds on 0.4.0 | Cause | Fix |
|---|---|---|---|
| `concurrent_commits_stay_within_the_memtable_limit_and_a_quiet_tenant_is_admitted` | 2 of 20 | A large commit waited for memtable space only if its tenant already held some. A tenant with an empty memtable was refused at once, 20 times in a row, while the waiting ones took all space that was freed | The size of the record counts too |
| `tenants_are_listed_while_the_store_never_returns_a_manifest` | 2 of 100 | The check for an unreadable object ran once, and two throttled reads of the adjacent key among 12 ended it | It allows three of 16, and a listing repeats it every 8 s |
| `index_of_three_caches_is_searched_without_the_bucket` | 2 of 12 | A node warmed an extent, lost that role a moment later and regained it after 4 s. The delay of 30 s between two downloads of an extent still applied, so its cache stayed cold | That delay ends when no role needs the object |
| `drain_under_steady_writes_on_a_slow_link_moves_the_tenant` | 1 of 51 | The cluster declared the draining node failed while its own uploads filled its link | This is a false failure of the failure detector, and belongs to its redesign |

**Cost.** A large commit to an idle tenant can wait up to 4 s on a node that is short of memtable space, where it was refused. Under an overload, the check for an unreadable object makes up to four more reads.

A fifth test, `run_that_no_holder_can_read_fails_the_query_and_gives_no_partial_result`, was wrong itself. It damaged the first of the randomly named runs, which may be in no shard. And the owner could cache that run while the holders restarted, so that it rightly searched
the run alone. The test now takes a run of another holder from the plan, and keeps it out of the bucket during the restarts.
