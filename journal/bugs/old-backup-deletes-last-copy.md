# Build `4e462dd` deleted the last copy after a partial adoption

**Found by** a model tester of the backup fixes. After `backup --adopt` had failed for a tenant, a run of `4e462dd` without `--keep` deleted the generation with that tenant's only copy.

**Cause.** That build knows no generation that outlives the retention, and the record looked like any other.

**Fix.** While there is such a generation, `backup.json` has the field `retained_ranges`. `4e462dd` refuses unknown fields.

**Cost.** Until the generation is gone, that build can only restore the newest state of this backup.

**Test.** `record_with_a_last_copy_is_refused_by_earlier_releases` failed before the fix.
