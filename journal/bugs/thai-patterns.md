# `prefix` and `fuzzy` missed Thai words

A model tester of queries found that some prefixes of `คอมพิวเตอร์`, and that word with one wrong vowel, matched nothing.

**Cause.** The dictionary splits an incomplete or mistyped word, and each piece got its own pattern.

**Fix.** From analyzer version 4, each range of up to 8 words that only the dictionary separates also has a pattern. It matches for all of them, and in a phrase
takes one position.

**Tests.** `prefix_and_fuzzy_match_thai_words` and `thai_pattern_replaces_only_its_own_words`.

**Cost.** Such a word searches the vocabulary up to 8 times under `prefix`, and up to 36 times under `fuzzy`. The time was not measured.
