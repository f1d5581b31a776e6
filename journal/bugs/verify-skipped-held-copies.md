# `verify` passed a backup with a damaged held copy

**Found by** a model tester of the operator's tools. It exited 0, and after the purge `restore --position` failed.

**Cause.** It read only the newest manifests and the generations.

**Fix.** It lists and checks the held manifests too. A run deletes those before their objects, so neither a concurrent nor a killed run causes a false report.

**Cost.** One LIST for each tenant of a backup. A stale listing can omit a copy that has just been saved.

**Test.** `verify_reports_each_damaged_object_of_a_held_copy` failed before the fix.
