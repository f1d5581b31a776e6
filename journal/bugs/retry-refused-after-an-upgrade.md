# The retry of a commit that 0.3.0 had applied got `invalid_request`

**Found by** a model tester of upgrades, with the filter `{"$id": {"$in": ["r1", 2]}}`, which 0.4.0 no longer accepts. The client was told `refused` for a commit that had taken effect.

**Cause.** The owner validated a commit before it looked up its request id. Any rule that a release adds had this effect.

**Fix.** If a commit parses but is invalid, the owner looks up its id. If that has a record with the same content, the commit gets that outcome. Otherwise it gets the validation error, as before.

**Tests.** `retry_gets_its_first_outcome_although_it_is_no_longer_valid`, and with the earlier release's program `test_retry_of_a_commit_that_is_no_longer_valid_gets_its_outcome`.

**Limit.** A body that no longer parses has no fingerprint, so it gets [an unknown outcome](unparsable-retry-was-refused.md), which `resolve` settles. So new rules for commits belong in `validate`, and not in the parser.
