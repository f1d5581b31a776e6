# A deletion on a connection that opened just after a host's pause took effect

**Found by** a model tester of [arrival times](../arrival-times.md), before their release. It was a regression from 0.4.0, and [its first fix](first-arrival-times-were-wrong-in-four-cases.md) covered only open connections.

**Cause.** A paused host acknowledges no SYN. The client retransmits it after the pause, so the socket is new although the request is old.

**Fix.** As in 0.4.0, a node refuses what could undo later changes for 3 s after a pause, on any connection: changes, pins, and commits without `Lantern-Incarnation` to a recreated tenant.

**Test.** `unconditional_change_that_is_retransmitted_after_a_pause_does_nothing`. It replaces a test that required such a commit to be accepted; that one now sends the header.

**Cost.** A process that was stopped on a running host refuses those requests for 3 s too, although its sockets show their true age. A node that never runs for 3 s between pauses refuses all of them, as 0.4.0 did.

**A failed attempt.** For 3 s after a pause, every request counted from the start of that pause. The first of those two tests then passed, but eight others failed. Six were clock tests, since a forward step
looks like a pause. The others require a node to accept commits right after a long pause, such as `paused_node_is_replaced_and_takes_nothing_back`. The change was reverted.

Commits have [a fix of their own](retransmitted-commit-overwrote-a-newer-one.md).
