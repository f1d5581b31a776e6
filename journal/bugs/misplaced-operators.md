# An operator inside an operand matched every row

**Found by** a model tester of queries.

**How it showed.** The permission filters `{"tags": {"$ne": {"$in": ["secret"]}}}`, `{"tags": {"$nin": [{"$prefix": "sec"}]}}` and
`{"$not": {"tags": {"$elemMatch": {"in": ["secret"]}}}}` got status 200 and hid no row. The manual promises `invalid_request`.

**Cause.** Only the operand of an implicit equality was searched for operators. Inside `$elemMatch`, only the logical operators were recognized without their `$`.

**Fix.** One check covers every compared value except that of `$eq`. Inside `$elemMatch`, a key with any operator's name needs an explicit operator, and
`not` and `elemMatch` need `$eq`.

The lists of `$in` and `$nin` are checked when a request is validated, not when it is parsed. The change feed keeps the filters of past commits, and a
parser that rejected them would stop `lantern changes` at the very deletion that such a filter caused.

**Cost.** A program that compared such objects with `$ne`, `$in` or `$nin` must use `$eq` under `$not` or `$or`.

**Test.** `operator_without_its_dollar_sign_is_rejected_in_every_filter` failed with its eight new filters before the fix.
