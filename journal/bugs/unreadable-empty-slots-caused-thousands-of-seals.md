# Two unreadable empty slots caused thousands of seals

**Symptom.** The store answered 503 for the reads of a few slot keys that had no object, and the owner was killed. Its successor sent thousands of seals at once, opened up to 12,084
descriptors, and took 19 to 54 s. No data was at risk. Release 0.4.0 had waited until the fault ended.

**Cause.** Release 0.4.1 counts an unreadable slot as a segment, so that one unreadable object cannot block a takeover. But most probes of the search for the end lie far beyond it, so
an unreadable probe sent the search 31,744 slots further. The first window of seals then covered every slot up to the last such probe.

**Fix.** The search that only locates the end now takes an unreadable slot for a hole, which it already had to tolerate. The verification still counts it as a segment, so no rule of the protocol has changed.
The first window has the same limit of 256 seals as the later ones, which also covers a damaged object in a distant slot.

**What remains.** Telling an unreadable key from an overload takes about 5 s, and each further round of probes that meets another such key takes that long again.

**Wrong guess.** The first test passed without the fix: the simulated store could make only existing objects unreadable.

**Test.** `unreadable_empty_slots_cause_few_seals_and_delay_no_commit_by_10_seconds` failed before the fix.
