import asyncio
import contextlib
import json
import socket
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lantern_client import (
    AbortedError,
    AsyncClient,
    Client,
    LanternError,
    RefusedError,
    Transaction,
    UnknownOutcomeError,
)
from local_cluster import TIMEOUT_SECONDS

COMMITTED = (200, {"position": 5, "epoch": 1, "replayed": False})
DISCONNECT = None


def create_error(status, outcome, retryable=False):
    return status, {"error": {"code": "scripted", "message": "", "outcome": outcome, "retryable": retryable}}


@contextlib.contextmanager
def serve_replies(*replies, owner_url="", database_id="first", answer_probe=lambda: 200):
    """Answers each POST with the next reply, or the result of calling it. Yields the URL and the request bodies."""
    request_bodies = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_reply(answer_probe() if self.path == "/healthz" else 200, {"incarnation": 1})

        def do_POST(self):
            request_bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            reply = replies[len(request_bodies) - 1]
            if reply := reply(self.path, request_bodies[-1]) if callable(reply) else reply:
                self.send_reply(*reply)

        def send_reply(self, status, body):
            self.send_response(status)
            self.send_header("Lantern-Owner", owner_url)
            self.send_header("Lantern-Database", database_id)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", request_bodies
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("replies", "expected_class"),
    [
        ([create_error(503, "refused", retryable=True), create_error(401, "refused")], UnknownOutcomeError),
        ([create_error(401, "refused")], RefusedError),
        ([DISCONNECT, create_error(401, "refused")], UnknownOutcomeError),
        ([(200, {"status": "maintenance"}), create_error(401, "refused")], UnknownOutcomeError),
        ([(502, "Bad Gateway"), create_error(401, "refused")], UnknownOutcomeError),
        ([create_error(504, "unknown", retryable=True), create_error(401, "refused")], UnknownOutcomeError),
        ([DISCONNECT, create_error(412, "aborted")], AbortedError),
        ([create_error(410, "unknown")], UnknownOutcomeError),
    ],
)
def test_outcome_covers_all_attempts(create_client, replies, expected_class):
    transaction = Transaction().delete("a")
    with serve_replies(*replies) as (url, request_bodies), pytest.raises(expected_class, match="scripted"):
        create_client(url).get_tenant("notes").commit(transaction)
    assert request_bodies == [transaction.encode()] * len(replies)


def test_connection_failure_is_refused(create_client):
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        client = create_client(f"http://127.0.0.1:{unlistening_socket.getsockname()[1]}", timeout=0.2)
        with pytest.raises(RefusedError, match="transport"):
            client.get_tenant("notes").commit(Transaction().delete("a"))


@pytest.mark.parametrize("method", ["checkpoint", "restore"])
def test_maintenance_call_ends_if_no_node_is_reachable_for_the_timeout(create_client, method):
    replies = [lambda path, body: time.sleep(1) or DISCONNECT] * 4
    with (
        serve_replies(*replies, COMMITTED, answer_probe=lambda: 502) as (url, _),
        pytest.raises(LanternError, match="transport"),
    ):
        getattr(create_client(url, timeout=2).get_tenant("notes"), method)()


def test_maintenance_call_outlasts_the_timeout_while_a_node_replies(create_client):
    replies = [lambda path, body: time.sleep(0.2) or create_error(429, "refused", retryable=True)] * 2
    with serve_replies(*replies, COMMITTED) as (url, _):
        assert create_client(url, timeout=0.1).get_tenant("notes").checkpoint() == COMMITTED[1]


@pytest.mark.parametrize("probe_status", [200, 502])
def test_long_call_is_retried_after_the_timeout_only_if_a_node_answered_its_probes(create_client, probe_status):
    probes = threading.Semaphore(0)

    def disconnect_after_probes(path, body):
        # The second probe proves that the client has read the reply to the first.
        assert all(probes.acquire(timeout=TIMEOUT_SECONDS) for _ in range(2))
        return DISCONNECT

    replies = disconnect_after_probes, COMMITTED
    with serve_replies(*replies, answer_probe=lambda: probes.release() or probe_status) as (url, _):
        tenant = create_client(url, timeout=0.5).get_tenant("notes")
        with contextlib.nullcontext() if probe_status == 200 else pytest.raises(LanternError, match="transport"):
            assert tenant.checkpoint() == COMMITTED[1]


def test_timeout_is_unknown(create_client):
    call_ended = threading.Event()
    with serve_replies(lambda path, body: call_ended.wait(TIMEOUT_SECONDS) and DISCONNECT) as (url, _):
        with pytest.raises(UnknownOutcomeError, match="transport"):
            create_client(url, timeout=3).get_tenant("notes").commit(Transaction().delete("a"))
        call_ended.set()


def test_timeout_of_the_lookup_is_refused(create_client):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = create_client(f"http://127.0.0.1:{listener.getsockname()[1]}", timeout=0.2)
        with pytest.raises(RefusedError, match="transport"):
            client.get_tenant("notes").commit(Transaction().delete("a"))


@pytest.mark.parametrize(
    ("first_reply", "expected_cause"),
    [((502, "Bad Gateway"), "status 502"), (create_error(503, "refused", retryable=True), "scripted")],
)
def test_retry_that_the_deadline_interrupts_keeps_the_earlier_cause(create_client, first_reply, expected_cause):
    call_ended = threading.Event()
    with serve_replies(first_reply, lambda path, body: call_ended.wait(TIMEOUT_SECONDS) and DISCONNECT) as (url, _):
        with pytest.raises(UnknownOutcomeError, match=expected_cause):
            create_client(url, timeout=3).get_tenant("notes").commit(Transaction().delete("a"))
        call_ended.set()


def test_slow_reply_of_healthy_node_is_awaited(create_client):
    with serve_replies(lambda path, body: time.sleep(2.5) or COMMITTED) as (url, request_bodies):
        assert create_client(url).get_tenant("notes").commit(Transaction().delete("a")) == COMMITTED[1]
    assert len(request_bodies) == 1


def test_unanswered_attempt_is_hedged(create_client):
    call_ended = threading.Event()
    replies = [lambda path, body: call_ended.wait(2 * TIMEOUT_SECONDS) and DISCONNECT, *[COMMITTED] * 5]
    with serve_replies(*replies) as (url, _), contextlib.ExitStack() as cleanup:
        cleanup.callback(call_ended.set)
        assert create_client(url).get_tenant("notes").commit(Transaction().delete("a")) == COMMITTED[1]


@pytest.mark.parametrize("hedge_reply", [create_error(429, "refused", True), create_error(401, "refused"), DISCONNECT])
def test_slow_attempt_outlasts_its_failed_hedge(create_client, hedge_reply):
    has_hedge = threading.Event()

    def reply_after_hedge(path, body):
        assert has_hedge.wait(TIMEOUT_SECONDS)
        time.sleep(1.5)
        return COMMITTED

    with serve_replies(reply_after_hedge, *[lambda path, body: has_hedge.set() or hedge_reply] * 3) as (url, _):
        assert create_client(url).get_tenant("notes").commit(Transaction().delete("a")) == COMMITTED[1]


def test_hedge_is_repeated_and_its_abort_ends_the_call(create_client):
    call_ended = threading.Event()
    replies = [lambda path, body: call_ended.wait(2 * TIMEOUT_SECONDS) and DISCONNECT] * 2
    with serve_replies(*replies, create_error(412, "aborted")) as (url, _), contextlib.ExitStack() as cleanup:
        cleanup.callback(call_ended.set)
        with pytest.raises(AbortedError):
            create_client(url).get_tenant("notes").commit(Transaction().delete("a"))


@pytest.mark.parametrize("refused_index", [0, 1])
def test_refusal_of_one_of_two_hedged_copies_is_unknown(create_client, refused_index):
    has_hedge, call_ended = threading.Event(), threading.Event()

    def answer_copy(index):
        if index == 1:
            has_hedge.set()
        assert (has_hedge if index == refused_index else call_ended).wait(TIMEOUT_SECONDS)
        return create_error(403, "refused") if index == refused_index else DISCONNECT

    replies = [lambda path, body, index=index: answer_copy(index) for index in range(4)]
    with serve_replies(*replies) as (url, _), contextlib.ExitStack() as cleanup:
        cleanup.callback(call_ended.set)
        with pytest.raises(UnknownOutcomeError, match="scripted"):
            create_client(url).get_tenant("notes").commit(Transaction().delete("a"))


def test_lost_reply_is_replayed(create_client, cluster, notes):
    def forward_request(path, body):
        with urllib.request.urlopen(cluster.urls[0] + path, body) as response:
            return response.status, json.load(response)

    with serve_replies(lambda path, body: forward_request(path, body) and DISCONNECT, forward_request) as (url, _):
        transaction = Transaction().require_version("a", None).upsert("a", {})
        assert create_client(url).get_tenant(notes.name).commit(transaction)["replayed"]


@pytest.mark.parametrize(
    ("follow_owner", "scheme", "expected_count"), [(1, "http", 1), (0, "http", 0), (1, "https", 0)]
)
def test_owner_is_followed_only_on_request_and_with_the_same_scheme(
    create_client, follow_owner, scheme, expected_count
):
    with (
        serve_replies(COMMITTED) as (owner_url, owner_requests),
        serve_replies(COMMITTED, COMMITTED, owner_url=owner_url.replace("http", scheme)) as (url, _),
    ):
        tenant = create_client(url, follow_owner=follow_owner).get_tenant("notes")
        for _ in range(2):
            tenant.commit(Transaction().delete("a"))
    assert len(owner_requests) == expected_count


@pytest.mark.parametrize("reply", [(200, {"position": 99}), create_error(401, "refused"), (403, "Forbidden")])
def test_reply_of_another_server_at_the_followed_url_is_ignored(create_client, reply):
    with (
        serve_replies(reply, database_id="") as (owner_url, owner_requests),
        serve_replies(COMMITTED, owner_url=owner_url) as (url, _),
    ):
        tenant = create_client(url, follow_owner=True).get_tenant("notes")
        assert tenant.commit(Transaction().delete("a")) == COMMITTED[1]
    assert (len(owner_requests), tenant.position) == (1, 5)


def test_owner_that_gave_no_reply_is_not_followed_while_it_is_excluded(create_client, monkeypatch):
    monkeypatch.setattr("lantern_client._routing.URL_EXCLUSION_SECONDS", TIMEOUT_SECONDS)
    with (
        serve_replies(*[DISCONNECT] * 3) as (owner_url, owner_requests),
        serve_replies(*[COMMITTED] * 3, owner_url=owner_url) as (url, _),
    ):
        tenant = create_client(url, follow_owner=True).get_tenant("notes")
        for _ in range(3):
            tenant.commit(Transaction().delete("a"))
    assert len(owner_requests) == 1


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_commit_fails_over_from_the_owner(create_client, private_cluster, fault):
    tenant = create_client(private_cluster.urls, follow_owner=True).get_tenant("notes")
    tenant.put_schema()
    first_reply = tenant.commit(Transaction().upsert("a", {}))
    getattr(private_cluster, fault)(tenant.describe()["owner"])
    # The body exceeds the socket buffers, so a paused node blocks the send.
    transaction = Transaction().require_version("a", first_reply["position"])
    for index in range(24):
        transaction.upsert(str(index), {"padding": "x" * 500_000})
    assert tenant.commit(transaction)["epoch"] > first_reply["epoch"]
    assert tenant.query({"type": "count"})["results"][0]["count"] == 25


def create_insertion(index):
    """Returns a transaction that aborts if it runs twice."""
    return Transaction().require_version(str(index), None).upsert(str(index), {})


def check_insertions(replies, row_count):
    assert len({reply["position"] for reply in replies}) == len(replies) == row_count
    assert len({reply["epoch"] for reply in replies}) > 1


def test_threads_commit_exactly_once_through_a_takeover(private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS, follow_owner=True) as client:
        tenant = client.get_tenant("notes")
        owner = tenant.put_schema()["owner"]

        def insert_row(index):
            if index == 100:
                private_cluster.kill_node(owner)
            return tenant.commit(create_insertion(index))

        with ThreadPoolExecutor(16) as executor:
            replies = list(executor.map(insert_row, range(400)))
        check_insertions(replies, tenant.describe()["row_count"])


async def test_tasks_commit_exactly_once_through_a_takeover(private_cluster):
    async with AsyncClient(private_cluster.urls, timeout=TIMEOUT_SECONDS, follow_owner=True) as client:
        tenant = client.get_tenant("notes")
        owner = (await tenant.put_schema())["owner"]

        async def insert_row(index):
            reply = await tenant.commit(create_insertion(index))
            if index == 0:
                private_cluster.pause_node(owner)
            return reply

        replies = await asyncio.gather(*map(insert_row, range(1000)))
        replies.append(await insert_row(1000))
        check_insertions(replies, (await tenant.describe())["row_count"])
