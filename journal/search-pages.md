# Pages, boosts and element filters

Times are medians on a million rows, from `scripts/benchmark-search-features.py` on a busy machine. Each is one run, not an alternating comparison.

## Pages of an approximate search

A larger `limit` already only appended rows, so the first guess was that `offset` could be a slice. Two things broke that.

- A row that an early batch missed was inserted by its distance once the ranking was exhausted, which shifted the last pages. Pages now slice the order in
  which rows were found. The first test passed without this, because its query missed no row; it now looks for one that does.
- A freeze or a merge changes the estimated ranks at the same position. After a compaction of 1,000 rows, rows 31 to 60 of a hybrid search had one other row
  and another order. With a retention, `at_position` is a root and a replay, so its parts differ from those that the first page saw.

| Option | Outcome |
|---|---|
| Rank paged searches exactly | Not built: every page would read all vectors, 3 GB for a million of 768 dimensions |
| Keep one view for each position, as cursors do | Not built: on a tenant without commits, any paging would keep an unmerged view and its erased rows for ever, and searches would evict the cursors of exports |
| Keep one view for each position and search, apart from cursors | Chosen. It also lets a `read` token use `at_position` without a pin |

The cost is that a search with `offset` runs on the owner. Its view keeps an idle tenant open, but does not prevent a move, or a popular tenant would never move.

A later page at first fell back to the retention when its view was gone, where other parts give another ranking. It now gets `snapshot_expired`.
A pin keeps its runs across takeovers, so an approximate search at a pinned position ranks on those. A request does not identify its first page, so one case
is undetectable without a token: the view is lost, and an equal search or a later pin supplies another one for the same position.

## Boost

Reranking a fixed number of hits misses the recent rows that a short half-life is for. So the ranking is extended until its last score is below the last
boosted result. The factor that a later row needs is a range of the field, which the attribute index finds. A text search ranks only that range, and takes
12 ms for half-lives of both 365 and 7 days. Fused ranks would change under such a filter, so a hybrid search uses it only to read fewer rows: 9 and 73 ms.

A vector score is a negated distance, so multiplying it would have favoured old rows. Negative scores are divided.

## $elemMatch

The index has no element positions, so candidate rows are read, at 6 µs each, half of it in reading and decompressing them. With 300,000 candidates, a count and a
text search both took over 2 s in a debug build. A search now tests its best hits, and all candidates only if too few pass: 4.5 ms in a release build, where the
count still takes 1.9 s. A count, a scan and a top-level filter would need element positions in the run format.

## explain

The counts of rows and blocks depend on hidden rows: an array operand reads the hidden rows that may match it. So the reply omits them under a
top-level filter, and only the log has them. Every query is profiled, for the log. In a `perf` profile of hybrid searches, the profiler's own functions had 0.1% of
the samples and all clock reads 0.6%; the inlined counters were not measured.
