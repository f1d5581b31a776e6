# A merge exceeded a small memory limit

**Found by** a model tester, and listed as a known issue. A `compact` took a node with `--memory-limit 128MiB` to 1.4 times that limit, and the development build to 1.6 times.

**Cause.** One checkpoint and one merge run however full the ledger is, and each filled and uploaded up to six objects of 16 MiB at any limit.

**Fix.** Those objects take at most an eighth of the ledger, so they are smaller below a limit of 1.25 GiB.

| Objects of one build | Peak of the development build, MiB |
|---|---|
| 96 MiB | 210, once |
| A quarter of the ledger | 142 and 145, too near the bound of 147 |
| An eighth | 134 to 139 in nine runs. The executable's pages are 47 of those |

`documents` on two nodes of 1 GiB reached 1.17 times the limit before this change and that of [cold scans](cold-vector-scan-was-outside-the-ledger.md), and 1.04 times after, once each.
Up to 530 MiB of the resident memory was then in neither the ledger nor the cache. I did not trace that; free memory in the allocator is my guess.

**Cost.** A large run needs more PUTs: a quarter more at 1 GiB, and ten times as many at 128 MiB.

**Test.** `test_merge_stays_within_the_smallest_memory_limit`, which was an expected failure.
