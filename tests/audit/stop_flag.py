"""The signal that ends the load loops."""

import time

POLL_INTERVAL = 1.0


class StopFlag:
    """Like `threading.Event`, but without a lock, so `wait` returns up to `POLL_INTERVAL` seconds after `set`.

    `Event.wait` acquires a lock, and each thread that was blocked on it holds it while it waits for the GIL. With a
    hundred loops that forms a lock convoy, in which no client sends a request for seconds.
    """

    def __init__(self) -> None:
        self.is_stopped = False

    def set(self) -> None:
        self.is_stopped = True

    def is_set(self) -> bool:
        return self.is_stopped

    def wait(self, timeout: float) -> bool:
        deadline = time.monotonic() + timeout
        while not self.is_stopped and (remaining_seconds := deadline - time.monotonic()) > 0:
            time.sleep(min(remaining_seconds, POLL_INTERVAL))
        return self.is_stopped
