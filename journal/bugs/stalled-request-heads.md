# Stalled request heads

**Found by** a model tester of the core. 19,000 connections that each sent 30 kB of a head took 1,352 MiB under `--memory-limit 1GiB`, before any authentication, and one was still open after 150 s.

**Cause.** Hyper's `header_read_timeout` starts when a connection becomes idle, so it was the idle timeout of 620 s. A connection without a reservation only lost keep-alive.

**Fix.** `HeadTimeoutStream` starts a timer at a head's first byte: 30 s, or 1 s for a connection without a reservation. At most 256 of the latter may wait for the rest of a head.
Part of a head that is pipelined behind another request still gets the idle timeout; only a connection with a reservation can have one.

**Tests.** `connection_beyond_the_memory_share_is_closed_if_its_request_head_stalls` failed before the fix. Unit tests check the timer in virtual time.

**Cost.** While connections exceed their share and 256 heads are stalled, a further client whose head arrives in several packets is disconnected.

**Measured** once with the tester's script on a debug build: 300 MiB.
