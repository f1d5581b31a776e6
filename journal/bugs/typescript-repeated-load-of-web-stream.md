# A repeated TypeScript `load` of a web stream stored no rows

**Found** by a model tester of the client fixes. A `load` of a `ReadableStream` failed in its lookup. The repeated call succeeded with 0 of 1,000 rows.

**Cause.** [The check for a closed source](typescript-refused-load-closed-its-source.md) recognized only iterators. A cancelled web stream also looks empty.

**Fix.** Such a stream is refused with the same `TypeError`.

**Test.** "a load refuses a web stream that a failed load has cancelled".
