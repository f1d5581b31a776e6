#!/usr/bin/env python3
"""Measures the commits for each CPU-second of a client, with many single-chunk commits in flight.

    lantern dev --nodes 2 &
    .tools/python/bin/python scripts/benchmark-concurrent-commits.py http://127.0.0.1:7700

A commit has a row with a 768-dimension vector and 1 KB of text, and three edges. The CPU time includes building it.
"""

import argparse
import asyncio
import json
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from lantern_client import AsyncClient, Client, Transaction

TENANT_COUNT = 20
DIMENSIONS = 768
BODY = "A seal fences the old writer of a log, and a lease bounds its reads. " * 15
VECTOR = np.random.default_rng(1).standard_normal(DIMENSIONS, dtype=np.float32)


def create_transaction(index: int) -> Transaction:
    fields = {"body": BODY, "year": index, "readers": ["staff", "lab"], "embedding": VECTOR}
    transaction = Transaction().upsert(f"chunk:{index}", fields)
    for offset in range(3):
        transaction.upsert_edge(f"chunk:{index}", "cites", f"chunk:{offset}")
    return transaction


def run_threads(url: str, names: list[str], commit_count: int, concurrency: int) -> None:
    with Client(url) as client, ThreadPoolExecutor(concurrency) as executor:
        tenants, indexes = [client.get_tenant(name) for name in names], iter(range(commit_count))

        def send_commits(_: int) -> None:
            for index in indexes:
                tenants[index % len(tenants)].commit(create_transaction(index))

        list(executor.map(send_commits, range(concurrency)))


async def run_tasks(url: str, names: list[str], commit_count: int, concurrency: int) -> None:
    async with AsyncClient(url) as client:
        tenants, indexes = [client.get_tenant(name) for name in names], iter(range(commit_count))

        async def send_commits() -> None:
            for index in indexes:
                await tenants[index % len(tenants)].commit(create_transaction(index))

        await asyncio.gather(*(send_commits() for _ in range(concurrency)))


def measure_cpu_seconds(client_name: str, url: str, names: list[str], commit_count: int, concurrency: int) -> float:
    if client_name == "typescript":
        settings = json.dumps([url, names, commit_count, concurrency, DIMENSIONS, BODY])
        return float(subprocess.check_output(["node", Path(__file__).with_suffix(".js"), settings]))
    start_time = time.process_time()
    if client_name == "asyncio":
        asyncio.run(run_tasks(url, names, commit_count, concurrency))
    else:
        run_threads(url, names, commit_count, concurrency)
    return time.process_time() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("--commits", type=int, default=30_000)
    parser.add_argument("--concurrency", type=int, default=256)
    client_names = ["threads", "asyncio", "typescript"]
    parser.add_argument("--clients", nargs="+", choices=client_names, default=client_names)
    arguments = parser.parse_args()
    with Client(arguments.url) as client:
        for client_name in arguments.clients:
            tenants = [client.get_tenant(uuid.uuid4().hex) for _ in range(TENANT_COUNT)]
            for tenant in tenants:
                tenant.put_schema({"vectors": {"embedding": {"dimensions": DIMENSIONS, "metric": "cosine"}}})
            names, start_time = [tenant.name for tenant in tenants], time.perf_counter()
            seconds = measure_cpu_seconds(client_name, arguments.url, names, arguments.commits, arguments.concurrency)
            rate = arguments.commits / (time.perf_counter() - start_time)
            assert sum(tenant.describe()["row_count"] for tenant in tenants) == arguments.commits
            print(f"{client_name}: {arguments.commits / seconds:.0f} commits a CPU-second, at {rate:.0f} a second")
            for tenant in tenants:
                tenant.delete()


if __name__ == "__main__":
    main()
