"""Every API call, defined once for the blocking and the asyncio client."""

import functools
import os
import ssl
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Sequence
from datetime import datetime
from typing import Any, Concatenate, Literal, ParamSpec, Protocol, TypeVar, Unpack, cast, overload
from urllib.parse import quote, urlencode

from ._encoding import encode_json, encode_query_vector, reject_missing_restrictions
from ._routing import Call, CallKind, Router
from ._sessions import TenantSession
from ._transaction import Transaction, generate_request_id
from .types import (
    ChangePage,
    CommitResponse,
    CompactResponse,
    DeletedPin,
    HistoryRange,
    MultiTenantOptions,
    MultiTenantResponse,
    Pin,
    PositionResponse,
    Query,
    QueryOptions,
    QueryResponse,
    QueryResult,
    RequestStatus,
    Schema,
    SearchedTenant,
    SearchQuery,
    SettingsUpdate,
    SnapshotList,
    TenantDescription,
    TenantList,
    TenantSettings,
    TenantUsage,
)

P = ParamSpec("P")
T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)

# A query's own `timeout_ms` must expire before the call does, so that the error names it.
QUERY_TIMEOUT_MARGIN_SECONDS = 1.0


class BlockingInterface:
    """Marks a class whose API methods return their results."""


class AsyncInterface:
    """Marks a class whose API methods return coroutines."""


class ApiMethod(Protocol[P, T_co]):
    """The type of a method whose return type depends on the marker class of its instance."""

    @overload
    def __get__(self, instance: BlockingInterface, owner: type) -> Callable[P, T_co]: ...
    @overload
    def __get__(self, instance: AsyncInterface, owner: type) -> Callable[P, Coroutine[Any, Any, T_co]]: ...


def define_method(create_call: Callable[Concatenate[Any, P], Call[T]]) -> ApiMethod[P, T]:
    """Turns a method that describes a call into one that sends it."""

    @functools.wraps(create_call)
    def send_call(self: "BaseClient | BaseTenant", /, *args: P.args, **kwargs: P.kwargs) -> Any:
        return self._send(create_call(self, *args, **kwargs))

    return cast(ApiMethod[P, T], send_call)


def format_pin_path(pin_id: str) -> str:
    return f"/pins/{encode_path_segment('pin_id', pin_id)}"


def encode_path_segment(parameter_name: str, value: str) -> str:
    # URL normalization removes these segments, which would address another route.
    if value in ("", ".", ".."):
        raise ValueError(f"{parameter_name} {value!r} cannot be in a URL")
    return quote(value, safe="")


class BaseClient(ABC):
    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 30.0,
        maintenance_timeout: float = 3600.0,
        follow_owner: bool = False,
    ) -> None:
        """Creates a client, which connects on first use.

        Args:
            urls: Base URLs of nodes or load balancers. A failed attempt moves on to the next one.
            token: The bearer token.
            ca_file: PEM certificates to trust in addition to the system's.
            timeout: The seconds for a call and its retries.
            maintenance_timeout: The same for `checkpoint`, `compact`, `warm`, `restore`, `copy` and `pin_snapshot`.
            follow_owner: Sends a tenant's requests to the node named by `Lantern-Owner`, which saves a hop. It is off
                by default because the nodes' own URLs can be unreachable behind a load balancer; turn it on if the
                client reaches every node directly (journal/client-libraries.md).
        """
        self.timeout = timeout
        self.maintenance_timeout = maintenance_timeout
        self._router = Router(urls, follow_owner)
        self._sessions: dict[str, TenantSession] = {}
        self._headers = {"Content-Type": "application/json"}
        if token is not None:
            self.set_token(token)
        self._tls_context = None
        if any(url.lower().startswith("https:") for url in self._router.urls):
            self._tls_context = ssl.create_default_context()
            if ca_file is not None:
                self._tls_context.load_verify_locations(ca_file)
        self._create_transport()

    def set_token(self, token: str) -> None:
        """Replaces the bearer token, for example before it expires."""
        token = token.strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("token has a character that is not printable ASCII")
        self._headers = {**self._headers, "Authorization": f"Bearer {token}"}

    @define_method
    def list_tenants(self, cursor: str | None = None) -> Call[TenantList]:
        """Returns one page of the tenant names that the token covers."""
        return Call("GET", "/v1/tenants" + (f"?{urlencode({'cursor': cursor})}" if cursor else ""), self.timeout)

    @define_method
    def query_tenants(
        self, tenants: Sequence[str | SearchedTenant], *searches: SearchQuery, **options: Unpack[MultiTenantOptions]
    ) -> Call[MultiTenantResponse]:
        """Ranks the rows of up to 16 `tenants` together. Each is read at its tracked position or a later one."""
        if isinstance(tenants, str):
            raise TypeError("tenants is a string, expected a list")
        entries: list[SearchedTenant] = [{"name": entry} if isinstance(entry, str) else {**entry} for entry in tenants]
        handles = {entry["name"]: BaseTenant(self, entry["name"]) for entry in entries}
        if not options.pop("linearizable", False):
            for entry in entries:
                entry["min_position"] = max(entry.get("min_position") or 0, handles[entry["name"]].position)
        request = {**options, "tenants": entries, "queries": [*map(encode_query_vector, searches)]}
        reject_missing_restrictions(request, *entries)

        def record_positions(reply: dict[str, Any]) -> None:
            for name, position in reply["positions"].items():
                handles[name].observe_position(position)

        timeout = self.timeout
        if timeout_ms := options.get("timeout_ms"):
            timeout = max(timeout, timeout_ms / 1000 + QUERY_TIMEOUT_MARGIN_SECONDS)
        return Call("POST", "/v1/query", timeout, encode_json(request), kind="query", record_reply=record_positions)

    @define_method
    def get_cluster_status(self) -> Call[dict[str, Any]]:
        """Returns the nodes, the busiest tenants and the recent takeovers."""
        return Call("GET", "/v1/cluster", self.timeout)

    @define_method
    def suspend_evictions(self, duration_seconds: int) -> Call[dict[str, Any]]:
        """Suspends the evictions of nodes with a partial failure for `duration_seconds`. 0 resumes them."""
        body = encode_json({"duration_seconds": duration_seconds})
        return Call("POST", "/v1/cluster/eviction-suspension", self.timeout, body)

    @abstractmethod
    def _create_transport(self) -> None: ...

    @abstractmethod
    def _send(self, call: Call[Any]) -> Any: ...


class BaseTenant:
    def __init__(self, client: BaseClient, name: str) -> None:
        self.name = name
        self._path = f"/v1/tenants/{encode_path_segment('name', name)}"
        self._client = client
        self._send = client._send
        self._session = client._sessions.setdefault(name, TenantSession(self._path))

    @property
    def position(self) -> int:
        """The highest position that the client has seen for this tenant."""
        return self._session.position

    def observe_position(self, position: int) -> None:
        """Makes later queries read at `position` or later, for example after another process's commit."""
        self._session.observe_position(position)

    @define_method
    def put_schema(self, schema: Schema | None = None) -> Call[TenantDescription]:
        """Creates the tenant, or adds the fields of `schema` to it."""
        call = self._create_call("PUT", "", encode_json(schema or {}))
        call.absent_incarnation_key = "next_incarnation"
        return call

    @define_method
    def describe(self) -> Call[TenantDescription]:
        """Returns the tenant's schema, position, epoch, owner and row count."""
        return self._create_call("GET", "")

    @define_method
    def delete(self, *, purge: bool = False) -> Call[PositionResponse]:
        """Deletes the tenant. `restore` undoes that within its retention, unless `purge` is set now or later."""
        if purge not in (True, False, None):
            raise TypeError(f"purge is {purge!r}, expected a bool")
        call = self._create_call("DELETE", "?purge=true" if purge else "")
        call.absent_incarnation_key = "retained_incarnation" if purge else None
        call.record_reply = lambda _: self._session.forget_incarnation()
        return call

    @define_method
    def restore(
        self, *, position: int | None = None, time: datetime | str | None = None, request_id: str | None = None
    ) -> Call[PositionResponse]:
        """Makes the state at `position` or `time` the present one. With neither, it undeletes the tenant."""
        request = {"request_id": request_id or generate_request_id(), "position": position, "time": time}
        call = self._create_maintenance_call("/restore", encode_json(request), "change")
        call.request_id, call.absent_incarnation_key = str(request["request_id"]), "next_incarnation"
        call.pending_requests = self._session.pending_requests
        return call

    @define_method
    def copy(
        self,
        target: str,
        *,
        position: int | None = None,
        time: datetime | str | None = None,
        request_id: str | None = None,
    ) -> Call[PositionResponse]:
        """Creates the independent tenant `target` with the present state, or that at `position` or `time`."""
        request_id = request_id or generate_request_id()
        request = {"request_id": request_id, "target": target, "position": position, "time": time}
        call = self._create_maintenance_call("/copy", encode_json(request), "change")
        call.source_path, call.session = self._session.path, BaseTenant(self._client, target)._session
        call.request_id, call.absent_incarnation_key = request_id, "next_incarnation"
        call.pending_requests = call.session.pending_requests
        self._session.add_copy_target(request_id, target)
        return call

    @define_method
    def get_changes(
        self,
        after: int,
        *,
        cursor: str | None = None,
        limit: int = 1000,
        wait_ms: int = 0,
        vector_encoding: Literal["array", "base64"] = "array",
    ) -> Call[ChangePage]:
        """Returns the changes after the position `after`. It waits up to `wait_ms` if there are none.

        With the last page's `cursor`, or an empty one, the change of a large restore spans several pages.
        """
        path = f"/changes?after={after:d}&limit={limit:d}&wait_ms={wait_ms:d}"
        if cursor is not None:
            path += f"&{urlencode({'cursor': cursor})}"
        if vector_encoding != "array":
            path += f"&{urlencode({'vector_encoding': vector_encoding})}"
        call = self._create_call("GET", path)
        call.timeout += wait_ms / 1000
        call.wait_seconds = wait_ms / 1000
        return call

    @define_method
    def get_history(self) -> Call[HistoryRange]:
        """Returns the range of positions that can be read and restored."""
        return self._create_call("GET", "/history")

    @define_method
    def describe_at(self, position: int) -> Call[TenantDescription]:
        """Returns the schema and the row count at a position that is pinned or within the retention."""
        return self._create_call("GET", f"/history/{position:d}")

    @define_method
    def drop_field(self, field_name: str) -> Call[PositionResponse]:
        """Drops a field and its values."""
        return self._create_call("DELETE", f"/fields/{encode_path_segment('field_name', field_name)}")

    @define_method
    def get_settings(self) -> Call[TenantSettings]:
        """Returns the tenant's settings."""
        return self._create_call("GET", "/settings")

    @define_method
    def put_settings(self, update: SettingsUpdate) -> Call[TenantSettings]:
        """Changes the settings that `update` names; `None` restores a default. Quotas need `admin` on all tenants."""
        return self._create_call("PUT", "/settings", encode_json(update))

    @define_method
    def get_usage(self) -> Call[TenantUsage]:
        """Returns the tenant's size, and its commits and queries so far."""
        return self._create_call("GET", "/usage")

    @define_method
    def commit(self, transaction: Transaction) -> Call[CommitResponse]:
        """Commits `transaction`. After an `UnknownOutcomeError`, commit it again or call `resolve`."""
        call = self._create_call("POST", "/commit", transaction.encode())
        call.kind, call.request_id = "request", transaction.request_id
        call.array_fields, call.encode_for_schema = frozenset(transaction._arrays), transaction._encode_for_schema
        call.pending_requests = transaction._pending_requests.setdefault(self.name, self._session.pending_requests)
        call.generation = transaction._generation
        # A filter or a load ticket can make a commit take seconds, for which its whole batch would wait.
        call.batch_tenant = None if transaction._has_filter or transaction._load_ticket else self.name
        return call

    @define_method
    def resolve(self, request_id: str) -> Call[RequestStatus]:
        """Decides `request_id`: unless it has committed, it is aborted and can never commit."""
        return self._create_status_call(request_id, "POST", "/resolve", encode_json({"request_id": request_id}))

    @define_method
    def get_request_status(self, request_id: str) -> Call[RequestStatus]:
        """Looks up `request_id` without deciding it."""
        return self._create_status_call(request_id, "GET", f"/requests/{encode_path_segment('request_id', request_id)}")

    @define_method
    def query(self, *queries: Query, **options: Unpack[QueryOptions]) -> Call[QueryResponse]:
        """Runs `queries` at one position: the tracked one or a later one, unless `options` say otherwise."""
        request: dict[str, Any] = {**self._add_min_position(options), "queries": [*map(encode_query_vector, queries)]}
        request.pop("linearizable", None)
        reject_missing_restrictions(request)
        call = self._create_call("POST", "/query", encode_json(request))
        call.kind = "query"
        if timeout_ms := options.get("timeout_ms"):
            call.timeout = max(call.timeout, timeout_ms / 1000 + QUERY_TIMEOUT_MARGIN_SECONDS)
        return call

    @define_method
    def checkpoint(self) -> Call[PositionResponse]:
        """Writes the memtable to the bucket."""
        return self._create_maintenance_call("/checkpoint")

    @define_method
    def compact(self, *, purge: bool = False) -> Call[CompactResponse]:
        """Merges all runs, which removes deleted and overwritten data once all of `retained_by` have ended.

        `purge` also erases the history and the pins.
        """
        body = encode_json({"request_id": generate_request_id(), "purge": purge})
        return self._create_maintenance_call("/compact", body, "change" if purge else "maintenance")

    @define_method
    def warm(self) -> Call[PositionResponse]:
        """Loads the tenant into its owner's cache."""
        return self._create_maintenance_call("/warm")

    @define_method
    def create_pin(self, ttl_seconds: int = 3600, pin_id: str | None = None) -> Call[Pin]:
        """Pins the current position for `at_position` reads. `pin_id` defaults to a new one."""
        path = "/pins/" if pin_id is None else format_pin_path(pin_id)
        return self._create_pin_call(path, ttl_seconds, needs_uuid=pin_id is None)

    @define_method
    def renew_pin(self, pin_id: str, ttl_seconds: int = 3600) -> Call[Pin]:
        """Makes a pin last at least `ttl_seconds` from now. Fails with `snapshot_expired` if it is gone."""
        return self._create_call("POST", f"{format_pin_path(pin_id)}/renew", encode_json({"ttl_seconds": ttl_seconds}))

    @define_method
    def delete_pin(self, pin_id: str) -> Call[DeletedPin]:
        """Removes a pin, if it exists."""
        return self._create_pin_deletion(pin_id)

    @define_method
    def pin_snapshot(self, ttl_seconds: int = 3600) -> Call[Pin]:
        """Like `create_pin` with a new id. Pass the `id` of the result to `unpin_snapshot`."""
        call = self._create_pin_call("/pins/_snapshot_", ttl_seconds, needs_uuid=True)
        call.record_reply = lambda pin: self._session.add_snapshot_pin(pin["position"], pin["id"])
        return call

    @define_method
    def list_snapshots(self) -> Call[SnapshotList]:
        """Lists the pinned snapshots."""
        return self._create_call("GET", "/snapshots")

    @define_method
    def unpin_snapshot(self, position: str | int) -> Call[dict[str, Any]]:
        """Removes a pin by its id, or else this client's only `pin_snapshot` at a position.

        A position with several such pins raises `ValueError`. The result has the `id` or the `position`.
        """
        if isinstance(position, str):
            return self._create_pin_deletion(position)
        # A repeated unpin names a new id, which no pin has.
        pin_id = self._session.find_snapshot_pin(position) or generate_request_id()

        def record_reply(reply: dict[str, Any]) -> None:
            self._session.remove_snapshot_pin(reply.pop("id"))
            reply["position"] = position

        call = self._create_call("DELETE", format_pin_path(pin_id))
        call.record_reply = record_reply
        return call

    @define_method
    def _look_up_incarnation(self) -> Call[dict[str, Any]]:
        return self._create_call("GET", "/incarnation")

    def _create_status_call(
        self, request_id: str, method: Literal["GET", "POST"], path: str, body: bytes = b""
    ) -> Call[RequestStatus]:
        """Returns a call to the tenant that decides `request_id`, which for a copy is its target."""

        def create_call(tenant: BaseTenant) -> Call[RequestStatus]:
            call = tenant._create_call(method, path, body)
            call.kind = "read" if method == "GET" else "request"
            call.request_id, call.pending_requests = request_id, tenant._session.pending_requests
            return call

        target = None if request_id in self._session.pending_requests else self._session.copy_targets.get(request_id)
        call = create_call(BaseTenant(self._client, target) if target else self)
        call.create_target_call = lambda target: create_call(BaseTenant(self._client, target))
        return call

    def _add_min_position(self, options: QueryOptions) -> QueryOptions:
        if options.get("at_position") is not None or options.get("at_time") or options.get("linearizable"):
            return options
        return {**options, "min_position": max(options.get("min_position") or 0, self.position)}

    def _create_call(self, method: Literal["GET", "PUT", "POST", "DELETE"], path: str, body: bytes = b"") -> Call[Any]:
        kind: CallKind = "read" if method == "GET" else "change"
        call: Call[Any] = Call(method, self._path + path, self._client.timeout, body, self._session, kind=kind)
        return call

    def _create_pin_deletion(self, pin_id: str) -> Call[Any]:
        call = self._create_call("DELETE", format_pin_path(pin_id))
        call.record_reply = lambda _: self._session.remove_snapshot_pin(pin_id)
        return call

    def _create_pin_call(self, path: str, ttl_seconds: int, *, needs_uuid: bool) -> Call[Any]:
        call = self._create_call("PUT", path, encode_json({"ttl_seconds": ttl_seconds}))
        call.needs_pin_uuid = needs_uuid
        call.timeout = self._client.maintenance_timeout
        return call

    def _create_maintenance_call(self, path: str, body: bytes = b"", kind: CallKind = "maintenance") -> Call[Any]:
        return Call("POST", self._path + path, self._client.maintenance_timeout, body, self._session, kind=kind)


def get_page(reply: QueryResponse) -> QueryResult:
    """Returns the only result of `reply`, with its flag `stale`."""
    page = reply["results"][0]
    if reply.get("stale"):
        page["stale"] = True
    return page
