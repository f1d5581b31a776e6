# A failed node had no zone in the status

**Found by** a model tester who had not written the code, in a browser and in `lantern status`.

**Cause.** Only members had a zone. The records of failures and stops lacked it.

**Fix.** Both records have it as a tagged field, and so do `evicted_nodes` and `stopped_nodes`. `cluster/failures` is positional, so the zones follow its events, where 0.4.0 ignores them.

**Tests.** `former_members_keep_their_zones_after_all_witnesses_have_restarted` and `test_failure_beside_a_slow_clock_is_the_verdict_and_keeps_its_zone`.
