# One inch mark made an import keep the quotes of all cells

**Found** by a model tester who had not written the code. In a file with vertical bars, `5" disk` beside `"k1"` gave the id `"k1"` with its quotes, and exit status 0.

**Cause.** One misplaced quote ruled out RFC 4180, and a cell that did not need its quotes was no evidence for it.

**Fix.** Any cell that is enclosed in quotes makes such a file ambiguous. In the same pass, a comma-separated file with `\N` and only valid escapes, which kept its escapes, became ambiguous too. So did `[INFO]` beside `[]`, and a quoted `"NULL"` key in a file that quotes every cell.

**Tests.** `test_misplaced_quote_does_not_make_enclosing_quotes_text`, `test_escapes_beside_a_null_marker_need_a_quoting_with_commas`, `test_quotes_mark_no_key_as_text_if_every_cell_has_them` and a case of `test_ambiguous_array_or_object_needs_a_column_type` failed before the fix.

**Cost.** A plain TSV file with a cell such as `"Whole"` needs `--quoting none`. Two cases of `quotes_and_backslashes_are_text_in_a_plain_tsv_file` required the old guess, and were replaced by two that require the refusal, and the exact text with the flag.
