# A cancelled upload kept its socket and its payload

**Symptom.** A peer that stopped reading large PUTs for 180 s left a node with 30 sockets, 111 MB in send queues and 100 MiB more resident memory, and then received 225 MB of
uploads that the node had cancelled long before. Release 0.4.0 had one such socket.

**Cause.** Hyper flushes its write buffer before it closes a connection, and that buffer holds the whole body. Dropping the request therefore ended nothing. Release 0.4.0 used `reqwest`, whose
default `TCP_USER_TIMEOUT` of 30 s had hidden this.

**Fix.** A request that is dropped before its response shuts its socket down with a linger time of zero. Hyper's write fails at once, and the close discards the send queue.
The connection is also marked as unusable first, because a response that arrives at that moment could return it to the pool.

Restoring only the timeout would have kept each payload for 30 s, outside the memory ledger. It is back as well, for a peer that answers early and then does not read: such a request is not cancelled.

**Test.** `cancelled_upload_resets_its_connection_and_frees_its_payload` failed before the fix.
