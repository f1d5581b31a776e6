# A copy during an undelete reported a past time as future

**Found by** a model tester of the core, in 10 of 800 copies that raced with an undelete. `4e462dd` passed, so this was a regression.

**Cause.** The pin found a tombstone, but the next read found the live manifest, whose sealed time was that of an earlier copy.

**Fix.** The copy starts again if that manifest is no tombstone, and so pins its source.

**Test.** `copy_by_a_past_time_succeeds_during_an_undelete`. A first version only varied the start times, and passed without the fix. It now delays that read.

**Cost.** One more attempt in that race.
