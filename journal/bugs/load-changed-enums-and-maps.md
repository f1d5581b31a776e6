# `load` changed string enums and maps

**Found** by a model tester of the clients. A key of `class Label(str, Enum)` was stored as `Label.CITES`, and a map in a pandas frame as a list of pairs.

**Cause.** `load` called `str` on the key, and took pandas' form of a map.

**Fix.** It stores an enum's value, and a map as an object. The tester also saw a float32 0.7 stored as 0.699999988079071, where the import stores 0.7. That is its exact value, and stays.

**Test.** `test_enum_in_a_key_is_stored_as_its_value` and `test_map_is_stored_as_an_object` failed before the fix.

**Cost.** None.
