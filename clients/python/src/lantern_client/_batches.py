"""Combines concurrent commits into one `POST /v1/commits`, which saves each the CPU time of an HTTP request.

A batch replaces only the transport of one attempt. Each commit gets the reply that it would have had alone, and keeps
its own retries and outcome. No commit waits for others to arrive: a batch is sent as soon as the tasks or threads that
were runnable at its first commit have had their turn. A node answers a batch when its slowest commit has ended, so a
batch has only small commits without filters, for tenants that last had the same owner.

A commit that finds no other is sent alone. So are those of a batch that a node of an earlier release or a proxy
rejects.
"""

import asyncio
import concurrent.futures
import os
import threading
import time
from collections.abc import Awaitable, Callable, Hashable, Mapping, Sequence
from typing import Any, Generic, TypeAlias, TypeVar

import orjson

from ._routing import Call, Reply, TransportError

BATCH_PATH = "/v1/commits"
MAX_BATCH_COMMIT_COUNT = 1000
# nginx accepts bodies of 1 MiB by default.
MAX_BATCH_BYTES = 512 << 10
# The request of a larger commit costs little next to its body.
MAX_BATCHED_COMMIT_BYTES = 64 << 10
# After a URL has rejected a batch, commits to it are sent alone for this long.
REJECTION_SECONDS = 60.0
KEYS_BY_HEADER = {"Lantern-Incarnation": b"incarnation", "Lantern-Drop-Generation": b"drop_generation"}

# The result of one commit's attempt. `None` means that it has to be sent alone.
AttemptResult: TypeAlias = Reply | TransportError | None
Waiter = TypeVar("Waiter", asyncio.Future[AttemptResult], concurrent.futures.Future[AttemptResult])


class Batch(Generic[Waiter]):
    """The attempts that share one request, each with the future that gets its result."""

    def __init__(self, url: str, headers: Mapping[str, str], deadline: float) -> None:
        self.url = url
        self.headers = headers
        self.deadline = deadline
        self.commits: list[tuple[Call[Any], Mapping[str, str], Waiter]] = []
        self.byte_count = 0
        self.request: Call[Any] = Call("POST", BATCH_PATH, 0.0)

    def prepare_request(self) -> tuple[str, Call[Any], dict[str, str], float]:
        """Returns the arguments of a connection pool's `send_request`."""
        parts = []
        for call, headers, _ in self.commits:
            conditions = [
                b'"%b":%d,' % (key, int(headers[name])) for name, key in KEYS_BY_HEADER.items() if name in headers
            ]
            parts.append(b'{"tenant":%b,%b%b' % (orjson.dumps(call.batch_tenant), b"".join(conditions), call.body[1:]))
        self.request.body = b'{"commits":[%b]}' % b",".join(parts)
        headers = {name: value for name, value in self.headers.items() if name not in KEYS_BY_HEADER}
        return self.url, self.request, headers, self.deadline

    def set_results(self, results: Sequence[AttemptResult]) -> None:
        for (call, _, waiter), result in zip(self.commits, results, strict=True):
            call.has_reached_node |= self.request.has_reached_node
            call.has_hedge |= self.request.has_hedge
            if not waiter.done():
                waiter.set_result(result)


def split_reply(reply: Reply, commit_count: int) -> list[AttemptResult]:
    """Returns the reply of each commit. Any other reply than the results of the batch applies to all of them."""
    try:
        body = orjson.loads(reply.body)
        columns = zip(body["results"], body["statuses"], body["owners"], range(commit_count), strict=True)
        shared_headers = {name: reply.headers.get(name, "") for name in ("lantern-database", "lantern-trace-id")}
        replies: list[AttemptResult] = []
        for result, status, owner, _ in columns:
            headers = {
                **shared_headers,
                "lantern-owner": owner or "",
                "retry-after": "1" if status in (429, 503) else "",
            }
            replies.append(Reply(int(status), headers, orjson.dumps(result)))
    except (KeyError, TypeError, ValueError):
        return [reply] * commit_count
    return replies


class Batcher(Generic[Waiter]):
    """The open batches of one client, without I/O."""

    def __init__(self) -> None:
        self._open_batches: dict[Hashable, Batch[Waiter]] = {}
        self._rejection_end_times: dict[str, float] = {}

    def can_combine(self, url: str, call: Call[Any]) -> bool:
        is_candidate = call.batch_tenant is not None and len(call.body) <= MAX_BATCHED_COMMIT_BYTES
        return is_candidate and self._rejection_end_times.get(url, 0.0) <= time.monotonic()

    def _add_commit(
        self, scope: Hashable, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float, waiter: Waiter
    ) -> tuple[Hashable, Batch[Waiter]]:
        """Adds `call` to an open or a new batch of `scope`, and returns that batch with its key."""
        owner = (call.session and call.session.owner_url) or call.batch_tenant
        # A batch has the earliest deadline of its commits, which differ by less than a second.
        key = (scope, url, owner, headers.get("Authorization"), headers.get("Lantern-Database"), round(deadline, 0))
        batch = self._open_batches.get(key)
        if (
            not batch
            or len(batch.commits) == MAX_BATCH_COMMIT_COUNT
            or batch.byte_count + len(call.body) > MAX_BATCH_BYTES
        ):
            batch = self._open_batches[key] = Batch(url, headers, deadline)
        batch.commits.append((call, headers, waiter))
        batch.byte_count += len(call.body)
        batch.deadline = min(batch.deadline, deadline)
        return key, batch

    def _close_batch(self, key: Hashable, batch: Batch[Waiter]) -> None:
        if self._open_batches.get(key) is batch:
            del self._open_batches[key]

    def _finish_batch(self, batch: Batch[Waiter], result: Reply | TransportError) -> None:
        commit_count = len(batch.commits)
        if isinstance(result, TransportError):
            batch.set_results([result] * commit_count)
        elif 300 <= result.status < 500 and result.status not in (401, 408, 429):
            self._rejection_end_times[batch.url] = time.monotonic() + REJECTION_SECONDS
            for call, _, _ in batch.commits:
                call.has_rejected_batch = True
            batch.set_results([None] * commit_count)
        else:
            batch.set_results(split_reply(result, commit_count))


def unwrap_result(result: AttemptResult) -> Reply | None:
    if isinstance(result, TransportError):
        # Each commit raises an exception of its own, because raising one changes its traceback.
        raise TransportError(result.__cause__ or result, was_sent=result.was_sent, is_retryable=result.is_retryable)
    return result


def create_interruption_error() -> TransportError:
    return TransportError(InterruptedError("the request of the commit's batch was interrupted"), was_sent=True)


class AsyncBatcher(Batcher[asyncio.Future[AttemptResult]]):
    """Sends a batch in the iteration of the event loop that follows its first commit."""

    def __init__(self, send_request: Callable[[str, Call[Any], Mapping[str, str], float], Awaitable[Reply]]) -> None:
        super().__init__()
        self._send_request = send_request
        # An event loop has only weak references to its tasks.
        self._tasks: set[asyncio.Task[None]] = set()

    async def send_commit(self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float) -> Reply | None:
        """Makes one attempt in a batch. Returns `None` if the caller has to send `call` alone."""
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[AttemptResult] = loop.create_future()
        key, batch = self._add_commit(loop, url, call, headers, deadline, waiter)
        if len(batch.commits) == 1:
            loop.call_soon(self._start_batch, key, batch)
        return unwrap_result(await waiter)

    def _start_batch(self, key: Hashable, batch: Batch[asyncio.Future[AttemptResult]]) -> None:
        self._close_batch(key, batch)
        batch.commits = [commit for commit in batch.commits if not commit[2].cancelled()]
        if len(batch.commits) < 2:
            batch.set_results([None] * len(batch.commits))
            return
        task = asyncio.create_task(self._send_batch(batch))
        self._tasks.add(task)

        def finish_task(_: object) -> None:
            self._tasks.discard(task)
            if task.cancelled() or task.exception():
                self._finish_batch(batch, create_interruption_error())

        task.add_done_callback(finish_task)

    async def _send_batch(self, batch: Batch[asyncio.Future[AttemptResult]]) -> None:
        try:
            self._finish_batch(batch, await self._send_request(*batch.prepare_request()))
        except TransportError as error:
            self._finish_batch(batch, error)


def yield_to_other_threads() -> None:
    """Releases the global interpreter lock once."""
    time.sleep(0)


class BlockingBatcher(Batcher[concurrent.futures.Future[AttemptResult]]):
    """The thread of a batch's first commit lets the other runnable threads run once, and then sends the batch."""

    def __init__(self, send_request: Callable[[str, Call[Any], Mapping[str, str], float], Reply]) -> None:
        super().__init__()
        self._send_request = send_request
        # By process id, because a forked process has none of its parent's other threads.
        self._locks: dict[int, threading.Lock] = {}
        self._last_thread_id = 0

    def send_commit(self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float) -> Reply | None:
        """Makes one attempt in a batch. Returns `None` if the caller has to send `call` alone."""
        # A thread that commits twice in a row probably has no concurrent one, and saves the yield.
        previous_thread_id, self._last_thread_id = self._last_thread_id, threading.get_ident()
        if previous_thread_id == threading.get_ident():
            return None
        lock = self._locks.setdefault(os.getpid(), threading.Lock())
        waiter: concurrent.futures.Future[AttemptResult] = concurrent.futures.Future()
        with lock:
            key, batch = self._add_commit(lock, url, call, headers, deadline, waiter)
        if batch.commits[0][2] is not waiter:
            return self._wait_for_result(waiter, deadline)
        result: Reply | TransportError = create_interruption_error()
        try:
            try:
                yield_to_other_threads()
            finally:
                with lock:
                    self._close_batch(key, batch)
            if len(batch.commits) == 1:
                return None
            result = self._send_request(*batch.prepare_request())
        except TransportError as error:
            result = error
        finally:
            self._finish_batch(batch, result)
        return unwrap_result(waiter.result())

    def _wait_for_result(self, waiter: concurrent.futures.Future[AttemptResult], deadline: float) -> Reply | None:
        # A longer timeout, such as `math.inf`, would make the wait raise `OverflowError`.
        timeout = min(max(0.0, deadline - time.monotonic()), threading.TIMEOUT_MAX)
        try:
            return unwrap_result(waiter.result(timeout))
        except TimeoutError as error:
            raise TransportError(error, was_sent=True) from error
