# A flapping planner regained its tenants

**Found by** a model tester who had not written the code.

**Symptom.** The node that runs the planner owned tenants again 3 s after its second failure, instead of after 2 minutes.

**Cause.** The planner used only the failures that its own process had seen, and compared views only every 2 s.

**Fix.** Every node records each change of its view, and its load report names the flapping hosts.

**Test.** `flapping_node_regains_no_tenant_for_two_minutes`.
