# Search bugs that have expected-failure tests

Model testers of queries and of the core found these on real processes. No fix was tried, for lack of time, and the causes come from reading the code.
Each test first passes without its trigger. They are in `tests/test_known_issues_filters.py`.

| Bug | Cause | A fix needs |
|---|---|---|
| A filter of 50 levels fails `lantern query` and `lantern changes` | Its normalized spelling has three levels for each, and the Rust client sends and parses that | A shallower spelling that parses to the same filter, or a higher limit in both parsers |

## Hidden rows

A model tester checked the two channels of [search-order.md](../search-order.md#hidden-rows) against the promise that a hidden row is in no result, count, path, edge or
BM25 statistic. It held: 1,600 approximate searches returned no hidden row, and the edge to a hidden row was omitted. Both channels remain, as the manual says, and have no test.
