# Tokens limited to rows

**Problem.** A `filter` claim was ignored, so a token that its issuer believed to be limited read every row. An application needed its own proxy to give a browser or an agent a part of a tenant.

| Option | Result |
|---|---|
| Send the claim to the owner in a new field of the forwarded request | An owner of the previous release has no such field, so the feature would need write version 5. Not built |
| **The receiving node rewrites the body** | Chosen. It works with any owner, and the existing permission filter does all the hiding. The body is parsed twice, so it is limited to 1 MiB |

The scope is new, so earlier releases reject such a token instead of ignoring its filter.

**Two ways around the filter** appeared while reading the code.

- The top-level filter is evaluated on all rows. With `$reachable` in the holder's part of it, the visible results would show which paths lead through hidden rows. It is refused there.
- A cursor names a position, and its checksum has no secret. With a retention, a holder could compute a cursor for any past position and read rows whose permission has since been revoked.

| Protection of cursors | Result |
|---|---|
| Accept only positions that the owner holds for some cursor | Another client's long scan would open its old state to every holder |
| Put a secret into the checksum, through a clause of the filter | XXH64 is invertible, so one cursor reveals the state after the secret |
| **Sign the reply's cursors with a key that is derived from the token** | Chosen. A cursor also ends with its token, so a holder cannot keep a past state beyond the token's lifetime |

The test compares every type of query with the same query on a tenant that never had the hidden rows. Response times and the tenant's position are not hidden.
