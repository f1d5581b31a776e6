# A forgotten pin call ran again unless its key had a past time

**Found by** a model tester of the core, as the rest of [late pin calls](late-pin-calls.md). A copy of a `DELETE` whose `Idempotency-Key` was no UUIDv7, or was dated in the future,
arrived after 1,024 other calls and removed a later pin of that id.

**Cause.** The manifest's list is bounded, and its horizon covers only keys with a past time. A late copy equals a new call, so every other key must be kept.

**Fix.** A record leaves the list through the horizon only if it has a past time. Any other excess record first becomes an aborted request id, which the tenant already keeps in its runs,
backs up and erases. The earlier objection was that a log record for each call moves the position that the call pins.
Only excess records get one, and it precedes the pin. It uses no quota, so a read-only tenant can still pin. No stored format changes.

**Tests.** `forgotten_pin_call_with_any_key_does_not_run_again`, `forgotten_pin_call_with_a_key_from_the_future_does_not_run_again` and `many_pins_use_no_commit_quota_and_keep_the_manifest_bounded`.

**Cost.** A call takes a lookup of a request id. It was first skipped while the list was short, but a tester showed that an owner of `4e462dd` shortens it.
Each excess record [takes a position](pin-records-move-the-position.md), and is stored for good. Such a call is refused while the backlog refuses commits.
Keys that an earlier release has forgotten or stored without a time stay unprotected.
