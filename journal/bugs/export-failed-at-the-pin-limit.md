# An export with `admin` failed if 32 positions were pinned

**Found** by a model tester of the clients. The same export with only `read` would have run.

**Cause.** The export went on without a pin only after `forbidden`.

**Fix.** It also does so after `limit_exceeded`.

**Test.** `test_export_runs_at_the_limit_of_pinned_positions` failed before the fix.

**Cost.** Without a retention, a takeover ends such an export, with an error.
