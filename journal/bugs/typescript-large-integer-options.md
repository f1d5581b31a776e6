# TypeScript could not send an integer option of 2^53 or more

**Found** by a model tester of the clients' fixes. `logical_bytes: 1e16` got `invalid_request`.

**Cause.** `encodeJson` wrote every unsafe integer with an exponent, which is right only for row values and filters.

**Fix.** Direct options of a request, an operation or a query, and quotas, are written with their exact digits.

**Test.** "an integer option can exceed 2 ** 53" failed before the fix.

**Cost.** No requests.
