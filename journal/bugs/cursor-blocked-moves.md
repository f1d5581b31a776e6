# A cursor kept its tenant on its node

Two new nodes owned nothing for 606 s, and an overloaded node failed 13% of its queries beside an idle one.

**Cause.** A tenant with a cursor was not movable. The owner keeps a cursor's snapshot for ten minutes after any page, since it cannot know that the client has finished, so a tenant that is ever scanned nearly always has one.

**Fix.** A cursor no longer blocks a move. It continues on the new owner if its position is still readable there, and otherwise ends with `snapshot_expired`, as it always has after a drain.
Serving it from the former owner would need a route for each cursor, and a pin would cost a manifest write for each first page.

`cursors_block_no_move_and_continue_or_expire_after_it` failed before the fix.
