# The search for a pack waited for a listing

**Found by** a model tester, as an untested lead. If the newest packs of a long tail were missing, a takeover failed or hung for as long as LIST did.

**Cause.** `find_index` awaited a listing of the older packs, although they are only a cache.

**Fix.** That listing has the timeout of the search for the end. Without it, the takeover reads the segments.

**Test.** `long_tail_without_packs_is_recovered_while_listings_hang_or_fail`.

**Cost.** While LIST hangs, such a takeover waits for two timeouts of 2 s.
