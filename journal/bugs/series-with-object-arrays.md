# A `Series` with sets or object arrays no longer loaded

**Found by** a model tester of the clients. A record with a set, or with NaN in a NumPy array of objects, raised `LoadError`. `4e462dd` stored lists.

**Cause.** A `Series` no longer passes through Arrow, and the new conversion entered only lists, tuples and float arrays.

**Fix.** It also enters sets and object arrays. **Test.** `test_object_arrays_and_sets_of_a_series_are_stored_as_lists`. **Cost.** None.
