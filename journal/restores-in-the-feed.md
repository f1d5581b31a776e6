# Large restores in the change feed

The feed described a restore by the keys in the undone records, within one page. It ended at 32 MiB of records, which the largest tenant writes in under 3 s,
and at a field drop, which names no keys. Only the chosen option was built.

| Option | |
|---|---|
| Give a restore many positions | Consumers need no change, but the restore would have to count its differences first, and archives have consecutive positions |
| Page through the undone records | A row comes once for each of its writes, and neither a field drop nor expired records are covered |
| Delete everything, and send the whole tenant | 4.5 GB for any restore of a million rows |
| **Compare the two states in key order, with the last key as a cursor** | 593,000 operations for 97,000 undone commits, of 4 million rows and edges; 80 pages, the slowest 3.0 s |

Rows that both states read from one run are skipped by their marks. Edges are always scanned in full. The undone records still serve small restores, whose cost
then does not depend on the tenant's size.

The cursor is optional, because a released consumer would ignore it and read the first part for ever. Such a consumer keeps its error and `resume_position`.
