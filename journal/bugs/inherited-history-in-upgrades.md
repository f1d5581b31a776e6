# An upgrade from `f51facf` lost the histories of a reused name

`f51facf` continues a deleted tenant's history in the next tenant of its name. Later builds separate that part as a predecessor,
in a trailer of the checkpoint state that `f51facf` ignores and drops.

| Found by | How it showed | Cause |
|---|---|---|
| A model reviewer of the design | A tenant that was only queried after the upgrade lost a history page, and after a crash its whole history | The open separated the history only in memory. The orphan collection used that value, and deleted a page that the manifest still named. The next open took `NotFound` as a reason to drop the history |
| A model tester who followed up leads | In a mixed cluster, the earlier tenant could not be copied once an old node had owned the name | A new owner had moved it to the trailer |

**Fix.** An open reads and changes nothing, so the history in memory is always that of the stored manifest. Reads hide what
precedes the last recreation, and report `corruption` if they cannot find it. The separation is an ordinary manifest write. It
waits for write version 3, and after an error it is tried again every 15 s while checkpoints go on.

Below write version 3, a creation continues the history as `f51facf` does, so a name that is reused *during* the upgrade is safe too.
Such a state puts its trailer behind an empty one: `4e462dd` would take a trailer as proof of a separation, and expose the earlier
tenant. The same mistake stood in the purge of a tombstone, where a tenant's own `admin` erased an inherited part.

**What cannot be fixed.** A tenant's own purge, or a shorter retention, must spare the earlier tenant, and the format of `f51facf`
cannot express the result. A new owner separates first, so the earlier tenant survives unless an old node owns the name
afterwards. Refusing such calls would gain nothing, since an old owner executes them and erases the earlier tenant by design.

**Tests**, in `history/inherited.rs`. These failed before the fix:
`orphan_collection_keeps_the_pages_of_a_tenant_that_is_only_queried`,
`missing_page_of_an_inherited_history_is_corruption_until_it_is_put_back` and
`predecessor_survives_an_owner_of_version_2_until_its_deadline`. A first version of the first one passed without the fix, because a
root became due and was published before its crash. It now verifies the stored manifest every 10 s.

**Cost.** One manifest write for each tenant of `f51facf` that was ever deleted. Below write version 3, a recreated tenant starts with
at least its predecessor's retention, and the first history read of each epoch reads the index of roots.
