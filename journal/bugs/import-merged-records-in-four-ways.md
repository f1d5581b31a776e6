# Import replaced or merged records in four further inputs

**Found by** a model tester who had not written the code, who saw each once. Each test below failed before the fix, and each input is now refused before anything is stored.

| Input | Cause | Fix | Test |
|---|---|---|---|
| A JSON edge list with ids, whose first record lacks the key `label` | Each record was checked alone, so the first had replaced a row before the second was refused | The leading records with an id, a source and a target are checked first | `test_edge_whose_label_key_is_absent_does_not_replace_a_row` |
| A misspelled `--id-key`, in a table with `source`, `target` and `label` | No record had an id, so all were edges | If edges have fields, `--id-key` needs a row | `test_misspelled_id_key_does_not_make_edges_of_rows` |
| The id `Null` or `NAN`, twice | Only the usual letter cases counted as missing values | Any letter case counts once it repeats | `test_repeated_missing_value_in_another_letter_case_merges_no_records` |
| A TSV file with the cell `""""`, and two unrelated quotes | One cell that needed its quotes decided the quoting | A cell of several lines is ambiguous if every line is a valid record | `test_escaped_quote_does_not_make_unrelated_quotes_merge_records` |

**Cost.** A JSON file whose records all have an id, a source and a target is parsed twice unless `--id-key` is given. So is a file of edges with `--id-key`, which must be `none` or absent if they have fields and no `--label`.
A JSON file that starts with other records is still checked one record at a time.
