# A repeated import added rows if this release parses the file differently

**Found** by a model tester of the client fixes. After an import by the release of format 3, `--generate-ids` added rows for a cell `[555 1234, 555 9876]`, concatenated CSV files with byte-order marks, and `--text body --column-type body=json`.

**Cause.** Both the id and the [legacy id](generated-ids-after-upgrade.md) hashed the newly parsed values.

**Fix.** The legacy id of a CSV record has a type inference of its own, with the release's three rules: a list may mix commas and spaces, a repeated header with
a byte-order mark counts as a record, and the schema precedes `--column-type`. The stored fields follow today's rules. A row that the release made of such a header stays.

**Test.** `test_generated_ids_survive_a_change_of_parsing` failed before the fix.

**Cost.** With `--generate-ids`, a third inference in the first pass, and a third conversion of the rows if its types differ or one is `python`.
