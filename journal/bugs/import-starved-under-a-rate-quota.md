# One import failed under a rate quota

**Found** by a model tester of the clients. With `commits_per_second` 1 or 3 and default flags, an import ended after about 25 s with 40% of its rows. So did `--generate-ids` under `queries_per_second` 1.

**Cause.** The import's own requests competed for the quota, and each new one took the slot of those that were waiting. A quota refusal was not repeated, since a quota of 0 admits
nothing, and neither was any refusal of the lookup of legacy ids.

**Fix.** One rule for commits, lookups and aborts: an overloaded call is repeated until no call of the import has succeeded for 30 timeouts. Before it repeats a quota refusal, the import
reads the settings, and stops if that quota is 0. A fixed number of repetitions was rejected, since newer commits can overtake one for the whole import.

**Tests.** `test_import_waits_for_a_rate_quota` failed before the fix; `test_import_fails_with_a_rate_quota_of_zero`.

**Cost.** One request for the settings after each timeout under a quota.

**The same in `load`.** Two of three Python loads failed under a quota of 1. Both SDKs now treat a quota refusal like a timeout: they halve the concurrency, wait for the other commits,
and send it again, up to 30 times. They recognise a quota of 0 by the message. Tests: `test_load_waits_only_for_a_rate_quota_above_zero`, and "a load waits for a rate quota of 1".
