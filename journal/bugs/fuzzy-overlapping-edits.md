# `fuzzy` missed two edits that overlap

**Found by** a model tester of queries: `hypseonic` and `hyprxesonic` did not find `hypersonic`, although each is two edits away.

**Cause.** The automaton computed the optimal string alignment distance, which allows no edit between two transposed characters.
The reference model used the same distance, so the model test agreed with it.

**Fix.** Two more transitions, for an inserted and a removed character. The reference model now uses the Damerau-Levenshtein distance.

**Test.** `fuzzy_allows_an_edit_between_two_transposed_characters`, in memory and in a run.

**Cost.** 16 more bytes in each automaton state; the time was not measured. No stored term changes, so the analyzer version stays.
