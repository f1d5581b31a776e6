"""Concurrent commits share requests, and keep their own outcomes."""

import asyncio
import json
import math
import os
import threading
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import local_cluster
from commit_proxy import start_commit_proxy
from lantern_client import AbortedError, AsyncClient, Client, LanternError, RefusedError, Transaction, _batches
from local_cluster import TIMEOUT_SECONDS, start_cluster

SCHEMA = {"vectors": {"embedding": {"dimensions": 2, "metric": "euclidean"}}}


def create_transactions(count):
    return [Transaction().upsert(f"row:{index}", {"embedding": np.array([index, 1.0])}) for index in range(count)]


def create_tenants(urls, count):
    with Client(urls, timeout=TIMEOUT_SECONDS) as client:
        return [client.get_tenant(uuid.uuid4().hex).put_schema(SCHEMA) for _ in range(count)]


def count_batches(url):
    with urllib.request.urlopen(f"{url}/metrics", timeout=TIMEOUT_SECONDS) as response:
        lines = response.read().decode().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith('lantern_http_requests_total{route="commit_b'))


async def look_up_tenants(client, names):
    """Makes one commit to each tenant, so that the next ones need no lookup."""
    for name in set(names):
        await client.get_tenant(name).commit(Transaction().upsert("first", {"embedding": np.zeros(2)}))


def commit_in_tasks(urls, commits, before_commits=lambda: None):
    """Sends all `commits` in one iteration of an event loop, and returns their replies or errors."""

    async def send_commits():
        async with AsyncClient(urls, timeout=TIMEOUT_SECONDS) as client:
            await look_up_tenants(client, [name for name, _ in commits])
            before_commits()
            calls = [client.get_tenant(name).commit(transaction) for name, transaction in commits]
            return await asyncio.gather(*calls, return_exceptions=True)

    return asyncio.run(send_commits())


def check_rows(urls, commits, replies):
    """Checks that the row of each commit has the position of that commit's reply."""
    with Client(urls, timeout=TIMEOUT_SECONDS) as client:
        for index, ((name, _), reply) in enumerate(zip(commits, replies, strict=True)):
            query = {"type": "get", "ids": [f"row:{index}"], "select": ["embedding"]}
            [row] = client.get_tenant(name).query(query)["results"][0]["rows"]
            assert (row["version"], row["fields"]["embedding"]) == (reply["position"], [index, 1])


def test_tasks_send_one_request_for_each_owner(private_cluster):
    url, tenants = private_cluster.urls[0], create_tenants(private_cluster.urls, 8)
    commits = [(tenants[index % 8]["name"], transaction) for index, transaction in enumerate(create_transactions(200))]
    failing = [Transaction().require_version("x", 7), Transaction().upsert("x" * 513, {})]
    *replies, aborted, refused = commit_in_tasks(url, commits + [(tenants[0]["name"], other) for other in failing])
    check_rows(url, commits, replies)
    assert (type(aborted), aborted.request_id) == (AbortedError, failing[0].request_id)
    assert (type(refused), refused.code) == (RefusedError, "limit_exceeded")
    assert "(row 'xxx" in refused.message and refused.trace_id
    # The deadlines of the commits may be on both sides of a full second.
    owner_count = len({tenant["owner"] for tenant in tenants})
    assert owner_count <= count_batches(url) <= 2 * owner_count


@pytest.mark.parametrize("timeout", [TIMEOUT_SECONDS, math.inf])
def test_threads_share_requests(private_cluster, monkeypatch, timeout):
    url, [tenant] = private_cluster.urls[0], create_tenants(private_cluster.urls, 1)
    commits = [(tenant["name"], transaction) for transaction in create_transactions(20)]
    # On a busy machine, the thread of a batch could otherwise resume before any other has run.
    monkeypatch.setattr(_batches, "yield_to_other_threads", lambda: time.sleep(0.5))
    with Client(url, timeout=timeout) as client, ThreadPoolExecutor(20) as executor:
        replies = list(executor.map(lambda commit: client.get_tenant(commit[0]).commit(commit[1]), commits))
    check_rows(url, commits, replies)
    assert count_batches(url) > 0


def test_commits_with_filters_and_large_ones_are_sent_alone(private_cluster):
    url, [tenant] = private_cluster.urls[0], create_tenants(private_cluster.urls, 1)
    transactions = [Transaction().delete_where({"a": index}) for index in range(3)]
    transactions += [Transaction().upsert("large", {"text": "x" * 70_000}) for _ in range(3)]
    replies = commit_in_tasks(url, [(tenant["name"], transaction) for transaction in transactions])
    assert (len({reply["position"] for reply in replies}), count_batches(url)) == (6, 0)


@pytest.mark.parametrize(
    ("status", "is_forwarded"), [(404, False), (413, False), (404, True), (502, True), (200, True)]
)
def test_commits_of_a_rejected_or_lost_batch_take_effect_once(cluster, status, is_forwarded):
    [tenant], batch_sizes = create_tenants(cluster.urls, 1), []
    commits = [(tenant["name"], transaction) for transaction in create_transactions(20)]
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request = proxy.forward_request

        def replace_batch_reply(method, path, body, headers):
            if path != "/v1/commits" or batch_sizes:
                return forward_request(method, path, body, headers)
            batch_sizes.append(len(json.loads(body)["commits"]))
            if is_forwarded:
                forward_request(method, path, body, headers)
            return status, b'{"results": []}'

        proxy.forward_request = replace_batch_reply
        replies = commit_in_tasks(proxy.url, commits)
    check_rows(cluster.urls, commits, replies)
    assert sum(reply["replayed"] for reply in replies) == sum(batch_sizes) * is_forwarded


def test_batched_commits_keep_their_drop_generation(cluster):
    [tenant] = create_tenants(cluster.urls, 1)

    def drop_vector_field():
        with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
            client.get_tenant(tenant["name"]).drop_field("embedding")

    commits = [(tenant["name"], transaction) for transaction in create_transactions(10)]
    # Without its generation, each commit would store its vector as base64 text.
    check_rows(cluster.urls, commits, commit_in_tasks(cluster.urls, commits, drop_vector_field))


def test_cancelled_commit_leaves_the_others_of_its_batch_alone(cluster):
    [tenant] = create_tenants(cluster.urls, 1)

    async def send_commits():
        async with AsyncClient(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
            await look_up_tenants(client, [tenant["name"]])
            handle = client.get_tenant(tenant["name"])
            tasks = [asyncio.create_task(handle.commit(transaction)) for transaction in create_transactions(5)]
            await asyncio.sleep(0)
            tasks[0].cancel()
            await asyncio.sleep(0)
            tasks[1].cancel()
            replies = await asyncio.gather(*tasks[2:])
            return replies, (await handle.query({"type": "get", "ids": ["row:0"]}))["results"][0]["rows"]

    replies, unsent_rows = asyncio.run(send_commits())
    assert (len({reply["position"] for reply in replies}), unsent_rows) == (3, [])


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_batched_commits_take_effect_once_when_their_node_fails(private_cluster, fault):
    tenants = create_tenants(private_cluster.urls, 6)
    commits = [(tenants[index % 6]["name"], transaction) for index, transaction in enumerate(create_transactions(120))]
    private_cluster.set_bucket_profile(write_latency={"median_ms": 300, "sigma": 0, "min_ms": 300, "max_ms": 300})
    timer = threading.Timer(0.1, getattr(private_cluster, fault), [tenants[0]["owner"]])
    replies = commit_in_tasks(private_cluster.urls, commits, timer.start)
    timer.join()
    assert not [reply for reply in replies if isinstance(reply, LanternError)]
    check_rows([url for url in private_cluster.urls if url != tenants[0]["owner"]], commits, replies)


def test_concurrent_commits_work_with_the_previous_release(tmp_path, monkeypatch):
    executable = os.environ.get("LANTERN_BINARY_2B5C4E4") or pytest.skip("LANTERN_BINARY_2B5C4E4 is not set")
    monkeypatch.setattr(local_cluster, "EXECUTABLE", executable)
    with start_cluster(tmp_path, 1) as cluster:
        [tenant] = create_tenants(cluster.urls, 1)
        commits = [(tenant["name"], transaction) for transaction in create_transactions(50)]
        check_rows(cluster.urls, commits, commit_in_tasks(cluster.urls, commits))
