# One quoted cell made the import misread a file of PostgreSQL's `COPY`

**Found** by a model tester of the clients. In a file without NULLs, `"Hello, world"` lost its quotes, and other cells kept `\n` undecoded, with status 0.

**Cause.** The quotes decided before the backslashes were considered.

**Fix.** If both readings are valid, the import asks for `--quoting`.

**Test.** `test_tsv_with_a_quoted_cell_and_escapes_needs_a_quoting` failed before the fix.

**Cost.** A quoted TSV file whose backslashes could all be escapes needs the flag.
