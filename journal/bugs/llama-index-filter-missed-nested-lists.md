# LlamaIndex's filters matched elements of nested lists without an error

**Found by** a model tester who had not written the code, by reading. With `tags: [["a"], "b"]`, `tags != "a"` omitted the node, and a deletion by `tags == "a"` or by `contains` deleted it. `==` and `!=` did the same for a list in a nested object.

**Cause.** A Lantern filter follows dots and tests elements at any depth. The store's check of the rows looked only at the literal key and at the outer list.

**Fix.** The check follows the same rules as the filter. It also covers `contains`, `any` and `all`, for an operand that is only in an inner list.

**Tests.** `test_scalar_operator_detects_a_nested_list` and `test_list_operator_detects_a_match_in_an_inner_list` failed before the fix. A key that literally has a dot already passed.

A later tester found that `contains ["a"]` also deleted a node whose whole list is `["a"]`, as in 0.4.0. The check now refuses that too: `test_list_operand_of_contains_does_not_delete_a_node_that_equals_it` failed before.

**Still open.** Under `not`, those three operators omit such a node. To detect it, each call would read every excluded row with a list, which is what [timed out for `!=`](llama-index-inequality-timed-out.md). That case is an expected failure.
