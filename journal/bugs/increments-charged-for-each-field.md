# Each incremented field was charged for the whole row

A model tester of admission found that one commit that unsets 900 kB of a row and then increments 100 of its fields aborted on the limit on effects.

**Cause.** The first increment of each field split the stored row again, and was charged for that work.

**Fix.** The combined patch of a row keeps the ranges of its stored fields, so the row is split and charged once.

**Test.** `increments_after_an_unset_are_charged_for_the_smaller_row`.

**Cost.** 32 bytes for each stored field until the row's last patch, which the charge covers.
