# One large row made cursors expire at once

A model tester of the memory fixes scanned a tenant of 549 kB, with one row of 495 kB and 3,000 small ones. The second page got `snapshot_expired`, and so did
another tenant's cursor. This was a regression of the [new row estimates](row-memory-estimates.md).

A snapshot's charge multiplied each of 32 sampled rows by the number of rows that it stood for, which gave 192 MB here. The sample is now scaled by bytes,
which costs one pass over the lengths of the rows in memory for each retained snapshot. Test: `one_large_row_does_not_inflate_the_charge_of_a_cursor`.
