# An exact export was refused as rounded

**Found** by a model tester of the client fixes. `load` refused the Arrow table of an unedited export, and `lantern import` refused an export with Snowflake ids that pyarrow had partitioned.

**Cause.** A regression of [the check for rounded integers](export-integers-cast-back.md), which judged by one batch or one file.

**Fix.** `load` reads the whole column of a `pyarrow.Table`. The import judges all files with the same metadata together, so an exact export does not hide a file that pandas has rounded.

**Test.** `test_large_integers_are_checked_across_the_parts_of_a_table` failed before the fix.

**A regression.** A model tester of that fix rewrote each part with pandas. The parts had equal metadata, so an exact one hid a rounded one. A file that pandas wrote is now judged alone:
`test_exact_part_from_pandas_does_not_hide_a_rounded_one`. An exact part from pandas may need `--column-type`.

**Readers.** An Arrow reader was still judged by one batch, since waiting for later ones in memory has no bound. Batches now wait in a temporary file while those read so far look rounded, which can take
as much disk as the rest of the reader. `test_reader_of_an_exact_export_is_loaded` was an expected failure, and `test_reader_is_judged_by_all_its_batches` requires that no waiting batch is stored.
