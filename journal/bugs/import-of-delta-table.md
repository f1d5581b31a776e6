# Import of a Delta Lake directory stored deleted and outdated rows

**Found** by a model tester of the clients. The status was 0.

**Cause.** The import skipped `_delta_log` as metadata, and read every Parquet file.

**Fix.** It refuses a directory with that log, or with Hudi's.

**Test.** `test_table_with_a_transaction_log_is_refused` failed before the fix.

**Cost.** A table that was only appended to is refused too. Its files can be passed by name.
