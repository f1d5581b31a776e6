#!/usr/bin/env python3
"""Times the Python and TypeScript clients against one node, one call at a time, and prints a Markdown table.

    lantern dev --nodes 1 --profile none &
    .tools/python/bin/python scripts/benchmark-clients.py http://127.0.0.1:7700

A cell is the median latency and the client's mean CPU time of one call in ms, which includes building the request and
decoding the reply. Each is the median over the rounds, followed by the CPU time of the worst round.
"""

import argparse
import asyncio
import inspect
import json
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from lantern_client import AsyncClient, Client, Transaction, decode_vector

DIMENSIONS = 768
ROW_COUNT = 1000
BODY = "A seal fences the old writer of a log, and a lease bounds its reads. " * 15
VECTORS = np.random.default_rng(1).standard_normal((ROW_COUNT, DIMENSIONS), dtype=np.float32)
CALL_COUNTS = {"Commit 1 row": 50, "Commit 1,000 rows": 10, "Search, 10 rows": 300, "Scan, 1,000 rows": 10}

Measurements = dict[str, tuple[float, float]]


def create_transaction(row_count: int) -> Transaction:
    transaction = Transaction()
    for index in range(row_count):
        transaction.upsert(str(index), {"body": BODY, "year": index, "embedding": VECTORS[index]})
    return transaction


async def get_result(result: Any) -> Any:
    return await result if inspect.iscoroutine(result) else result


async def measure_python(client: Client | AsyncClient) -> Measurements:
    tenant = client.get_tenant("client-benchmark")
    await get_result(tenant.put_schema({"vectors": {"embedding": {"dimensions": DIMENSIONS, "metric": "cosine"}}}))

    async def commit_rows(row_count: int) -> None:
        await get_result(tenant.commit(create_transaction(row_count)))

    async def search_rows() -> None:
        search = {"type": "search", "vector": {"field": "embedding", "value": VECTORS[7]}}
        assert (await get_result(tenant.query(search)))["results"][0]["rows"][0]["id"] == "7"

    async def scan_rows() -> None:
        reply = await get_result(tenant.query({"type": "scan", "select": ["*"]}, vector_encoding="base64"))
        vectors = [decode_vector(row["fields"]["embedding"]) for row in reply["results"][0]["rows"]]
        assert len(vectors) == ROW_COUNT and (vectors[0] == VECTORS[0]).all()

    calls = [lambda: commit_rows(1), lambda: commit_rows(ROW_COUNT), search_rows, scan_rows]
    cases = zip(CALL_COUNTS.items(), calls, strict=True)
    measurements = {name: await measure_call(call, call_count) for (name, call_count), call in cases}
    await get_result(tenant.delete())
    await get_result(client.close())
    return measurements


async def measure_call(call: Callable[[], Any], call_count: int) -> tuple[float, float]:
    for _ in range(call_count // 5):
        await call()
    latencies = []
    start_cpu_time = time.process_time()
    for _ in range(call_count):
        start_time = time.perf_counter()
        await call()
        latencies.append(time.perf_counter() - start_time)
    return 1000 * statistics.median(latencies), 1000 * (time.process_time() - start_cpu_time) / call_count


def measure_typescript(url: str) -> Measurements:
    settings = {"url": url, "dimensions": DIMENSIONS, "rowCount": ROW_COUNT, "body": BODY, "callCounts": CALL_COUNTS}
    return json.loads(subprocess.check_output(["node", Path(__file__).with_suffix(".js"), json.dumps(settings)]))


def format_cell(rounds: list[Measurements], case: str) -> str:
    latencies, cpu_times = zip(*(measurements[case] for measurements in rounds), strict=True)
    return f"{statistics.median(latencies):.3g} / {statistics.median(cpu_times):.3g} ({max(cpu_times):.3g})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    clients = {
        "Python, blocking": lambda: asyncio.run(measure_python(Client(arguments.url))),
        "Python, asyncio": lambda: asyncio.run(measure_python(AsyncClient(arguments.url))),
        "TypeScript": lambda: measure_typescript(arguments.url),
    }
    rounds = [{name: measure() for name, measure in clients.items()} for _ in range(arguments.rounds)]
    print(f"| Call | {' | '.join(clients)} |\n|---|{'---|' * len(clients)}")
    for case in CALL_COUNTS:
        cells = (format_cell([results[name] for results in rounds], case) for name in clients)
        print(f"| {case} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
