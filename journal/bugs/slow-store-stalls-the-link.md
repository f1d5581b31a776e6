# A slow store stalled the link

**Found by** a model developer of the bucket scheduler.

**Symptom.** At a steady store latency of 1 s, 100 readers got 36% of the possible reads; at 1.8 s 8%, and at 3 s 1%.

**Cause.** The scheduler learned the store's own latency only from a transfer that was alone in flight, which never happens under load, since the smallest window holds three small ones. Above 2 s every attempt was also overdue, and its sample was discarded as an outage.

**Fix.** A transfer within the smallest window counts as unqueued. A slow transfer that started after the apparent outage had ended is a valid sample. The overdue delay may reach twice the store's own latency. After at most a minute of virtual time, the readers get 90 to 100% at 0.5 to 4 s.

**Test.** `store_latency_above_2_seconds_does_not_stall_the_link`.

**Cost.** On such a store, a lost request is hedged later.
