# A CSV record was taken for the header

**Found by** a model tester of the clients.

**Symptom.** `import --generate-ids` of 1,000 records, one with the state `ID`, exited with 0 and stored 3 rows.

**Cause.** The header was the first row with a cell `id`, and all rows above it were skipped. The guard against a value `id` looked only at the previous row, and
needed it to be adjacent and to have no empty last cell. The same mistake had other forms: the cell `en|id` under the delimiter `|`, a header with an unnamed last
column taken for a title, and a record skipped as a repeated header because its concatenated cells, or its only cell, equalled the header's.

**Fix.** A row is a record if it continues a table or the rows below do not have its width. Otherwise a row above it is skipped only if it cannot be the header
under any delimiter. In doubt, the import fails and names both lines and the new flag `--header-line`.

The first version failed whenever a wide row stood above, unless that was adjacent and full. Variants of a sample showed that this rejected files with an empty row
or a trailing separator, so two full rows of three or more cells now count as a table.

**Test.** `a_record_is_never_taken_for_the_header`, which failed before.

**Cost.** Some files need the flag: notes of two cells above a table of two columns, and with `--generate-ids` a title directly above the header.
