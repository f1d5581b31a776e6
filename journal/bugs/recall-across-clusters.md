# A vector search missed all nearest rows if they lay in another cluster

**Found by** a model tester who had not written the code. Each vector was a document plus a language, and a query used another language than its document. Recall@10 was 0.12 to 0.17.

**Cause.** The margin of the scanned lists was calibrated on stored rows, whose neighbors share their language.

**Fix.** A search [skips only the lists that a proof excludes](../list-bounds.md), also in the runs of earlier releases. Recall is 1.0 on that data.

**Test.** `recall_sweep::searches_match_exact_ones_if_the_nearest_rows_are_in_another_cluster`.

**Cost.** On the data of the benchmark, a warm hybrid search takes up to twice the CPU time, and a cold one downloads several times the bytes. The decision has the numbers.
