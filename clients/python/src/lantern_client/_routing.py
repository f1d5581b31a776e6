"""Routing, retries and error classification, without I/O. The blocking and the asyncio client both run this code."""

import random
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeVar, cast
from urllib.parse import urlsplit

import orjson

from ._encoding import describe_failed_operation
from ._retry_budget import RetryBudgets, draw_overload_backoff, draw_token_poll_delay
from ._sessions import ClockSamples, FollowedOwner, PendingRequests, TenantSession, VectorFields
from ._transaction import generate_request_id, generate_uuid
from .errors import AbortedError, LanternError, RefusedError, UnknownOutcomeError

T = TypeVar("T")

INITIAL_BACKOFF_SECONDS = 0.025
MAX_BACKOFF_SECONDS = 1.0
CONNECT_TIMEOUT_SECONDS = 2.0
# A paused or partitioned node does not answer `/healthz`. Probing it while a reply is outstanding fails the request
# over to another node without limiting how long a healthy node may take.
PROBE_INTERVAL_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 2.0
# Failover skips a URL for this long after it gave no reply, unless all the others gave none either.
URL_EXCLUSION_SECONDS = 10.0
# An attempt that has lasted this long has had a probe answered, even by a proxy that does not route `/healthz`.
REACHABLE_ATTEMPT_SECONDS = 10.0
# A NAT or a firewall can forget an idle connection, and then drop its packets.
MAX_IDLE_SECONDS = 10.0
MAX_REQUEST_BYTES = 32 << 20
# Like a retryable refusal, these can precede the check whether a copy of the request has taken effect. Another node
# may have accepted the token: earlier, by another clock, or with another key file.
INCONCLUSIVE_ERROR_CODES = ("corruption", "newer_format", "unauthenticated")
# Without a readable source, the target can still answer a repeated copy, and an operator can copy a deleted tenant.
# A node that requires `write` for the lookup also ignores the condition.
SOURCE_INCARNATIONS_BY_ERROR = {"tenant_not_found": 0, "corruption": 0, "forbidden": None}

_ERROR_CLASSES = {error.outcome: error for error in (RefusedError, AbortedError, UnknownOutcomeError)}

# What keeps a second copy of a call from taking effect. A `read` or a `query` writes nothing, and `maintenance` changes
# no data. A `request` has a request id and names an incarnation. Any other `change` names a generation.
CallKind = Literal["read", "query", "maintenance", "request", "change"]


@dataclass(slots=True)
class Call(Generic[T]):
    """One API call with a reply of type `T`. It may take several attempts."""

    method: str
    path: str
    timeout: float
    body: bytes = b""
    session: TenantSession | None = None
    request_id: str | None = None
    kind: CallKind = "read"
    pending_requests: PendingRequests | None = None
    # The seconds for which the call asks the node to hold its reply.
    wait_seconds: float = 0.0
    # The key that names the incarnation if the lookup finds the tenant absent. Without it, the call fails then.
    absent_incarnation_key: str | None = None
    # Whether `path` still lacks the UUIDv7 of a new pin id, which takes its time from the lookup.
    needs_pin_uuid: bool = False
    # The path of the tenant that a copy reads.
    source_path: str | None = None
    # Receives the body of the successful reply.
    record_reply: Callable[[dict[str, Any]], None] | None = None
    # Returns the call that replaces this one if its error names the target of a copy.
    create_target_call: "Callable[[str], Call[T]] | None" = None
    # The fields whose arrays `body` has as base64. Unless all are vector fields, `encode_for_schema` replaces `body`.
    array_fields: frozenset[str] = frozenset()
    encode_for_schema: Callable[[Collection[str]], bytes] | None = None
    # A commit with this fails after a deletion, a restore or a field drop, instead of moving on to the new state.
    generation: VectorFields | None = None
    # Whether a probe has reached a node during the latest attempt.
    has_reached_node: bool = False
    # The tenant of a commit that may share a batch.
    batch_tenant: str | None = None
    # Whether a batch with this commit was rejected, perhaps after a proxy had sent it to another node.
    has_rejected_batch: bool = False
    # Whether an attempt has had a hedge. One of the two copies then has no reply, and may take effect.
    has_hedge: bool = False

    def follow_error(self, error: LanternError) -> "Call[T]":
        """Returns the call to send after this one has failed with `error`, or else raises that."""
        if self.create_target_call and "copy_target" in error.details:
            return self.create_target_call(error.details["copy_target"])
        raise error

    def record_probe_status(self, status: int) -> None:
        """A proxy without a reachable node answers a probe with a 5xx `status`."""
        self.has_reached_node |= status < 500


@dataclass(slots=True)
class Reply:
    """An HTTP response. `headers` accepts lower-case names."""

    status: int
    headers: Mapping[str, str]
    body: bytes


class TransportError(Exception):
    """An attempt got no reply. `was_sent` is false only if no byte of the request can have left."""

    def __init__(self, cause: BaseException, *, was_sent: bool, is_retryable: bool = True) -> None:
        super().__init__(f"{type(cause).__name__}: {cause}")
        self.__cause__ = cause
        self.was_sent = was_sent
        self.is_retryable = is_retryable


def is_valid_result(call: Call[Any], body: Mapping[str, Any]) -> bool:
    """Tells the result of a write, a query or a lookup from a gateway's page with status 200."""
    match call.method, call.path.split("/")[4:]:
        case "GET", ["incarnation" | "generation"]:
            return "incarnation" in body
        case "GET", _:
            return True
        case "DELETE", ["pins", _]:
            return "id" in body
        case _, ["settings"]:
            return "quotas" in body
        case _, ["resolve"]:
            return "outcome" in body
        case _ if call.path == "/v1/cluster/eviction-suspension":
            return "suspended_until_ms" in body
    return ("positions" if call.path == "/v1/query" else "position") in body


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
        self.clock_samples = ClockSamples()
        # Those of the calls that belong to no single tenant.
        self.retry_budgets = RetryBudgets()
        self._exclusion_ends: dict[str, float] = {}

    def is_excluded(self, url: str) -> bool:
        return self._exclusion_ends.get(url, 0.0) > time.monotonic()

    def leave_url(self, url: str, *, has_replied: bool) -> None:
        """Moves on to the next URL that is not excluded, after an attempt on `url` has failed."""
        now, url_index = time.monotonic(), self.url_index
        for other_url, end in self._exclusion_ends.copy().items():
            if end <= now:
                self._exclusion_ends.pop(other_url, None)
        self._exclusion_ends[url] = now if has_replied else now + URL_EXCLUSION_SECONDS
        # Concurrent failures on one URL advance the index once.
        if self.urls[url_index] == url:
            indexes = [(url_index + 1 + offset) % len(self.urls) for offset in range(len(self.urls))]
            self.url_index = min(indexes, key=lambda index: max(now, self._exclusion_ends.get(self.urls[index], now)))


class RetryState(Generic[T]):
    """The attempts of one call. Send `prepare_attempt()`, then call `decode_reply`, or else `iterate_retry_delays`.

    Each attempt first needs the replies to `create_lookup()`. That ties a change to one incarnation of the tenant.
    """

    def __init__(self, router: Router, call: Call[T], client_timeout: float) -> None:
        """`client_timeout` limits the lookup, and the time without a reachable node, also if `call` may take longer."""
        self.deadline = time.monotonic() + call.timeout
        self._client_timeout = client_timeout
        self._unreachable_deadline = time.monotonic() + client_timeout
        self._router = router
        self._call = call
        self._url = ""
        self._owner: FollowedOwner | None = None
        self._backoff = INITIAL_BACKOFF_SECONDS
        self._refusal_count = 0
        budgets = (call.session or router).retry_budgets
        self._retry_budget = budgets.reads if call.kind in ("read", "query") else budgets.writes
        self._send_time = 0.0
        self._drop_generation: int | None = None
        self._incarnation = call.pending_requests.get(call.request_id or "") if call.pending_requests else None
        self._has_unknown_attempt = self._incarnation is not None and call.kind != "read"
        if self._incarnation is None and call.kind == "request" and call.session:
            self._incarnation = call.session.incarnation
        self._previous_error: LanternError | None = None
        self._needs_source_lookup = call.source_path is not None
        self._source_incarnation: int | None = None
        self._vector_fields = call.session.vector_fields if call.session else VectorFields()
        self._idempotency_key = generate_request_id() if call.kind == "change" else None
        if call.generation:
            _, self._drop_generation, self._incarnation = self._vector_fields = call.generation
        self._needs_lookup = self._incarnation is None or not call.array_fields <= self._get_vector_fields().names

    def create_lookup(self) -> Call[dict[str, Any]] | None:
        """Returns the call whose reply `set_generation` needs before the next attempt, if there is one."""
        call = self._call
        timeout = min(self._client_timeout, self.deadline - time.monotonic())
        if self._needs_source_lookup:
            path = f"{call.source_path}/incarnation"
            return Call("GET", path, timeout, request_id=call.request_id)
        if not call.session or call.generation or call.kind not in ("request", "change") or not self._needs_lookup:
            return None
        path = call.session.path + ("/incarnation" if call.kind == "request" else "/generation")
        return Call("GET", path, timeout, b"", call.session, call.request_id)

    def set_generation(self, generation: Mapping[str, Any]) -> None:
        if self._needs_source_lookup:
            self._source_incarnation, self._needs_source_lookup = generation["incarnation"], False
            return
        incarnation, self._needs_lookup = generation.get("incarnation"), False
        if not (self._has_unknown_attempt or self._previous_error):
            self._incarnation, self._drop_generation = incarnation, generation.get("drop_generation")
            if self._idempotency_key and generation.get("time_ms"):
                self._idempotency_key = generate_uuid(generation["time_ms"])
        if self._call.needs_pin_uuid:
            self._call.path, self._call.needs_pin_uuid = f"{self._call.path}{self._idempotency_key}", False
        if self._call.session:
            self._call.session.incarnation = incarnation
            names = frozenset(generation.get("vector_fields", self._call.array_fields))
            self._vector_fields = VectorFields(names, generation.get("vector_fields_generation"), incarnation)
            self._call.session.vector_fields = self._vector_fields

    def handle_lookup_error(self, error: LanternError) -> None:
        """Raises the call's error, unless `error` says that the tenant is absent and this call creates or purges it."""
        if self._needs_source_lookup and error.details["code"] in SOURCE_INCARNATIONS_BY_ERROR:
            self.set_generation({"incarnation": SOURCE_INCARNATIONS_BY_ERROR[error.details["code"]]})
            return
        key = self._call.absent_incarnation_key
        if key is None or key not in error.details:
            raise self._end_before_attempt(error.details, error.trace_id) from error.__cause__
        self.set_generation({"incarnation": error.details[key], "drop_generation": 0})

    def prepare_attempt(self, client_headers: Mapping[str, str]) -> tuple[str, dict[str, str]]:
        """Returns the base URL and the headers of the next attempt."""
        session, headers = self._call.session, dict(client_headers)
        vector_names, generation, _ = self._get_vector_fields()
        if self._call.encode_for_schema and not self._call.array_fields <= vector_names:
            self._call.body = self._call.encode_for_schema(vector_names)
        if len(self._call.body) > MAX_REQUEST_BYTES:
            message = f"the request body has {len(self._call.body)} bytes, and the limit is {MAX_REQUEST_BYTES}"
            raise self._end_before_attempt({"code": "limit_exceeded", "message": message, "retryable": False})
        if generation is not None and self._call.array_fields & vector_names:
            headers["Lantern-Drop-Generation"] = str(generation)
        if self._idempotency_key:
            headers["Idempotency-Key"] = self._idempotency_key
        self._url, self._owner = self._router.urls[self._router.url_index], None
        if session and (owner := session.followed_owner) and not self._router.is_excluded(owner.url):
            self._url, headers["Lantern-Database"] = self._owner = owner
        self._send_time, self._call.has_reached_node = time.monotonic(), False
        if self._incarnation is not None:
            headers["Lantern-Incarnation"] = str(self._incarnation)
        if self._source_incarnation is not None:
            headers["Lantern-Source-Incarnation"] = str(self._source_incarnation)
        if self._drop_generation is not None:
            headers["Lantern-Drop-Generation"] = str(self._drop_generation)
        if self._call.kind == "query":
            headers["Lantern-Clock"] = self._router.clock_samples.format_header(session.owner_id if session else None)
        # The call may be cancelled during the attempt.
        self._set_pending(True)
        return self._url, headers

    def decode_reply(self, reply: Reply) -> T:
        """Returns the body of a successful reply. Raises `AttemptError` for any other."""
        self._has_unknown_attempt |= self._call.has_hedge and self._call.kind not in ("read", "query")
        if self._owner and reply.headers.get("lantern-database") != self._owner.database_id:
            cause = ValueError(f"the server is not a node of database {self._owner.database_id}")
            raise TransportError(cause, was_sent=True)
        try:
            body = orjson.loads(reply.body)
        except orjson.JSONDecodeError:
            body = None
        match body:
            case {"error": {"code": str(), "message": str(), "outcome": "refused" | "aborted" | "unknown"} as details}:
                details["message"] += describe_failed_operation(details["message"], self._call.body)
                raise AttemptError(self._revise_error(details), reply.headers)
            case dict() if 200 <= reply.status < 300 and is_valid_result(self._call, body):
                if self._call.session:
                    self._update_session(self._call.session, body, reply.headers)
                self._record_clocks(reply.headers.get("lantern-clock", ""))
                self._set_pending(False)
                self._retry_budget.record_success()
                if self._call.record_reply:
                    self._call.record_reply(body)
                return cast(T, body)
        if reply.status == 413:
            message = (
                f"the proxy at {self._url} refused a request body of {len(self._call.body)} bytes with status 413; "
                "raise its limit, which is client_max_body_size in nginx"
            )
            details = {"code": "limit_exceeded", "message": message, "outcome": "refused", "retryable": False}
            raise AttemptError(details, reply.headers)
        cause = ValueError(f"status {reply.status} with a body that is not Lantern's")
        # A proxy would repeat a redirect, and its rejection of a malformed request or of missing credentials.
        raise TransportError(cause, was_sent=True, is_retryable=not 300 <= reply.status <= 403)

    def iterate_retry_delays(self, failure: "AttemptError | TransportError") -> Iterator[float]:
        """Yields the seconds to sleep before the next attempt. Raises the call's error if there is to be none."""
        error, attempt_seconds = self._convert_failure(failure), time.monotonic() - self._send_time
        if error.details.get("retryable"):
            refusal = failure if isinstance(failure, AttemptError) and error.code == "overloaded" else None
            self._reroute_call(refusal, has_replied=isinstance(failure, AttemptError))
            retry_after = failure.retry_after if isinstance(failure, AttemptError) else 0
            delay = retry_after + self._backoff * random.random()
            self._backoff = min(MAX_BACKOFF_SECONDS, 2 * self._backoff)
            if refusal:
                delay = max(delay, draw_overload_backoff(retry_after, self._refusal_count, self.deadline))
                self._refusal_count += 1
            has_reached_node = isinstance(failure, AttemptError) or self._call.has_reached_node
            while (retry_time := time.monotonic() + delay) < self.deadline:
                if has_reached_node or attempt_seconds >= REACHABLE_ATTEMPT_SECONDS:
                    self._unreachable_deadline = retry_time + self._client_timeout
                if retry_time >= self._unreachable_deadline:
                    break
                self._previous_error = error
                yield delay
                if not refusal or self._retry_budget.take_token(time.monotonic()):
                    return
                delay = draw_token_poll_delay()
        self._set_pending(error.outcome == "unknown")
        raise error from error.__cause__

    def _reroute_call(self, refusal: "AttemptError | None", *, has_replied: bool) -> None:
        """Every URL leads to the owner, so an overload keeps the route unless another node has refused the attempt."""
        session = self._call.session
        if refusal and session and refusal.headers.get("lantern-owner"):
            self._record_owner(session, refusal.headers)
        elif not (refusal and self._owner):
            if session:
                session.followed_owner = session.owner_url = None
            self._router.leave_url(self._url, has_replied=has_replied)

    def _get_vector_fields(self) -> VectorFields:
        return self._vector_fields if self._vector_fields.incarnation == self._incarnation else VectorFields()

    def _end_before_attempt(self, details: dict[str, Any], trace_id: str | None = None) -> LanternError:
        """Returns the error of a call whose next attempt cannot be sent, which says nothing about an earlier one."""
        self._set_pending(self._has_unknown_attempt)
        error_class = UnknownOutcomeError if self._has_unknown_attempt else RefusedError
        return error_class(details, self._call.request_id, trace_id)

    def _set_pending(self, is_pending: bool) -> None:
        requests, request_id = self._call.pending_requests, self._call.request_id or ""
        if self._call.kind != "read" and requests is not None and self._incarnation is not None:
            if is_pending:
                requests.add_request(request_id, self._incarnation)
            else:
                requests.pop(request_id, None)

    def _revise_error(self, details: dict[str, Any]) -> dict[str, Any]:
        """Moves the call on to a recreated tenant only if no copy, not even a proxy's, can have reached the old one."""
        call = self._call
        if call.kind not in ("change", "request") or not call.session:
            return details
        # A proxy may have sent this attempt to another node first.
        # A quota may admit such a copy later.
        is_inconclusive = details.get("retryable") or details["code"] in INCONCLUSIVE_ERROR_CODES or "quota" in details
        if details["outcome"] == "refused" and is_inconclusive:
            return {**details, "outcome": "unknown"}
        # If the arrays had no vector field when the request id was first used, only the same lists equal them.
        if details["code"] == "request_id_reused" and call.array_fields and call.encode_for_schema:
            call.body, call.array_fields = call.encode_for_schema(()), frozenset()
            return {**details, "retryable": len(call.body) <= MAX_REQUEST_BYTES}
        if details["code"] in ("schema_conflict", "tenant_not_found") and call.kind == "request":
            call.session.vector_fields, self._needs_lookup = VectorFields(), bool(call.array_fields)
            if details["code"] == "schema_conflict" and not call.generation:
                return {**details, "retryable": True}
        # The lookup has passed, so a proxy's earlier copy of the attempt may have passed too.
        if call.kind == "change" and details["code"] == "tenant_not_found":
            return {**details, "outcome": "unknown"}
        if details["code"] != "tenant_not_found":
            return details
        call.session.incarnation = details.get("incarnation")
        if self._has_unknown_attempt or time.monotonic() - self._send_time > details.get("age_ms", 0) / 1000:
            return {**details, "outcome": "unknown"}
        if "incarnation" in details and not call.generation:
            self._incarnation = details["incarnation"]
            return {**details, "retryable": True}
        return details

    def _record_clocks(self, header: str) -> None:
        """The reply to a search of several tenants has an entry for each owner."""
        for entry in filter(None, header.split(",")):
            node_id = self._router.clock_samples.record_header(entry, self._send_time)
            if self._call.session:
                self._call.session.owner_id = node_id

    def _update_session(self, session: TenantSession, body: dict[str, Any], headers: Mapping[str, str]) -> None:
        if self._call.kind == "change":
            session.vector_fields = VectorFields()
        session.observe_position(body.get("position", 0))
        self._record_owner(session, headers)

    def _record_owner(self, session: TenantSession, headers: Mapping[str, str]) -> None:
        owner = FollowedOwner(headers.get("lantern-owner", "").rstrip("/"), headers.get("lantern-database", ""))
        session.owner_url = owner.url
        if self._router.follow_owner and owner != session.followed_owner:
            # The token is never sent over a weaker scheme than the configured one.
            is_usable = is_valid_url(owner.url) and urlsplit(owner.url)[0] == urlsplit(self._url)[0]
            session.followed_owner = owner if is_usable and owner.database_id else None

    def _convert_failure(self, failure: "AttemptError | TransportError") -> LanternError:
        cause = failure.__cause__
        if isinstance(failure, AttemptError):
            details, trace_id, outcome = failure.details, failure.trace_id, failure.details["outcome"]
        else:
            message = f"no valid reply from {self._url}: {failure}"
            details = {"code": "transport", "message": message, "retryable": failure.is_retryable}
            trace_id, outcome = None, "unknown" if failure.was_sent or self._call.has_rejected_batch else "refused"
            # A retry that the deadline interrupted says less about the cause than the attempt before it.
            if (previous := self._previous_error) and time.monotonic() >= self.deadline:
                details, trace_id, cause = previous.details, previous.trace_id, previous.__cause__
        # `request_expired` reports on the commit that was looked up.
        if self._call.kind in ("read", "query") and details["code"] != "request_expired":
            outcome = "refused"
        self._has_unknown_attempt |= outcome == "unknown"
        # A refusal says nothing about an earlier attempt.
        if outcome == "refused" and self._has_unknown_attempt:
            outcome = "unknown"
        error = _ERROR_CLASSES[outcome](details, self._call.request_id, trace_id)
        error.__cause__ = cause
        return error


class AttemptError(Exception):
    """A node answered an attempt with an error."""

    def __init__(self, details: dict[str, Any], headers: Mapping[str, str]) -> None:
        self.details = details
        self.trace_id = headers.get("lantern-trace-id")
        self.headers = headers
        # The commits of a batch have no header of their own.
        retry_after = str(details.get("retry_after", headers.get("retry-after", "")))
        self.retry_after = int(retry_after) if retry_after.isdecimal() else 0
