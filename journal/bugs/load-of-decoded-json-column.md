# `load` decoded a JSON column twice

**Found** by a model tester of the clients' fixes. After `frame[c].map(json.loads)` on an export, `load` stored the string "3.10" as the number 3.1. `lantern import` of that frame's Parquet file had the same mistake.

**Cause.** `DataFrame.attrs` survives the edit and still marks the column as JSON text.

**Fix.** Before the first row, `load` refuses such a column if it has both strings and other values. That first fix missed a column of only strings. So `load` and the import also refuse a column in which no string is an object, an array or a quoted string. The errors name the remedy.

Storing such a column without a refusal is impossible: a selection of rows with the number 3.1, not decoded, equals one with the string "3.1", decoded. Treating only spellings that no export writes, such as "3.10", as decoded would still change "3.1".

**Limit.** Decoded strings that are all valid JSON, and include an object, an array or a quoted string, equal an unedited export in every byte. They are read as one, as their metadata says.

**Tests.** `test_json_column_with_strings_and_decoded_values_is_refused`, `test_decoded_json_column_with_only_strings_is_not_decoded_again` and `test_decoded_json_column_with_only_strings_is_an_error_that_names_the_flag` failed before their fixes. As an expected failure, the second required that "3.10" be stored at once. It now requires the refusal, no stored row, and the exact value after the named remedy, also for "3.1" and "true".

**Cost.** One more pass over each JSON column; the import's ends at the first object, array or quoted string. An encoded column of only numbers and booleans is refused too, once it has lost Arrow's JSON type.
