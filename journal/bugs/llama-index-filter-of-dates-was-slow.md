# A LlamaIndex filter with many dates was slow

**Found** by a model tester who had not written the code. An `in` with 336 dates took 40 times as long as in 0.4.0.

**Cause.** To compare the text and not the instant, each date became about 30 conditions.

**Fix.** A search or `get_nodes` first uses a plain `$in`, which matches a superset, and repeats with the exact filter only if a result has another spelling. The exact filter of a date without a time has a third of the conditions.

**Test.** `test_dates_need_no_further_conditions_unless_a_result_has_another_spelling` failed before the fix.

**Cost.** Negations and deletions always need the exact filter. The table has milliseconds for a search of 300,000 rows, as medians of five calls in two alternating runs on a busy machine.

| Filter | 0.4.0 | Before | Now |
|---|---|---|---|
| `in`, 30 dates | 3 to 5 | 43 to 65 | 4 to 9 |
| `in`, 336 dates | 3 | 508 to 510 | 3 to 4 |
| `in`, 3,000 dates | 4 to 11 | 3,946 to 4,288 | 7 to 8 |
| `nin`, 336 dates | 2 to 5 | 542 to 581 | 182 to 193 |
