# An owner of protocol version 2 drops a separated predecessor (partly open)

**Found by** a model tester. Before write version 3, a reused name's own `admin` purges it or shortens its retention. If a node of `f51facf` owns the tenant
then or later, the earlier tenant's history is erased.

**Cause.** That build knows one history for each name. It applies a purge to all of it, and deletes every object under the name that this history does not need.

**Fix.** Before write version 3, an inherited history is separated only once it has expired. The requests that need an earlier separation are refused with `unavailable`.
An upgraded node makes the same check before it forwards one to an old node. These options were rejected:

| Option | Why not |
|---|---|
| Recover the list from [its copy](predecessors-of-a-damaged-manifest.md) | It would pass the test, but a real old owner deletes the objects within 3 minutes |
| Keep the earlier tenant in the history, and cut out the purged part | The old build reports the gap as corruption, and drops the history at a retention of 0 |
| Copy its objects to a prefix that the old build does not collect | An old owner's takeover and its purge for an operator both leave a manifest without the predecessor, so the copy would outlive a purge of the name |
| Store a state version that the old build refuses | The tenant is unavailable on old nodes, and after a rollback |

**Tests.** `predecessor_survives_a_tenants_purge_and_an_owner_of_version_2` was an expected failure, and now expects the refusal. `purge_at_write_version_2_is_accepted_once_the_earlier_tenant_has_expired` is new.

**Changed tests.** `only_an_operators_purge_erases_a_predecessor_at_write_version_2` and `purge_from_a_node_of_version_2_is_refused_only_for_a_reused_name` required these requests to succeed.
They now require the refusal, and keep their assertions about the data.

**`null`.** A model tester of this fix erased the earlier tenant with `retention_seconds: null`. The forwarder checked its own `--retention`, and the old owner applied a shorter one. It now counts as 0:
`default_retention_of_a_reused_name_is_not_forwarded_to_an_owner_of_version_2`.

**Cost.** These requests fail throughout an upgrade from `f51facf`, also if no old node ever owns the tenant. An operator's purge works.
Forwarding a purge or a retention to an old node reads the manifest once more.

**Open.** No fix is possible for a request that only earlier releases handle, since no code of this one runs before the objects are deleted.
Expected failure: `predecessor_that_an_earlier_release_separated_survives_an_owner_of_version_2`. A first version sent an operator's purge; a model reviewer noted that no fix could pass that.
