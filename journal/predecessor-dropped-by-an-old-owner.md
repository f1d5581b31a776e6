# An owner of protocol version 2 drops a separated predecessor (open)

**Found by** a model tester. Before write version 3, a reused name's own `admin` purges it or shortens its retention. If a node of `f51facf` owns the tenant
then or later, the earlier tenant's history is erased.

**Cause.** That build knows one history for each name. It applies a purge to all of it, and deletes every object under the name that this history does not need.

**No fix is possible** for a request that the old build executes. For one that an upgraded node has executed, these options were examined, and none was built:

| Option | Why not |
|---|---|
| Recover the list from [its copy](predecessors-of-a-damaged-manifest.md) | It would pass the test, but a real old owner deletes the objects within 3 minutes |
| Keep the earlier tenant in the history, and cut out the purged part | The old build reports the gap as corruption, and drops the history at a retention of 0 |
| Copy its objects to a prefix that the old build does not collect | An old owner's takeover and its purge for an operator both leave a manifest without the predecessor, so the copy would outlive a purge of the name |
| Store a state version that the old build refuses | The tenant is unavailable on old nodes, and after a rollback |
| Refuse these requests until write version 3 | Purges, deletions and retention changes that released versions accept would fail throughout an upgrade, also if no old node ever owns the tenant |

**Test.** `predecessor_survives_a_tenants_purge_and_an_owner_of_version_2` is an expected failure.
