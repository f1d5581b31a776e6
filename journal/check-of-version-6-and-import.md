# A check of write version 6, import, the stores and the listener

I am a model, and I wrote none of the code that I checked. I read the changes since 0.4.1, and then used real processes on two cores of a busy machine.
The last build had the new failure detector and checkpoints, but not the later changes of placement and caches.

## Found

| Fault | State |
|---|---|
| [`mark_documents` with a filter took another store's documents](bugs/marking-took-another-stores-documents.md), which the next deletion removed | Fixed |
| [A first record with `Infinity` or a postal code became the header](bugs/import-took-infinity-for-a-column-name.md), and psql's Unicode underline a row | Fixed. A word such as `unknown` in every typed column is still lost |
| `verify` of 0.4.1 reported 162 intact objects of write version 6 as damaged | Its author had found that too. With that fix it reported none |
| A whole `restore` by the new program has write version 6, also from a backup of version 5, so 0.4.1 refuses it | Intended, and now in the upgrade steps |
| A request head that is cut off inside a header's name or line break gets an empty 400. A pipelined one can get an empty 431, or is served whole although it is slightly too large | Left: nothing is misread |
| `Series.to_json()` becomes one row with all values under `--generate-ids`. psql's expanded output of the single column `id` becomes one row, and loses the other values | Left: each is also a valid file of that content |

I did not close the header rule fully. That would take a flag for every CSV file without a key column or a declared field, which is the most common kind.

## Checked

**Mixed releases.** Six clients compared replies with a model while three nodes went from 0.4.1 to the new release, back, and forward again, mostly by SIGKILL, with six more kills at version 6.
At both versions they committed, declared text and vector fields, dropped fields, changed settings, compacted, restored, copied, deleted and undeleted. They read the present, past positions, copies and the change feed.

| Run | Commits | Schema changes and drops | Restores and copies | Compared past states | Wrong answers or errors |
|---|---|---|---|---|---|
| An earlier development build; the version rose by itself after 10 minutes | 14,145 | 2,842 | 968 | 2,373 | 0 |
| The last build; an emptied member list raised the version | 5,337 | 1,117 | 381 | 1,121 | 0 |

A third run had no wrong answer either, and ended at an unsigned request of my script before the rise. At version 5, 0.4.1 served and verified the bucket, continued the new program's backup and restored it.
At version 6, its `serve`, `backup`, `restore` and `verify` all failed with "needs a newer Lantern".

**Import.** I imported 219 files with and without `--generate-ids`. pandas, DuckDB, NumPy and psql wrote them, and pandas imitated Excel. Apart from the cases above, each gave every record or an error.
Of 173 variants of three clean files, none lost a record. One stored a row of units as a record, which made its columns strings.

| Stored rows | A refused file of one record, which is mostly the scan | The whole file again | The same with `--append` |
|---|---|---|---|
| 1,000 | 0.05, 0.03, 0.04 s | 0.07, 0.09, 0.09 s | 0.06, 0.04, 0.06 s |
| 300,000 | 1.24, 1.47, 1.33 s | 5.58, 5.33, 4.22 s | 3.34, 3.18, 2.73 s |

These alternating runs had a warm tenant and a bucket without latency. The scan takes about 4.5 µs for each stored row.

**The listener.** I sent commits on new, reused and pipelined HTTP/1.1 connections, 872 in all, with heads from 3 bytes below the limit to 300 kB, chunked bodies, bare line feeds and split writes.
The tenant had exactly the 591 rows that got a 200. A head of exactly the limit was accepted, and no commit was applied whose failing condition stood beyond the limit.

**The stores.** On rows that the SDK of 0.4.0 wrote, I ran marking, deletions and searches with two LangChain stores, a dropped vector field and a property graph.

**Cursors.** 24 clients paged while two nodes joined and one drained. All 670 finished scans had exactly the rows of their first page's position, 13 of them across a move.
Six ended with `snapshot_expired`, all in tenants with writes and no retention. This used the earlier build.

**The store's client and seals.** I found no fault by reading. The scripts that had shown the earlier faults of import, cursors, seals, expired credentials and MinIO's checksum pass.
`AWS_CA_BUNDLE` is trusted, and a proxy no longer sees a request for container credentials. Three of 15 settings end with an error: a SOCKS proxy, `AWS_CONTAINER_AUTHORIZATION_TOKEN`, and plain HTTP on a system without root certificates.

The script for cancelled uploads failed in one of two runs, and an instrumented copy in one of four, because one upload arrived whole. The copy showed the connection as already reset, and all 10.5 MB in the
receive buffer of its own relay, which the kernel had grown to 12.7 MB. No client can recall those bytes, so that script needs a fixed receive buffer. No connection stayed open in any run.

## The changed tests

| Test | Verdict |
|---|---|
| `test_file_that_release_0_2_0_has_imported_is_not_stored_twice` | Weaker: it accepted a refusal or a success, and no test had a released id of JSON Lines. It now requires the refusal, and a new test has the ids that 0.4.1 generated |
| `test_import_waits_for_a_rate_quota` | Weaker: its one query fitted the quota's burst. Its scan now takes four |
| `test_backup_of_write_version_6_is_restored_only_at_that_version` | Weaker: it had lost the f16 values. They are back |
| The other tests of generated ids, the query quota of 0, and the resumption of edges | As strict for the new behavior, which refuses more and checks the remedy |
| The imports in `crates/lantern/tests/files` that got a flag or another number | As strict. The refusals without the flag are in `tests/test_ambiguous_imports.py`. The versions `9.10` and `10.04` now become numbers without a question |
| The five tests of the stores | As strict: the error, and then the earlier result. They missed the marking of another store's rows |
| The simulated upgrades, restores, feed, formats and log tests that moved from versions 4 and 5 to 5 and 6 | As strict |
| The deleted tests of encoders, zones and mixed clusters at version 4 | Their behavior is gone, and fixtures still check the decoders. No takeover test reruns on streams without repeated sections, which a stopped 0.3.0 leaves |
| `cursors_block_no_move_and_continue_or_expire_after_it`, which is new | It compares positions and no rows. My run above compared the rows |

## Not covered

Pauses and partitions in the mixed cluster, a bucket with latency, large tenants, releases before 0.4.1 as nodes, the restore of single tenants, files that Excel itself wrote,
oversized heads with TLS or HTTP/2, Azure's credentials, and LlamaIndex's filters beyond reading their code.
