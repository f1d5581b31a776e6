# A peer that restarted on another address voted twice on the clock

**Found by** a model tester of the [fix for a shared wrong clock](store-shares-a-wrong-clock.md). One fast node of three made `at_time` fail for 10 minutes. Of two nodes, one that shared the store's wrong clock made 8 of 50 times select an earlier state.

**Cause.** A peer's sample counts for 10 s. The first fix kept samples by address, so a restart on another one still had two.

**Fix.** A new peer votes only once every other recent peer has replied since its first probe, which shows that they are different processes. Until then the old sample stands for it.
Dropping a sample at a failed probe was rejected: one timeout would then remove the vote of a right node.

**Tests.** `peer_that_restarts_on_another_address_does_not_outvote_the_store` and `peer_that_restarts_on_another_address_does_not_confirm_the_store` failed before the fix, as did the tester's scripts with a new port.

**Cost.** A node that joins has no vote for one probe interval, or for up to 10 s after another has failed. Expiry waits for its clock at once.
