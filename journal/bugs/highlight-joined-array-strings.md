# A highlight was missing after an array string that ends with a hyphen

**Found** by a model tester of the core. `["OH-", "CO<sub>2</sub>"]` matched `CO2` without a highlight. Build `4e462dd` has the bug too.

**Cause.** The index tokenizes each string alone. The highlighter joined them with line breaks first, and a hyphen before a line break continues a word.

**Fix.** It finds the spans in each string, and adds that string's offset. Snippets use the same spans.

**Test.** `highlight_follows_an_array_string_that_ends_with_a_hyphen`.

**Cost.** One more count of the text's code points.
