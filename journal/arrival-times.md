# A request is as old as the last time that its socket was empty

## Problem

[Deadlines](write-deadlines.md) inferred the wait in the kernel from pauses of the process: whatever was read within 3 s of one counted from its start. That rule had been patched twice, and was wrong
in both directions. It [missed](bugs/expired-writes-in-the-kernel.md) every wait that was no pause, and it refused new commits for 3 s after a long pause.

## Options

| Option | Result |
|---|---|
| Record the start-up and a failed `accept` as pauses too | Rejected: a third patch, and the next cause of a wait would again be missed |
| `SO_TIMESTAMP`, or `tcpi_last_data_recv` | This was the plan, and was not built. Both give the arrival of the *newest* bytes, because TCP merges queued segments and keeps the later timestamp. On an HTTP/2 connection, one new request or ping would make the whole backlog look new. A deadline needs a lower bound |
| A timer in each connection that checks its socket | Rejected without a measurement: each check would poll the whole HTTP connection, ten times a second for each idle one |
| The last time that the accept queue was empty | Rejected: a queue that is short but never empty would expire all writes. `TCP_INFO` has the exact age of a socket |
| **The last time that the socket was empty** | Chosen. A short read proves it at no cost, and one task checks all sockets with `poll` every 100 ms |

## Details that the first design missed

- HTTP/2 reads the whole socket before it starts the first request, and reads again between requests. The bound of buffered bytes therefore lasts until the end of a poll that has read again.
- A pending read is no evidence of an empty socket, because Tokio answers it from its own readiness flags.
- A sender that flow control or the TLS handshake has blocked has older requests in its own queue, and a paused virtual machine has them in its network device. So a socket that was unattended for a second
  keeps its old bound for 3 s. That time is an estimate. Unlike the old rule, it applies only to connections that existed during the wait.
- The deadline cannot simply count from the head, because an upload may take 120 s. The time that the node waits for the client is added to the arrival time, unless one wait reaches 10 s.
- Queries keep counting their `timeout_ms` from the read, because the bound is up to 100 ms early.

## What remains of pause detection

A change without conditional headers can undo later changes long before its deadline, so it is refused if its sender may have abandoned it. A wait of 1 s in the kernel was meant to be the only test.
`test_deletes_in_a_socket_buffer_and_in_the_accept_queue_do_nothing` then failed: its deletion arrives in the last moments of a pause. And a request that has been read may legitimately wait seconds for a takeover.
So the node still counts its pauses, and knows when the last one ended. For 3 s after that, it [refuses such changes](bugs/retransmitted-change-looked-new.md) on new connections too.

A resumed owner used to look up the tenant before each commit without an incarnation for 3 s. It now does so while its membership lease has lapsed.

## Test changes

The simulated network and clients now pass the time at which a message reached the process. Two tests sent a request *after* a pause and expected the treatment of one that had waited, which was the defect.
`buffered_commit_expires_only_after_its_timeout` and `resumed_owner_refuses_an_unconditional_commit_only_after_a_recreation` now send it during the pause.
`commit_that_is_read_after_consecutive_pauses_is_as_old_as_its_socket_shows` has the cases with several pauses and with an arrival just after one.
