# Import refuses a file that has a second reading

**Problem.** The quoting of a TSV file was the one with fewer invalid rows, and ties were broken by the style of its text. Model testers found three files that it misread, with exit status 0.
Keys, surplus cells and the choice between row and edge had the same flaw: one of two readings won silently.

## Quoting

| Option | Verdict |
|---|---|
| Add the missing conditions to the comparison of error counts | Rejected. A wrong reading can always have fewer errors, because a quoted cell hides the lines inside it |
| Refuse every TSV file with a cell that starts with a quote | Rejected. It refuses each file of pandas, DuckDB and Python's `csv` whose text has a quote or a line break |
| Accept every file that is valid RFC 4180 | Rejected. `"1984"` loses its quotes, and `"Open` with a later `5"` merges records |
| Require valid RFC 4180 and one cell that needs its quotes | Chosen |

A cell needs its quotes if it has a quote, a separator or a line break. One with both a separator and a line break does not count, since two unrelated quotes produce exactly that.
Quotes are text only if the file is not valid RFC 4180, has no cell that is enclosed in quotes, and all its rows are valid without quoting. Everything between is refused.

I expected that default writers quote only what needs it. DuckDB also quotes a cell with `#`, and so writes the same bytes for `F#` as `sqlite3` does for `"F#"`. That file is refused unless another cell decides.
A file whose only quoted cells are `""`, DuckDB's empty string, is read as RFC 4180.

The first version took quotes for text whenever one was misplaced and no cell needed them. A model tester showed that one inch mark then made [every id keep its quotes](bugs/import-kept-enclosing-quotes.md).

## What is still read by convention

- A plain file whose only quotes are those of a text such as `"""a"""` equals a file of pandas in every byte, and is read as one.
- A file with commas or semicolons that is valid RFC 4180 is read as that, even if a program joined its cells without quoting.
- Spaces outside quotes are dropped, an empty string is a missing field, and a column of digits is a number, as the manual says.

## The check

`tests/test_import_round_trips.py` writes 19 seeded tables with each of 18 writers: pandas, DuckDB, PyArrow, Python's `csv` and `sqlite3`, in their formats and separators. Each table has one or two kinds of difficult value.
The floor is a rule and not a count: each kind lists the dialects in which it may be refused, and all other tables must be stored exactly. After a refusal that names `--quoting`, the table is imported again with its writer's quoting.
On 0.4.0, 11 of the 18 writers fail. One run with 12 other seeds and up to four kinds in a table, 4,104 tables in all, found no misread.

Of 301 generated variants of five small files, with other encodings, line ends, separators, titles and number formats, none was misread. A spreadsheet's date serial stays a number, and each refusal named its line or its cause.

## Speed

Development builds, alternately, on three cores of a busy machine, against one local node. The table has the range of three imports of 200,000 rows, in seconds.

| Input | 0.4.0 | New |
|---|---|---|
| CSV, 45 MB | 0.94 to 1.34 | 1.00 to 1.25 |
| JSON Lines, 50 MB | 0.90 to 1.13 | 0.89 to 1.04 |
