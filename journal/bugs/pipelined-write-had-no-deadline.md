# A pipelined write had no deadline under TLS

**Found by** a model tester who had not written the code. Behind a long poll of 28 s on one TLS connection, a commit overwrote a newer one, and a deletion erased its tenant.
Without TLS, heads with no space after a colon hid a stalled request, and chunked bodies or two spaces made a fresh commit look stalled.

**Cause.** The listener guessed what Hyper had buffered, in two ways. It took a pending read of the socket to mean that all bytes were parsed, but TLS reads until the socket is pending before it returns any plaintext.
And it recomputed the length of each head from the parsed request. That guess had been patched [twice](pipelined-connection-looked-stalled.md).

**Fix.** Nothing is guessed any more. Hyper never gets bytes beyond the end of a head or a body in one read, so the head that it parses is the last one that it got, and the listener knows when its first byte arrived.
A pending read is recorded above TLS.

| Other option | Why not |
|---|---|
| Close the connection after a chunked request, or after pipelined ones | Pipelining cannot be detected without the same framing, and some proxies chunk every body |
| Pass one line in each read | As exact, but Hyper would be polled for each header |

**Tests.** `test_commit_behind_a_long_poll_expires_under_tls` failed before the fix. The unit tests of the head timeout drove the old counters directly, so they were rewritten: Hyper itself now serves the stream,
for each pair of seven spellings of a request, and for a split at each offset.

**Cost.** The part of an HTTP/1.1 body that arrives with its head is copied twice more, up to 32 KiB. HTTP/2 is unaffected.
