# A short verdict made a node drop its tenants without a takeover (partly open)

**Found by** a model developer who traced the long outages that [the previous fix](no-takeover-on-a-degraded-bucket.md) had left.

**Symptom.** The bucket throttles or is slow for all nodes, and one node's writes hang. Its tenant had no commit for up to 30 s.

**Cause.** On such a bucket a witness passes its trials by chance, and for a moment. In six of eight traced cases, the verdict ended before the takeover had finished or begun.
The owner had then dropped its tenant, or found its stream sealed, and was healthy again in every view. Two things delayed the next verdict:

- The stall ended with the dropped records, unless a sample fell within the verdict. The count of failed test writes then started again.
- That count had to reach 64. The simulated store holds a write for a uniform 0 to 60 s, so about one in 130 succeeds in time and restarts it.

The earlier guess, that the witness's reports of timely writes have gaps, fits one of the eight cases.

**Fix.** A stalled node sets `failed_test` at the moment when it learns of its failure or of a seal. While that is set, 16 consecutive failed test writes are a write outage.
A peer must still report timely writes, so an outage of the whole store fails no node.

The table has 1,200 cases: 200 seeds on the three profiles of `list_long_outages_on_degraded_stores`, with held writes and with writes that never end.

| Variant | Over 10 s | Longest |
|---|---|---|
| Before | 32 | 29.7 s |
| Only the stall is kept | 30 | 32.7 s |
| Only 16 attempts | 24 | 18.2 s |
| Both (chosen) | 16 | 14.8 s |
| Both, with 1 attempt | 13 | 14.8 s |

One attempt was not chosen, because a single 503 would then fail a node that had recovered.

**Test.** `stalled_owner_that_has_dropped_its_records_fails_while_a_peer_can_write` fails without either half of the fix.

**Cost.** A node that has failed once, and has not passed its trials since, fails again more easily. A store that refuses 70% of all writes produces 16 consecutive failures in one test of 300.

**Open.** `owner_with_hanging_writes_is_replaced_on_a_degraded_store_with_any_seed` stays an expected failure. The first verdict still needs 64 consecutive failures, which a lucky write
or a gap in the witness's reports restarts. With slow reads, the takeover itself took up to 3.4 s. Tolerating one success needs 81 attempts for the same error rate, which delays every such takeover by 0.85 s. It was not built.

**Under load, it is the usual case, and a regression from 0.4.0.** The rates above hold only for one commit on an idle cluster. A model tester who had not written the fix ran real processes with nine tenants of 200 small rows,
two patches a second for each, and about 20 queries a second in all. The store answered 30% of all requests with 503. After 6 s, it also held each of the owner's writes for 0 to 60 s.

| Real processes | Slowest commit in seconds, with retries |
|---|---|
| This release | 6.3, 8.5, 12.7, 14.0, 14.9, 17.4, 21.8, and 26.8 without any takeover in the fault's 25 s |
| This release, with writes that never end | 6.2, 7.6, 7.7 |
| 0.4.0 | 5.7, 6.3 |
| Both faults start together | 22.0, and 16.5 on an earlier build |
| Reads of 700 ms instead of the 503s | 31.1, and 24.6 on an earlier build |

The cause is a guess, which the runs with writes that never end support. Under load, more PUTs are in flight, and they wait for longer than a test write's 0.5 s.
Each one that succeeds sets `last_store_time`, which ends the test (`needs_write_outage_test`) and restarts its count of 64.

`busy_owner_with_held_writes_is_replaced_on_a_throttling_store` is an expected failure with those patches and no queries, on virtual time. Of 40 seeds, 31 exceed 10 s, and the longest takes 26.8 s.
With writes that never end, none does, and the longest takes 9.5 s. With 15 tenants instead of nine, one seed in 40 takes 10.1 s even then.
