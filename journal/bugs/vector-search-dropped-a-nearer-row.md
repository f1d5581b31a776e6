# A vector search dropped a nearer row that it had found

**Found by** a model tester who had not written the code. With a `limit` up to 100, a row that one batch had missed and the next one found was left out.

**Cause.** That kept each result a prefix of every longer one.

**Fix.** A search [scans once and returns every row that it finds](../exact-fused-ranks.md). A result is still a prefix of a longer one, unless an estimate errs by four standard deviations.

**Test.** `ranking::vector_search_drops_no_nearer_row_at_any_limit`.
