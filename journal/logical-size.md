# Logical size and the storage quota

## Problem

A dead row or edge of a run counted as the mean of its run, and a bulk patch as if it replaced nothing. Replacing 9,000 tiny rows beside
ten of 900 kB therefore freed nearly the whole run on paper: 250 MB were stored under a quota of 10 MB. In the other direction, above
the quota, shrinking a row larger than the mean looked like growth, so half of all revocations were refused.

Reading the code showed a third hole. A commit that did not grow the tenant passed even if the head had moved since it was measured.
Twenty concurrent commits that each deleted the same row and added another all passed, where one fitted.

## Options

Only the last was built; the costs of the others are arithmetic.

| Option | Cost |
|---|---|
| Read each row when it dies | A payload block for each overwrite, and after a takeover up to 29% of the tenant, before a commit near the quota |
| Log each commit's change in size | Blind writes would have to read, and bulk patches too |
| Derive replaced values from the attribute index | Not exact: it hashes long strings and drops duplicates |
| A size for each row and edge in the run, and read only patched rows | 1 to 3 bytes an entry. Released readers ignore the extra section, so it needs no new version |

## Choice

Patched rows are read lazily, once for each overlay, and the result stays with the run's header. `usage` reads at most about 32 MiB of
each run and otherwise samples 128 rows, because the console polls it. The quota never samples. It tries three sizes in turn: one from
the summaries, one that subtracts dead entries, and the exact one. Each stays valid as a bound when later records' bytes are added.

A run without the section has its dead rows read in the same way. Its dead edges still count as the mean until it is merged.
