# `à` did not match `a`

A model tester of queries found that `à priori` missed `a priori` in `english`, under `all` and `phrase`.

**Cause.** A spelling without accents was omitted if it was a stop word.

**Fix.** It is indexed, and matches in a phrase without scoring. Under `all` and `$match` the word is optional, as a stop word is.
It is part of analyzer version 4, which needs write version 4. An existing field gets that when it is declared again.

Two shorter fixes were rejected: as a stop word, `Å` could not be searched for, and with an ordinary variant it would find every `a`.

**Tests.** `stop_word_matches_with_and_without_its_accent` and `accented_stop_word_is_optional_but_searchable`.

**Cost.** `all` no longer requires such a word beside others; it only ranks by it.
