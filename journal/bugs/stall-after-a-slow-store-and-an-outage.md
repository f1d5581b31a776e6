# The log stalled after a slow store and an outage

**Found by** a sweep of seeds, and listed as a known issue. A model tester who had not written the code found that its test allowed 14 stalls in 100, where it had allowed none.

**Symptom.** After two minutes of writes of 8 s and an outage, commits waited for 12 to 15 s after the store had recovered, in one case of forty.

**Cause.** The attempts that the outage had lost became overdue only after twice the learned latency. Only a fast response could correct that latency, and none came while those attempts filled the window.

**Fix.** The oldest slot is resent after 2 s without progress at the latest, whatever the window holds. Its response lowers the latency, and every running attempt is compared with the current value.
A store that stays slow is also recognized after three round trips, and then carries the whole load. See [transfer-progress.md](../transfer-progress.md).

**Tests.** `writer_resumes_soon_after_a_slow_store_and_an_outage` allows no stall in 250 seeds, and had none in 1,000. `store_with_a_latency_above_2_seconds_carries_the_load` is new.

**Cost.** On a store that takes over 2 s, the oldest slots get additional PUTs of up to 8 kB/s.
