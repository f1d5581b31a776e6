# The drop of a dotted text path keeps its values

A model tester of queries reported this against the rule that a drop erases a field's values. It is not a bug, and the code is unchanged.

The manual of the release that introduced paths says that dropping one removes its declaration and keeps the nested values. It is the only way to remove
such an index, so erasing the values would lose acknowledged data in programs that follow the manual. Dropping the top-level field erases them.

The expected failure `drop_of_a_dotted_text_path_erases_its_values` contradicted the manual. Its replacement,
`nested_values_outlive_the_drop_of_their_path_but_not_that_of_their_field`, checks the values and the index after both drops, also after a compaction.
