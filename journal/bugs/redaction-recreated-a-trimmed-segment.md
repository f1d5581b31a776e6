# On MinIO, a redaction recreated a trimmed segment

**Found** by a model tester who had not written the code, from a lead of an earlier one. It needs two damaged tenants in one sealed stream, and a purge of the first during a redaction. That tenant's rows then stayed until the daily sweep.

**Cause.** A redaction writes a segment back with `If-Match`, which MinIO ignores on a missing key. So it undid the trim that the purge had allowed, and the second tenant prevented the stream's final sweep.

**Fix.** Each redaction, also a failed one, is followed by the sweep of late copies below the trim.

**Test.** `redaction_that_a_trim_overtakes_leaves_no_recreated_segment`, in which three segments stayed before the fix.
