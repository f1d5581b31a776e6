# `--column-type` was ignored for a CSV key column or declared field

**Found** by a model tester of the clients. `--generate-ids --column-type id=skip` stored 2 of 4 rows, and `notes=skip` stored a declared text field, with status 0.

**Cause.** The first known type of a column won, and those of the flag came last.

**Fix.** They come first.

**Test.** `test_column_type_applies_to_key_columns_and_declared_fields` failed before the fix.

**Cost.** None.
