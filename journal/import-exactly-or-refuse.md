# An import stores exactly or refuses

**Problem.** Two mechanisms tried to reconstruct what another program had done, and each patch to them left new cases. Four known issues remained.

- The export recorded how many large integers of a column equalled a float, and the import compared counts to decide whether pandas had rounded some.
  An added row hid a rounded one, an exact edit was refused, and exports of 0.2.0 had no counts. Python's `load` spooled batches to a temporary file for that decision.
- Releases up to 0.2.0 hashed converted values into generated ids. The import tracked every change of an inferred type, and looked up as many as 127 further ids
  for each record. Eight changed columns or a new first shard still duplicated rows silently.

## Large integers

| Option | Verdict |
|---|---|
| Copy them to `_overflow` | Rejected. `load` refuses values there, and a renamed column loses them |
| Write strings | Rejected. They no longer sort or add as numbers |
| `decimal128(20,0)`, and JSON beside floats | Chosen. Release 0.3.0 also imports the decimals exactly, so the format version is the same |

With pandas 3.1.2, the decimal 2⁶⁰ + 1 beside a null survived `convert_dtypes`, `infer_objects`, `astype("Int64")`, `fillna(0)` and an addition.
`to_numeric` and `map(int)` produced floats, and a large float in an integer column is refused. A user who casts those floats back to integers has written other integers, and the import stores
what the file has. Refusing that would also refuse every edit that writes 2⁶¹.

In an older export, rounding 2⁶⁰ + 1 gives the same file as an exact 2⁶⁰. A rounded value always equals a float, so each such number from 2⁵³ to 2⁶⁴ needs `--column-type`.
The rule looks at one cell, so it needs no pass over the column. It spares what cannot be rounded: the integer columns of a file that `lantern export` wrote itself, the columns that 0.3.0 recorded as free of such integers,
and double columns that still have `_overflow`. `load` cannot see who wrote a file, so it applies the rule for integers to tables that have passed through pandas.

## Generated ids

A record is looked up under the present types and under those of its file alone. The tracking of type changes is deleted. That alone would turn a changed type into
silent duplicates, covered only by an upgrade step, so I compared ways to refuse instead.

| Option | Verdict |
|---|---|
| Refuse if the tenant has any id of 32 hexadecimal digits | Rejected. Today's ids look the same, so every second import would be refused |
| Find the first record by its content, and hash the stored fields | Rejected. 0.3.0 overwrote the fields and kept the id |
| Look up the first record of each file under other types, and adopt the types that match | Rejected. An empty or `NA` cell does not determine a type, so later records would be duplicated |
| The same lookup, and refuse on a match | Chosen. A 128-bit match is proof, so no flag is needed to override it |

It costs at most 257 ids for each CSV file, in one query for 32 files, and nothing in an empty tenant. It is a safety net for the upgrade step, not a replacement: it misses a file whose first row was deleted,
whose first record has no cell in a changed column, or whose change is not among the 255 smallest combinations. 0.3.0 kept the ids in several cases that are now refused.

## Nested values

`load` checked times for nanoseconds only in a top-level column of an Arrow table. `test_nested_values.py` now puts 14 kinds of value into each kind of container, for the import, for
Arrow tables and for Arrow-backed frames. Besides the reported bug, the frames had no check at all, `load` stored dictionary-encoded JSON as text, the import stored a period in a list view as its ordinal,
and it dropped one of two struct members with the same name.

## Variants of input files

Of 181 variants of two CSV and two JSON files, none was misread. A spreadsheet's date serial stays a number, since nothing marks it as a date. Two refusals did not name their cause, and now do:
a header below a row of group names, and `Infinity` in a JSON array.

## Speed

This only rules out a gross regression: it compares the release build of 0.3.0 with a development build, alternately, on three cores of a busy machine, against one local node.
The table has the range of three runs in seconds. Each row has a 63-bit integer. With 100 rows, every command of both builds took 0.05 to 0.19 s.

| Command | 0.3.0, release build | New, development build |
|---|---|---|
| Import of 100,000 rows of CSV, whose path has not changed | 0.61 to 0.88 | 0.95 to 0.96 |
| Their export to Parquet | 2.33 to 2.43 | 2.48 to 2.82 |
| Import of that export | 0.56 to 0.62 | 0.69 to 0.78 |
| `--generate-ids` for 20 shards of 500 rows with `NA`, into a tenant with rows | 0.48 to 0.61 | 0.29 to 0.33 |

## Test changes

The fixture `released_export` runs a test on files that 0.2.0 and 0.3.0 wrote. It replaces a new export with trimmed metadata.

| Earlier test | Now |
|---|---|
| `test_integer_that_pandas_has_rounded_is_an_error`, `test_rounded_integer_that_pandas_has_cast_back_is_an_error`, `test_rounded_integer_in_a_renamed_column_is_an_error`, and the integer case of `test_load_refuses_a_renamed_column_that_has_lost_its_type` | A new export is exact: `test_large_integer_survives_pandas`. Refusals: `test_large_integer_that_was_converted_to_a_float_is_an_error` and `test_rounded_integer_in_an_export_of_an_earlier_release_is_an_error` |
| The expected failures `test_rounded_integer_in_an_export_of_an_earlier_release_is_an_error` and `test_added_row_does_not_hide_a_rounded_integer` | They pass, on released exports, and for `load` too |
| The expected failure `test_large_integer_can_be_replaced_by_one_that_equals_a_float` | It passes, on a new export |
| `test_exact_values_in_an_export_of_an_earlier_release_are_accepted` | A nanosecond time that equals a float is accepted only in the unedited file. After pandas it needs the flag, by design |
| `test_large_integers_are_checked_across_the_parts_of_a_table` | `test_large_integers_are_imported_from_the_parts_of_a_table`; its rounded part is in the next test |
| `test_exact_part_from_pandas_does_not_hide_a_rounded_one`, `test_rounded_partition_key_is_an_error` | They run on released exports. `test_exact_integers_are_imported_from_partitions` has the case of a new export |
| `test_exact_batch_does_not_hide_a_rounded_one`, `test_reader_is_judged_by_all_its_batches` | `test_added_row_does_not_hide_a_rounded_integer`, the list column `hashes`, and `test_reader_stores_no_rounded_integer_before_an_exact_one`. Other rows no longer excuse a cell |
| `test_integer_that_only_the_dropped_overflow_column_held_is_an_error` | `test_column_holds_large_integers_without_the_overflow_column`; for released exports, `test_integer_that_only_the_skipped_overflow_column_held_is_an_error` and the column `checksum` |
| `test_load_of_an_export_rounds_no_integer` | It requires the exact value instead of an error |
| `test_released_id_survives_an_appended_record_that_changes_a_column_type`, `test_released_ids_of_each_prefix_of_a_file_are_kept` | They require a refusal that changes nothing: `test_appended_record_that_changes_the_type_of_a_released_import_is_refused`, `test_released_import_of_each_prefix_of_a_file_is_detected` |
| The five tests `test_released_ids_survive_*` of shards, two of them expected failures | `test_type_change_in_released_shards_is_refused`, `test_first_values_of_columns_in_released_shards_are_refused`, `test_type_changes_of_eight_columns_in_released_shards_are_refused` and `test_new_first_shard_that_changes_a_type_of_released_shards_is_refused` |
| `test_no_further_id_is_looked_up_once_a_released_one_is_found` | The rounds of lookups are gone. `test_ambiguous_cells_need_one_lookup_for_each_batch_and_one_for_the_files` bounds the queries |
