# An `$in` of 500,000 values was compiled in one poll

**Found by** the check of request budgets, and listed as a known issue. The poll took 136 ms on the test's clock, during which no timeout could end the request.

**Cause.** Encoding and sorting the values was one synchronous call.

**Fix.** Batches of 4,096 values are compiled and merged in pairs, with a yield before and after each merge.

**Still open.** Parsing is one call of `serde_json`, which cannot yield, so a request with millions of values still has a poll of over 100 ms. A fix needs a parser that can be suspended, or one that checks
the deadline in every visitor. I built neither. The expected failure is `request_of_millions_of_values_is_parsed_within_its_time_budget`.

**Test.** `request_of_several_megabytes_stays_within_its_budgets`, which was an expected failure.
