# A frozen forwarder held half of the owner's ledger for 180 s

**Found by** a model tester who had not written the code. The owner kept 291 MiB of replies for a node that had long been evicted, and refused most of that tenant's large requests.

**Cause.** A message stream queued replies without the stall timeout that a response body has. Flow control stopped the writes, so the socket's write timeout never fired.

**Fix.** If a reply is queued and the connection takes nothing for 30 s, the stream drops its messages and replies and ends. Its sender sees unknown outcomes, as after any broken stream.
The replies of readers, holders and cache homes use the same code.

**Tests.** `unread_replies_are_freed_after_the_stall_timeout_and_end_the_stream`, and `slow_reader_gets_the_whole_reply_and_keeps_its_idle_stream` against a timeout that is too eager.
