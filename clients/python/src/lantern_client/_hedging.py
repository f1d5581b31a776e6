"""Decides when a slow attempt gets a hedge: a copy of its request on a new connection.

A probe that is answered proves nothing about the attempt, because a load balancer may have sent the two to different
nodes, and a NAT may have forgotten only the attempt's connection. But the attempt may also be healthy and slow, so it
is never cancelled. The first usable reply of the attempt or its hedge counts. The node treats the copy like one that a
proxy has repeated.

A hedge must not compete with an upload that is still moving. TCP delivers at least one packet in each round trip, so
the duration of a probe, which waits in the same queues, bounds the time that the request body can need.
"""

import time

HEDGE_DELAY_SECONDS = 3.0
MIN_BYTES_PER_ROUND_TRIP = 1024
# Limits the load that one client adds to a cluster whose replies are all slow.
MAX_HEDGE_COUNT = 16


class HedgeSchedule:
    """The times of the hedges of one attempt. They double, and each hedge replaces the previous one."""

    def __init__(self, body: bytes, wait_seconds: float) -> None:
        self._start_time = time.monotonic() + wait_seconds
        self._round_trip_count = 1 + len(body) // MIN_BYTES_PER_ROUND_TRIP
        self._max_probe_seconds = 0.0
        self._min_seconds = 0.0

    def is_due(self, probe_seconds: float) -> bool:
        """Returns whether a hedge should start, after a probe has been answered in `probe_seconds`."""
        self._max_probe_seconds = max(self._max_probe_seconds, probe_seconds)
        delay = HEDGE_DELAY_SECONDS + self._round_trip_count * self._max_probe_seconds
        return time.monotonic() - self._start_time >= max(delay, self._min_seconds)

    def record_hedge(self) -> None:
        self._min_seconds = 2 * (time.monotonic() - self._start_time)


def is_usable_hedge_status(status: int) -> bool:
    """The attempt may still succeed although its hedge met an expired token, an overload or a failure."""
    return status < 500 and status not in (401, 429)
