# A fresh commit was refused on an idle connection that had pipelined requests

**Found by** a model tester of [arrival times](../arrival-times.md), before their release. After two pipelined requests and 23 idle seconds, the next commit got 503. An empty line after a body did the same.

**Cause.** The listener counts the bytes after a head, less the body, to detect the start of the next head. It never subtracted the head of a pipelined request, so the idle time counted as a stall inside a head.

**Fix.** It subtracts that head, and ignores one empty line. Hyper does not report a head's length, so the listener computes it from the parsed request.

**Test.** `connection_is_idle_after_its_pipelined_requests`. The tester's script was the failing test; this one was written with the fix.

This fix failed too, and [was replaced](pipelined-write-had-no-deadline.md) together with its test.
