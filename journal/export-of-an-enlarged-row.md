# Open: the import refuses an exported row that indexing took past 1 MiB

**Found** by a model tester of the clients. A row just below the limit had a list of small integers, which was then declared a vector. Its export was complete, but the import refused that record.

**Cause.** A component takes 4 bytes in a vector, and took 2 as JSON. Indexing may exceed the row limit; a commit may not.

**Not attempted.** The import cannot fix it, since the node refuses the row too. The limit would have to count a vector as at most the size of its shortest JSON, which raises the largest row of every tenant.
The error names the record, and `--skip-invalid` imports the others.

**Test.** `test_export_with_a_row_that_indexing_has_enlarged_is_imported` is an expected failure.
