# TypeScript stored vectors as base64 text in a recreated tenant

**Found by** a model tester of deployments.

**How it showed.** After another client had recreated the tenant without its vector field, 34 of 39 commits stored `"AACAPwAAAEA="` for `[1, 2]`. Each started
while a `putSettings` of the same client was in flight.

**Cause.** That call's lookup replaced the session's incarnation at once, and its vector fields only when it ended. A commit in between sent the new incarnation
with the old one's fields and generation. Python had the same window between two assignments.

**Fix.** In both SDKs the vector fields carry their incarnation, and an attempt uses them only for that one.

**Cost.** None.

**Test.** "a commit during another change does not use the vector fields of an earlier tenant" failed before the fix.
