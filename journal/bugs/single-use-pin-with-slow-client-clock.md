# A client whose clock is behind cannot always create a single-use pin (open)

**Found by** a model tester of the clients' fixes. If over 1,024 such pins end within a client's lag, its new pins and exports get `snapshot_expired`. With a lag above 15 minutes, 64 were enough.

**Cause.** A full list raises its horizon to the time of a recent pin, and the node cannot tell a new id below it from a late copy.

**Partial fix.** The list keeps up to 1,024 records for a day instead of 15 minutes, which by calculation is up to 16 KB of the manifest.

**Undone attempt.** Every excess record [became a request id](forgotten-pin-keys.md), and the horizon stayed a day behind. That passed the test, but ordinary pins then
[moved the tenant's position](pin-records-move-the-position.md), which was worse. Taking the time from a node would need a change of all three SDKs, and help no released client.

No bounded list can be exact. To accept every new id and refuse every ended one, a node must store all ids that have ended within the largest lag, and the only unbounded store that backups and earlier releases keep is that of the request ids.

**Tests.** `single_use_pin_is_not_recreated_after_its_record_has_expired`. `client_with_a_slow_clock_can_create_a_single_use_pin` is an expected failure.
