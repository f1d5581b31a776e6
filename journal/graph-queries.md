# Paths to a target, followed edges and PageRank

**Problem.** A shortest path took 190 to 370 ms and missed 6 of 10 connected targets, because `traverse` had no target. The heaviest edges of a node meant downloading all of them.
Personalized PageRank on 180,000 edges took 6.5 s in the client. The goal for it was 50 ms.

**Roofline.** Reading an edge, parsing its weight and locating its neighbor costs several hundred nanoseconds. All 360,000 list entries of that graph would therefore take over 100 ms
before any iteration. So the algorithm has to be local, and can afford about 100,000 entries.

| Decision | Options | Choice and reason |
|---|---|---|
| Shortest paths | Stop the forward search at the target; a separate bidirectional search; prune the forward search by backward distances | Pruning, with one more hop in each attempt. It meets in the middle like a bidirectional search, but keeps one definition of steps, filters and ties, for any number of steps and targets |
| Meaning of `edges` | The edges of the paths; the subgraph of the rows; the edges that steps followed | The followed ones, and with a `target` those of the paths. The subgraph of the rows is already an `edges` query on `{"query": 0}`, which lacked exactly the edges of the starts |
| Source of `edges` | Keep them during the traversal; read them again | Read them again, so that a traversal without the key keeps reading only hints |
| The push threshold | A residual for each edge, as in the paper; for each row | For each row. A degree is known only after the list is read, since its stored length includes dead edges and those of hidden rows |
| Arithmetic | Floats and a queue; fixed point and synchronous rounds | Fixed point. Float sums depend on the order of the parts, which could flip a threshold, and a hidden row affects that order. Rounds also batch the reads of a cold tenant |
| Starts that are no rows | Allowed, as in `traverse`; ignored | Ignored. Otherwise a missing id would take a share of the probability and a hidden one would not, and the scores would reveal which it is |
| The error | A stated constant; returned | Both. `error_bound` is 1 minus the sum of the scores, which is exact but loose for one row. `max_error` buys more |

**What failed.** With 2^62 as the probability 1, the sum of all arrivals overflowed, because a walk visits 6.7 rows. The model test found it. Under `both`, a self-loop counted twice in the engine and in the reference model alike, which only a comparison with NetworkX showed.

Weighted PageRank first took 66 ms, and id lookups led its profile, because a scan that reads edge fields used no hints. It now takes the neighbor's location from the hint.
Refinements now also halve the threshold instead of quartering it, and stop at 16,000 edges instead of 20,000. The two changes were measured only together.

Medians and maxima in ms of 30 requests from the Python SDK (`scripts/benchmark-graph-queries.py`), on an overloaded machine. Each graph has four edges for each row.

| Query | 1,000 rows | 45,000 rows, first version | 45,000 rows |
|---|---|---|---|
| The ten heaviest edges of the largest hub | 1.5; 5.5 | 2.2; 8.0 | 2.1; 7.6 |
| Shortest path | 1.3; 2.0 | 3.2; 12 | 2.3; 5.2 |
| Two hops, with `edges` | 1.9; 5.7 | 2.5; 5.6 | 1.9; 7.3 |
| PageRank from five rows | 5.7; 9.5 | 37; 113 | 27; 57 |
| The same with weights | 7.9; 14 | 67; 81 | 34; 62 |
| The same from the largest hub | 8.2; 15 | 90; 145 | 46; 75 |

On a million rows, the heaviest edges took a median of 5.6 ms, a shortest path 9.9 ms (at most 89), and weighted PageRank 93 ms (at most 160).

On 45,000 rows, five weighted queries found 19 or 20 of the exact best 20. The largest error among those scores was 0.0015, while `error_bound` was 0.25 to 0.33.
