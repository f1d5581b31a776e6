# TypeScript's `load` lost leading lines, and the fields of models

**Found** by a model tester of the clients. It succeeded with 199,707 of 200,000 rows from a generator over `readline`, and stored a record with getters and `toJSON` without fields.

**Cause.** It started the source only after its lookup, and `readline` discards earlier lines. It copied only own properties.

**Fix.** It requests the first row at once, and calls `toJSON`. Starting `edges` as early was rejected: a generator over edges that are collected while the rows are read would end empty.

**Test.** "a load keeps the leading lines of a readline interface" and "a load stores the result of a record's toJSON" failed before the fix.

**Cost.** Two more generator steps for each row of an asynchronous source, and one shallow copy of each row.
