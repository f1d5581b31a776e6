# One holder's unpin ended another's pin

The project's own records had this bug. A program pinned with `POST /snapshots` at the position of an SDK's `pin_snapshot`. Its
`DELETE /snapshots/{position}` removed both pins, and the SDK's next read got `snapshot_expired`.

That route removed every id with the prefix `_snapshot_` on purpose, so that an SDK could unpin in another process. It now removes only
the pin without an id. Test: `unpin_by_position_keeps_the_pins_that_have_an_id`.

Cost: a released SDK that unpins in another process leaves its pin until that expires. Callers of `POST /snapshots` still share one pin
for each position, since nothing in their requests tells them apart.

**Open.** That SDK sends the same request as a caller whose own pin has expired, and no version. Removing its pin would therefore end other holders' pins again, and an error would fail that caller's valid unpin.
The expected failure `unpin_by_another_client_of_an_earlier_sdk_removes_the_pin` and `unpin_of_an_expired_pin_by_position_keeps_the_pins_that_have_an_id` require different results from the same request and pins.
