# What the deterministic simulation found

The simulation runs the real nodes under seeded faults ([docs/testing.md](../docs/testing.md)). This
entry lists its bugs, and how its checks came to be. Seeds are those of the commit at the time; they
lead elsewhere now, so each bug has a scenario instead.

## Bugs in the database

| Bug | How often | Cause | Fix | Regression test |
|---|---|---|---|---|
| **Deleted edges came back** (P3), also in checkpoints | 3 of 40,000 seeds (34008, 38949 and 43707 at `2ee1abe`) | A run with no live edges inherited the pending edge deletions of its inputs, but `apply` adds no new ones to such a run. A later merge took the longest chain among its inputs for the complete one, and that stale chain was the longest. It needs a merge of checkpointed runs, writes during it, and a query that resolves the other chains | A run without edges inherits no chain | `edge_deleted_during_a_merge_with_an_edgeless_run_stays_deleted` in `lantern-snapshot` |
| Dedicated streams stayed in the bucket for ever | 1 seed in 10 | Only one process's memory knew that a stream had left its manifest, and that process crashed | The sweep after an eviction lists the streams | `stream_is_collected_when_the_successor_dies_after_its_checkpoint` |
| A live node's tail was never trimmed | 4 of 600 | Its tenants were taken over during a short partition. It had nothing more to write, so it never found the seal | Losing a tenant with uncovered batches stops the stream | `stream_is_collected_when_its_idle_writer_never_sees_the_seal` |
| Records of a deleted tenant stayed in segments | 45 of 1,531 | A collected stream left the member list at once. The second pass, for late PUTs and lagging listings, was only a timer in the collector | The stream stays listed until a final pass 100 s later | `late_segment_is_deleted_when_the_collector_exits` |
| That final pass came too early | 1 of 2,000 | The monotonic clock jumped forward | The delay is counted in ticks | Only the random seeds |
| An empty segment stayed at the trim of a released stream | 9 of 40,000 | A lease renewal was in flight at the release, and the sweep deleted only below the trim | An ended dedicated stream with abandoned PUTs is sealed and collected | `lease_segment_that_lands_after_a_release_is_collected` |
| A takeover took 12 s after an owner lost the bucket | 1 of 8,000, and 10.1 s in 1 of 12,000 | Responses to earlier, slow requests still arrived, and each reset the node's measure of its outage | A success counts at most 3 s after its request started | `late_response_does_not_hide_a_loss_of_the_bucket` in `lantern-bucket` |
| A deleted tenant's dedicated stream was never collected | 1 of 102,000 (287773 at `d35ee38`) | The tombstone landed, but its write failed, so the owner left the stream to a takeover that never came | Abandoning a pinned stream schedules its collection | `stream_is_collected_after_a_delete_with_an_unknown_outcome` in `lantern-log` |
| A takeover took 10.2 s after an owner lost the bucket | 1 of 102,000 (215207 at `d35ee38`) | Requests that a witness had sent during its own earlier outage timed out 10 s later, which looked like a brown-out and withdrew its vote for 3 s. The first guess, single 503s, was wrong | Timeouts are no evidence of a present brown-out | `old_timeouts_do_not_delay_a_takeover` in `lantern-node` |
| A tenant took no commit for 10.2 s after the bucket had rejected its new owner's requests | 1 of 136,000 (6906398 at `83edeac`) | Prefetched tail reads that had failed unseen stayed cached, so each recovery failed on the next one. When the cache expired, the rest was read one segment at a time | A failed read removes itself, and a missing one restarts the prefetch | `failed_tail_reads_neither_fail_nor_slow_the_next_recovery` |
| A query on a damaged tenant got `tenant_not_found` | 1 of 7,700 (2203 at `ad7abe3`) | It joined the transition that a late deletion of an earlier incarnation had started, and took that request's error as its own | Only the initiator gets that error | `late_deletion_does_not_make_a_damaged_tenant_look_absent` |
| An isolated node evicted the other two | 1 of 7,700 (5113 at `ad7abe3`) | Congestion had raised only the majority's probe timeout, beyond the 2.5 s that a minority waits | It waits 3.25 s. At 4 s a three-way split took 10.0 s | Only the random seeds; `third_of_a_three_way_split_that_has_clients_takes_all_tenants` bounds the wait |
| A deleted tenant's segments stayed while their writer ran | 1 of 7,700 (6437 at `ad7abe3`) | The stream's trim was damaged, and only a former writer's stream was collected despite damage | The writer [replaces the trim](erasure.md#a-damaged-trim-under-a-running-writer) | `running_writer_collects_a_stream_whose_trim_is_damaged` |

All twelve seeds of the deleted edges and the empty segment pass at `2ee1abe` with just those two fixes applied.

No seed has shown a fault in fencing: no lost acknowledged write, no stale read, no request id with two
outcomes. Most of the bugs are about garbage collection after a crash, where the design said least.

## Failures that were the simulation's own

[test-changes.md](test-changes.md) has an independent check of most of these changes.

- **A wrong guess first:** the 12 s takeover above was blamed on the model, which was changed to block
  responses too. The check of that change pointed out that a link can fail in one direction. Both kinds of
  partition are simulated now.
- **A BM25 tie at the limit** (2 of 36,000 seeds). In the seed that was traced, the engine scored three rows
  exactly alike and kept the lowest id, while the model rounded one of them differently. The model now checks
  the whole ranking, and the limited one must be its exact prefix.
- **A subtraction overflow in a node.** Two overlapping pauses each set the stopped clock back, so it ran
  backwards. This was inferred from the code, not replayed. The runtime now stops the clock itself.
  Looking for the subtraction showed one that real threads could overflow, which now saturates.
- **A run that outlived its tenant.** The seed had lowered `orphan_collection_delay` to 1.4 s on a bucket
  that holds PUTs for 60 s, against that option's documented requirement. The check was first changed
  to delete that tenant once more. Seed 1059 at `c2cde92` then failed without any held PUT: a run was stored 9 ms before its
  tombstone, and with a delay of 506 ms the last listing came 3 s later, against a lag of 30 s. Damage was suspected, but that tenant
  was healthy. The last listing now has a fixed delay, and the check's second deletion is gone. Writing the scenario test showed
  that a failed listing was skipped as well, so a bucket outage of ten minutes left runs behind at default settings. It is retried.
- **An empty segment that landed minutes after the last sweep.** No finite delay covers every late PUT,
  and a periodic sweep would cost requests when idle. When the bucket holds PUTs for more than 60 s, the
  trim check therefore accepts a dedicated stream's segment without records. This narrows a check; it
  came with a new one, that deleting all tenants leaves no segment with records.

## Making the checks sharper

The first 660 seeds found only the first leak, which said little until the log's mutations were run
against them. Seeds that failed, of the seeds run:

| Mutation | Histories only | + stalls and unaware owners | + bucket invariants |
|---|---|---|---|
| Trim an uncovered batch | 56 of 96 | not run | 70 of 72 |
| Match batches by the claim's epoch | 3 of 73 | 27 of 84 | 14 of 34 |
| Open without a CAS | 2 of 75 | 8 of 76 | 3 of 40 |
| Acknowledge out of order | 2 of 87 | 5 of 92 | 126 of 180 |
| Delete before publishing the trim | 1 of 83 | 1 of 64 | 200 of 200 |
| Delete after an unverified seal | 1 of 103 | 0 of 84 | 167 of 179 |
| Trim because a tenant was once deleted | 1 of 81 | 0 of 68 | 13 of 166 |
| Delete a seal | 0 of 73 | 2 of 77 | 200 of 204 |
| Bind beyond the first unconfirmed slot | 0 of 79 | 0 of 68 | 72 of 174 |
| Take a 404 as a barrier | 0 of 91 | 2 of 78 | 0 of 320 |
| Skip Verify | 0 of 81 | 0 of 88 | 0 of 271 |
| Renew the lease outside the confirmed prefix | 0 of 88 | 0 of 68 | 0 of 321 |
| Checkpoint unconfirmed records | 0 of 79 | 0 of 65 | 0 of 323 |
| Resume after an unknown release | 0 of 91 | 0 of 77 | 0 of 156 |

- **Membership hid fencing.** A paused owner learned from its peers that it had failed before it wrote
  anything, so the seal was rarely what stopped it. One fault now partitions a node and freezes its view
  of the member list.
- **A history shows a broken rule only if a crash follows at the wrong moment.** So an independent reader
  computes the position that a successor would recover, at each reply and each dangerous write. That gained
  far more than any new fault.
- **Computation takes no virtual time,** so a merge never overlapped anything but bucket requests. Random
  delays of single tasks let it.
- **The one wrong answer came from the engine, and was rare.** The mirrored tenant was added for that: few
  ids, every operation, frequent merges, and each answer compared with the reference model.

The last column mixes two commits. The last four mutations were never detected in these few hundred seeds,
and the barrier only twice, so a clean run says little about those five rules. The log's own tests and its
model cover them. Checkpointing unconfirmed records cannot show here, since the engine passes the log only
confirmed positions; the others probably need coincidences that are too rare.
