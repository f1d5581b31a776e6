# Import moved a Parquet timestamp to the year 10000, and rounded a decimal

**Found** by a model tester of the clients. 9999-12-31T23:59:59Z in a zone east of UTC became `+10000-01-01T00:59:59+01:00`, which sorts before every date. 90071992547409.91 became 90071992547409.9.

**Cause.** Timestamps were always written in their column's zone. Decimals had the check of printed floats, which accepts any correctly rounded spelling.

**Fix.** A timestamp whose local year is outside 0 to 9999 is written in UTC. A decimal must have the digits with which it is read back.

**Test.** `test_timestamp_whose_local_year_is_10000_is_stored_in_utc` and `test_decimal_that_would_be_read_back_with_other_digits_is_refused` failed before the fix.

**Cost.** Some decimals of 16 digits or more now need `--column-type`.
