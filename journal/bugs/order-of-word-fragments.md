# A phrase ignored the order of word fragments

A model tester of queries found that `low- mid- or high` missed the phrase `low mid or high`, and matched `low or high`.

**Cause.** All fragments of a broken word but the last shared one position.

**Fix.** Six unused bits of a position hold the fragment's index, so a word ends after 64 fragments. Old data has 0 there, and one matcher serves all versions.
It is part of analyzer version 4, which needs write version 4. An existing field gets that when it is declared again.

A schema with that version has a record type and a snapshot state version of its own, so that an earlier release reports a newer format and not damage.
`timestamped_extended_schema_has_an_outer_type_above_format_2_and_the_same_change` therefore expects the inner type 8 in write version 4.

**Tests.** `phrase_keeps_the_order_of_three_word_fragments`, `phrase_matches_any_number_of_fragments_in_order` and
`field_gets_analyzer_4_only_when_it_is_declared_in_write_version_4`.

**Cost.** The first `PUT` that names an existing text field rewrites the tenant's runs.
