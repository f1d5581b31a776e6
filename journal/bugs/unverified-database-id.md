# `verify` did not check `cluster/id`

**Found by** a model tester of the core, who removed that object. `verify` exited 0, since it read the id only to detect an incomplete restore.

**Fix.** It reports a wrong checksum, and a missing id if the member list has members at write version 3 or later. Another tool's copy of a stopped database needs none.

**Cost.** Two GETs.

**Test.** `verify_reports_a_lost_or_damaged_database_id` failed before the fix.
