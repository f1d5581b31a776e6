# Lines of an export without its header overwrote their rows

**Found** by a model tester of the clients. After `grep` of an export and an import, the row had the fields `op` and `fields` in place of its own, with status 0.

**Cause.** Only line 1 identified an export.

**Fix.** A flat record with only the keys of an `upsert` or `upsert_edge` is invalid. Running it as an operation was rejected: without the schema, its vectors could be stored as text.

**Test.** `test_line_of_an_export_without_its_header_is_refused` failed before the fix.

**Cost.** Data of exactly that shape needs one more key to be imported.
