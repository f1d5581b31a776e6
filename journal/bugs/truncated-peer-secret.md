# A truncated peer secret stopped each node at its start

**Found by** a model tester of the core. With a truncated `cluster/peer-secret`, every node exited with "delete it".

**Cause.** A node created a [missing secret](lost-peer-secret.md), but refused an invalid one.

**Fix.** It replaces an invalid one by compare-and-swap. The running nodes adopt the new secret, as after a loss.

**Cost.** None.

**Test.** `nodes_agree_on_a_lost_or_damaged_peer_secret` has two more cases.
