# A schema change succeeded without an effect

**Found by** three model testers: a field drop or a declaration that raced with a restore returned 200 and showed at no position, and so
did a creating `PUT` that lost to a copy or an undelete.

**Cause.** A call names the generation at which it began. Any later restore, drop or replacement was taken as proof that an earlier copy
of the call had been applied. A copy or an undelete keeps its source's old drops, which looked like drops after generation 0.

| Option | Result, on paper |
|---|---|
| Apply the call after the restore | A late copy undoes the restore |
| Always answer `schema_conflict` | The retry of a call that *was* applied fails, and `refused` would be untrue |
| Search the history for the call's record | A restore to a pin needs no history |
| **Store the recent field changes** | Exact within its bound |

**Fix.** `FieldChanges` holds the last 256 drops, cancellations and ended declarations, and the first generation of the incarnation. It follows
from the schema records, and the trailer of the checkpoint state stores it. An overtaken call succeeds if its effect exists or has existed
since its lookup, and a drop then returns its own position. Otherwise it gets `schema_conflict`: `refused`, or `unknown` if the list does not reach back to the lookup.
The same rule now covers a declaration that a drop or another declaration overtakes.

The first version also gave that error to requests without the conditional headers, whose generation the receiving node had looked up. The simulation
failed on it. That node now looks up again and applies the change, up to three times, if the error has `stale_generation`.

**Tests.** The first four tests of `history/schema_races.rs` failed before the fix.

**Cost.** Up to 6 KB of a manifest. Earlier builds ignore and drop the list, so it needs no write version; after such an owner, the
retry of an overtaken call gets `unknown`.
