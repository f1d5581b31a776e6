"""What replies show about positions and about the outcomes of request ids."""

import bisect
import itertools

from .record import Exchange


class Watermark:
    """The highest position among the replies that had arrived by a given time."""

    def __init__(self, exchanges: list[Exchange]) -> None:
        replies = sorted((exchange.end_time, exchange.reply["position"]) for exchange in exchanges)
        self.times = [end_time for end_time, _ in replies]
        self.positions = [0, *itertools.accumulate((position for _, position in replies), max)]

    def get_position(self, time: float) -> int:
        return int(self.positions[bisect.bisect_left(self.times, time)])


def get_outcome(exchange: Exchange) -> int | str | None:
    """Returns the position or "aborted" that an exchange claims for its request id, or None."""
    if exchange.status == 200 and "position" in exchange.reply:
        return int(exchange.reply["position"])
    is_aborted = "aborted" in (exchange.reply.get("outcome"), exchange.get_error("outcome"))
    return "aborted" if is_aborted else None
