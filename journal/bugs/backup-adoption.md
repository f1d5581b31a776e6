# An adopted backup mixed two databases, and a lost object stayed lost

**Found by** two model testers, of the operator's tools and of open leads, on real processes.

| Trigger | Result, with exit status 0 | Cause |
|---|---|---|
| `--adopt` | A restore serves the other database's tenants too | A run visited only the source's names |
| `--adopt` is killed or has `--tenant`, and an ordinary backup follows | A tenant at the same position in both keeps the other database's rows | The new id was stored before any tenant was copied |
| A run is missing from the backup | Every later backup succeeds, and the restore fails | The old manifest counted as proof that its objects exist |

**Fix.** An adoption stores the old state as a generation, and marks the id as pending. Until every tenant has been replaced, a restore reads
that generation, and each run of the new source writes all tenants again. Names that the source lacks get tombstones. `--adopt --tenant`
is refused for another database, since it can only give a mixture. A run checks the backup's id before it writes tenants, so one that an
adoption overlaps adds none. An ordinary run fails for a tenant that only the backup has, which also reveals mixtures that earlier builds left.
Objects that the backup's listing lacks are looked up, and copied or built again.

Refusing restores during an adoption would have been less code, but the loss of the source at that moment would leave nothing to restore.
The pending state is in the id because released builds reject a new field; they refuse the backup only while it is pending.

**Cost.** Seven more GETs for a run, and one for each unlisted object. An adoption holds both databases until it ends, and without `--keep`
it ends with a second run that deletes the old one. One damaged tenant of the new source kept the backup at the old database, until [a later fix](adoption-with-damaged-tenant.md).
A released build's `restore` still reads the mixture while an adoption is pending.

**Tests.** All in `history/backups/adoption.rs` of the simulated node tests failed before the fix.
