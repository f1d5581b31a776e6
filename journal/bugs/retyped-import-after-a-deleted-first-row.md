# A CSV file that 0.2.0 imported was duplicated if its first row was gone

**Problem.** A legacy id hashes a record under the column types of its time. The import refused a file whose types had changed, but looked only at the first record of each file.
It stored the records twice if that row was deleted, or had no cell in the changed column. Checking only that record was a simplification of [an earlier fix](legacy-id-in-a-grown-file.md), whose entry had already rejected sampling.

| Option | Result |
|---|---|
| All readings of all records | Up to 255 hashes for each record of any table with five numeric columns, in every later import. Not built |
| A larger sample | Any sample can have been deleted. Not built |
| Read the earlier types from the stored rows | A later import overwrites their fields and keeps their ids. Not built |
| **The unsettled cells of all records** | Chosen |

A cell is unsettled if its file, cut off at or after its line, gives the column another type than the whole input does. The first pass already infers each file's types, so it only records the line of each column's last change.
A file whose types are clear from its first record costs one more pass of the tokenizer, and no further lookup. One stored row is enough for a refusal, so the limit of 255 readings matters only if more than eight columns have changed.
Once the ids in question outnumber the tenant's rows, one scan of its ids replaces the lookups.

The four cases of `test_released_row_of_a_later_record_is_detected` failed before the fix.

**Limit.** A type can also become narrower, when records are edited or removed. Only the first record is checked for that. Generated ids contain the line and the text of a record, so such a file never had stable ids.
