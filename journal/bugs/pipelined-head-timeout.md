# A stalled head behind a complete request had only the idle timeout

**Found by** a model tester of the fixes to admission.

**Cause.** Hyper had buffered its start, so no read started the timer.

**Fix.** The stream counts the bytes after a head, less the body's length. A surplus starts the timer after the response.
The first version missed a blank line that spans two reads, and any head behind a chunked body, whose length is unknown. Such a body ends with a blank line and an incomplete head
never does, so there the last four bytes decide. Withholding bytes from Hyper was rejected, because it would change every ordinary request.

**Test.** `stalled_head_behind_a_complete_request_times_out`, `only_bytes_beyond_the_body_start_the_next_head`, `blank_line_may_be_split_between_reads`.
The second had required no timeout after a chunked body without an end. It now has a complete one, with and without a following head.

**Cost.** One scan of each head. A connection that is idle directly after pipelined requests is closed at the head timeout.
