# The text index

## Problem

BM25 scores must not depend on how rows are divided into runs or on how many are dead, building must cost
about 40 µs a commit with all merges, and most runs are tiny. Tantivy segments count dead rows and need
10 MiB for each builder, so the index is our own and tantivy is the speed peer. Timings come from a heavily
shared machine; shares of a profile are more reliable than the times.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Dictionary keys | Strings; 64-bit hashes | Hashes. They radix-sort, a lookup interpolates, and a merge splits into equal hash ranges with no cursor state. The API has no prefix queries. A tiny run pays 12 bytes a term |
| Dictionary location | Its own blocks; with the postings | With the postings, so a cold term costs one GET |
| Identical scores from any evaluation order | Rescore the winners in query order; round each term's score to a common grid | The grid, 2⁻⁵² of the largest possible total. Sums are then exact, and MaxScore may add in any order |
| Document frequency without dead rows | Cache it for each term and advance it; count it in each query | Count it. It was 1% of a hybrid query on 80,000 rows with 60% of the largest run dead, and it needs no state. It grows with the list, so it is the first thing to cache for runs of many millions |
| Block bounds | The best (frequency, length) pair under the run's statistics; or a bound valid under any | Greatest frequency and least length/frequency, which hold for any mean length |
| Stem cache key | A hash of the word; the word | The word. The cache is shared by all tenants, and a crafted collision would change another tenant's index |

## What the profiles showed

Text was about 19% of the write path in the first profile, or 26 µs a commit with all merges.

| Change | Gain |
|---|---|
| Split 32 words and prefetch their stem cache lines before looking any up | The lookup had been 5 to 6.6% of the write path, nearly all cache misses. Afterwards splitting and lookup together were 3.2% of a bulk load |
| Invert rows by radix sort instead of a hash table | 8.9% of a bulk load before; about 2.5% after, with the sort. I had expected the table to win on Zipf text |
| A 512-bit Bloom filter in each row in memory, and prefetching | Scanning those rows had been about 2.4% of a node's CPU in `peak`. I have no clean measurement of this change alone |

Without a yield in proportion to the number of terms, a query of 64 KiB could have run for seconds past its
timeout, and a long phrase against a repetitive row for minutes. Both were found by reading, not by a test;
phrases now have a limit of 512 tokens.

Bitmaps and a pass for rare terms [came later](text-search-cpu.md).

## Not tried

- Fixed costs: a phrase or conjunction of rare terms is slower than tantivy at the median, because reading
  the ten result rows and decoding each list's tail outweigh the search.
