# Some subscripts split their word

A model tester of queries found that `Kβ` missed `K<sub>β</sub>`, and `NO2` missed `$NO_2$`.

**Cause.** A subscript had to be ASCII, and to start its formula.

**Fix.** Any letters count, and so do `_` and `^` between two near `$`. The second `$` must not follow a space or start a word, which excludes prices, shell
variables and the text between two formulas. It is part of analyzer version 4, which needs write version 4. An existing field gets that when it is declared again.

**Tests.** `greek_subscript_continues_its_word`, `subscript_inside_a_tex_formula_continues_its_word` and `underscore_outside_a_formula_separates_words`.

**Cost.** A word before `_`, `^` or `}` leaves the ASCII fast path. That was not measured.
