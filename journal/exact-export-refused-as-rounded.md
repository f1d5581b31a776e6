# An exact export was refused as rounded

**Found** by a model tester of the client fixes. `load` refused the Arrow table of an unedited export, and `lantern import` refused an export with Snowflake ids that pyarrow had partitioned.

**Cause.** A regression of [the check for rounded integers](export-integers-cast-back.md), which judged by one batch or one file.

**Fix.** `load` reads the whole column of a `pyarrow.Table`. The import judges all files with the same metadata together, so an exact export does not hide a file that pandas has rounded.

**Test.** `test_large_integers_are_checked_across_the_parts_of_a_table` failed before the fix.

**A regression.** A model tester of that fix rewrote each part with pandas. The parts had equal metadata, so an exact one hid a rounded one. A file that pandas wrote is now judged alone:
`test_exact_part_from_pandas_does_not_hide_a_rounded_one`. An exact part from pandas may need `--column-type`.

**Still open.** An Arrow reader is judged by one batch. Waiting for later ones would take unbounded memory, or store rounded values first. `test_reader_of_an_exact_export_is_loaded` is an expected failure.
