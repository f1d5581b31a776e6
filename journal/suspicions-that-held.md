# Suspicions that a tester could not confirm

A model tester of the core tried the caveats of the manual and this journal on build `4e462dd`, with real processes and the S3 simulator. Each confirmed bug has its own file. These are the other results, mostly of one run each.

| Suspicion | Result |
|---|---|
| A late change with the conditional headers runs again | Held for 16 kinds of change and 8 later events, apart from forgotten pin calls |
| The same without those headers; a plain `min_position` read on a stopped clock | They run again, and it is stale, as the manual says |
| Commits are acknowledged after the prefix is emptied | For 0.3 to 0.6 s, within the promised second |
| A search or an edge reveals hidden rows | No hidden row in 1,600 searches. An edge to a hidden id is omitted and one to an absent id is not, as the manual says |
| A copy's cleaning never finishes | It finished in 120 s at 137 MB. Not tried at full size |
| A bucket partition or a bulk import stops commits | The longest waits were 4.5 and 0.9 s, at small scale |
| Dropped fields are unbounded | 7,765 drops of 500-byte names made a manifest of 3.9 MB; the node stayed within its memory limit |
| A field's first prefix query is slow | With 200,000 rows it timed out once, as the manual says |
| A subtraction overflows; commits fail on a saturated link in the benchmark | Not tried |
