# Prefix and fuzzy

Terms are hashes of stems, so `hyperso` and `hypersonc` found nothing. The target was a p99 of 20 ms on a million rows, at no cost to tenants without such queries.

## What is stored

| Option | Verdict |
|---|---|
| The text of each stem | `runni` would miss `running`. Not built |
| A vocabulary from words to their terms | Leaks: `runni` finds a visible `runs` only if some hidden row has `running`. Not built |
| Postings for each word, in every run | On 50,000 rows, loading took 7.2 to 9.0 s of CPU time instead of 3.6 to 4.6 s, and 19% more bytes |
| The same, from a field's first such query on | Chosen. A profile of a load without such queries has no sample in this code. The price is that first query: 32 s on a million rows |

The use is remembered in memory, and by the runs that have the section. A log record would have let a read take a position.

Merges first analyzed all rows again, which saved code. That was a wrong guess at 10 µs a row: it took 80, and a compaction of 50,000 rows 4.4 to 5.3 s instead of 0.5 to 0.6 s.
Merging the stored segments cut a compaction of 30,000 rows from 2.4 to 2.8 s to 0.7 to 0.9 s, in unoptimized builds that ran alternately.

## Execution

Expanding a pattern into clauses needs a cap on their number, which silently loses rows, and gives rare misspellings the highest IDF. So a pattern scores as one term,
and every matching row is scored. That misses the target, on a busy machine: the p99 is 25 to 31 ms with `prefix`, 27 to 32 with `fuzzy` and 35 to 45 with both.
Scoring and selecting take 39% of the time, the vocabularies 20% and the words' postings 14%. Pruning by score bounds is the next step.

Two changes were made from a profile and not timed alone: lists for prefixes of two characters, and a traversal of the FST that skips rejected nodes undecoded.

Those figures are of the deterministic automata of `levenshtein_automata`. A review found that 127 words of 64 letters made them take 440 MB, and as much again for each highlighted
field. A bit-parallel automaton without tables replaced them. In one unoptimized run of each on 30,000 rows, such a query raised the peak memory by 0 MB instead of 309,
and typical fuzzy queries took 0.8 ms of CPU time in both.
