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

from ._hedging import MAX_HEDGE_COUNT, HedgeSchedule, is_usable_hedge_status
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
    """The socket of one exchange. Each interval without progress calls `probe_node`, which may raise."""

    def __init__(self, connection: socket.socket, deadline: float, probe_node: Callable[[], None]) -> None:
        self._connection = connection
        self._deadline = deadline
        self._probe_node = probe_node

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
        while (remaining_seconds := self._deadline - time.monotonic()) > 0:
            self._connection.settimeout(min(PROBE_INTERVAL_SECONDS, remaining_seconds))
            try:
                return operation(buffer)
            except TimeoutError:
                if remaining_seconds > PROBE_INTERVAL_SECONDS:
                    self._probe_node()
        raise TimeoutError("the timeout has passed")


class Hedge:
    """A copy of a slow request, which has a thread of its own."""

    def __init__(self) -> None:
        self.reply: Reply | None = None
        self.has_ended = threading.Event()
        self.is_cancelled = False

    def check_cancellation(self) -> None:
        if self.is_cancelled:
            raise ConnectionAbortedError("the hedge was cancelled")


class ConnectionPool:
    """Idle connections by URL. Threads can share a pool, and a forked process opens its own connections."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        # Each has the time at which it became idle.
        self._idle_connections: defaultdict[tuple[int, str], list[tuple[socket.socket, float]]] = defaultdict(list)
        self._hedge_permits = threading.Semaphore(MAX_HEDGE_COUNT)

    def send_request(self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float) -> Reply:
        """Makes one attempt. Raises `TransportError` if neither it nor a hedge gets a reply."""
        schedule = HedgeSchedule(call.body, call.wait_seconds)
        hedge: Hedge | None = None

        def check_attempt() -> None:
            nonlocal hedge
            if not (hedge and hedge.reply):
                probe_seconds = self._probe_node(url, call, deadline)
                if schedule.is_due(probe_seconds) and not (hedge and hedge.reply):
                    hedge = self._replace_hedge(hedge, schedule, url, call, headers, deadline)
            if hedge and hedge.reply:
                raise ConnectionAbortedError("the hedge has a reply")

        try:
            return self._exchange_messages(url, call, headers, deadline, check_attempt)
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
        """Cancels `old_hedge`, starts another if a permit is free, and gives that one probe interval to finish."""
        if old_hedge:
            old_hedge.is_cancelled = True
        if not self._hedge_permits.acquire(blocking=False):
            return None
        hedge = Hedge()

        def send_hedge() -> None:
            with contextlib.suppress(TransportError), contextlib.ExitStack() as cleanup:
                cleanup.callback(hedge.has_ended.set)
                cleanup.callback(self._hedge_permits.release)
                reply = self._exchange_messages(url, call, headers, deadline, hedge.check_cancellation, is_hedge=True)
                hedge.reply = reply if is_usable_hedge_status(reply.status) else None

        schedule.record_hedge()
        call.has_hedge = True
        threading.Thread(target=send_hedge, name="lantern-hedge", daemon=True).start()
        hedge.has_ended.wait(min(PROBE_INTERVAL_SECONDS, deadline - time.monotonic()))
        return hedge

    def _probe_node(self, url: str, call: Call[Any], deadline: float) -> float:
        """Returns the duration of the probe in seconds. Raises `TimeoutError` if it gets no reply."""
        probe: Call[Any] = Call("GET", "/healthz", PROBE_TIMEOUT_SECONDS)
        start_time = time.monotonic()
        try:
            reply = self._exchange_messages(url, probe, {}, min(deadline, start_time + probe.timeout), lambda: None)
        except TransportError as error:
            raise TimeoutError("the node does not answer /healthz") from error
        call.record_probe_status(reply.status)
        return time.monotonic() - start_time

    def _exchange_messages(
        self,
        url: str,
        call: Call[Any],
        headers: Mapping[str, str],
        deadline: float,
        probe_node: Callable[[], None],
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
            protocol.sock = MonitoredSocket(connection, deadline, probe_node)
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
