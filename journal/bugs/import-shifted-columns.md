# A row with one separator too many was stored in the wrong fields

**Found** by a model tester who had not written the code. `2|Cats | Blog|bo|` below `id|title|owner|notes` gave the owner "Blog", with exit status 0.

**Cause.** Surplus cells were ignored if they were empty.

**Fix.** A row has exactly as many cells as the header. Tolerating a surplus that all rows share was rejected: titles that all end in ` | Blog`, beside an empty last column, give such a file.

**Tests.** `test_surplus_empty_cell_makes_a_row_invalid`, and `test_table_is_stored_exactly_or_refused` for `sqlite3`, fail on 0.4.0.

**Cost.** If each row ends with a separator, the header must too, or the import needs the `--column-type column_N=skip` that its error names.
