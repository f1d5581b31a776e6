# An exact search and a page selected different rows among equal distances

**Found by** a model tester who had not written the code, with a fuzzer: a query at 2.4e36 from all rows.

**Cause.** An exact `euclidean` search selected its rows by their squared distances, and then ordered ties of the distances by id. Two squares that differ in the last bit can have the same root.

**Fix.** The sort key is the square of the rounded distance.

**Test.** `rows_at_the_same_euclidean_distance_have_the_same_key`.
