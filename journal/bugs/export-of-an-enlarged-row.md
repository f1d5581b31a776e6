# The import refused an exported row that indexing took past 1 MiB

**Found** by a model tester of the clients. A row just below the limit had a list of small integers, which was then declared a vector. Its export was complete, but the import refused that record.

**Cause.** A component takes 4 bytes in a vector, and took 2 as JSON. Indexing could exceed the row limit; a commit could not.

**Fix.** The node and the import count a component as 2 bytes, its shortest JSON, so indexing never increases the size that is limited. Usage and quotas still count 4.

**Tests.** `test_export_with_a_row_that_indexing_has_enlarged_is_imported` failed before the fix. `row_that_an_activation_took_past_the_limit_accepts_patches_that_add_nothing` required a refusal under the old count.
Its row is now the largest possible one, and it requires that the last byte is accepted and the next is refused.

**Cost.** A row with 64 of the largest vectors can take 2 MiB, as it already could after indexing. During an upgrade, an old owner applies the old count.
