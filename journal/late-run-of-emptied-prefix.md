# A late run of an emptied prefix makes a name look damaged (open)

**Found by** a model tester of the core. A run's PUT was delayed while the prefix was emptied and a new database started there. Creating a tenant of that name got `corruption`, and `verify` exited 1.

**Cause.** Any object under `runs/<name>/` counts as evidence of a lost manifest, and a run does not name its database.

**Not fixed.** That needs the database id in runs or their keys, a format change that also affects backups and restores. It was not tried, for lack of time.
Ignoring such a run would hide the real loss of a manifest.

**Test.** `late_run_of_an_emptied_prefix_leaves_its_name_usable` is an expected failure. It first passes without the late run.
