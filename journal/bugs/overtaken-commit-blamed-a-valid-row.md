# The error of an overtaken commit named a valid row

**Found** by a model tester of the storage fixes. It is a regression of [admitting starved commits](late-commit-of-overtaken-load.md). For the rows `a`, `valid` and `invalid`, the error named `operations[1]`.

**Cause.** The commit was evaluated again without its superseded row, so the index of its abort referred to the shorter list.

**Fix.** An abort writes nothing, so it is appended as it was first evaluated.

**Test.** `test_error_of_an_overtaken_load_names_its_invalid_row` failed before the fix.

**Cost.** None.
