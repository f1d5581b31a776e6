# One pin for each holder

In 0.1 a position had one pin. On a quiet tenant an export and a user pinned the same position, and the export's
unpin removed both. `DELETE /snapshots/{position}` does not say whose pin it means, and has to keep working.

| Option | Why not |
|---|---|
| Count the pins of a position | A repeated unpin takes another holder's count |
| The server gives every `POST /snapshots` an id | A retry makes a second pin, and programs that pin again to extend a pin reach the limit |
| `pin_snapshot` generates an id, and the client remembers it for `unpin_snapshot` | An unpin from another process would silently leave erased data pinned |
| **New routes with an id chosen by the holder; the old ones keep one shared pin** | Chosen. Two callers of the old routes still share their pin |

Renewal has its own route because a repeated PUT would pin a new position once the pin had expired. No request
shortens a pin, so a late copy is harmless. Pins of one position share one snapshot state in the manifest.

A pin expires only while its tenant is open. A drain of the last node released such a tenant for good, so a drain
with pins now asks for a manifest sweep, which opens it again.

A `pin_snapshot` that lost its reply pinned twice, so the SDKs now take the third option after all. Its objection is met by a prefix:
a client that knows no id sends `DELETE /snapshots/{position}`, which also removes the pins whose ids start with `_snapshot_`.

A late PUT recreated a pin that its holder had removed. The drop generation cannot tell, since a removal takes no log position, and a new header
would change a peer message. So the manifest remembers the last 64 generated ids that have ended. A chosen id, such as `nightly`, stays reusable.

## Chosen ids, and pins without an id

A late `DELETE` of `nightly` removed its next pin, a late `PUT` recreated a removed one, and a resent `POST /snapshots` pinned a second position.

| Option | Result |
|---|---|
| Each removal takes a log position and a drop generation | Released SDKs would be covered. But every export and copy would then advance the position of the tenant that it reads |
| A pin counter in the upper bits of the drop generation | Also covers them. A lookup during another caller's checkpoint would get that caller's older position, and both counters must share 53 bits |
| A `request_id` in the body | `DELETE` has no body, and released nodes refuse unknown keys |
| **An `Idempotency-Key` header, whose hash the manifest write of the change stores** | Chosen. Released nodes ignore both. A removal that finds no pin now costs a manifest write |

Two requests with the same bytes and no key cannot be told from two calls, and the released manual promises a second call its own effect.
