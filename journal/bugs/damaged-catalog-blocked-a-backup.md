# A damaged or lost catalog made a backup unusable

**Found by** a model tester of the operator's tools. After one flipped bit in the object `backup`, every restore and backup failed, also after the documented deletion of that object.

**Cause.** One invalid line was an error, and only the catalog marked a prefix as a backup.

**Fix.** An invalid line is skipped like a truncated one, since the listing completes the catalog. `backup.json` marks a backup too. The next run rewrites the catalog, and
`verify` reports it until then. The check of a backup without an id now also lists its tenants, so a damaged catalog cannot make it look empty.

**Cost.** One listing for a backup without an id.

**Test.** `damaged_or_lost_catalog_stops_no_restore_and_is_rewritten`.
