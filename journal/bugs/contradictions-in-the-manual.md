# Contradictions in the manual

A model that listed the manual's promises at `4e462dd` found eight pairs of statements that disagreed. Each was compared with today's text; nothing was run for this entry.

| Subject | Verdict |
|---|---|
| A retry works "at any later time", or for 24 hours | Any id but a UUIDv7 is kept for the tenant's life, so the stronger promise is available. Keeping every UUIDv7 would grow by 2.2 billion ids a day at the peak rate. An expired one never runs again. The concepts page now says so |
| A repeated schema `PUT` is harmless, or cancels indexing | A copy of one call has no second effect. A new call with the old declaration asks for that declaration, and cancels the pending one; ignoring it would be a success without an effect |
| Which writes fail a position precondition | Any write, also one that changes nothing. The API page said "changed", and now links to the exact rule |
| A quota's failure is logged, or `refused` | `refused`, so that the request can be sent again. The concepts page now names that exception, and the SDKs [report it as unknown](quota-refusal-applied-by-a-delayed-copy.md) |
| A pin lasts, or is purged | A purge ends it, since erasure cannot hold otherwise. The concepts page says so |
| The snapshot state has version 2 or 3 | The format page has one table of versions |
| A node stays within `--memory-limit`, or needs 15% more | The flag bounds what the node accounts for. The allocator and thread stacks are outside it, and the default leaves 30% of a cgroup's limit for them |
| Purge before `restore --tenant`, or not | [After its refusal](backup-between-purge-and-restore.md). All pages give that order |
