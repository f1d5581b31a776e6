# `load` decoded a JSON column twice

**Found** by a model tester of the clients' fixes. After `frame[c].map(json.loads)` on an export, `load` stored the string "3.10" as the number 3.1.

**Cause.** `DataFrame.attrs` survives the edit and still marks the column as JSON text.

**Fix.** Before the first row, `load` refuses such a column if it has both strings and other values. The error names both remedies.

**Still open.** A decoded column that has only strings, all valid JSON, looks the same as one that was not decoded.

**Test.** `test_json_column_with_strings_and_decoded_values_is_refused` failed before the fix. `test_decoded_json_column_with_only_strings_is_not_decoded_again` is an expected failure.

**Cost.** One more pass over each JSON column. A program that decodes such columns must stop, or clear `attrs`.
