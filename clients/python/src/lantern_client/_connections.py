"""Blocking HTTP/1.1 connections that detect an unresponsive node."""

import contextlib
import http.client
import io
import os
import selectors
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any, cast
from urllib.parse import urlsplit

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

# Unlike select, poll accepts descriptors above 1023; unlike epoll, it needs no descriptor of its own.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class MonitoredSocket(io.RawIOBase):
    """The socket of one exchange. Each interval without progress calls `probe_node`, which may raise."""

    def __init__(self, connection: socket.socket, deadline: float, probe_node: Callable[[], None]) -> None:
        self._connection = connection
        self.deadline = deadline
        # Replaces `deadline` once, when it has passed.
        self.get_extended_deadline: Callable[[], float] | None = None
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

    def _get_remaining_seconds(self) -> float:
        now = time.monotonic()
        if now >= self.deadline and self.get_extended_deadline:
            self.deadline, self.get_extended_deadline = self.get_extended_deadline(), None
        return self.deadline - now

    def _transfer_bytes(self, operation: Callable[[Any], int], buffer: Any) -> int:
        while (remaining_seconds := self._get_remaining_seconds()) > 0:
            self._connection.settimeout(min(PROBE_INTERVAL_SECONDS, remaining_seconds))
            try:
                return operation(buffer)
            except TimeoutError:
                if remaining_seconds > PROBE_INTERVAL_SECONDS:
                    self._probe_node()
        raise TimeoutError("the timeout has passed")


class ConnectionPool:
    """Idle connections by URL. Threads can share a pool, and a forked process opens its own connections."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        # Each has the time at which it became idle.
        self._idle_connections: defaultdict[tuple[int, str], list[tuple[socket.socket, float]]] = defaultdict(list)

    def send_request(
        self, url: str, call: Call[Any], headers: Mapping[str, str], deadline: float, reply_timeout: float
    ) -> Reply:
        """Makes one attempt. Raises `TransportError` if it gets no reply."""
        with IN_FLIGHT_UPLOADS.track_body(call.body):
            return self._exchange_messages(
                url, call, headers, deadline, reply_timeout, lambda: self._probe_node(url, call, deadline)
            )

    def close(self) -> None:
        while self._idle_connections:
            for connection, _ in self._idle_connections.popitem()[1]:
                connection.close()

    def _probe_node(self, url: str, call: Call[Any], deadline: float) -> None:
        probe: Call[Any] = Call("GET", "/healthz", PROBE_TIMEOUT_SECONDS)
        try:
            reply = self._exchange_messages(
                url, probe, {}, min(deadline, time.monotonic() + probe.timeout), probe.timeout, lambda: None
            )
        except TransportError as error:
            raise TimeoutError("the node does not answer /healthz") from error
        call.record_probe_status(reply.status)

    def _exchange_messages(
        self,
        url: str,
        call: Call[Any],
        headers: Mapping[str, str],
        deadline: float,
        reply_timeout: float,
        probe_node: Callable[[], None],
    ) -> Reply:
        idle_connections = self._idle_connections[os.getpid(), url]
        try:
            connection = _take_open_connection(idle_connections) or self._open_connection(url, deadline)
        except OSError as error:
            raise TransportError(error, was_sent=False) from error
        is_reusable = False
        try:
            parts = urlsplit(url)
            protocol = http.client.HTTPConnection(parts.netloc)
            protocol.sock = MonitoredSocket(connection, min(deadline, time.monotonic() + reply_timeout), probe_node)
            protocol.sock.get_extended_deadline = lambda: min(
                deadline, time.monotonic() + IN_FLIGHT_UPLOADS.get_upload_seconds()
            )
            was_fully_sent = False
            # A node can refuse a large request and close the connection before it has read the body.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                protocol.request(call.method, parts.path + call.path, call.body, headers)
                was_fully_sent = True
            response = http.client.HTTPResponse(cast(socket.socket, protocol.sock), method=call.method)
            response.begin()
            protocol.sock.deadline = deadline
            reply_headers = {name.lower(): value for name, value in response.getheaders()}
            reply = Reply(response.status, reply_headers, response.read())
            is_reusable = was_fully_sent and not response.will_close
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
