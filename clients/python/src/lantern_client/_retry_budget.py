"""Limits the retries after `overloaded`, which would otherwise multiply the load that caused the refusals.

A retry needs a token, and a call without one waits instead of failing. Tokens come from the time, so that the client
keeps probing, and from successes, so that a backlog drains exponentially fast once the node has capacity again.
"""

import math
import random
import time

MAX_TOKEN_COUNT = 10
TOKENS_PER_SUCCESS = 2
SECONDS_PER_TOKEN = 1.0
MAX_TOKEN_POLL_SECONDS = 0.5
# `Retry-After` is doubled for each earlier refusal of the call, up to this.
MAX_OVERLOAD_BACKOFF_SECONDS = 4.0
# That backoff ends this long before the call's deadline, which leaves the time for one more attempt.
LAST_ATTEMPT_SECONDS = 2.0


class RetryBudget:
    """A token bucket. It has no lock, because a race between threads only gains or loses one update."""

    __slots__ = ("_empty_time",)

    def __init__(self) -> None:
        # The bucket holds one token for each `SECONDS_PER_TOKEN` since this time.
        self._empty_time = -math.inf

    def take_token(self, now: float) -> bool:
        empty_time = max(self._empty_time, now - MAX_TOKEN_COUNT * SECONDS_PER_TOKEN) + SECONDS_PER_TOKEN
        if has_token := empty_time <= now:
            self._empty_time = empty_time
        return has_token

    def record_success(self) -> None:
        self._empty_time -= TOKENS_PER_SUCCESS * SECONDS_PER_TOKEN


class RetryBudgets:
    """A node refuses the reads and the writes of each tenant independently, so each has its own budget."""

    __slots__ = ("reads", "writes")

    def __init__(self) -> None:
        self.reads = RetryBudget()
        self.writes = RetryBudget()


def draw_overload_backoff(retry_after: float, refusal_count: int, deadline: float) -> float:
    """Returns the seconds to wait after a refusal that `refusal_count` others of its call have preceded."""
    doubled_seconds = min(MAX_OVERLOAD_BACKOFF_SECONDS, retry_after * 2 ** min(refusal_count, 8))
    seconds = max(retry_after, doubled_seconds) * random.uniform(1, 1.5)
    return min(seconds, deadline - LAST_ATTEMPT_SECONDS - time.monotonic())


def draw_token_poll_delay() -> float:
    return MAX_TOKEN_POLL_SECONDS * random.uniform(0.5, 1)
