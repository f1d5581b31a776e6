# A plain deletion discarded a retained history

**Found by** a model tester who followed up earlier leads. One segment GET had a flipped bit, and 5 s later, on an intact
bucket, a `DELETE` without `purge` returned 200. The restore then got `tenant_not_found`.

**Cause.** Both paths of a deletion took `corruption` as a reason to erase. `write_tombstone` treated a failed last checkpoint as a
purge. A tenant that failed to open was erased unopened, and that error was cached for 10 s.

**Fix.** Without `purge`, such a deletion is `refused` with `corruption`, and the message names `purge=true`. A tenant that cannot be
opened is deleted without `purge` only if its manifest is readable and has no history. The claim is a CAS on that very manifest.
A deletion opens the tenant again instead of using the cached error. A copy whose cleaning fails is no longer deleted with its
source's dead rows in the tombstone. All three SDKs have `purge`; the command line has no command that deletes a tenant.

Keeping the last manifest's history in the tombstone was rejected on paper: an undelete would then silently lack the commits of the tail.

**Tests.** `plain_deletion_fails_until_the_history_can_be_kept` failed before the fix. With
`purge_deletes_a_damaged_tenant_with_a_retention`, it covers a damaged run, blob and manifest.

**Cost.** A tenant with an unreadable manifest needs `purge` even if it had no retention. Each deletion of a damaged tenant makes one more attempt to open it.

## The evidence that each erasure needs

Every place in the tenant and node layers that drops a history or deletes a run was read.

| Place | Drops | Positive evidence |
|---|---|---|
| `write_tombstone` | The history | `purge`, or a retention of 0 in a confirmed record |
| `Ownership::erase_tenant` | The history and the tail | `purge`, or a decoded manifest without a history |
| `purge_tombstone`, `Checkpointer::purge_before` | The history; the predecessors | `purge`; a token with `admin` on all tenants |
| `handle_reminder`, `list_unexpired_predecessors` | A deleted tenant's history | Its stored deadline has passed. An undecodable state is an error |
| `History::remove_expired` | Old roots and archives | A later root that is older than the retention. After an error nothing is removed |
| `advance_history` | The history | A confirmed retention of 0, at the checkpoint or as a record without a timestamp before it |
| `encode_opened_state` | The history of a reused name | None: it acted on a read error. See `inherited-history-in-upgrades.md` |
| `Checkpoint::mark_published` | Replaced runs | A manifest write that is known to have won, and no root that may name them |
| `collect_orphans` | Listed objects | Every page of the stored manifest's histories was read, and none names them |
| `collect_deleted_tenant` | Listed objects up to the tombstone's epoch | The same, for a tombstone that this process has read or written |

A purge of a tenant whose *manifest* is unreadable also erases the name's earlier tenants, whoever sends it. Only that manifest
says which objects are theirs, and the purge must erase all others.
