# One holder's unpin ended another's pin

The project's own records had this bug. A program pinned with `POST /snapshots` at the position of an SDK's `pin_snapshot`. Its
`DELETE /snapshots/{position}` removed both pins, and the SDK's next read got `snapshot_expired`.

That route removed every id with the prefix `_snapshot_` on purpose, so that an SDK could unpin in another process. It now removes only
the pin without an id. Test: `unpin_by_position_keeps_the_pins_that_have_an_id`.

Cost: a released SDK that unpins in another process leaves its pin until that expires. Callers of `POST /snapshots` still share one pin
for each position, since nothing in their requests tells them apart.
