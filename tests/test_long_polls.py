"""Requests for changes that wait."""

import asyncio
import os
import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from lantern_client import AsyncClient, Client, Transaction
from local_cluster import TIMEOUT_SECONDS


def test_move_does_not_restart_the_wait(private_cluster):
    """A poll that waited 20 s again after the move would return the commit."""
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client, ThreadPoolExecutor() as executor:
        tenant = client.get_tenant("notes")
        tenant.put_schema()
        tenant.put_settings({"retention_seconds": 600})
        position, owner = map(tenant.describe().get, ["position", "owner"])
        url = next(url for url in private_cluster.urls if url != owner)
        path = f"/v1/tenants/notes/changes?after={position}&wait_ms=20000"
        poll = executor.submit(lambda: urllib.request.urlopen(url + path, timeout=TIMEOUT_SECONDS).read())
        time.sleep(16)
        os.kill(private_cluster.pids[owner], signal.SIGTERM)
        time.sleep(16)
        tenant.commit(Transaction().upsert("late-row", {}))
        assert b"late-row" not in poll.result()


def test_waiting_polls_do_not_block_a_commit(cluster, tenant):
    """If the commit had to wait for a connection, the first poll would end without its change."""
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 600})
    position = tenant.describe()["position"]

    async def poll_and_commit():
        async with AsyncClient(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
            async_tenant = client.get_tenant(tenant.name)
            await async_tenant.commit(Transaction().upsert("first", {}))
            polls = [asyncio.ensure_future(async_tenant.get_changes(position + 1, wait_ms=30_000)) for _ in range(300)]
            await asyncio.sleep(1)
            await async_tenant.commit(Transaction().upsert("second", {}))
            return await asyncio.gather(*polls)

    assert [len(page["changes"]) for page in asyncio.run(poll_and_commit())] == [1] * 300
