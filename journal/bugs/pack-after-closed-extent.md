# A second takeover ignored the pack that the first had used

**Found by** a model tester of the core, on real processes. A segment was lost, a successor served all rows from a pack and crashed before its checkpoint, and the next one reported `corruption`.

**Cause.** A closed extent ends at its tenant's last batch, and its replay used only the packs that end before that.

**Fix.** If that replay finds damage and the next pack exists, it is repeated up to that pack's end. The positions must still end where the extent says. Storing a later end
in the extent would not have helped existing manifests, and would have made them depend on more segments.

**Test.** `second_takeover_uses_the_pack_that_ends_after_its_closed_extent` failed before the fix.

**Cost.** None without damage.
