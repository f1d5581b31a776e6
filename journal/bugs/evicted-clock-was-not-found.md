# No node read the only right clock after all others had restarted on new addresses

**Found by** a model reviewer of the journal. An evicted node without access to the bucket had the right clock. It knew none of the new addresses, and the member list no longer had its own, so `at_time` selected a later state.

**Fix.** An eviction records the process in the member list, in the same write. A process that joins probes the last 32 once, and sends the list to one that answers with the recorded id. That node then keeps probing the members, which shows a later difference of the clocks too.
A restart at the same address, a rejoin and a clean stop leave no entry. Recording only the nodes that are still heard after their eviction would have needed further writes during a partition.

**Test.** `right_clock_of_an_evicted_node_counts_after_all_others_restart_on_new_addresses` was an expected failure. It now also lets the clocks jump after the restart.

**Cost.** Up to 32 entries in the member list, and as many unanswered probes at each join. A node of 0.4.0 that writes the list drops the entries.
