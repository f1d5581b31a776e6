# A resumed import missed the overwrites of another resumed import

**Found** by a model tester of the clients. Two imports with 1,000 common ids were killed together, and resumed in turn. The second exited with 0, but those rows had the first's values.

**Cause.** A resumed import marked the other interrupted ones as superseded only if it was marked itself. Neither was, since the first was still running when the second began.

**Fix.** Every import marks them. The mark [refuses only an import with an overwritten record](unrelated-import-blocks-resumption.md), so imports of distinct ids still resume.

**Test.** `test_resumed_import_supersedes_one_that_was_interrupted_with_it` failed before the fix, and the tester's script passes.

**Cost.** The second of such imports also needs `--restart` if another client has changed one of its committed records. Runs that overlap in time still have no order.
