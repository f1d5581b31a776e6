# A partial adoption kept a third database's tenant

**Found by** a model tester of the operator's tools. A mistaken `backup --adopt` was interrupted. The right database adopted the backup again, and one tenant failed.
A restore then mixed the two databases, and the next run removed that tenant's last copy.

**Cause.** A manifest that differed from the replaced generation counted as a copy of the present source.

**Fix.** Before a run takes over another database's unfinished adoption, it replaces those manifests by empty tombstones.

**Cost.** In that case, a read of all manifests and a PUT for each such tenant.

**Test.** `partial_adoption_keeps_no_tenant_of_an_abandoned_adoption`.
