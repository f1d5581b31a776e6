# An independent check of the faster searches

A model tester who had not written them ran the release build of `0fe1a86e` as separate processes. It found [one wrong answer](bugs/screen-rejected-the-row-that-equals-the-query.md), and that an overloaded node
[gives queries and merges less than their shares](bugs/overloaded-node-refused-all-queries.md). Its scripts pass with the fix of the former, which has had no further tester.

| Check | Result |
|---|---|
| About 30,000 hybrid and vector searches against `"exact": true`, on 40,000 to 300,000 rows: all metrics, `f16`, real embeddings, weights, filters, offsets, patched rows and rows in memory | Apart from that bug, one score differed, as it did in the build before the changes |
| 140,000 rows just inside a screen's threshold, against NumPy | No miss |
| 97,000 hybrid searches on three nodes with small caches, kills and pauses, with and without shards | No difference |
| The terms of 38,006 English words, and 7,440 text searches with ties, sorted data and over 64 terms, against 0.4.0 | Equal |
| One bucket that 0.4.0 and this build wrote in turn, with edge deletions, bulk patches, dropped fields and compactions | Equal to the tester's model, and both releases verify it |

It did not cover the rotation under AVX2, searches of several tenants, or a slow bucket.

Of 5,000 new simulation seeds from 4000000, one fails: 4002015 has no commit for 10.5 s after one node's downloads are limited to 2.8 kB, which is a [known issue](../docs/known-issues.md#stalls). With `--history`, 1,000 seeds from 5000000 pass.
