# A deleted database's last segment damaged a name of the next one

**Found by** a model tester of the fixes of the log and of backups, on real processes. A prefix was emptied under a node, which then stored one more segment. In the next database there, creating that segment's tenant returned `corruption`.

**Cause.** A new database accepted leftovers under `streams/`. That was harmless for a distant slot until the search for a stream's end began to list keys.
The collector then found a batch without a manifest, and marked the manifest as lost.

**Fix.** A node and a restore refuse such a prefix. Existing databases may have the segment already, so a batch proves a tenant only if its stream has a trim or
its first segment, or if the manifest of one of its tenants refers to it. The two checks that only decide on a deletion mark nothing.

**Cost.** One more LIST when a database is created. An existing leftover stays until its name is created, like any stream with a tenant whose manifest is missing, and its collector logs a warning.
If a tenant loses both its manifest and the start of its stream, only its runs and blobs reveal it.

**Tests.** `last_segment_of_a_deleted_database_damages_no_name` and `last_segment_of_a_deleted_database_counts_as_a_leftover` failed before the fix.
The tester's scenario now ends with the node's refusal, so an adapted copy lets build `4e462dd` create the second database. It passes in both layouts.
