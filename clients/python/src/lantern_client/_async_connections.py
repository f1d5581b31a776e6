"""HTTP/1.1 connections for asyncio that detect an unresponsive node."""

import asyncio
import contextlib
import io
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Mapping
from contextvars import ContextVar
from typing import Any

import aiohttp

from ._routing import (
    CONNECT_TIMEOUT_SECONDS,
    IN_FLIGHT_UPLOADS,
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

    async def send_request(
        self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float, reply_timeout: float
    ) -> Reply:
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
        return await self._pools[loop][0].send_request(url, call, headers, deadline, reply_timeout)

    async def close(self) -> None:
        """Closes the connections of the running loop. Every other loop closes its own when it shuts down."""
        if entry := self._pools.pop(asyncio.get_running_loop(), None):
            await entry[1].aclose()


class EventLoopPool:
    """Sends requests, and probes each node that has some outstanding."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._session: aiohttp.ClientSession | None = None
        self._semaphore = asyncio.Semaphore(MAX_CONNECTION_COUNT)
        self._attempts: defaultdict[str, dict[asyncio.Timeout, Call[Any]]] = defaultdict(dict)
        self._monitors: dict[str, asyncio.Task[None]] = {}

    async def send_request(
        self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float, reply_timeout: float
    ) -> Reply:
        if url not in self._monitors:
            self._monitors[url] = asyncio.create_task(self._monitor_node(url))
        body = call.body if len(call.body) <= MAX_UNCHUNKED_BYTES else io.BytesIO(call.body)
        timeout = asyncio.timeout(deadline - time.monotonic())
        _is_connecting.set(True)
        try:
            async with timeout:
                self._attempts[url][timeout] = call
                async with (
                    self._semaphore,
                    self._limit_reply_time(call, reply_timeout) as cancel_reply_timeout,
                    self._get_session().request(
                        call.method, url + call.path, data=body, headers=headers, allow_redirects=False
                    ) as response,
                ):
                    cancel_reply_timeout()
                    return Reply(response.status, response.headers, await response.read())
        except (aiohttp.ClientError, OSError) as error:
            raise TransportError(error, was_sent=not _is_connecting.get()) from error
        finally:
            self._attempts[url].pop(timeout, None)

    async def create_finalizer(self) -> AsyncGenerator[None, None]:
        """Closes the pool when the generator is closed. `asyncio.run` does that before it closes its loop."""
        try:
            yield
        finally:
            await self._close_connections()

    async def _close_connections(self) -> None:
        monitors, self._monitors = list(self._monitors.values()), {}
        for monitor in monitors:
            monitor.cancel()
        await asyncio.gather(*monitors, return_exceptions=True)
        if self._session:
            await self._session.close()
            self._session = None

    @contextlib.asynccontextmanager
    async def _limit_reply_time(
        self, call: Call[Any], reply_timeout: float
    ) -> AsyncGenerator[Callable[[], None], None]:
        """Expires after `reply_timeout` plus the upload time of the requests that are in flight at that time."""
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(None) as timeout:

            def schedule_expiry() -> None:
                timeout.reschedule(loop.time() + IN_FLIGHT_UPLOADS.get_upload_seconds())

            def cancel_timeout() -> None:
                timer_cleanup.close()
                if not timeout.expired():
                    timeout.reschedule(None)

            with IN_FLIGHT_UPLOADS.track_body(call.body), contextlib.ExitStack() as timer_cleanup:
                if reply_timeout < call.timeout:
                    timer_cleanup.callback(loop.call_later(reply_timeout, schedule_expiry).cancel)
                yield cancel_timeout

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=TrackingConnector(limit=0, keepalive_timeout=MAX_IDLE_SECONDS, ssl=self._tls_context or True),
                timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_SECONDS),
                cookie_jar=aiohttp.DummyCookieJar(),
            )
            # aiohttp would repeat a PUT or DELETE on a broken connection, and hide the unanswered attempt.
            self._session._retry_connection = False
        return self._session

    async def _monitor_node(self, url: str) -> None:
        """Expires the attempts on `url` if one lasts for a whole interval and a probe then fails."""
        attempts = self._attempts[url]
        while True:
            earlier_attempts = set(attempts)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if not attempts:
                self._monitors.pop(url, None)
                return
            if not earlier_attempts.isdisjoint(attempts) and not await self._probe_node(url):
                for timeout in attempts:
                    if not timeout.expired():
                        timeout.reschedule(0)

    async def _probe_node(self, url: str) -> bool:
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                async with self._get_session().get(f"{url}/healthz", allow_redirects=False) as response:
                    await response.read()
        except (aiohttp.ClientError, OSError):
            return False
        for call in self._attempts[url].values():
            call.record_probe_status(response.status)
        return True
