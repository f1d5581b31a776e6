# Import changed values and exited with 0

**Found by** a model tester of the clients. `3.10` and multi-line TSV cells were known from [the design of the import](../import.md).

| Symptom | Cause | Fix |
|---|---|---|
| The INT96 date 9999-12-31 in a struct or list became 1816-03-29 | Only top-level columns were read in microseconds | Every leaf column is |
| A 30-digit integer in a JSON cell of CSV or Parquet was rounded | Only plain JSON Lines had the check | One check for all JSON text, also in edited exports |
| DuckDB's `{'arxiv': 2301.10000}` became 2301.1 | The key counted as evidence of a quantity | The values of a struct are checked by themselves |
| A renamed column of an export had rounded integers | The recorded type and `_overflow` go by the column's name | A float of 2⁵³ or more in a new column is an error if an exported column is missing |
| DuckDB's TSV kept its quotes, and a quoted cell whose lines were valid rows became several rows | Quoting that looked irregular was taken for text; DuckDB also quotes `#` | If both readings are valid, the error names `--quoting` |
| `3.10` became 3.1, `2024.1.5` a date, `192.168.100.200` an integer, `"3,10"` 3.1, and `[555 1234]` two numbers | The first type that fitted was taken | The error names `--column-type`, for all such columns at once |

Adding `#` to the characters that writers quote was rejected: it would remove the quotes of a plain file instead. Requiring a flag only for the spellings in the
report was rejected too, since `"101,205,309"` and `6.1.7601` are the same mistake.

**Tests.** `nested_int96_timestamps_do_not_overflow`, `an_integer_beyond_64_bits_in_an_edited_export_is_refused`, `test_rounded_integer_in_a_renamed_column_is_an_error`,
`test_integer_beyond_64_bits_in_an_edited_json_cell_is_an_error`, and new cases of `ambiguous_or_invalid_text_is_refused_until_the_named_flag_is_passed` and
`a_value_without_a_json_equivalent_needs_a_column_type`. All failed before.

**Cost.** Some ordinary files now need a flag: prices such as `19.90`, integers with group separators, decimal commas outside semicolon-separated files, dates
such as `1.2.2024`, NumPy's integer arrays, and plain TSV with a cell in quotes.
