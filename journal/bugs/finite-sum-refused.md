# A finite sum was refused after `compact`

**Found by** a model tester who had not written the code. Two each of the largest float, its negation and 10.25 gave 20.5 from two runs, and `limit_exceeded` from one.

**Cause.** A run yields its values in ascending order, so a partial sum overflowed. An average of large values overflowed in the same way.

**Fix.** Values from 10²⁷⁰ are scaled down exactly and summed separately. Only the final result can overflow.

**Test.** `test_finite_sum_and_average_do_not_depend_on_the_runs` and `quotient_is_the_same_in_every_order_of_the_values`.
