"""HTTP/1.1 connections for asyncio that detect an unresponsive node."""

import asyncio
import contextlib
import io
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Mapping
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

import aiohttp

from ._hedging import HEDGE_CHECK_SECONDS, MAX_HEDGE_COUNT, PADDING_HEADERS, HedgeSchedule, is_usable_hedge_status
from ._routing import (
    CONNECT_TIMEOUT_SECONDS,
    MAX_IDLE_SECONDS,
    PROBE_INTERVAL_SECONDS,
    PROBE_TIMEOUT_SECONDS,
    Call,
    Reply,
    TransportError,
)

# Further requests wait, which keeps a large `gather` below the usual limit of 1,024 open files.
MAX_CONNECTION_COUNT = 256
# aiohttp writes a stream in chunks, so that a large body does not block the event loop.
MAX_UNCHUNKED_BYTES = 1 << 20

_is_connecting: ContextVar[bool] = ContextVar("is_connecting")


class TrackingConnector(aiohttp.TCPConnector):
    """Records when the current task's request has a connection. Until then, a failure or a timeout sends nothing."""

    async def connect(self, *args: Any, **kwargs: Any) -> aiohttp.connector.Connection:
        connection = await super().connect(*args, **kwargs)
        _is_connecting.set(False)
        return connection


class AsyncConnectionPool:
    """A pool for each event loop, because sockets, semaphores and tasks belong to one loop."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._pools: dict[asyncio.AbstractEventLoop, tuple[EventLoopPool, AsyncGenerator[None, None]]] = {}

    async def send_request(self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float) -> Reply:
        """Makes one attempt. Raises `TransportError` if it gets no reply."""
        loop = asyncio.get_running_loop()
        if loop not in self._pools:
            for other_loop in list(self._pools):
                if other_loop.is_closed():
                    self._pools.pop(other_loop, None)
            pool = EventLoopPool(self._tls_context)
            finalizer = pool.create_finalizer()
            self._pools[loop] = pool, finalizer
            await anext(finalizer)
        return await self._pools[loop][0].send_request(url, call, headers, deadline)

    async def close(self) -> None:
        """Closes the connections of the running loop. Every other loop closes its own when it shuts down."""
        if entry := self._pools.pop(asyncio.get_running_loop(), None):
            await entry[1].aclose()


@dataclass(eq=False, slots=True)
class Attempt:
    """An outstanding request."""

    url: str
    call: Call[Any]
    headers: Mapping[str, str]
    timeout: asyncio.Timeout
    # Absent while the attempt waits for a connection.
    hedge_schedule: HedgeSchedule | None = None
    # It starts the hedges, and exists once the attempt is slow.
    hedge_timer: asyncio.Task[None] | None = None
    hedge: asyncio.Task[None] | None = None
    hedge_reply: Reply | None = None

    def expire_timeout(self) -> None:
        if not self.timeout.expired():
            self.timeout.reschedule(0)

    async def exchange_messages(self, session: aiohttp.ClientSession) -> Reply:
        call = self.call
        body = call.body if len(call.body) <= MAX_UNCHUNKED_BYTES else io.BytesIO(call.body)
        async with session.request(
            call.method, self.url + call.path, data=body, headers=self.headers, allow_redirects=False
        ) as response:
            return Reply(response.status, response.headers, await response.read())


class EventLoopPool:
    """Sends requests, and probes each node that has some outstanding."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._session: aiohttp.ClientSession | None = None
        self._semaphore = asyncio.Semaphore(MAX_CONNECTION_COUNT)
        self._attempts: defaultdict[str, set[Attempt]] = defaultdict(set)
        self._hedges: set[asyncio.Task[None]] = set()
        self._monitors: dict[str, asyncio.Task[None]] = {}
        # By URL, when a probe last got no reply.
        self._failure_times: dict[str, float] = {}

    async def send_request(self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float) -> Reply:
        if url not in self._monitors:
            self._monitors[url] = asyncio.create_task(self._monitor_node(url))
        attempt = Attempt(url, call, headers, asyncio.timeout(deadline - time.monotonic()))
        _is_connecting.set(True)
        try:
            async with attempt.timeout:
                self._attempts[url].add(attempt)
                # A long poll holds its connection, so it must not count toward the limit of the other calls.
                async with contextlib.nullcontext() if call.wait_seconds else self._semaphore:
                    attempt.hedge_schedule = HedgeSchedule(call, self._failure_times.get(url))
                    return await attempt.exchange_messages(self._get_session())
        except (aiohttp.ClientError, OSError) as error:
            if attempt.hedge_reply:
                return attempt.hedge_reply
            raise TransportError(error, was_sent=bool(attempt.hedge) or not _is_connecting.get()) from error
        finally:
            self._attempts[url].discard(attempt)
            for task in filter(None, [attempt.hedge_timer, attempt.hedge]):
                task.cancel()

    async def create_finalizer(self) -> AsyncGenerator[None, None]:
        """Closes the pool when the generator is closed. `asyncio.run` does that before it closes its loop."""
        try:
            yield
        finally:
            await self._close_connections()

    async def _close_connections(self) -> None:
        timers = [attempt.hedge_timer for attempts in self._attempts.values() for attempt in attempts]
        tasks, self._monitors = [*self._monitors.values(), *filter(None, timers), *self._hedges], {}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self._session:
            await self._session.close()
            self._session = None

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = self._create_session()
        return self._session

    def _create_session(self) -> aiohttp.ClientSession:
        session = aiohttp.ClientSession(
            connector=TrackingConnector(limit=0, keepalive_timeout=MAX_IDLE_SECONDS, ssl=self._tls_context or True),
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_SECONDS),
            cookie_jar=aiohttp.DummyCookieJar(),
        )
        # aiohttp would repeat a PUT or DELETE on a broken connection, and hide the unanswered attempt.
        session._retry_connection = False
        return session

    async def _monitor_node(self, url: str) -> None:
        """Probes `url` if an attempt lasts for a whole interval. A failed probe expires all attempts on it."""
        attempts = self._attempts[url]
        while True:
            earlier_attempts = set(attempts)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if not attempts:
                self._monitors.pop(url, None)
                return
            if earlier_attempts.isdisjoint(attempts):
                continue
            for attempt in earlier_attempts & attempts:
                if attempt.hedge_schedule and not attempt.hedge_timer:
                    attempt.hedge_timer = asyncio.create_task(self._start_hedges(attempt, attempt.hedge_schedule))
            status, seconds = await self._probe_node(url, {})
            if status is None:
                self._failure_times[url] = time.monotonic()
            for attempt in attempts:
                if status is None:
                    attempt.expire_timeout()
                    continue
                attempt.call.record_probe_status(status)
                if attempt.hedge_schedule:
                    attempt.hedge_schedule.record_probe(seconds)

    async def _probe_node(self, url: str, headers: Mapping[str, str]) -> tuple[int | None, float]:
        """Returns the status of the reply, if there is one, and the duration of the probe in seconds."""
        start_time, status = time.monotonic(), None
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                async with self._get_session().get(
                    f"{url}/healthz", headers=headers, allow_redirects=False
                ) as response:
                    await response.read()
            status = response.status
        return status, time.monotonic() - start_time

    async def _start_hedges(self, attempt: Attempt, schedule: HedgeSchedule) -> None:
        while True:
            await asyncio.sleep(HEDGE_CHECK_SECONDS)
            if schedule.needs_padded_probe():
                schedule.record_padded_probe(*await self._probe_node(attempt.url, PADDING_HEADERS))
            if not schedule.is_due():
                continue
            if attempt.hedge:
                attempt.hedge.cancel()
            if len(self._hedges) < MAX_HEDGE_COUNT:
                schedule.record_hedge()
                attempt.call.has_hedge = True
                attempt.hedge = asyncio.create_task(self._send_hedge(attempt))
                self._hedges.add(attempt.hedge)
                attempt.hedge.add_done_callback(self._hedges.discard)

    async def _send_hedge(self, attempt: Attempt) -> None:
        """Uses a session of its own, because the idle connections of the shared one may be dead too."""
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with self._create_session() as session:
                reply = await attempt.exchange_messages(session)
                if is_usable_hedge_status(reply.status):
                    attempt.hedge_reply = reply
                    attempt.expire_timeout()
