# A restore over a lost manifest lost the owner's later commits

A model tester of the fixes for lost manifests deleted an open tenant's manifest and ran `lantern restore --tenant` without a purge. It exited 0.
The owner then acknowledged 40 commits, and all were lost.

The restore took a name without a manifest for an unused one, so nothing fenced the owner. The earlier fix had covered nodes, `verify` and `backup`, but not this caller.

It now refuses a name that has other objects, as it does an existing tenant. The deletion that it asks for stops the owner. That costs two LISTs and a HEAD for each new name.
Test: `restore_refuses_a_tenant_whose_manifest_is_lost_until_it_is_purged`.
