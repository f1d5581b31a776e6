# An operand that no id or version can match is an invalid request

**Problem.** `load` and `lantern import` store the integer id 1 as `"1"`. A program that then sent `delete_where` with
`{"paper": "p", "$id": {"$nin": [0, 1, 2]}}` lost all five rows of the paper, because no id equals an integer. A model tester found it, and it repeats on 0.3.0.

| Option | Verdict |
|---|---|
| Convert integers to their digits | Rejected. `$lt: 10` would compare text, so `"9"` would not match, and `null` or `1.0` would still match nothing |
| Refuse in the parser | Rejected. The change feed returns the filters that earlier releases accepted, and the Rust client parses them with `parse_operator` |
| Refuse in validation | Chosen. Every request with a filter passes `check_filter`, and no stored filter does |

An equality or list operand of `$id` is a string of at most 512 bytes, and one of `$version` is an integer of at least 0. A bound needs only the
field's type, since `$gt: -1` has a meaning. `$prefix` on `$version`, and `$match` on either, are refused. Edges have no system fields: `edge_filter` already refused every such name.

The clients build no such filter. The console sends text for `$id` and a number for `$version` unless the user selects another type, LangChain
passes on the caller's ids, and the SDKs and the CLI add no condition on these fields.

**A wrong first step.** The engine's model test drew 10% of these operands from all JSON values. I first removed that draw, which shifted every later random number of
a test that includes takeovers. The generator now draws as before, and replaces only an impossible operand.

## Test changes

| Test | Change and reason |
|---|---|
| The generator of the engine's model tests | An impossible operand becomes one of the field's type, and `$prefix` on `$version` becomes `$eq`. Seeds and the generator's draws are the same. `operand_that_no_id_or_version_can_match_is_rejected` has the new outcome |
| `only_id_and_version_are_field_names_with_a_dollar_sign` | Its filter compared `$id` with 1, and now uses `$exists` |
| `filter_of_a_resolution_is_parsed_unchanged` | It also has operands that are now refused |
