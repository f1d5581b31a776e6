# A tenant that was restored every two minutes never erased anything

**Found by** a model tester who had not written the code. A compacted row was still stored after its deadline while a pin was restored every 60 s. Restarts or moves at that rate did the same.

**Cause.** The orphan collection waits for 120 to 180 s, and the compaction after a restore for 30 s. The end of an epoch cancelled both, and a reminder only started the same waits again.

**Fix.** A reminder, which each release stores for such work, now ends the waits, and collects the objects of earlier epochs at once. A crash leaves no reminder, so a takeover does that after 15 to 30 s.
Storing a due time in the manifest was rejected, because an owner that crashes may write none. An early collection in every epoch would have cost each wake of an idle tenant a listing.

**Test.** `tenant_whose_epochs_are_short_erases_on_time`.

**Cost.** One more listing, which tenants share, and one more read of the history's index for each takeover and each reminder. A tenant whose owner crashes every 30 s still collects nothing.
