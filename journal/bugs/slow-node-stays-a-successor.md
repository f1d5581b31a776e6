# A node with slow reads stayed a successor

**Found by** a model tester who had not written the code.

**Symptom.** With reads of 1.6 s on one node, its share of another node's tenants waited for up to 22 s.

**Cause.** Successors and homes were chosen by health alone, and a takeover makes up to 14 consecutive reads.

**Fix.** A node reports whether it is slow, and is then avoided like one in a crash loop. If its takeover is late all the same, it fails.

**Test.** `fault_of_a_successor_delays_no_takeover_by_10_seconds`.

**Cost.** While a node of 0.4.0 is a member, only the second rule applies, because all nodes must choose the same successors.
