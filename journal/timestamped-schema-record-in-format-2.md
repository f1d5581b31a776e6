# `verify` of format 2 reported a newer schema record as damage

**Found by** a model tester of the history's fixes. A tenant with a retention declared a text field, and `verify` of `f51facf` printed
`DAMAGED` with "unknown record type" for an intact segment.

**Cause.** Record 0x06 was wrapped in 0x04, which that release knows. It checks only the outer type for a newer format.

**Fix.** From write version 4, the wrapper is 0x07 with empty arrays, which the change feed omits. Wrapper 0x05 would also serve write version 3, but
by its code `4e462dd` would then show `resolutions` for a schema change. So records of write version 3 keep their released encoding, and `f51facf`
still misreports them. `4e462dd` writes the same records, so no change here can end that. Expected failure: `record_of_write_version_3_is_a_newer_format_for_format_2`.

**Test.** `timestamped_extended_schema_has_an_outer_type_above_format_2_and_the_same_change` failed before the fix.

**Cost.** Six bytes for each such record, and no new record type.
