"""Blocking HTTP/1.1 connections that detect an unresponsive node."""

import contextlib
import http.client
import io
import os
import selectors
import socket
import ssl
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any, cast
from urllib.parse import urlsplit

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

# Unlike select, poll accepts descriptors above 1023; unlike epoll, it needs no descriptor of its own.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class MonitoredSocket(io.RawIOBase):
    """The socket of one exchange. While it makes no progress, it calls `check_exchange`, which may raise.

    That function gets the time of the last progress.
    """

    def __init__(self, connection: socket.socket, deadline: float, check_exchange: Callable[[float], None]) -> None:
        self._connection = connection
        self._deadline = deadline
        self._check_exchange = check_exchange

    def sendall(self, data: bytes) -> None:
        remainder = memoryview(data)
        while remainder:
            remainder = remainder[self._transfer_bytes(self._connection.send, remainder) :]

    def readinto(self, buffer: Any) -> int:
        return self._transfer_bytes(self._connection.recv_into, buffer)

    def readable(self) -> bool:
        return True

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def _transfer_bytes(self, operation: Callable[[Any], int], buffer: Any) -> int:
        start_time = time.monotonic()
        while (remaining_seconds := self._deadline - time.monotonic()) > 0:
            self._connection.settimeout(min(HEDGE_CHECK_SECONDS, remaining_seconds))
            try:
                return operation(buffer)
            except TimeoutError:
                if remaining_seconds > HEDGE_CHECK_SECONDS:
                    self._check_exchange(start_time)
        raise TimeoutError("the timeout has passed")


class Hedge:
    """A copy of a slow request, which has a thread of its own."""

    def __init__(self) -> None:
        self.reply: Reply | None = None
        self.is_cancelled = False

    def check_cancellation(self, _progress_time: float) -> None:
        if self.is_cancelled:
            raise ConnectionAbortedError("the hedge was cancelled")


class ConnectionPool:
    """Idle connections by URL. Threads can share a pool, and a forked process opens its own connections."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        # Each has the time at which it became idle.
        self._idle_connections: defaultdict[tuple[int, str], list[tuple[socket.socket, float]]] = defaultdict(list)
        self._hedge_permits = threading.Semaphore(MAX_HEDGE_COUNT)
        # By URL, when a probe last got no reply.
        self._failure_times: dict[str, float] = {}

    def send_request(self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float) -> Reply:
        """Makes one attempt. Raises `TransportError` if neither it nor a hedge gets a reply."""
        schedule = HedgeSchedule(call, self._failure_times.get(url))
        hedge: Hedge | None = None
        probe_end_time = 0.0

        def check_hedge(_progress_time: float) -> None:
            nonlocal hedge
            if hedge and hedge.reply:
                raise ConnectionAbortedError("the hedge has a reply")
            if schedule.is_due():
                hedge = self._replace_hedge(hedge, schedule, url, call, headers, deadline)

        def check_attempt(progress_time: float) -> None:
            nonlocal probe_end_time
            if time.monotonic() - max(progress_time, probe_end_time) >= PROBE_INTERVAL_SECONDS:
                status, seconds = self._probe_node(url, {}, deadline, check_hedge)
                if status is None:
                    if seconds >= PROBE_TIMEOUT_SECONDS:
                        self._failure_times[url] = time.monotonic()
                    raise TimeoutError("the node does not answer /healthz")
                call.record_probe_status(status)
                schedule.record_probe(seconds)
                if schedule.needs_padded_probe():
                    schedule.record_padded_probe(*self._probe_node(url, PADDING_HEADERS, deadline, check_hedge))
                probe_end_time = time.monotonic()
            if probe_end_time:
                check_hedge(progress_time)

        try:
            reply = self._exchange_messages(url, call, headers, deadline, check_attempt)
            # The hedge may have had its reply since the last check.
            return hedge.reply if hedge and hedge.reply else reply
        except TransportError:
            if hedge and hedge.reply:
                return hedge.reply
            raise
        finally:
            if hedge:
                hedge.is_cancelled = True

    def close(self) -> None:
        while self._idle_connections:
            for connection, _ in self._idle_connections.popitem()[1]:
                connection.close()

    def _replace_hedge(
        self,
        old_hedge: Hedge | None,
        schedule: HedgeSchedule,
        url: str,
        call: Call[Any],
        headers: Mapping[str, str],
        deadline: float,
    ) -> Hedge | None:
        """Cancels `old_hedge`, and starts another if a permit is free."""
        if old_hedge:
            old_hedge.is_cancelled = True
        if not self._hedge_permits.acquire(blocking=False):
            return None
        hedge = Hedge()

        def send_hedge() -> None:
            with contextlib.suppress(TransportError), contextlib.ExitStack() as cleanup:
                cleanup.callback(self._hedge_permits.release)
                reply = self._exchange_messages(url, call, headers, deadline, hedge.check_cancellation, is_hedge=True)
                hedge.reply = reply if is_usable_hedge_status(reply.status) else None

        schedule.record_hedge()
        call.has_hedge = True
        threading.Thread(target=send_hedge, name="lantern-hedge", daemon=True).start()
        return hedge

    def _probe_node(
        self, url: str, headers: Mapping[str, str], deadline: float, check_exchange: Callable[[float], None]
    ) -> tuple[int | None, float]:
        """Returns the status of the reply, if there is one, and the duration of the probe in seconds."""
        probe: Call[Any] = Call("GET", "/healthz", PROBE_TIMEOUT_SECONDS)
        start_time, status = time.monotonic(), None
        with contextlib.suppress(TransportError):
            deadline = min(deadline, start_time + probe.timeout)
            status = self._exchange_messages(url, probe, headers, deadline, check_exchange).status
        return status, time.monotonic() - start_time

    def _exchange_messages(
        self,
        url: str,
        call: Call[Any],
        headers: Mapping[str, str],
        deadline: float,
        check_exchange: Callable[[float], None],
        *,
        is_hedge: bool = False,
    ) -> Reply:
        idle_connections = self._idle_connections[os.getpid(), url]
        try:
            connection = None if is_hedge else _take_open_connection(idle_connections)
            connection = connection or self._open_connection(url, deadline)
        except OSError as error:
            raise TransportError(error, was_sent=False) from error
        is_reusable = False
        try:
            parts = urlsplit(url)
            protocol = http.client.HTTPConnection(parts.netloc)
            protocol.sock = MonitoredSocket(connection, deadline, check_exchange)
            was_fully_sent = False
            # A node can refuse a large request and close the connection before it has read the body.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                protocol.request(call.method, parts.path + call.path, call.body, headers)
                was_fully_sent = True
            response = http.client.HTTPResponse(cast(socket.socket, protocol.sock), method=call.method)
            response.begin()
            reply_headers = {name.lower(): value for name, value in response.getheaders()}
            reply = Reply(response.status, reply_headers, response.read())
            is_reusable = was_fully_sent and not response.will_close and not is_hedge
            return reply
        except (OSError, http.client.HTTPException) as error:
            raise TransportError(error, was_sent=True) from error
        finally:
            if is_reusable:
                idle_connections.append((connection, time.monotonic()))
            else:
                connection.close()

    def _open_connection(self, url: str, deadline: float) -> socket.socket:
        parts = urlsplit(url)
        uses_tls = parts.scheme == "https"
        timeout = min(CONNECT_TIMEOUT_SECONDS, max(0.001, deadline - time.monotonic()))
        connection = socket.create_connection((parts.hostname, parts.port or (443 if uses_tls else 80)), timeout)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not uses_tls:
            return connection
        assert self._tls_context, "a client with an https URL has a TLS context"
        return self._tls_context.wrap_socket(connection, server_hostname=parts.hostname)


def _take_open_connection(idle_connections: list[tuple[socket.socket, float]]) -> socket.socket | None:
    """Skips connections that are closed or may be forgotten, on which a request would get an unknown outcome."""
    while True:
        try:
            connection, idle_start = idle_connections.pop()
        except IndexError:
            return None
        with _Selector() as selector:
            selector.register(connection, selectors.EVENT_READ)
            if time.monotonic() - idle_start < MAX_IDLE_SECONDS and not selector.select(0):
                return connection
        connection.close()
