# The only node refused its small tenants during a slow drain

**Found by** a model reviewer who had not written the code. While one tenant's last checkpoint was slow, the others were unavailable for up to 21 s longer than the restart took.

**Cause.** A drain released each tenant as soon as it was ready, which is right only if another node can open it.

**Fix.** A node without a successor first checkpoints all tenants, for up to 16 of the drain's 21 s, and serves them meanwhile.

**Test.** `only_node_serves_a_small_tenant_while_its_drain_checkpoints_another` was an expected failure.
