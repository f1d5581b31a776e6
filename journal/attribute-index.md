# The attribute index

**Problem.** Every field is filterable without a declaration, so the index is built for every row of every checkpoint and merge. It had
to cost under 10 µs a row, leave a 1 KB text body out of the dictionary, and still answer every operator exactly.

Figures are CPU times from `cargo run --release -p lantern-tenant --example operations` on a shared 32-core VM. They are single runs
whose noise is up to 2×, so only large ratios mean anything. Options without a figure were reasoned about and not built.

## One encoding for filters, order and groups

A key is the dotted path and an order-preserving value, and every operator compiles to key ranges. Extraction is a serde visitor over
the stored JSON and builds no value tree. Extraction and inversion together take 3.4 to 4.9 µs a row.

- **Numbers** are the largest f64 not above the value plus a 16-bit remainder. Separate keys for integers and floats would need two
  ranges for each comparison and a merge for each ordered scan.
- **Long strings** are a 64-byte prefix plus 160 bits of SHA-256. With a fast hash, every match would have to be verified against its
  row, and a permission filter on a long group name can match half a tenant. Leaving declared text fields out would make keys depend on
  the schema. A shorter prefix for longer strings only would break the order between short and long strings.
- **A dot in a name** is not escaped, so `{"a.b": 1}` is filterable, as imported CSV columns need. The price: such a path does not say
  which field it came from, so a run that has dotted names and a dropped field is read by rows until it is merged.

## What the measurements changed

| Gap | Change | Before | After |
|---|---|---|---|
| A range over unique values decodes one entry for each row | Keep one bitmap for each group of blocks that a range has covered | 6.9 ms for half of 1,000,000 rows (10 runs) | 1.0 ms (3 runs); at 100,000 rows and the same runs, 0.93 to 0.33 ms |
| `$id` with `$in` did two lower-bound searches for each id and part | One batched key lookup | 15.2 ms for 1,000 ids at 100,000 rows | 1.5 ms |
| Each filter followed a pointer to every memtable row | Build a dictionary of the path once for each memory part | 12% of an overloaded node's CPU, with a memtable that was not being frozen | Under 1%; freezing and search were improved in the same period, so the gain is not this change's alone |

The first design scanned memtable rows because memory parts are short-lived. That holds for the smallest parts only: the large ones,
which are the cost, outlive hundreds of queries. Using the dictionary for them also removed the second evaluator.

## Not done

- A page of a scan ordered by an array field walks the dictionary from its start, because only that shows which rows came earlier.
- Rows whose sort strings share their first 64 bytes were all read to order them, on every page. [A second dictionary](long-string-order.md) now orders them.
