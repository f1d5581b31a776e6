# Import stored numbers in arrays, and JSON columns, as text

**Found** by a model tester who had not written the code. Each case exited with 0.

| Input | Cause | Fix |
|---|---|---|
| One `{NaN,0.5}` or `[inf, 0.5]` in a CSV column turned all its numbers into strings | Only `string-array` parses any word | It is refused. With the flag, `number-array` reads NaN as null |
| `[<NA>, 0.5]` did the same | The parser lacked the markers of pandas | `<NA>` and `NaT` are null |
| `{"a": Infinity}` became a string | Unquoted strings of DuckDB's structs were allowed after any key | They need a key in single quotes, as DuckDB writes it |
| `[INFO]` in every cell became an array | The check for this ambiguity knew only GUIDs | It covers every array of one unquoted element |
| The JSON columns of fastparquet stayed text | They have only the older, converted type, which the reader ignores | The import marks them as JSON. Generated ids still hash their text |
| An empty string in a Hive partition of a plain Parquet table became a missing field | Only exports kept it | All Parquet files do |

**Tests.** `test_ambiguous_array_or_object_needs_a_column_type`, `test_missing_element_changes_no_other_element`, `test_json_columns_of_fastparquet_are_parsed` and `test_empty_string_in_a_partition_of_parquet_is_kept` fail on 0.4.0.

**Cost.** A column of DuckDB or PostgreSQL whose arrays all have one element needs `--column-type NAME=string-array`.
