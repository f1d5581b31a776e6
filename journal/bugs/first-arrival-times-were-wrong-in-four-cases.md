# The first version of arrival times accepted two kinds of old write, and refused two kinds of new one

**Found by** a model tester of [that change](../arrival-times.md), before its release. All but the second row were regressions from 0.4.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A deletion that TCP retransmitted 1 s after a host's pause took effect | A socket with few unread bytes kept its old bound for only 0.2 s | Every interrupted connection keeps it for 3 s, which deletes two special cases | `bound_outlasts_an_unattended_period_by_3_seconds` |
| A commit that stalled for 24 s inside its TLS record or its head overwrote a newer one | An empty socket was taken to mean that no request had begun | A stall of 10 s inside a TLS record, an HTTP/2 frame or a head is an interruption too | `only_a_stall_inside_a_frame_interrupts_a_connection`, and a stage of `test_write_deadlines.py` |
| A healthy node refused 125 of 262 pipelined commits | Only a pending read ended the bound of buffered bytes, and those reads always found bytes | Any read ends the bound of the bytes before it | `pipelined_requests_have_the_bound_of_their_own_read` |
| An HTTP/2 upload at 20 KB/s was refused | Progress was seen only at the end of a frame of 256 KiB | Progress is measured at the socket | `only_an_upload_that_makes_progress_postpones_its_arrival` |

The manual had also lost its exception for a pause that stops both clocks, and has it again. The tester's scripts failed before these changes; the unit tests use the new interface and were not run on the first version.

**Cost.** After a pause, a connection that stayed open refuses changes for 3 s, and commits too if the pause took 17 s or more.

**Limit.** A client that was still *connecting* to a paused host sends its request on a new connection, which looks new. Release 0.4.0 refused it during the first 3 s, together with all new requests.
That protection is [restored for changes](retransmitted-change-looked-new.md), and still missing for commits.
