# A client whose clock was behind could not create a single-use pin

**Found by** a model tester of the clients' fixes. If over 1,024 such pins ended within a client's lag, or 64 with a lag above 15 minutes, its new pins and exports got `snapshot_expired`.

**Cause.** A full list raised its horizon to the time of a recent pin, and the node could not tell a new id below it from a late copy.

**Fix.** Excess records [become request ids](forgotten-pin-keys.md), and the horizon stays a day behind. So a pin tolerates the same lag as a commit. Taking the time from a node was
rejected: it needs a change of all three SDKs, and helps no released client.

**Tests.** `client_with_a_slow_clock_can_create_a_single_use_pin` and `single_use_pin_is_not_recreated_after_its_record_has_expired`.

**Cost.** The manifest keeps up to 1,280 ended pins for a day instead of 15 minutes, which by calculation is up to 20 KB.
