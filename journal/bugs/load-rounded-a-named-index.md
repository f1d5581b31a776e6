# `load` rounded the integers of a named index that had a missing value

**Found** by a model tester who had not written the code. 2⁶⁰ + 1 was stored as a float.

**Cause.** `DataFrame.reset_index` converts such an index to float64.

**Fix.** `load` reads each named level by itself, and keeps its integers as objects.

**Test.** `test_integers_of_a_named_index_are_exact_beside_a_missing_value` failed before the fix.
