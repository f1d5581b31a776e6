# `verify` of format 2 reports a state of write version 3 as damage (open)

**Found by** a model tester of the [fix for the schema record](timestamped-schema-record-in-format-2.md). At write version 3, a tenant with a retention declared a used text field and a used vector field,
and made a checkpoint. `verify` of `f51facf` printed `DAMAGED` with "invalid encoding" for its manifest.

**Cause.** By reading: the history in the state starts with a schema, here in its extended encoding, and the state has version 2.

**No fix is possible.** `f51facf` tells a newer state only by its version byte, and `4e462dd` refuses the same values of it. At write version 3, a node of `4e462dd` must open the tenant, and needs that schema.
From write version 4 on, such a state has version 3.

**Test.** `state_of_write_version_3_is_a_newer_format_for_format_2` is an expected failure.
