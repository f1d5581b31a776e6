# TypeScript stored an empty row for getters, and ended an infinite timeout at once

**Found** by a model tester of the clients. `load` replaced a row with `{}` for an instance of a class with only getters. A timeout of `Infinity` failed calls after 1 ms.

**Cause.** `load` read the id through the prototype, and the fields from own properties. `setTimeout` replaces a delay above 2³¹ − 1 ms with 1 ms.

**Fix.** A record with getters, without `toJSON` and without own properties other than its id, is invalid; a first fix missed an own id. Other objects with getters needed [a further fix](typescript-omitted-getters.md). An attempt's timer is capped at 24 days.

**Tests.** "a load refuses a record that has only getters" and "an infinite timeout does not expire" failed before the fix.

**Cost.** One list of keys for each record.
