# Aggregates from the attribute index

**Problem.** A sum over 500,000 rows took 6.4 s, because the client had to scan them. `count` with `group_by` had one field, no metric and no cursor.

| Decision | Options | Choice and reason |
|---|---|---|
| Source of the values | A new column section; the rows; the attribute index | The index. It exists in every released run and has every path, so an aggregate needs no new format, no declaration and no further bytes in a commit |
| Order of the work | One merged walk over all parts, as `count` does; one part at a time | One part at a time. A merged walk needs the groups of all parts' rows in memory, and cannot be divided among searchers later |
| Sums of floats | Plain addition; addition in the order of the values; exact partial sums | Exact partial sums, from the crate `fsum`. Plain addition depends on the division into runs, so a merge would change the result. Ordered addition needs the merged walk |
| Arrays under `sum` | Each distinct element, as the index has them; each element | Each element, by reading those rows. `[1, 1]` summing to 1 would be a silent wrong answer |
| Rows without the field | In no group, as in `count`; in the group `null` | `null`, as in SQL, so that the groups of scalar fields add up to the total |
| Spelling of timestamps | As written in one row, as in `count`; RFC 3339 in UTC | RFC 3339. It needs no row read, and JavaScript would take the index's spelling without `Z` for local time |
| Pages | Keep the groups between pages; compute them again | Compute them again on the cursor's snapshot. The cursor then needs no new state on the owner |

The model tests compare random aggregates and their pages with a reference that lists each group's rows, and another test compares them with pandas.

On a compacted tenant of a million rows, three strong queries of each kind took these times, in a development build on a busy machine. On 1,000 rows, every kind took 28 to 95 ms.

| Groups | Metric | ms |
|---|---|---|
| 1; 20 | `sum` | 83-136; 119-134 |
| 20 | `distinct` of 100,000 values | 355-498 |
| 20,000, of two fields | `avg` | 219-223 |
| 100,000; 500,000 | `sum` | 323-499; 926-1,074 |
| A million | `sum` | Refused for its memory after 1.1 to 1.3 s |

**Not done.** An aggregate reads the whole snapshot on one node. Its accumulators can be merged, but the part searchers have no phase for them yet.
Whether partial sums overflow can depend on their order, so values near 10^308 of both signs may give `limit_exceeded` on one layout and a result on another.
