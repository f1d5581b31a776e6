# Categorical columns of an export changed their types

**Found** by a model tester of the clients, as leads that a model developer reproduced.

| Symptom | Cause | Fix |
|---|---|---|
| `load` of a partitioned export stored booleans and large integers as strings | pyarrow reads a partition key as categories of 32-bit integers, or else of strings | An exported column with categories that may have changed so is refused |
| The import stored a renamed, categorical JSON column as text | The check for renamed columns did not take a dictionary of strings for text | It does |

**Tests.** `test_load_refuses_a_partition_column_that_has_lost_its_type` and a new case of `test_renamed_column_of_objects_is_an_error_that_names_the_flag` failed before the fix.

**Cost.** Categories that really are all strings such as `true` or `1.5` need a cast to a plain column. At first one such category sufficed, which a model tester of the fix found:
`test_load_accepts_categories_of_which_only_some_resemble_numbers`.

**Two leads break no promise.** A copy of a JSON column beside the original is a new column of strings in pandas, and is stored as such, while the exported field keeps its values.
With `--generate-ids`, the manual defines the header as the first row of full width, which a title above a single column is. Nothing tells it from a column's name; the import prints the columns, and `--header-line` selects another row.
