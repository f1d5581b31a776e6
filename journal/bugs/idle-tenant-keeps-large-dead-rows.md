# An idle tenant stored 6 to 9 times its live data

**Found by** a model tester who had not written the code. It deleted 200 rows of 100 kB among 5,000 small ones, or removed a field of 4 kB from 5,000 rows. After 100 s without a request, the tenants stored 10.4 and 17.7 MB, and after `compact` 1.7 and 1.9 MB.

**Cause.** The merge policy takes each dead row for one of the mean size, a patched row for a sixteenth of one, and a dead edge for 40 bytes.

**Fix.** When a tenant becomes idle, it measures which fraction of each run's logical size has been removed, as its usage does. The policy takes the larger of that and the estimate.
A tenant that is being written keeps the estimate, because a measurement at each checkpoint would read patched rows.

**Test.** `idle_tenant_reclaims_few_large_rows_or_edges_and_an_unset_field`.

**Cost.** Once in each idle period, the size sections of the runs with dead data are read, and a sample of their patched rows.

**Limit.** The measurement is of uncompressed sizes. If the live rows compress far better than the dead ones, and are far larger, it is too low.
