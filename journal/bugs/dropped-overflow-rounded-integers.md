# Selecting columns of an export rounded its unsigned integers

**Found** by a model tester of the clients. After `frame[["id", "checksum"]]`, the import and `load` succeeded with 100 of 100 unsigned 64-bit values rounded.

**Cause.** A field with an integer from 2⁶³ on, or with integers beside floats, is exported as floats, and only `_overflow` has the exact values. Nothing required that column.

**Fix.** The export lists the columns in which it has rounded an integer. Without `_overflow`, their cells from 2⁵³ on are errors. An export of `4e462dd` has no list.
Applying the rule to all its columns refused true floats such as 5.97e24, and was undone, so [that case stays open](export-integers-cast-back.md).

**Test.** `test_integer_that_only_the_dropped_overflow_column_held_is_an_error` failed before the fix, and the tester's script passes.

**Cost.** True floats of that size in such a column need `_overflow` or `--column-type`.
