#!/usr/bin/env python3
"""Measures what one tenant's overload does to a neighbour on the same node.

Usage: benchmark-cpu-fairness.py LANTERN_EXECUTABLE CPU_LIST [LOAD...]
"""

import http.client
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

WARM_UP_SECONDS = 5
MEASURED_SECONDS = 10
WORDS = [f"word{index}" for index in range(2000)]
Body = dict[str, Any]


class Load(NamedTuple):
    path: str
    create_body: Callable[[], Body]
    client_count: int
    interval_seconds: float


def create_commit(operations: list[Body]) -> Body:
    return {"request_id": str(uuid.uuid4()), "operations": operations}


def create_upsert(row_id: str) -> Body:
    return {"op": "upsert", "id": row_id, "fields": {"body": " ".join(random.choices(WORDS, k=60))}}


def create_search(word_count: int) -> Body:
    text = {"field": "body", "query": " ".join(random.sample(WORDS, word_count))}
    return {"min_position": 0, "queries": [{"type": "search", "text": text}]}


PATCHES = [{"op": "patch", "id": "wide", "set": {"f0": index}} for index in range(32)]
POINT_READ = {"min_position": 0, "queries": [{"type": "get", "ids": ["0-0"]}]}
LOADS = {
    "unsaturated": Load("busy/query", lambda: create_search(400), 4, 0),
    "searches": Load("busy/query", lambda: create_search(400), 400, 1),
    "patches": Load("busy/commit", lambda: create_commit(PATCHES), 6, 0.1),
    "own point reads": Load("busy/query", lambda: POINT_READ, 20, 0.5),
    "neighbour's queries": Load("quiet/query", lambda: create_search(5), 20, 0.5),
    "neighbour's commits": Load("quiet/commit", lambda: create_commit([create_upsert("row")]), 20, 0.5),
}
OVERLOADS, PROBES = list(LOADS)[:3], list(LOADS)[3:]


def send_request(connection: http.client.HTTPConnection, path: str, body: Body, method: str = "POST") -> int:
    connection.request(method, f"/v1/tenants/{path}", json.dumps(body).encode())
    response = connection.getresponse()
    response.read()
    return response.status


def run_load(address: str, name: str) -> str:
    load, start_time = LOADS[name], time.monotonic() + WARM_UP_SECONDS
    end_time = start_time + MEASURED_SECONDS
    latencies: dict[int, list[float]] = {}

    def run_client(_: int) -> None:
        connection = http.client.HTTPConnection(address, timeout=60)
        time.sleep(random.random() * load.interval_seconds)
        while (send_time := time.monotonic()) < end_time:
            status = send_request(connection, load.path, load.create_body())
            latency = time.monotonic() - send_time
            if send_time > start_time:
                latencies.setdefault(status, []).append(1000 * latency)
            time.sleep(max(0, load.interval_seconds * random.uniform(0.5, 1.5) - latency))

    with ThreadPoolExecutor(load.client_count) as executor:
        list(executor.map(run_client, range(load.client_count)))
    line = f"{name:20}"
    for status, values in sorted(latencies.items()):
        p50, p99 = (sorted(values)[int(len(values) * quantile)] for quantile in (0.5, 0.99))
        line += f" | {status}: {len(values) / MEASURED_SECONDS}/s, p50 {p50:.0f} ms, p99 {p99:.0f} ms"
    return line


def create_tenants(address: str) -> None:
    connection = http.client.HTTPConnection(address, timeout=120)
    for tenant, batch_count in [("busy", 20), ("quiet", 1)]:
        assert send_request(connection, tenant, {"text": {"body": {"language": "english"}}}, "PUT") == 201
        for batch in range(batch_count):
            upserts = [create_upsert(f"{batch}-{index}") for index in range(5000)]
            assert send_request(connection, f"{tenant}/commit", create_commit(upserts)) == 200
        assert send_request(connection, f"{tenant}/compact", {}) == 200
    wide_row = {"op": "upsert", "id": "wide", "fields": {f"f{index}": 0 for index in range(80_000)}}
    assert send_request(connection, "busy/commit", create_commit([wide_row])) == 200


def read_cpu_seconds(pid: int) -> float:
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def run_benchmark(executable: str, cpu_list: str, *overloads: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        flags = ["--nodes", "1", "--port", "0", "--data-dir", directory, "--", "--cores", "4"]
        with subprocess.Popen([executable, "dev", *flags], stdout=subprocess.DEVNULL) as cluster:
            try:
                description = Path(directory, "cluster.json")
                while not description.exists() and cluster.poll() is None:
                    time.sleep(0.2)
                node = json.loads(description.read_text())["nodes"][0]
                subprocess.run(["taskset", "-apc", cpu_list, str(node["pid"])], check=True, capture_output=True)
                address = node["url"].removeprefix("http://")
                create_tenants(address)
                for overload in overloads or OVERLOADS:
                    with ProcessPoolExecutor(4) as executor:
                        lines = executor.map(run_load, [address] * 4, [overload, *PROBES])
                        time.sleep(WARM_UP_SECONDS)
                        start_seconds = read_cpu_seconds(node["pid"])
                        time.sleep(MEASURED_SECONDS)
                        core_count = (read_cpu_seconds(node["pid"]) - start_seconds) / MEASURED_SECONDS
                        print(*lines, f"{core_count:.2f} cores used", sep="\n  ", flush=True)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    run_benchmark(*sys.argv[1:])
