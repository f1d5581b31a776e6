# A backup still erased a tenant that was being restored

**Found by** a model tester of the fixes of restores, on real processes. In each case the backup exited 0 and lost its copy.

| Trigger | Cause | Fix |
|---|---|---|
| A client creates the name during the restore | The guard knew only certain tombstones | It refuses every state but the restored one, until the backup has copied that |
| `--adopt` | It skipped the guard with the check of positions | The guard always applies |
| The restore ends after the backup has read the tombstone | Its entry was gone when the guard ran | The guard reads the manifest again, and the tenant is retried |

**Cost.** Up to two more GETs for each deleted or recreated tenant. Creating and deleting the name no longer abandons a restore; deleting `cluster/restores` does.

**Tests.** `backup_keeps_a_tenant_that_a_client_creates_during_its_restore`, `adoption_keeps_a_tenant_whose_restore_is_incomplete` and
`backup_copies_a_tenant_whose_restore_ends_after_its_tombstone_was_read` failed before the fix.
