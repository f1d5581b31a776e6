# An export's schema overrode `--text` and `--vector`

**Found** by a model tester of the clients. `--text body:german --vector e:2:euclidean` gave `english` and `cosine`, with status 0.

**Cause.** The export's schema was merged last.

**Fix.** The flags are. One without a language or a metric takes the export's.

**Test.** `test_flags_override_the_schema_of_an_export` failed before the fix.

**Cost.** None.
