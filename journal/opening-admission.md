# Admitting openings and collections

## Problem

A request for a tenant that was not open started a detached task, outside the ledger and with the log's priority. Testers measured 15,000 to 51,000 open tenants against a limit of 2,000,
1.9 times the memory limit, and lookups that ran for 44 s after their client had stopped. Each deleted tenant had two sleeping tasks, and a sweep started them for 150,000 tombstones at once.

## Decision

An opening passes up to three queues (`ownership/opening_gate.rs`): its manifest read, the listings for a name without a manifest, and a *slot* that it keeps until the tenant is closed.
The manifest decides whether it is a takeover, which takes its slot beyond the capacity. Only the waits are cancelled when the requests are gone.

A pending collection is a closure in a queue ordered by due time (`DelayedJobs`), recorded in the ledger. At most 256 passes and 512 blob sweeps run at once.

## Options

These were compared by reasoning. Only the chosen one was built.

| Option | Why not |
|---|---|
| Release faster than 1,000 a second | A release of a written tenant is a checkpoint, and 48 run at once. Openings would still outrun them |
| One semaphore around the whole opening | A takeover is recognized only by its manifest, so it would wait behind wakes that wait for a release |
| A fixed 2,000 slots, with eviction of the least recently used tenant | 6,000 tenants in continuous use fit the memory and work today. Each of their requests would cost a release and a wake. So the slots grow with the tenants that cannot be released, up to a fifth of the memory limit |
| Release a tenant at once after its first visit, and remember its name in case it returns | It would sustain more wakes, but needs a second policy. Sustained wakes with commits are bounded by the checkpoints at a similar rate |
| Cancel an opening at any point before its claim | On a bucket that is slower than a client's timeout, the tenant would never open |
| Cancel at the moment when the last request leaves | Routing ends an attempt every 2 s and starts another, so a request would lose its position each time |

## Cost and limits

By arithmetic, a slot is held for about 3.2 s by a single visit, so a node sustains about 600 wakes or creations a second. It accepted 1,330 before, while its memory grew without a bound.

A takeover's lookup bypasses its queue if the failure watcher started it, if the routing node knows the failed owner, or if the plan names the tenant. Otherwise nothing distinguishes it from another
lookup before the manifest is read. It then waits for at most 4,096 reads, 256 at a time, or is refused and retried.
