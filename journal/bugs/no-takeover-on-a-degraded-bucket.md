# A node without the bucket kept its tenants while the bucket was degraded

**Found by** a model tester who had not written the code, in the [new failure detector](../stalls-and-witnesses.md) before its release.

**Symptom.** While the bucket throttled a share of all requests or read slowly, one of three nodes lost the bucket, or only its writes. Its tenants waited up to the end of the fault, although the other nodes committed.

**Cause.** Every rule that fails a stalled node needed a witness that had passed the trial of reads. Throttling, slow reads and an unreadable member list each prevent that.

**Fix.** A witness also reports whether some writes of its trial succeed in time. While one does, a stalled node without a recent upload makes 20 small writes a second, and fails after 64 consecutive failures (`write_outage.rs`).
A store that fails 85% of all writes produces that sequence in about 1 of 30,000 tests, and at higher shares a witness rarely has enough successes.

I did not restore the rule of `481366bd`, and did not build it for comparison. Its witness is disqualified by a slow poll too, so it missed 10 s with slow reads, and does not cover the member list.
It also rests on the few attempts that an idle node makes in 3 s, which can all fail by chance when half of all requests do.

The table has the longest time without a commit in the tester's script, from one run each. The first two columns are the tester's. The last is from a debug build, with the four runs side by side on a loaded machine.

| All nodes | One node | `481366bd` | Before | After |
|---|---|---|---|---|
| 35% of 503s | No response | 5.7 s | 60.9 s | 7.9 s |
| 25% of 503s | PUTs hang | 6.2 s | 30.2 s | 8.6 s |
| Reads with a median of 150 ms and a wide spread | Connections are reset | 14.2 s | 34.0 s | 9.7 s |
| The member list does not answer | No response | Not measured | 17 s | 8.2 s |

**Test.** `owner_without_a_successful_write_is_replaced_on_a_degraded_store`. With the new verdict switched off, its three cases of a complete loss fail, with 10.3 to 40 s. Its three cases of hanging writes pass either way with the default seed, so only the script shows that part.

**Costs and limits.**

- Under throttling, this takeover is about 2 s slower than that of `481366bd`.
- With 20 other seeds, 2 of the test's 120 cases exceeded 10 s, with 10.8 and 16.0 s. Both had hanging writes and working reads. I did not trace them. One candidate is that the count restarts whenever no witness reports timely writes.
- A node whose reads work, and that waits for or moves over 16 KiB, is still judged only by the full trials, because its link may only be full.
- The report has two more tagged fields. A node of 0.4.0 neither sends nor uses them.
