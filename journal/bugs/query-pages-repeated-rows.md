# Pages of `lantern query` repeated rows

**Found by** a model tester of the clients. On 50,000 rows, `--offset 10` repeated a row of the first page in 5 of 30 hybrid searches. `4e462dd` passed.

**Cause.** Searches with an `offset` had become exact. The command sent none for the first page, which stayed approximate and kept no snapshot.

**Fix.** A search by flags sends offset 0 by default. A JSON request is sent as given.

**Test.** `test_search_pages_need_no_pin_and_no_retention` needs the snapshot of a first page without `--offset`. The overlap itself was checked with the tester's script.

**Cost.** A vector search by flags scans all codes on the owner, which keeps the snapshot for 10 minutes. Nodes of `f51facf` refuse the key.
A program that omits the first `offset` still needs the changelog's upgrade step, since nothing tells its first page from a single search.
