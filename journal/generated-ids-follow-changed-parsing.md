# Open: a repeated import adds rows if this release parses the file differently

**Found** by a model tester of the client fixes. After an import by the release of format 3, `--generate-ids` added rows for a cell `[555 1234, 555 9876]`, concatenated CSV files with byte-order marks, and `--text body --column-type body=json`.

**Cause.** Both the id and the legacy id hash the newly parsed values.

**Not attempted**, for lack of time: keep the released literal parser, header detection and type precedence for the legacy id, with a type inference of their own.

**Test.** `test_generated_ids_survive_a_change_of_parsing` is an expected failure.
