# Import: types, order and resumption

## CSV types

CSV has no types, and filters compare by type, so a wrong guess is a silently wrong query result.

| Option | Result |
|---|---|
| Everything is a string | Safe, but `{"year": {"$gte": 2020}}` matches nothing. Rejected |
| Infer for each cell | One pass, but a postal-code column mixes 12345 with "01234". Rejected |
| Infer for each column, in a first pass | Chosen. Two types that fit with different values are an error that names the flag |

Three sample files were rewritten in 179 ways, as spreadsheets and people save them. Encodings,
separators, title rows, empty rows, decimal commas and date spellings gave the clean file's result.
The silent differences were of one kind: `$1234.5`, `(3.5)`, full-width digits or one `#DIV/0!` turned
a numeric column into strings, and a total row became a record. Stripping a currency sign would lose
data, and refusing would block columns of codes, so both now give a warning with the line. Left alone:
a spreadsheet's serial date is a number, and undeclared columns keep the letter case of their header.

## Quoting

Version 0.1 used the `csv` crate, which reports neither whether a cell was quoted nor a misplaced quote.
So `"1.10"` became 1.1, and two unrelated quotes in a TSV file merged rows. It also miscounted lines,
which had needed a second copy of every byte. A small tokenizer replaces both.

The rules come from files written by pandas, NumPy, pyarrow, polars, DuckDB, PostgreSQL and LibreOffice.

| Option | Result |
|---|---|
| TSV has no quoting | Breaks the TSV of pandas, pyarrow and PostgreSQL's CSV mode. Rejected |
| TSV is quoted if a strict parser accepts it | `"Open` and a later `5"` are valid RFC 4180, and still merge. Rejected |
| Parse both ways, and count invalid rows and quotes that no CSV writer emits | Chosen. A quoted cell whose lines are all valid rows is read as rows; `--quoting double` overrides that |
| Decode backslashes if all are valid escapes | Corrupts `C:\new`. They are decoded only beside a `\N` cell; otherwise the import asks |
| Every quoted cell is a string | Turns all numbers of a `QUOTE_ALL` file into strings. Quotes count only if some cell lacks them |

Unquoted `2301.10000` cannot be told from a price written with `%.5f`, so it stays a number, with a warning.

Three samples in 205 variants then differed without a warning only where the data differs: serial dates,
the letter case of an undeclared column, an extra column, and numbers as JSON strings.

## Parquet

Arrow's JSON writer gave hexadecimal for bytes and UUIDs, rounded decimals and turned infinities into null.
Values are now converted directly. The reader drops the months of an interval, so intervals are refused.
It also caps its batch size at the footer's row count, which is why a count of 0 imported nothing.

| Layout of an export | Result |
|---|---|
| One JSON column for all fields | Exact, but useless in a data frame. Rejected |
| Typed columns, and JSON where a type is inexact | One explicit null, or `1` among floats, makes a whole column JSON. Rejected |
| Typed columns, and an overflow column for the exceptions | Chosen |

The types depend on every record. A temporary file costs disk space, but scans the tenant once, not twice.

## CPU time of the readers

CPU seconds of the import process, release builds, alternating runs on a shared machine: the median of
three (six for JSON Lines). The wide table has 100,000 rows with 60 words and 128 dimensions; the
narrow one 500,000 rows of an id, an integer, a float, a boolean and a timestamp.

| File | 0.1, user | Now, user | 0.1, with system | Now, with system |
|---|---|---|---|---|
| Wide CSV, 194 MB | 3.26 | 1.97 | 3.61 | 2.91 |
| Wide TSV | 2.97 | 1.91 | 3.50 | 2.85 |
| Wide JSON Lines | 1.38 | 1.37 | 1.76 | 1.55 |
| Wide Parquet | 0.83 | 0.85 | 1.46 | 1.02 |
| Narrow CSV | 2.79 | 2.27 | 2.94 | 3.11 |
| Narrow Parquet | 1.45 | 1.33 | 1.88 | 1.53 |

System time varied by up to 1 s between equal runs. The first version was slower in two cases. Narrow CSV
took 2.98 s of user time, because timestamps with offsets are now parsed; a fast path for RFC 3339 and one
for floats in their shortest spelling fixed that. JSON Lines took 9% longer, because the search for rounded
integers visited every vector element; it now skips declared vectors.

## Resumption

The first idea was a local watermark of acknowledged records. It has two faults: a tenant that was
recreated between the runs would lose the skipped records, and a commit of the crashed run could land
after a later record with the same id. Request ids derived from the file's content were rejected too,
since importing a file again after deleting its rows would replay and store nothing.

So the local file holds only a random import id, each batch's request id is that plus its index, and
the tenant says which batches it has. These ids are not UUIDv7, because an import may be resumed after
more than a day; 40 million chunks leave about 180,000 of them.

## Order

Commits run in parallel, but a batch waits while one in flight holds any of its ids. So the last record
of an id wins, and a file without duplicates never waits.

## Throughput

The first measurement, into one tenant on the `standard` profile, gave 15,000 to 20,000 chunks/s, with the
node on two cores and hundreds of refusals. The guess was the tenant's share of request memory, but
halving the commits in flight changed nothing. The checkpoint log showed the cause: each checkpoint wrote
one run and took 2 to 4 s. Records are applied in batches of 512, an import's records are 1 MiB each, and
a batch became one memory part, which one thread has to build.

| Change | Chunks/s, one run each on a shared machine |
|---|---|
| None, with 48 and 24 commits in flight | 15,300 and 17,900 |
| A batch is divided into parts of 8 MiB; 48 in flight | 48,100, with no refusal; a checkpoint takes 0.5 s |
| The same, 24 in flight | 27,100: the commits' latency is the limit |
| The same, 96 in flight | 39,400, with 309 refusals |

The default is 64.

## Commits within a proxy's limit

A commit held 1 MiB of input, so its body was often above nginx's default limit of 1 MiB. Halving a commit after a 413 was rejected: the
request ids would depend on the proxy, so a resumed import could apply records twice. Splitting each chunk would leave commits half
full. Instead the parsers encode single operations, and one task packs them into bodies of at most 1 MiB.

## Edited Parquet exports

`_overflow` took precedence, so a column of 1.5 and 2, multiplied by ten, was imported as 15 and 2. Writing such columns as JSON would make
them useless for analysis, and writing 2 as 2.0 would make the round trip inexact. Now an entry applies only if the cell still equals it.
pandas drops all metadata but `PANDAS_ATTRS`, so the layout is stored there too.

## Codes that look like numbers

An error for every trailing zero would reject most files with prices, and strings would break their range filters. So the error needs
evidence against a number format: fractions of different lengths, or the layout of arXiv ids. A column with only `3.10` and `3.11` cannot
be told from prices, and keeps its warning.
