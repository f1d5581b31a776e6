# `verify` does not check `cluster/id`

A model tester of the core removed that object, and `verify` exited 0. It checks the id only for an incomplete restore.

No fix was attempted. A damaged id fails its checksum. A missing one is legal before write version 3, and in another tool's copy of a stopped
database, so it should count only if the member list has members. Expected failure: `verify_reports_a_lost_or_damaged_database_id`.
