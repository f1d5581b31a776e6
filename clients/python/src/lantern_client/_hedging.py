"""Decides when a slow attempt gets a hedge: a copy of its request on a new connection.

A probe that is answered proves nothing about the attempt, because a load balancer may have sent the two to different
nodes, and a NAT may have forgotten only the attempt's connection. But the attempt may also be healthy and slow, so it
is never cancelled. The first usable reply of the attempt or its hedge counts. The node treats the copy like one that a
proxy has repeated.

A hedge must not compete with an upload that is still moving. TCP delivers at least one packet in each round trip, so
the duration of a probe, which waits in the same queues, bounds the time that the request body can need. On a long path
that bound is far too high for a large body. A *padded* probe then measures the time for ten packets.

A load balancer can send a hedge to the paused node too. So the first hedges follow each other quickly, and do not wait
for a probe, which may be at that node itself. Each replaces the previous one. A query would lose its work by that, so
its hedges get twice the time of the last from the start.
"""

import math
import time
from typing import Any

from ._routing import Call

# A slow attempt consults its schedule this often.
HEDGE_CHECK_SECONDS = 0.1
HEDGE_DELAY_SECONDS = 3.0
QUICK_HEDGE_INTERVAL_SECONDS = 1.0
# Later hedges could not meet the 10 s of a failover, and leave a slow call the time to finish.
QUICK_HEDGE_PERIOD_SECONDS = 8.0
# For this long after a probe of a URL got no reply, its attempts skip `HEDGE_DELAY_SECONDS`.
SUSPICION_SECONDS = 10.0
MIN_BYTES_PER_ROUND_TRIP = 1024
# The headers of a padded probe. nginx accepts a header of up to 8 KiB.
PADDING_HEADERS = dict.fromkeys(["lantern-padding-1", "lantern-padding-2"], "X" * (7 << 10))
PADDING_BYTES = sum(map(len, PADDING_HEADERS.values()))
# Padded probes add at most a third to a body of this size.
MIN_MEASURED_BODY_BYTES = 128 << 10
MAX_PADDED_PROBE_COUNT = 3
# Limits the load that one client adds to a cluster whose replies are all slow.
MAX_HEDGE_COUNT = 16


class HedgeSchedule:
    """The times of the hedges of one attempt. `failure_time` is when a probe of its URL last got no reply."""

    def __init__(self, call: Call[Any], failure_time: float | None) -> None:
        now = time.monotonic()
        self._start_time = now + call.wait_seconds
        self._body_bytes = len(call.body)
        self._is_query = call.kind == "query"
        is_url_suspect = failure_time is not None and now - failure_time < SUSPICION_SECONDS
        self._first_delay_seconds = 0.0 if is_url_suspect else HEDGE_DELAY_SECONDS
        self._min_seconds = 0.0
        self._max_probe_seconds: float | None = None
        self._bytes_per_probe = MIN_BYTES_PER_ROUND_TRIP
        self._padded_probe_count = 0

    def record_probe(self, seconds: float) -> None:
        self._max_probe_seconds = max(self._max_probe_seconds or 0.0, seconds)

    def needs_padded_probe(self) -> bool:
        return (
            self._body_bytes >= MIN_MEASURED_BODY_BYTES
            and self._bytes_per_probe < PADDING_BYTES
            and self._padded_probe_count < MAX_PADDED_PROBE_COUNT
            and QUICK_HEDGE_INTERVAL_SECONDS < self._estimate_upload_seconds() < math.inf
        )

    def record_padded_probe(self, status: int | None, seconds: float) -> None:
        """Only a success counts, because a rejection can precede the end of the probe's upload."""
        self._padded_probe_count += 1
        if status == 200:
            self.record_probe(seconds)
            self._bytes_per_probe = PADDING_BYTES

    def is_due(self) -> bool:
        delay = self._first_delay_seconds + self._estimate_upload_seconds()
        return time.monotonic() - self._start_time > max(delay, self._min_seconds)

    def record_hedge(self) -> None:
        seconds = time.monotonic() - self._start_time
        if self._is_query or seconds >= QUICK_HEDGE_PERIOD_SECONDS:
            self._min_seconds = 2 * seconds
        else:
            self._min_seconds = seconds + QUICK_HEDGE_INTERVAL_SECONDS + self._estimate_upload_seconds()

    def _estimate_upload_seconds(self) -> float:
        """A body of one packet costs no more than a probe, so it needs no answered one."""
        if self._max_probe_seconds is None:
            return 0.0 if self._body_bytes < MIN_BYTES_PER_ROUND_TRIP else math.inf
        return (1 + self._body_bytes // self._bytes_per_probe) * self._max_probe_seconds


def is_usable_hedge_status(status: int) -> bool:
    """The attempt may still succeed although its hedge met an expired token, an overload or a failure."""
    return status < 500 and status not in (401, 429)
