# An exact batch of an export hid a rounded one

**Found** by a model tester of the clients. pandas edited an export batch by batch, and rounded only the batch with a missing cell. The import and `load` succeeded with 49 of 100 integers changed.

**Cause.** One integer that no float equals cleared its whole column, and lists of integers were not checked.

**Fix.** The export records how many of a column's integers from 2⁵³ on equal a float, and how many do not, also in lists. Rounding raises the first count and lowers the second, which neither removing nor adding
rows does alone. A table with both changes is refused. Files whose counts add up to the exported ones are accepted, even if one of them looks rounded alone.
Testing only the first count was rejected, since it would refuse added and repeated rows.

**Tests.** `test_exact_batch_does_not_hide_a_rounded_one` failed before the fix, and the tester's script passes.

**Limit.** Partial rounding is not visible in an export of `4e462dd`, or if removed or added rows offset one of the counts. The file then equals one with deliberate edits.
Conversely, a model tester of this fix showed that one exact edit can change the counts as rounding does. The fix stays, since a refusal that names the flag is better than changed values.
`test_added_row_does_not_hide_a_rounded_integer` and `test_large_integer_can_be_replaced_by_one_that_equals_a_float` are expected failures.

**Cost.** An edit that replaces large integers can be refused, and then needs `--column-type`. The check reads the whole column. A reader can have stored rounded rows before its count is exceeded and the load fails.
