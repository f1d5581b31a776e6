# The tasks of a demanding user, repeated

A model had tried release 0.3.0 as a demanding user, and listed what it had to write itself. Another model, which wrote none of the new features, repeated those tasks on a release build of `ebc59c7e`, with one node.
Earlier checks cover [several tenants, graph queries and hidden rows](check-of-shards-and-direct-commits.md), and [the answers of aggregates](check-of-the-faster-paths.md).

The searches are Cranfield's 225 queries, with MiniLM embeddings of the abstracts and random citation counts and years. The aggregates ran on a million events, with `scripts/benchmark-integrations.py`.

| Task | In 0.3.0 | Now |
|---|---|---|
| A score threshold | None on the server | `max_distance` returned exactly the rows of a NumPy computation for all 225 exact searches |
| LangChain's hybrid relevance of "who won the world cup" | 1.00 | 0.12, and 0.71 for a query on the topic. A `score_threshold` of 0.4 drops every row of the former |
| Maximal marginal relevance | In the client, from 100 vectors | `diversify` gave the order of LangChain's function for all 225 |
| A logarithm of the citations beside recency | Impossible | Two boosts gave the order of the documented formula for all 225 |
| A browser | The preflight got 403 | 200 for an origin in `--cors-origins`, and 403 for another |
| LlamaIndex | An adapter of the user's | Its hybrid retriever has an nDCG@10 of 0.426, as has the SDK. The property graph store was not tried |
| MCP | A server of the user's | All 225 text searches gave the SDK's rows |
| A sum | 6.4 s for 500,000 rows | 77 ms for a million, and equal to DuckDB's |
| A count of 30,000 distinct values | 5.3 s for 500,000 rows | 237 ms for a million, and equal to DuckDB's |
| A daily histogram | 365 counts in 12 requests, in 103 ms for 500,000 rows | One request with a sum for each day, in 431 ms for a million, and equal to DuckDB's |

## What remains

- **Aggregates miss their goal of matching DuckDB on one core.** They took 9 to 35 times as long as DuckDB on a table in memory. The histogram is the worst, and is no faster than the old workaround.
- The top three rows of each of 50 groups still take 50 queries, because `scan` has no `limit_per`.
- An MCP search without `--text` reads the schema first, which waits for the bucket: 58 ms instead of 3.8. The manual now says so.
- A vector search with a boost took 80 to 97 ms on a million rows. An earlier commit took 15 ms with a half-life of 365 days, on another machine and with searches otherwise about as fast. The cause was not traced.
