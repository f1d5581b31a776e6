# The Rust SDK sent a NaN or infinite threshold as absent

**Found by** a model tester who had not written the code. A `min_score` of NaN or infinity returned every row.

**Cause.** `serde_json` writes such a number as null, and a node reads a null option as absent.

**Fix.** Each of the eight optional floats of a query is serialized by `serialize_finite`, and the SDK reports its failure as `Error::Configuration`, as the other SDKs reject these values.

**Test.** `query_with_a_non_finite_option_is_not_sent`.
