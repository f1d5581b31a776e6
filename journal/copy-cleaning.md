# Cleaning a copy after its reply

An erasure of a source does not reach its copies, so a copy must not keep the source's dead rows or request ids. Rewriting the runs first took 49 s
for 4.5 GB, against a target of 5 s. Nearly every run has request ids, so removing those too would have made every copy that slow.
Only the first and the last option were built.

| Option | |
|---|---|
| Rewrite before the reply | 49 s. It stays for up to 32 MiB, and for what exceeds 8 GiB |
| Overwrite only the request blocks while copying | It does nothing for dead rows, which every written tenant has |
| Purge the copy in the background | That erases the copy's own first minute of history and its pins, just when a migration is tried on it |
| Hold back checkpoints, pins and restores until the rewrite ends | Commits would be refused, and a drain would wait |
| **Rewrite each run as the first state has it, and install the result in every snapshot** | 3.0 to 3.2 s for 5.8 GB |

Every later state of the copy has a superset of the first state's dead marks, so one merge's ordinal maps translate the checkpoint, each pin and each root.

The obligation could have been a field of the trailer, but `f51facf` drops that. A pin survives such an owner, keeps the first state's objects, and
prevents an idle release.

A deletion with a retention waits for the cleaning: 3.5 s for 72 MB in a development build. Cleaning tombstones and predecessors instead would
need a writer of manifests that is no owner.

The cleaning at full size is unmeasured. Its one run was stopped after 62 s, unfinished, because the machine was short of memory. The bound of 8 GiB
assumes the 50 MB/s of a merge on a busy node. With 72 MB and the owner killed right after the reply, the request ids were gone at the next look, 7 minutes later.

Every large copy now costs one compaction, and its bytes twice for a few minutes.
