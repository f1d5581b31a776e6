# `verify` of format 2 reported a newer schema record as damage

**Found by** a model tester of the history's fixes. A tenant with a retention declared a text field, and `verify` of `f51facf` printed
`DAMAGED` with "unknown record type" for an intact segment.

**Cause.** Record 0x06 was wrapped in 0x04, which that release knows. It checks only the outer type for a newer format.

**Fix.** The wrapper is that of a commit, with empty arrays that the change feed omits: 0x05 at write version 3, and 0x07 from 4.
The first fix left write version 3 alone, because by its code a node of `4e462dd` shows `"resolutions": []` for such a schema change. That is within the types of its SDKs,
and its manual tells a commit by `request_id`. Records that `4e462dd` itself wrote are immutable, and both that build and `f51facf` are released, so nothing can change how one reports the other's.

**Tests.** `record_of_write_version_3_is_a_newer_format_for_format_2` and `timestamped_extended_schema_has_an_outer_type_above_format_2_and_the_same_change`.
The latter asserted the faulty wrapper 0x04 at write version 3, and now asserts the exact bytes of 0x05.

**Cost.** Up to six bytes for each such record, and no new record type.
