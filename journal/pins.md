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
