"""Calls whose request arrives twice, through a proxy in front of a real cluster."""

import contextlib
import functools
import http.client
import socket
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import numpy as np
import pytest

from lantern_client import AbortedError, Client, RefusedError, Transaction, UnknownOutcomeError
from local_cluster import TIMEOUT_SECONDS, start_cluster


class Proxy(ThreadingHTTPServer):
    """Forwards requests. After the next one that is no GET, it calls `interrupt` and drops the reply, or resends."""

    def __init__(self, target_url):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.target_address = target_url.removeprefix("http://")
        self.requests = []
        self.interrupt = None
        self.delay_reply = None
        self.resends = False
        self.refuses = False


class ProxyHandler(BaseHTTPRequestHandler):
    def forward_request(self, body):
        with contextlib.closing(http.client.HTTPConnection(self.server.target_address)) as connection:
            connection.request(self.command, "/refused" if self.server.refuses else self.path, body, self.headers)
            response = connection.getresponse()
            return response, response.read()

    def handle_request(self):
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        if self.path != "/healthz":
            self.server.requests.append((self.path.rpartition("/")[2], self.headers))
        response, content = self.forward_request(body)
        if self.command != "GET" and self.server.delay_reply:
            self.server.delay_reply()
        if self.command != "GET" and (interrupt := self.server.interrupt):
            self.server.interrupt = None
            interrupt()
            if not self.server.resends:
                return
            response, content = self.forward_request(body)
        self.send_response_only(response.status)
        for header in response.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(content)

    def __getattr__(self, name):
        if name.startswith("do_"):
            return self.handle_request
        raise AttributeError(name)


@pytest.fixture
def proxy(cluster):
    with Proxy(cluster.urls[0]) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def tenant(create_client, proxy, notes):
    """A handle behind the proxy that has made no call yet."""
    return create_client(proxy.url).get_tenant(notes.name)


@pytest.fixture
def other(cluster, notes):
    """Another client's handle of the same tenant."""
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        yield client.get_tenant(notes.name)


def recreate_tenant(tenant):
    with contextlib.suppress(RefusedError):
        tenant.delete()
    tenant.put_schema()
    tenant.commit(Transaction().upsert("new", {"body": "kept"}))


def read_rows(tenant, **keys):
    return {row["id"]: row["fields"] for row in tenant.query({"type": "scan", **keys})["results"][0]["rows"]}


CHANGES = {
    "delete": lambda tenant: tenant.delete(),
    "drop_field": lambda tenant: tenant.drop_field("body"),
    "put_schema": lambda tenant: tenant.put_schema({"text": {"title": {}}}),
    "commit": lambda tenant: tenant.commit(Transaction().upsert("erased", {})),
    "resolve": lambda tenant: tenant.resolve(Transaction().request_id),
    "pin_snapshot": lambda tenant: tenant.pin_snapshot(),
}


@pytest.mark.parametrize("name", CHANGES)
def test_retry_does_not_reach_a_recreated_tenant(proxy, tenant, other, name):
    proxy.interrupt = lambda: recreate_tenant(other)
    with pytest.raises(UnknownOutcomeError, match="has been deleted"):
        CHANGES[name](tenant)
    assert other.position == other.describe()["position"]
    assert other.list_snapshots()["snapshots"] == []
    CHANGES[name](tenant)


@pytest.mark.parametrize("name", ["delete", "commit"])
def test_copy_from_a_load_balancer_does_not_reach_a_recreated_tenant(proxy, tenant, other, name):
    proxy.interrupt, proxy.resends = lambda: recreate_tenant(other), True
    with pytest.raises(UnknownOutcomeError, match="has been deleted"):
        CHANGES[name](tenant)
    assert read_rows(other) == {"new": {"body": "kept"}}


def test_copy_from_a_load_balancer_is_not_refused_after_a_deletion(proxy, tenant, other):
    proxy.interrupt, proxy.resends = other.delete, True
    with pytest.raises(UnknownOutcomeError, match="tenant_not_found"):
        CHANGES["commit"](tenant)


def test_commit_after_the_clients_own_deletion_is_refused(tenant):
    tenant.delete()
    with pytest.raises(RefusedError, match="tenant_not_found"):
        CHANGES["commit"](tenant)


@pytest.mark.parametrize("name", ["restore", "copy"])
def test_unknown_restore_or_copy_stays_with_its_incarnation(create_client, proxy, other, name):
    client = create_client(proxy.url)
    tenant, source = client.get_tenant(other.name), client.get_tenant(f"{other.name}-source")
    if name == "restore":
        other.put_settings({"retention_seconds": 3600})
        send_call = functools.partial(tenant.restore, position=other.describe()["position"], request_id="x")
    else:
        other.delete()
        source.put_schema()
        send_call = functools.partial(source.copy, other.name, request_id="x")
    proxy.interrupt = lambda: setattr(proxy, "refuses", True)
    for _ in range(2):
        with pytest.raises(UnknownOutcomeError):
            send_call()
    proxy.refuses = False
    other.delete(purge=True)
    with pytest.raises(UnknownOutcomeError, match="tenant_not_found"):
        send_call()
    with pytest.raises(RefusedError, match="tenant_not_found"):
        other.describe()


def test_each_pin_snapshot_call_has_one_pin_of_its_own(cluster, proxy, tenant, other):
    kept = other.pin_snapshot()
    proxy.interrupt = lambda: CHANGES["commit"](other)
    assert tenant.pin_snapshot()["position"] == kept["position"]
    for _ in range(2):
        tenant.unpin_snapshot(kept["position"])
        assert other.list_snapshots()["snapshots"] == [kept]
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client, pytest.raises(ValueError, match="delete_pin"):
        client.get_tenant(other.name).unpin_snapshot(kept["position"])
    assert other.list_snapshots()["snapshots"] == [kept]


def test_each_unpin_at_one_position_removes_a_pin(proxy, tenant, other):
    for _ in range(2):
        position = tenant.pin_snapshot()["position"]
        proxy.refuses = True
        with pytest.raises(RefusedError):
            tenant.unpin_snapshot(position)
        proxy.refuses = False
        assert tenant.unpin_snapshot(position) == {"position": position}
        assert other.list_snapshots()["snapshots"] == []
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(other.unpin_snapshot, [other.pin_snapshot()["id"] for _ in range(4)]))
    assert other.list_snapshots()["snapshots"] == []


def test_idempotency_key_is_a_uuidv7(proxy, tenant):
    tenant.delete_pin("nightly")
    assert proxy.requests[-1][1]["Idempotency-Key"][13:15] == "-7"


def test_retries_do_not_undo_later_changes_of_a_named_pin(proxy, tenant, other):
    proxy.interrupt = lambda: other.delete_pin("nightly")
    with pytest.raises(UnknownOutcomeError, match="snapshot_expired"):
        tenant.create_pin(pin_id="nightly")
    proxy.interrupt = lambda: other.create_pin(pin_id="nightly")
    tenant.delete_pin("nightly")
    assert [pin["id"] for pin in other.list_snapshots()["snapshots"]] == ["nightly"]


@pytest.mark.parametrize("purge", [False, True])
def test_retried_compaction_gets_the_first_reply(proxy, tenant, other, purge):
    proxy.interrupt = lambda: CHANGES["commit"](other)
    assert tenant.compact(purge=purge)["position"] < other.position


def test_retried_delete_succeeds(proxy, tenant, other):
    position = other.commit(Transaction().upsert("a", {}))["position"]
    proxy.interrupt = lambda: None
    assert tenant.delete()["position"] == position


def test_retried_drop_keeps_later_values(proxy, tenant, other):
    proxy.interrupt = lambda: other.commit(Transaction().upsert("new", {"body": "kept"}))
    tenant.drop_field("body")
    assert read_rows(other) == {"new": {"body": "kept"}}


def test_retried_creation_does_not_undo_a_deletion(proxy, tenant, other):
    other.delete()
    proxy.interrupt = other.delete
    with pytest.raises(UnknownOutcomeError, match="has been deleted"):
        tenant.put_schema()
    with pytest.raises(RefusedError, match="tenant_not_found"):
        other.describe()


def set_next_attempt_duration(monkeypatch, proxy, duration_seconds):
    """Stops the clock that times attempts, except that the next call through `proxy` takes `duration_seconds`."""
    start_time, clock = time.monotonic(), Mock(wraps=time)
    clock.monotonic = lambda: start_time
    monkeypatch.setattr("lantern_client._routing.time", clock)
    proxy.delay_reply = lambda: setattr(clock, "monotonic", lambda: start_time + duration_seconds)


def test_only_the_first_commit_and_the_one_after_a_recreation_cost_a_further_request(monkeypatch, proxy, tenant, other):
    for row_id in "ab":
        tenant.commit(Transaction().upsert(row_id, {}))
    assert [route for route, _ in proxy.requests] == ["incarnation", "commit", "commit"]
    recreate_tenant(other)
    # The client may resend a commit only if the new incarnation is older than the attempt.
    time.sleep(0.025)
    set_next_attempt_duration(monkeypatch, proxy, 0.02)
    for row_id in "cd":
        tenant.commit(Transaction().upsert(row_id, {}))
    assert [route for route, _ in proxy.requests[3:]] == ["commit"] * 3
    assert list(read_rows(other)) == ["c", "d", "new"]


def test_commit_is_unknown_if_its_attempt_is_older_than_the_new_incarnation(monkeypatch, proxy, tenant, other):
    tenant.commit(Transaction().upsert("erased", {}))
    recreate_tenant(other)
    set_next_attempt_duration(monkeypatch, proxy, TIMEOUT_SECONDS - 1)
    with pytest.raises(UnknownOutcomeError, match="has been deleted"):
        tenant.commit(Transaction().upsert("erased", {}))
    assert list(read_rows(other)) == ["new"]


def test_unknown_outcome_lasts_across_calls(create_client, proxy, tenant, other):
    transaction = Transaction().upsert("erased", {})
    proxy.interrupt = lambda: setattr(proxy, "refuses", True)
    for handle in (tenant, tenant, create_client(proxy.url).get_tenant(tenant.name)):
        with pytest.raises(UnknownOutcomeError, match="not_found"):
            handle.commit(transaction)
    proxy.refuses = False
    recreate_tenant(other)
    with pytest.raises(UnknownOutcomeError, match="has been deleted"):
        tenant.commit(Transaction(transaction.request_id).upsert("erased", {}))
    with pytest.raises(UnknownOutcomeError, match="has been deleted"):
        tenant.resolve(transaction.request_id)
    assert list(read_rows(other)) == ["new"]


def test_unanswered_read_is_not_unknown(create_client):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        tenant = create_client(f"http://127.0.0.1:{listener.getsockname()[1]}", timeout=0.2).get_tenant("notes")
        for read_tenant in (tenant.describe, lambda: read_rows(tenant)):
            with pytest.raises(RefusedError, match="transport"):
                read_tenant()


def test_query_timeout_is_final_and_names_its_value(create_client, tmp_path):
    # A barrier takes at least 20 ms on this profile.
    with start_cluster(tmp_path, node_count=1, profile="standard") as slow_cluster:
        tenant = create_client(slow_cluster.urls).get_tenant("notes")
        tenant.put_schema()
        with pytest.raises(RefusedError, match=r"timeout_ms of 5$") as error:
            tenant.query({"type": "count"}, linearizable=True, timeout_ms=5)
        assert not error.value.details["retryable"]


def test_query_echoes_the_clock_of_the_owner(proxy, tenant):
    read_rows(tenant)
    time.sleep(0.05)
    read_rows(tenant)
    first_echo, second_echo = (headers["Lantern-Clock"] for _, headers in proxy.requests)
    assert first_echo == "none"
    assert int(second_echo.split(".")[2]) >= 50


def test_search_of_several_tenants_echoes_the_clock_of_each_owner(create_client, proxy, cluster):
    names, owners = [], set()
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as direct_client:
        for _ in range(8):
            names.append(uuid.uuid4().hex)
            schema = {"text": {"body": {"language": "english"}}}
            owners.add(direct_client.get_tenant(names[-1]).put_schema(schema)["owner"])
    client = create_client(proxy.url)
    for _ in range(2):
        client.query_tenants(names, {"type": "search", "text": {"field": "body", "query": "log"}})
    first_echo, second_echo = (headers["Lantern-Clock"] for _, headers in proxy.requests)
    assert first_echo == "none"
    assert [echo.count(".") for echo in second_echo.split(",")] == [2] * len(owners)


class Timestamp(datetime):
    """A subclass, like that of pandas."""


def test_datetimes_are_sent_as_instants(notes):
    values = [
        datetime(2024, 3, 4, 12, tzinfo=timezone(timedelta(hours=9))),
        datetime(2024, 3, 4, 3),
        Timestamp(2024, 3, 4, 3, tzinfo=UTC),
        np.datetime64("2024-03-04T03"),
        np.array(["2024-03-04T03"], dtype="datetime64[ns]"),
    ]
    notes.commit(Transaction().upsert("a", {"times": values}))
    expected = ["2024-03-04T12:00:00+09:00", *["2024-03-04T03:00:00+00:00"] * 3]
    expected.append(["2024-03-04T03:00:00.000000000+00:00"])
    assert read_rows(notes, filter={"times": values[1]}) == {"a": {"times": expected}}
    with pytest.raises(TypeError):
        Transaction().upsert("a", {"time": np.datetime64("NaT", "s")})


VECTOR_SCHEMA = {"vectors": {"large": {"dimensions": 768}}}


def create_large_transaction():
    """Its vectors fit a request as base64, but not as lists."""
    transaction = Transaction()
    for index, vector in enumerate(np.random.default_rng(1).random((2400, 768))):
        transaction.upsert(f"chunk:{index}", {"large": vector})
    return transaction


def commit_without_reply(proxy, tenant, transaction):
    proxy.interrupt = lambda: setattr(proxy, "refuses", True)
    with pytest.raises(UnknownOutcomeError):
        tenant.commit(transaction)
    proxy.refuses = False


def test_saved_vectors_are_never_reported_as_refused(proxy, tenant, other):
    tenant.put_schema(VECTOR_SCHEMA)
    transaction = create_large_transaction()
    commit_without_reply(proxy, tenant, transaction)
    tenant.put_schema(VECTOR_SCHEMA)
    proxy.refuses = True
    with pytest.raises(UnknownOutcomeError, match="not_found"):
        tenant.commit(transaction)
    proxy.refuses = False
    assert other.commit(transaction)["replayed"]

    commit_without_reply(proxy, tenant, transaction)
    tenant.drop_field("large")
    with pytest.raises(UnknownOutcomeError, match="limit_exceeded"):
        tenant.commit(transaction)
    assert tenant.resolve(transaction.request_id)["outcome"] == "committed"


def test_vectors_stay_base64_after_the_drop_of_another_field(tenant, other):
    tenant.put_schema(VECTOR_SCHEMA)
    tenant.commit(Transaction().upsert("first", {"large": np.ones(768), "draft": True}))
    other.drop_field("draft")
    assert not tenant.commit(create_large_transaction())["replayed"]


def test_rebuilt_transaction_is_replayed_after_its_field_became_a_vector(tenant):
    def commit_array(values):
        return tenant.commit(Transaction("job").upsert("a", {"point": np.array(values)}))

    position = commit_array([1 / 3, 2])["position"]
    tenant.put_schema({"vectors": {"point": {"dimensions": 2}}})
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while tenant.describe().get("indexing"):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    assert commit_array([1 / 3, 2])["position"] == position
    with pytest.raises(RefusedError, match="request_id_reused"):
        commit_array([1 / 3, 3])


def test_request_id_of_a_copy_is_resolved_in_its_target(proxy, tenant):
    proxy.interrupt = lambda: setattr(proxy, "refuses", True)
    with pytest.raises(UnknownOutcomeError) as failure:
        tenant.copy(f"{tenant.name}-copy")
    proxy.refuses = False
    for get_status in (tenant.get_request_status, tenant.resolve, tenant.resolve):
        assert get_status(failure.value.request_id)["outcome"] == "committed"


@pytest.mark.parametrize("request_id", ["job", None])
def test_new_client_resolves_a_copy_through_its_source(create_client, cluster, other, request_id):
    request_id = request_id or Transaction().request_id
    position = other.copy(f"{other.name}-copy", request_id=request_id)["position"]
    for method_name in ("get_request_status", "resolve", "resolve", "get_request_status"):
        source = create_client(cluster.urls).get_tenant(other.name)
        assert getattr(source, method_name)(request_id) == {"outcome": "committed", "position": position}
        other.compact(purge=True)


def test_copy_fails_after_its_source_has_aborted_the_request_id(other):
    assert other.resolve("job")["outcome"] == "aborted"
    for _ in range(2):
        with pytest.raises(AbortedError, match="request_aborted"):
            other.copy(f"{other.name}-copy", request_id="job")
    other.copy(f"{other.name}-copy", request_id="second job")
    assert not other.commit(Transaction("second job").upsert("a", {}))["replayed"]


@pytest.mark.parametrize("ttls", [(3600, 600), (600, 3600)])
def test_unpin_refuses_a_position_whose_pins_expire_at_different_times(other, ttls):
    pins = {ttl_seconds: other.pin_snapshot(ttl_seconds) for ttl_seconds in ttls}
    with pytest.raises(ValueError, match="several pins"):
        other.unpin_snapshot(pins[600]["position"])
    assert len(other.list_snapshots()["snapshots"]) == 2
    other.unpin_snapshot(pins[600]["id"])
    assert other.list_snapshots()["snapshots"] == [pins[3600]]


@pytest.mark.parametrize("method_name", ["renew_pin", "create_pin"])
def test_unpin_keeps_the_renewed_pin_of_another_caller(other, method_name):
    first_pin, second_pin = other.pin_snapshot(600), other.pin_snapshot(600)
    assert first_pin["position"] == second_pin["position"]
    renewed_pin = getattr(other, method_name)(pin_id=second_pin["id"], ttl_seconds=7200)
    with pytest.raises(ValueError, match="several pins"):
        other.unpin_snapshot(first_pin["position"])
    other.unpin_snapshot(first_pin["id"])
    assert other.list_snapshots()["snapshots"] == [renewed_pin]


def test_unpin_keeps_the_pin_of_another_caller_with_the_same_ttl(other):
    first_pin, second_pin = other.pin_snapshot(600), other.pin_snapshot(600)
    with pytest.raises(ValueError, match="several pins"):
        other.unpin_snapshot(second_pin["position"])
    other.unpin_snapshot(second_pin["id"])
    assert other.list_snapshots()["snapshots"] == [first_pin]
    other.unpin_snapshot(first_pin["position"])
    assert other.list_snapshots()["snapshots"] == []


def test_late_unpin_keeps_the_pin_of_another_caller(other):
    expired_pin = other.pin_snapshot(1)
    while other.list_snapshots()["snapshots"]:
        time.sleep(0.1)
    time.sleep(1)
    later_pin = other.pin_snapshot(3600)
    with pytest.raises(ValueError, match="several pins"):
        other.unpin_snapshot(expired_pin["position"])
    assert other.list_snapshots()["snapshots"] == [later_pin]
