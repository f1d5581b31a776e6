"""A lost attempt gets a hedge within seconds, and an upload on a congested link gets none."""

import asyncio
import contextlib
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_failover import COMMITTED, DISCONNECT, serve_replies

from commit_proxy import start_commit_proxy
from lantern_client import AsyncClient, Client, Transaction, _batches
from local_cluster import TIMEOUT_SECONDS

PACKET_BYTES = 1400
REQUEST_ID_KEY = b'"request_id"'


@pytest.mark.parametrize("route", ["commit", "checkpoint"])
def test_call_leaves_a_paused_node_behind_a_load_balancer_within_seconds(cluster, tenant, route):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        proxied_tenant, forward_request = client.get_tenant(tenant.name), proxy.forward_request
        proxied_tenant.put_schema()
        call_ended = threading.Event()

        def block_first_attempt(method, path, *request):
            if path.endswith(route):
                proxy.forward_request = forward_request
                call_ended.wait(TIMEOUT_SECONDS)
            return forward_request(method, path, *request)

        proxy.forward_request = block_first_attempt
        client.timeout = client.maintenance_timeout = 6
        try:
            proxied_tenant.commit(Transaction().delete("a")) if route == "commit" else proxied_tenant.checkpoint()
        finally:
            call_ended.set()
        assert proxy.forward_request is forward_request, "no attempt reached the proxy"


@contextlib.contextmanager
def serve_after_lost_copies(lost_count, **options):
    """Yields the URL of a server that answers a commit only after `lost_count` copies of it."""
    call_ended = threading.Event()
    replies = [lambda path, body: call_ended.wait(2 * TIMEOUT_SECONDS) and DISCONNECT] * lost_count
    with serve_replies(*replies, *[COMMITTED] * 10, **options) as (url, _), contextlib.ExitStack() as cleanup:
        cleanup.callback(call_ended.set)
        yield url


def test_commit_takes_under_10_seconds_although_three_copies_reach_a_paused_node(create_client):
    with serve_after_lost_copies(3) as url:
        assert create_client(url, timeout=10).get_tenant("notes").commit(Transaction().delete("a")) == COMMITTED[1]


def test_commit_is_hedged_although_every_probe_reaches_a_paused_node(create_client):
    with serve_after_lost_copies(4, answer_probe=lambda: time.sleep(3) or 200) as url:
        assert create_client(url, timeout=11).get_tenant("notes").commit(Transaction().delete("a")) == COMMITTED[1]


def test_large_commit_on_a_long_path_is_hedged(create_client):
    with serve_after_lost_copies(1, answer_probe=lambda: time.sleep(0.03) or 200) as url:
        transaction = Transaction().upsert("a", {"text": "x" * (1 << 20)})
        assert create_client(url, timeout=30).get_tenant("notes").commit(transaction) == COMMITTED[1]


@contextlib.contextmanager
def start_shared_uplink(target_url, bytes_per_second):
    """Relays connections whose uploads share one link, packet by packet. Yields its URL and the sent commits."""
    host, port = target_url.removeprefix("http://").split(":")
    link, sent_commits, loop = asyncio.Lock(), [], asyncio.new_event_loop()

    async def relay_packets(reader, writer, is_upload):
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            text = b""
            while packet := await reader.read(PACKET_BYTES):
                if is_upload:
                    # The key may cross the end of a packet.
                    text = text[1 - len(REQUEST_ID_KEY) :] + packet
                    sent_commits.extend([packet] * text.count(REQUEST_ID_KEY))
                    async with link:
                        await asyncio.sleep(len(packet) / bytes_per_second)
                writer.write(packet)

    async def relay_connection(reader, writer):
        target_reader, target_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(relay_packets(reader, target_writer, True), relay_packets(target_reader, writer, False))

    async def serve_until_stopped():
        async with server:
            await is_stopped.wait()

    server, is_stopped = loop.run_until_complete(asyncio.start_server(relay_connection, "127.0.0.1")), asyncio.Event()
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def run_loop():
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(serve_until_stopped())

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield url, sent_commits
    finally:
        loop.call_soon_threadsafe(is_stopped.set)
        thread.join()


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("max_batched_bytes", [0, _batches.MAX_BATCHED_COMMIT_BYTES])
def test_concurrent_uploads_on_a_slow_link_are_sent_once(cluster, tenant, is_async, max_batched_bytes, monkeypatch):
    """The link needs 12 s for all commits, which are sent alone or in batches."""
    monkeypatch.setattr(_batches, "MAX_BATCHED_COMMIT_BYTES", max_batched_bytes)
    tenant.put_schema()
    transactions = [Transaction().upsert(str(index), {"text": "x" * 15_000}) for index in range(16)]

    async def send_commits(url):
        if is_async:
            async with AsyncClient(url, timeout=TIMEOUT_SECONDS) as client:
                await asyncio.gather(*map(client.get_tenant(tenant.name).commit, transactions))
        else:
            with Client(url, timeout=TIMEOUT_SECONDS) as client, ThreadPoolExecutor(len(transactions)) as executor:
                list(executor.map(client.get_tenant(tenant.name).commit, transactions))

    with start_shared_uplink(cluster.urls[0], 20_000) as (url, sent_commits):
        asyncio.run(send_commits(url))
    assert len(sent_commits) == len(transactions)


def test_upload_beside_those_of_other_processes_is_sent_once(cluster, tenant):
    """The link needs 30 s for all commits, and no process knows of the other uploads."""
    tenant.put_schema()
    with start_shared_uplink(cluster.urls[0], 4000) as (url, sent_commits):
        program = (
            "from lantern_client import Client, Transaction;"
            f"tenant = Client({url!r}, timeout={TIMEOUT_SECONDS}).get_tenant({tenant.name!r});"
            "tenant.commit(Transaction().upsert('a', dict(text='x' * 40_000)))"
        )
        processes = [subprocess.Popen([sys.executable, "-c", program]) for _ in range(3)]
        assert [process.wait() for process in processes] == [0] * 3
    assert len(sent_commits) == 3
