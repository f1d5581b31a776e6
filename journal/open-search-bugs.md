# Search bugs that have expected-failure tests

Model testers of queries and of the core found these on real processes. No fix was tried, for lack of time, and the causes come from reading the code.
Each test first passes without its trigger. They are in `known_issues_text.rs` and `known_issues_vectors.rs` of the engine tests, and in `tests/test_known_issues_filters.py`.

| Bug | Cause | A fix needs |
|---|---|---|
| A phrase over three word fragments is wrong | All leading fragments share one position | A new analyzer version |
| `à` and `a` differ in `english` | A variant that is a stop word is not indexed | The same |
| `K<sub>β</sub>` and `$NO_2$` are split | Subscripts must be ASCII, and must start their formula | The same |
| Thai patterns miss | The dictionary splits an incomplete word before its pattern is built | A pattern that can replace several query words |
| A prefix phrase lacks the scores of `all` | It requires its stop words, so the bonus of exact matches comes from fewer rows | A second set of matches. If the prefix is itself a stop word, "the scores of `all`" and "exact matches rank first" also conflict |
| A dropped dotted text path keeps its values | A drop masks only top-level fields. The manual says so | A mask for nested values, which older nodes would not apply. Refusing the call would break programs that follow the manual |
| A filter of 50 levels fails `lantern query` and `lantern changes` | Its normalized spelling has three levels for each, and the Rust client sends and parses that | A shallower spelling that parses to the same filter, or a higher limit in both parsers |

## Hidden rows

A model tester checked the two channels of [search-order.md](search-order.md#hidden-rows) against the promise that a hidden row is in no result, count, path, edge or
BM25 statistic. It held: 1,600 approximate searches returned no hidden row, and the edge to a hidden row was omitted. Both channels remain, as the manual says, and have no test.
