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

The `csv` crate's line numbers count neither the empty lines before a record nor the second byte of a
CRLF, so the reader counts lines itself.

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
