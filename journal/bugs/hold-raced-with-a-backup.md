# A backup that overlapped step 1 deleted the held copy

**Found by** a model tester of backups, by reading. Two simulated tests reproduced it: the restore advised the purge, and its copy was gone.

**Cause.** The restore read the manifest before it stored the hold, and a run read the holds before it replaced the manifest. Each could miss the other.

**Fix.** Both now write first and read second. The restore reads the manifest again after its hold, and advises no purge if that has changed. That alone was the first plan, but
a run's write can land after any read, even after the run was killed. So a run saves every manifest that it replaces as `replaced-<position>`, and reads the holds only afterwards.
Saving it as `held-<position>` at once was rejected: a late copy of that PUT would leave a manifest without objects, which `verify` would report.

**Cost.** One PUT for each changed tenant, and a GET and a DELETE if it had no other unused object.

**Tests.** `copy_is_held_although_the_write_that_replaces_it_is_in_flight` and `restore_advises_no_purge_if_its_copy_was_replaced_before_the_hold` failed before the fix.
