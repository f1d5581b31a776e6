# Identifiers of pins and incarnations

Three expected failures had one cause: a value served as an identifier although something else decided it.

## A position did not identify a pin

Two users of one client pinned the same position with different TTLs. The one with the longer TTL unpinned, and the SDK removed the shorter pin, so deleted data stayed readable.

`unpin_snapshot` now takes the pin's id in all three SDKs. It still accepts a position, with the old rule, because that call has the same arguments whichever user makes it, and no rule can be exact.
Removing the pin that expires first never ends a read early. Refusing an ambiguous position was rejected: it would break programs in which every user unpins, and would leave both pins.
So a program that is not changed can still keep a position until the longest TTL that it has asked for.

`delete_pin` now also removes the pin from the client's list. Before, a later unpin by position took that deleted pin, and left the live one.

## A client's clock dated single-use ids

A tenant forgets old pins by raising a horizon, and refuses a new id whose UUIDv7 is older. A client with a slow clock could therefore create no pin and run no export.

Every pin call already starts with `GET /generation`, which now returns `time_ms`: the store's time, or the horizon if that is later. The SDKs put it in the `Idempotency-Key`, and a new pin id ends with that key, so this takes no further request.
The random part stays the client's, because a proxy that cached the lookup would otherwise give two clients one id. A node of release 0.3.0 returns no time, and the SDKs then use their clock.
A call is still refused if over 1,024 newer pins end between its lookup and its arrival, since it then is a late copy as far as any bounded list can tell.

## A tombstone's epoch was also its next incarnation

The expiry of a deleted tenant's history raises the tombstone's epoch, to fence unfinished copies. A creation that had looked up the next incarnation before that got `tenant_not_found`.

The expiry now stores the earlier value as `next_incarnation`. An incarnation is thus no longer always the creating epoch, but it is still above every epoch of the name's earlier tenants, which is what its users compare.
No incarnation repeats: a creation does not copy the field, and a restore from a backup clears it. At write version 4 the field is not stored, so the creation can still fail until an upgrade has finished.

Accepting any incarnation between the deleted one and the next epoch would need no field. It was rejected because a value from before a restore of the database could then be below epochs that the name has used.

## Test changes

| Test | Change and reason |
|---|---|
| `test_unpin_removes_the_long_pin_of_its_caller` | This expected failure is an ordinary test. It passes the id instead of the position |
| `client_with_a_slow_clock_can_create_a_single_use_pin` | The same. It takes the id's time from the lookup, and also checks that ended ids stay refused. `test_client_with_a_slow_clock_can_create_pins` gives the SDK a slow clock |
| `test_client_with_a_slow_clock_can_renew_a_pin` | It replaces the function that now generates the key, so that it still sends an old key |
| `creation_succeeds_if_the_deleted_tenant_expires_after_its_lookup` | This expected failure is an ordinary test. It also sends copies of the creation, before and after the next deletion |
