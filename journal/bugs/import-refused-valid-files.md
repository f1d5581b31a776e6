# The import refused a pandas TSV file and an audit record

**Found** by a model tester of the client fixes. A TSV file with `\n` in a JSON cell needed `--quoting`, and a record with `"op": "upsert"` and a list in `fields` counted as a line of an export.

**Cause.** Two new checks for ambiguous input were too broad.

**Fix.** Enclosing quotes are not ambiguous if a cell doubles one and no cell is `\N`, so such a file is read as in the last release. A record whose `fields` is not an object is no operation.

**Tests.** `test_tsv_with_doubled_quotes_and_escapes_needs_no_quoting` and `test_record_whose_fields_are_not_an_object_is_not_an_operation` failed before the fix.

**Cost.** One more scan of each enclosed cell of a TSV file.
