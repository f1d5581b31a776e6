# Journal

Each entry records one design decision: the problem, the options with their measurements, what failed, and the choice.
An entry describes the code at the time of its decision, so a later entry can supersede it. The [manual](../README.md#documentation)
describes the current product. [`bugs/`](bugs) has one entry for each bug, named after its symptom.

## Log and takeover

- [The fenced log: choices inside the protocol, and its model](log-protocol.md)
- [One stream for each tenant, or for each node](stream-layout.md)
- [The flush policy](flush-policy.md)
- [A request budget for the cluster](request-budget.md)
- [Packs](packs.md)
- [The end record](end-record.md)
- [A lost segment or trim was taken for the end of a stream](lost-objects-end-a-stream.md)
- [A small tail that downloads every key table](tail-replay-cost.md)
- [A takeover of 20 GB onto cold caches](cold-takeover.md)
- [Erasing a damaged tenant](erasure.md)
- [Probes are evidence of a stream's newest segments](reported-slots.md)
- [An erasure never puts a name ahead of the clock](position-record.md)
- [Repeated sections](repeated-sections.md)
- [A failed node has eight successors, and one node seals its stream](few-successors.md)
- [Only a large transfer is evidence of a slow link](lost-large-uploads.md)
- [The link's capacity, and who gets the requests that it saves](link-capacity.md)
- [What moving bytes costs, and why packs stay at 24 slots](fewer-packs.md)
- [A restart at the bucket's read limit](restart-at-the-read-limit.md)
- [A transfer is judged by the bytes that it moves](transfer-progress.md)
- [Commits wait for checkpoints on a slow link](tail-pacing.md)
- [Keys that do not answer](keys-that-do-not-answer.md)

## Commits

- [An optimistic sequencer over lazily applied records](sequencer.md)
- [The CPU time of a small commit](commit-cpu.md)
- [Repeated and late requests](repeated-requests.md)
- [Bulk patches](bulk-patches.md)
- [Logical size and the storage quota](logical-size.md)
- [A write has one deadline, on every node](write-deadlines.md)
- [A refused load commit is confirmed, and never rewritten](confirmed-load-commits.md)
- [Independent commits in one request](commit-batches.md)
- [A slow filter commit keeps its reads for the next evaluation](cached-reads-of-slow-commits.md)
- [A small commit is sequenced straight from its body](direct-commits.md)
- [Handling a segment's commits together](commit-groups.md)
- [Holding the default bill](default-bill.md)
- [A request is as old as the last time that its socket was empty](arrival-times.md)
- [Commits are not deferred until their segment is due](deferred-commits.md)

## Storage engine

- [Dead marks instead of tombstones, and when to resolve them](storage-engine.md)
- [Run format 2: index apart from payload](run-format-2.md)
- [Checkpoints and merges that keep up](checkpoints.md)
- [Spreading the checkpoints of the tail bound](checkpoint-pacing.md)
- [The merge policy under churn](merge-policy.md)
- [Should vectors or request ids stay out of merges?](merge-traffic.md)
- [Indexing in place](indexing-in-place.md)
- [Commits that do not wait for the replay's key lookups](provisional-snapshots.md)
- [Row files: merge indexes, not rows](row-files.md)
- [Pacing merges, and pacing a bulk load](build-pacing.md)
- [Inherited quantizers: merge vector codes by copying them](inherited-quantizers.md)
- [Dead marks as a base and a delta](marks-deltas.md)
- [Overlapping the checkpoints of a bulk load](overlapped-checkpoints.md)
- [f16 vectors](f16-vectors.md)
- [What of history stands above the engine](tenant-layers.md)
- [The CPU time of applies, analysis and builds](cpu-time-after-a-commit.md)
- [The CPU time of a query's reads from the caches](cache-read-cpu.md)
- [A schema keeps its new fields from write version 6](tagged-schemas.md)

## Indexes and queries

- [Query execution](query-execution.md)
- [The CPU time of a hybrid query outside its vector side](query-fixed-costs.md)
- [Removing work from hybrid queries](query-work.md)
- [The first query on an empty cache](cold-reads.md)
- [The vector index](vector-index.md)
- [CPU time of a vector search](vector-search-cpu.md)
- [The text index](text-index.md)
- [CPU time of text search](text-search-cpu.md)
- [The second analyzer version](analyzer.md)
- [Prefix and fuzzy](prefix-and-fuzzy.md)
- [The attribute index](attribute-index.md)
- [Timestamps and row versions in the attribute index](timestamps.md)
- [Graph traversal through hubs](graph-traversal.md)
- [An order that does not depend on the limit](search-order.md)
- [Pages, boosts and element filters](search-pages.md)
- [An operand that no id or version can match is an invalid request](impossible-filter-operands.md)
- [Which lists a vector search scans](probe-margins.md)
- [A coordinator and part searchers](part-searcher.md)
- [What a hybrid query need not compute](query-recomputation.md)
- [Resident vector codes, and a cascade of bounds](vector-cascade.md)
- [Aggregates from the attribute index](aggregates.md)
- [Queries can opt in to stale answers while the bucket is down](stale-reads.md)
- [What a query reads from the disk cache](query-reads.md)
- [Less care for the last candidates of a vector search](trailing-candidates.md)
- [Thresholds, lists of boosts and diversity](ranking-controls.md)
- [Paths to a target, followed edges and PageRank](graph-queries.md)
- [One ranking over several tenants](multi-tenant-search.md)
- [The slowest queries at full size](query-tail.md)
- [A search skips only the lists that a proof excludes](list-bounds.md)
- [Exact first rows of a hybrid search, and one scan for a vector search](exact-fused-ranks.md)
- [A hybrid search scans only as far as its first ten rows need](fused-rank-targets.md)
- [A screen of 64 or 128 bits for distant vector lists](angle-screen.md)
- [BM25 with a predicted threshold, and the lookups of filters and graph steps](predicted-text-threshold.md)
- [The order of long strings with a common prefix](long-string-order.md)
- [A hybrid search reads its exact vectors in rounds](fused-rerank.md)
- [Coarse codes apart from fine codes, and a fifth bit](separate-codes.md)

## Cluster and placement

- [Deciding that a node has failed](failure-detection.md)
- [Faults that leave a node partly working](partial-failures.md)
- [Moving tenants by load](placement.md)
- [One planner](planner.md)
- [Standbys](standbys.md)
- [Executing one tenant's queries on several nodes](readers.md)
- [Cache homes](cache-homes.md)
- [Versions of the messages between nodes](protocol-versions.md)
- [Nodes run beside the previous release only](previous-release-only.md)
- [Tagged fields in metadata and peer messages](tagged-fields.md)
- [Zones](zones.md)
- [One member writes the member list in batches](list-writer.md)
- [A steady load keeps its plan](steady-plan.md)
- [Warming follows merges early, and small runs late](warming-of-new-runs.md)
- [Small peer messages share one stream](peer-message-streams.md)
- [Many tenants: releases, rosters and scans](many-tenants.md)
- [Shards for a tenant whose index exceeds one cache](shards.md)
- [The failed requests of the first run of 0.4 at full size](zone-loss-at-full-size.md)
- [A draining node keeps answering queries](rolling-restart-at-full-size.md)
- [Sessions on the holders of shards](shard-sessions.md)
- [Judging a partly failed node](stalls-and-witnesses.md)
- [The wait for a thread is no congestion of the link](local-delay.md)
- [A larger window of warming gained on one machine, and not at full size](warming-window.md)
- [Queries stay off the bucket while roles and runs change](warm-role-changes.md)
- [Short visits evicted steadily queried tenants](short-visits.md)
- [The owner refuses no query that its readers have the cores for](readers-before-refusals.md)
- [Verdicts that do not spread a failure](verdicts.md)
- [Caches hold whole tenants](whole-tenants.md)
- [One budget of cold bytes, and a plan that ignores starvation](cold-budget.md)
- [Move the log, not the cache](former-owners.md)
- [Why the largest tenant fails when hosts are starved](largest-tenant-under-starvation.md)

## Scheduling and overload

- [One scheduler for CPU time](scheduler.md)
- [Detecting overload and refusing fairly](admission.md)
- [Overload must end](overload.md)
- [Overload on one machine](overload-scenarios.md)
- [Refusals left commits no CPU time](goodput-floor.md)
- [Overload on separate machines](transfer-window.md)
- [One ledger for a node's memory](memory-ledger.md)
- [One tenant's backlog refused its neighbours](memtable-reservation.md)
- [Loads that the ledger's design did not anticipate](isolation-review.md)
- [One scheduler for bucket requests](bucket-scheduler.md)
- [Retries, the block cache and the S3 simulator](bucket-and-cache.md)
- [Read whole objects in ranges of 1 MiB](whole-objects-in-ranges.md)
- [Executors that wake no second thread](executors.md)
- [A backlog of checkpoints sheds other work first](checkpoint-backlog.md)
- [Small commits are not refused for CPU time, and queries yield cores to them](commits-before-queries.md)
- [Checking the slice and the reservation of every request](request-budgets.md)
- [Admitting openings and collections](opening-admission.md)
- [Shared work runs in the classes that wait for it](priority-inheritance.md)
- [Commits are refused last, and tenants leave an overloaded node](overload-order.md)
- [Checkpoints that do not starve](checkpoints-under-overload.md)
- [Cold queries are admitted by their cost in reads](cold-query-admission.md)
- [The cost of a refusal](cost-of-a-refusal.md)

## History and backups

- [History, restores and backups](history.md)
- [Faults of the history and the change feed](history-faults.md)
- [One pin for each holder](pins.md)
- [Reused names](reused-names.md)
- [Large restores in the change feed](restores-in-the-feed.md)
- [Cleaning a copy after its reply](copy-cleaning.md)
- [The identity of a database, and the generations of its backup](backup-identity.md)
- [Replace a tenant in one command, and delete the holds](replace-without-holds.md)
- [Clocks are bounds, not votes](clocks-are-bounds.md)
- [Identifiers of pins and incarnations](identifiers-from-the-node.md)
- [The source of a copy records the target's name](source-records-its-copies.md)
- [The listings and reads of a backup of many tenants](listings-of-a-backup.md)
- [A backup proves its position from the log](backup-position-from-the-log.md)
- [The database remembers each replacement](stored-replacements.md)
- [Collections compare exact keys](exact-collection.md)
- [A new holder never gets replaced runs](new-holders-get-new-runs.md)
- [What remains of four listed leaks](remaining-leaks.md)
- [Four known issues that lack information](missing-information.md)

## Clients, import and operations

- [Client libraries: transport, shared logic and encoding cost](client-libraries.md)
- [Import: types, order and resumption](import.md)
- [An import stores exactly or refuses](import-exactly-or-refuse.md)
- [Tokens and traffic between nodes](access-control.md)
- [Readiness, verdicts and undo](operations.md)
- [Deployment, the store check and the bulk loaders](deployment.md)
- [The console](console.md)
- [LangChain's generated ids outlive the store object](generated-document-ids.md)
- [TypeScript's `load` holds no unstarted source](asynchronous-edge-sources.md)
- [The SDKs hedge a slow attempt, and never cancel it on a timer](client-hedges.md)
- [Tokens limited to rows](tokens-limited-to-rows.md)
- [Azure Blob](azure-blob.md)
- [Request traces](request-traces.md)
- [Import refuses a file that has a second reading](import-refuses-a-second-reading.md)
- [One set of rules for the LangChain and LlamaIndex stores](store-ownership.md)
- [The chart's pod management policy](pod-management-policy.md)
- [A repeated import is compared with the tenant's ids, and computes no old ones](generated-ids-need-append.md)
- [A retry budget that delays calls instead of failing them](retry-budget.md)

## Measurements

- [The baseline](baseline.md)
- [Comparing commits with PostgreSQL and SlateDB](peers.md)
- [CPU time in `peak`](cpu-time.md)
- [What the correctness fixes cost](cost-of-the-fixes.md)
- [The customer's load at full size](customer-at-full-size.md)
- [A load generator that shares the machine](load-generator.md)
- [A release build takes 39 CPU-minutes instead of 64](build-time.md)
- [The customer's load at full size, with 0.4](customer-on-0.4.md)
- [The fixes of 0.4.1 cost a quarter of the work for each core](cost-of-the-fixes-in-0.4.1.md)
- [Restarts on empty disks, and one tenant of 50 million rows, with 0.4.1](restarts-and-corpus-at-full-size.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [A release build is timed by the clock](build-wall-time.md)
- [Profile-guided optimization is a separate build](profile-guided-optimization.md)
- [Measurements of earlier builds](earlier-measurements.md)
- [Ordering hot functions and calling them directly gains too little](code-layout.md)
- [`customer` at full size after the work on speed](customer-after-the-speed-work.md)
- [`customer` at full size in the final check: one failure can start a cascade](customer-in-the-final-check.md)
- [`customer` at full size on 0.4.1, before the work on stability](customer-before-the-stability-work.md)
- [The cascade on one machine and in virtual time](contended.md)
- [Benchmarks on real embeddings, and generated vectors that cost as much](real-embeddings.md)

## Testing and reviews

- [Checking millions of client operations](history-checker.md)
- [What the deterministic simulation found](simulation-findings.md)
- [Size thresholds in tests](size-thresholds.md)
- [An independent check of the promises](independent-check.md)
- [Tests that were changed after they failed](test-changes.md)
- [Suspicions that a tester could not confirm](suspicions-that-held.md)
- [Review of the design before the release](design-review.md)
- [Running the tests concurrently](concurrent-test-steps.md)
- [A check of the promises for 0.4](check-of-the-promises-for-0.4.md)
- [An independent check of recall, clocks and upgrades](check-of-recall-clocks-and-versions.md)
- [An independent check of backups, loads and imports](check-of-backups-loads-and-import.md)
- [A check of the faster paths](check-of-the-faster-paths.md)
- [A check of shards and direct commits](check-of-shards-and-direct-commits.md)
- [Tests in virtual time repeat exactly](repeatable-tests.md)
- [The tasks of a demanding user, repeated](check-of-the-user-tasks.md)
- [A check of the release build](check-of-the-release-build.md)
- [A check of the earlier releases, and 10,500 new seeds](check-of-releases-and-seeds.md)
- [Independent checks of the fixes in 0.4.1](check-of-the-fixes-in-0.4.1.md)
- [Two older scripts that stopped in their set-up](older-scripts-adapted.md)
- [An independent check of the faster searches](check-of-the-speed-work.md)
- [The final check of 0.4.1](final-check-of-0.4.1.md)
- [A check of write version 6, import, the stores and the listener](check-of-version-6-and-import.md)
- [A check of the code layout, the fused rerank and the order of long strings](check-of-the-code-layout.md)
- [An independent check of failure handling and caches](check-of-failure-handling-and-caches.md)
