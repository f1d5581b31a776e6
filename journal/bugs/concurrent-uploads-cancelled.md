# The reply timeout cancelled healthy concurrent uploads

**Found** by a model tester of the clients' fixes. 100 concurrent commits of 100 kB over 2 Mbit/s all had an unknown outcome after 60 s. The last release completed them in 40 s.

**Cause.** The new reply timeout allowed each request 16 KiB/s, as if it had the uplink to itself.

**Fix.** When the node's timeout and the margin have passed, all three SDKs add the upload time of all bodies that the client then has in flight. The tester's Python case now passes in 41 s.

**Test.** `reply_timeout_includes_concurrent_uploads` in Rust, and its Python and TypeScript counterparts. Each failed before the fix.

**Cost.** While large requests are in flight, a dead connection is left later, at worst at the call's timeout as in the last release. Traffic of other client objects or event loops is not counted.
