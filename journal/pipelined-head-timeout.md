# A stalled head behind a complete request had only the idle timeout

**Found by** a model tester of the fixes to admission.

**Cause.** Hyper had buffered its start, so no read started the timer.

**Fix.** The stream counts the bytes after a head, less the body's length. A surplus starts the timer after the response.
Behind a chunked body, or a head whose blank line is not in one read, the idle timeout still applies. Withholding bytes from Hyper was rejected, because it would change every ordinary request.

**Test.** `stalled_head_behind_a_complete_request_times_out`, `only_bytes_beyond_the_body_start_the_next_head`.

**Cost.** One scan of each head. A connection that is idle directly after pipelined requests is closed at the head timeout.
