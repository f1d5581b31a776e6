"""Routing, retries and error classification, without I/O. The blocking and the asyncio client both run this code."""

import random
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar, cast
from urllib.parse import urlsplit

import orjson

from .errors import AbortedError, LanternError, RefusedError, UnknownOutcomeError

T = TypeVar("T")

INITIAL_BACKOFF_SECONDS = 0.025
MAX_BACKOFF_SECONDS = 1.0
CONNECT_TIMEOUT_SECONDS = 2.0
# A paused or partitioned node does not answer `/healthz`. Probing it while a reply is outstanding fails the request
# over to another node without limiting how long a healthy node may take.
PROBE_INTERVAL_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 4.0
MAX_REQUEST_BYTES = 32 << 20

_ERROR_CLASSES = {error.outcome: error for error in (RefusedError, AbortedError, UnknownOutcomeError)}


class TenantSession:
    """What a client has learned about one tenant."""

    def __init__(self) -> None:
        self.position = 0
        self.owner_url: str | None = None
        self._lock = threading.Lock()

    def observe_position(self, position: int) -> None:
        with self._lock:
            self.position = max(self.position, position)


@dataclass(slots=True)
class Call(Generic[T]):
    """One API call with a reply of type `T`. It may take several attempts."""

    method: str
    path: str
    timeout: float
    body: bytes = b""
    session: TenantSession | None = None
    request_id: str | None = None


@dataclass(slots=True)
class Reply:
    """An HTTP response. `headers` accepts lower-case names."""

    status: int
    headers: Mapping[str, str]
    body: bytes


class TransportError(Exception):
    """An attempt got no reply. `was_sent` is false only if no byte of the request can have left."""

    def __init__(self, cause: BaseException, *, was_sent: bool) -> None:
        super().__init__(f"{type(cause).__name__}: {cause}")
        self.__cause__ = cause
        self.was_sent = was_sent


def is_valid_url(url: str) -> bool:
    try:
        parts = urlsplit(url)
        has_address = bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False
    return has_address and parts.scheme in ("http", "https") and not (parts.query or parts.fragment or parts.username)


class Router:
    """The URLs of a cluster, and the one in use."""

    def __init__(self, urls: str | Sequence[str], follow_owner: bool) -> None:
        self.urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self.urls:
            raise ValueError("urls is empty")
        for url in self.urls:
            if not is_valid_url(url):
                raise ValueError(f"urls contains {url!r}, expected http://HOST[:PORT] or https://HOST[:PORT]")
        self.url_index = random.randrange(len(self.urls))
        self.follow_owner = follow_owner


class RetryState(Generic[T]):
    """The attempts of one call. Send to `select_url()`, then call `decode_reply`, or `get_retry_delay` on failure."""

    def __init__(self, router: Router, call: Call[T]) -> None:
        if len(call.body) > MAX_REQUEST_BYTES:
            message = f"the request body has {len(call.body)} bytes, and the limit is {MAX_REQUEST_BYTES}"
            raise RefusedError({"code": "limit_exceeded", "message": message, "retryable": False}, call.request_id)
        self.deadline = time.monotonic() + call.timeout
        self._router = router
        self._call = call
        self._url = ""
        self._backoff = INITIAL_BACKOFF_SECONDS
        self._has_unknown_attempt = False
        self._previous_error: LanternError | None = None

    def select_url(self) -> str:
        owner_url = self._call.session.owner_url if self._call.session else None
        self._url = owner_url or self._router.urls[self._router.url_index]
        return self._url

    def decode_reply(self, reply: Reply) -> T:
        """Returns the body of a successful reply. Raises `AttemptError` for any other."""
        try:
            body = orjson.loads(reply.body)
        except orjson.JSONDecodeError:
            body = None
        match body:
            case {"error": {"code": str(), "message": str(), "outcome": "refused" | "aborted" | "unknown"} as details}:
                raise AttemptError(details, reply.headers)
            case dict() if 200 <= reply.status < 300:
                if self._call.session:
                    self._update_session(self._call.session, body, reply.headers.get("lantern-owner"))
                return cast(T, body)
        raise TransportError(ValueError(f"status {reply.status} with a body that is not Lantern's"), was_sent=True)

    def get_retry_delay(self, failure: "AttemptError | TransportError") -> float:
        """Returns the seconds until the next attempt. Raises the call's error if there is to be none."""
        error = self._convert_failure(failure)
        if error.details.get("retryable"):
            self._advance_url()
            retry_after = failure.retry_after if isinstance(failure, AttemptError) else 0
            delay = retry_after + self._backoff * random.random()
            self._backoff = min(MAX_BACKOFF_SECONDS, 2 * self._backoff)
            if time.monotonic() + delay < self.deadline:
                self._previous_error = error
                return delay
        raise error from error.__cause__

    def _update_session(self, session: TenantSession, body: dict[str, Any], owner_url: str | None) -> None:
        session.observe_position(body.get("position", 0))
        if self._router.follow_owner and owner_url != session.owner_url:
            # The token is never sent over a weaker scheme than the configured one.
            is_usable = owner_url and is_valid_url(owner_url) and urlsplit(owner_url)[0] == urlsplit(self._url)[0]
            session.owner_url = owner_url.rstrip("/") if owner_url and is_usable else None

    def _convert_failure(self, failure: "AttemptError | TransportError") -> LanternError:
        cause = failure.__cause__
        if isinstance(failure, AttemptError):
            details, trace_id, outcome = failure.details, failure.trace_id, failure.details["outcome"]
        else:
            details = {"code": "transport", "message": f"no valid reply from {self._url}: {failure}", "retryable": True}
            trace_id, outcome = None, "unknown" if failure.was_sent else "refused"
            # A retry that the deadline interrupted says less about the cause than the attempt before it.
            if (previous := self._previous_error) and time.monotonic() >= self.deadline:
                details, trace_id, cause = previous.details, previous.trace_id, previous.__cause__
        self._has_unknown_attempt |= outcome == "unknown"
        # A refusal says nothing about an earlier attempt.
        if outcome == "refused" and self._has_unknown_attempt:
            outcome = "unknown"
        error = _ERROR_CLASSES[outcome](details, self._call.request_id, trace_id)
        error.__cause__ = cause
        return error

    def _advance_url(self) -> None:
        if self._call.session:
            self._call.session.owner_url = None
        router = self._router
        url_index = router.url_index
        # Concurrent failures on one URL advance the index once.
        if router.urls[url_index] == self._url:
            router.url_index = (url_index + 1) % len(router.urls)


class AttemptError(Exception):
    """A node answered an attempt with an error."""

    def __init__(self, details: dict[str, Any], headers: Mapping[str, str]) -> None:
        self.details = details
        self.trace_id = headers.get("lantern-trace-id")
        retry_after = headers.get("retry-after", "")
        self.retry_after = int(retry_after) if retry_after.isdecimal() else 0
