# A repeated import is compared with the tenant's ids, and computes no old ones

**Problem.** Releases up to 0.2.0 hashed a record's converted values, under column types that nothing recorded. To find those rows again, import ran two more type inferences, kept an old literal parser,
hashed up to 257 readings of a record and looked ids up for each batch. Seven entries in `bugs/` patched that, and a narrowed type still stored a file twice.
An edited or renamed file was stored twice in every release, because an id contains the file's name and the line.

| Option | Verdict |
|---|---|
| Delete the old ids, and only document it | Rejected. Each repeated import of 0.2.0 would duplicate every row with status 0 |
| Compare stored rows with records by their content | Rejected. It needs a comparison that ignores types, which is the same guess again, and it refuses equal records of other files |
| Give new ids another form | Rejected. The ids of 0.3.0 and 0.4 would become old ids too |
| **Refuse if the import adds an id, and the tenant has a generated id that the input lacks** | Chosen |

The rule needs no knowledge of any release. It also covers edits, renamed files and a changed quoting, so the stricter quoting rule of `--generate-ids` is gone.

**Cost.** A second, unrelated file needs `--append`, because a row does not name its file. So does a tenant whose own ids are 32 hexadecimal digits. With that flag, nothing is checked.
Without it, an import into a tenant with rows parses its input once more, holds each generated id in memory, and scans the tenant's ids. That time was not measured. The query for each batch is gone.

**Edge probes** are deleted too. Under a `queries_per_second` of 0, they tested edges with commits that always abort. An interrupted import of edges now needs `--restart` there if anyone else has committed, as in 0.4.0.

**Tests.** `tests/test_generated_ids.py`. Its tests that required a row of 0.2.0 to keep its id now require that it is not stored twice.
