# The SDKs and `increment` changed values

**Found by** model testers of the clients and of earlier leads. The JSON column was known from the project's own records.

| Symptom | Cause | Fix |
|---|---|---|
| Python stored .05 s of a `time` as .5 s, and the offset −06:59:56 as `-06:60` | orjson's formatting | `isoformat`. An offset with seconds is converted to UTC |
| `timedelta64("NaT")`, and NaN in a structured scalar, became null | `tolist` | Both are rejected, like every NumPy duration, since nanoseconds became a bare integer |
| TypeScript's `2n ** 64n + 1n` was rounded | No range check | Rejected |
| The `number` 2⁶⁰ came back as another integer | `String` pads the shortest digits with zeros | An unsafe integer is sent with an exponent, and stored as the same float |
| `load` stored a JSON column as text | Arrow and pandas return its text | Arrow's JSON is parsed at any depth. An export's metadata restores what pandas loses; a rounded integer or a value in `_overflow` is an error |
| `increment` by `1.0` lowered 2⁵³ + 1 | The sum was a float, although a retry treats `1.0` as `1` | An integral operand within 64 bits is an integer. Any other aborts the commit if a float cannot hold the stored integer |

The reference model has the new rule for `increment` too. The log holds resolved values, so no format changes.

**Tests.** `clients/python/tests/test_values.py`, and TypeScript's "values and vectors round-trip exactly" and "invalid arguments are rejected before a request". All failed before.

**Cost.** Python formats dates in a callback, which was not measured.
