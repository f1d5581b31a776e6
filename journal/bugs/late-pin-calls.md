# Late pin calls ran again

A model tester of the core resent a `DELETE` of a pin after 260 renewals, which removed the later pin of that id, and a `PUT` after 65 other
pins had ended, which recreated a single-use pin. A model tester of deployments found that each copy of a single-use pin's creation extended
it, and that one just after its expiry pinned another position.

A forgotten call or id counted as new. The key of a call on a single-use id was not recorded at all, and an expired pin was listed as ended
only by the next manifest write.

Every keyed call is now recorded, and an expired pin counts as ended at once. Both lists have a horizon, as request ids do: a UUIDv7 that is
no newer than a forgotten record is refused. All SDKs send such keys. A horizon with the old counts alone could refuse the first attempt of a
call that had spent a few seconds in a failover, so up to 1,024 records stay for 15 minutes. A time in the future never raises the horizon.

Cost: two fields at the end of the manifest's trailer, which earlier builds ignore and drop; by calculation, up to 37 KB of manifest for a tenant
that pins constantly. A new pin whose id has an old UUIDv7 can be refused.

Tests: `resent_creation_neither_extends_nor_recreates_a_single_use_pin`, `forgotten_pin_call_with_a_uuidv7_key_does_not_run_again` and
`forgotten_single_use_pin_is_not_recreated_and_a_wrong_clock_blocks_no_new_one`.

Any other key has no time, and 256 renewals were enough to make the tenant forget it. Renewals and calls on single-use ids now have
[their own list](pin-calls-with-slow-client-clock.md), and the other keeps 1,024 calls at any age: `renewals_displace_no_removal_with_any_key`.

After 1,024 creations and removals of reusable ids, such a key [still ran again](forgotten-pin-keys.md).
