# `verify` did not check `cluster/restores`

A model tester of the restore fixes truncated that object. `backup` then failed for a deleted tenant, with an error that names the repair, but `verify` exited 0.

The object is new, and was not added to the checks of `verify`. It now decodes the object, which costs one GET. Test: `verify_reports_a_damaged_record_of_pending_restores`.
