# After the loss of the peer secret, a restarted node never became ready

**Found by** a model tester of the core, who deleted `cluster/peer-secret` or changed a byte of it.

**Cause.** Each node read the object once, so the restarted one had another secret than its peers.

**Fix.** Both sides of a mismatch read the object again, adopt it and log that. They do so only while `cluster/id` is their own, or a node would accept the messages of another database in its prefix.
A checksum would only have named the damage. Released nodes keep their secret until they restart.

**Test.** `nodes_agree_on_a_lost_or_damaged_peer_secret`.

**Cost.** Requests with a wrong secret cause up to one reload a second on a node, and wait up to 2 s for it.
