# A paused node behind a load balancer delayed commits by up to 30 s

**Found by** a model tester who had not written the code, with three nodes behind nginx. A second symptom followed from arithmetic: at a round trip time of 30 ms, a lost commit of 1 MiB got no hedge within 30 s.

**Cause.** Hedges came after 3, 6 and 12 s, and only after an answered probe. A probe that reached the paused node cost 2 s, and the retry began the schedule again. The bound for an upload assumed one packet in each round trip.

**Fix.** All three SDKs [hedge each second, beside their probes, and measure the link for a large request](../client-hedges.md#quick-hedges-and-padded-probes).

**Tests.** `test_commit_takes_under_10_seconds_although_three_copies_reach_a_paused_node`, `test_commit_is_hedged_although_every_probe_reaches_a_paused_node` and `test_large_commit_on_a_long_path_is_hedged`
failed before the fix, as did their counterparts in TypeScript and Rust.
