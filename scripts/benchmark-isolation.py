#!/usr/bin/env python3
"""Runs one tenant's heaviest legal loads against one node, beside a quiet neighbour.

Each load gets a new node and a new simulated bucket on loopback. The exit status is 1 if the peak
resident memory (VmHWM, so Linux only) exceeds 1.15 times the limit or a neighbour's request fails.
"""

import argparse
import contextlib
import functools
import http.client
import json
import multiprocessing
import os
import re
import resource
import socket
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

MAX_RESIDENT_RATIO = 1.15
REQUEST_TIMEOUT_SECONDS = 60
MAX_ATTEMPT_COUNT = 300
MAX_PROBE_COUNT = 20_000
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "lantern",
    "AWS_SECRET_ACCESS_KEY": "lantern-secret",
    "AWS_REGION": "us-east-1",
}

Json = dict[str, Any]


def send_request(port: int, path: str, body: Json | bytes = b"", method: str = "POST") -> int:
    """Returns the HTTP status, or 0 if the connection failed. A relative `path` starts with a tenant."""
    payload = body if isinstance(body, bytes) else encode_json(body)
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=REQUEST_TIMEOUT_SECONDS)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request(method, path if path.startswith("/") else f"/v1/tenants/{path}", payload)
        response = connection.getresponse()
        while response.read(1 << 20):
            pass
        return response.status
    return 0


def encode_json(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()


def create_commit(operations: list[Json]) -> bytes:
    return encode_json({"request_id": uuid.uuid4().hex, "operations": operations})


def probe_tenant(port: int, tenant: str, pipe: Connection) -> None:
    """Alternates small commits and point reads until `pipe` is readable, and sends the results."""
    results = []
    for index in range(MAX_PROBE_COUNT):
        commit = create_commit([{"op": "upsert", "id": "probe", "fields": {"index": index}}])
        # With min_position, the read lease replaces a round trip to the bucket.
        query = encode_json({"min_position": 1, "queries": [{"type": "get", "ids": ["probe"]}]})
        for route, body in [("commit", commit), ("query", query)]:
            start_time = time.monotonic()
            status = send_request(port, f"{tenant}/{route}", body)
            results.append((route, status, time.monotonic() - start_time))
        if pipe.poll(0.02):
            break
    pipe.send(results)


class Experiment:
    """One node with the tenants `heavy` and `neighbour`, and what is measured on it."""

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.arguments, self.stack = arguments, stack
        self.report: Json = {"peak_mib": 0}
        self.statuses: Counter[int] = Counter()
        _, self.bucket_port = self.start_process("s3sim", "--in-memory")
        self.nodes: list[subprocess.Popen[str]] = []
        self.port = self.start_node()
        for tenant in ["heavy", "neighbour"]:
            self.send_until_accepted(tenant, method="PUT")

    def start_process(self, *flags: str) -> tuple["subprocess.Popen[str]", int]:
        command = [self.arguments.binary, *flags, "--listen", "127.0.0.1:0"]
        process = subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE, text=True)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        address = process.stdout and re.search(r"127\.0\.0\.1:(\d+)", process.stdout.readline())
        if not address:
            raise RuntimeError(f"{command} printed no address")
        return process, int(address[1])

    def start_node(self) -> int:
        node, port = self.start_process(
            "serve",
            "--bucket=s3://lantern/isolation",
            f"--endpoint=http://127.0.0.1:{self.bucket_port}",
            f"--cache-dir={self.stack.enter_context(tempfile.TemporaryDirectory())}",
            "--cache-limit=2GiB",
            f"--memory-limit={self.arguments.memory_mib}MiB",
            "--cores=4",
            "--log=error",
        )
        self.nodes.append(node)
        return port

    def restart_node(self) -> None:
        """Kills the node, and starts one with an empty cache."""
        self.record_peak()
        self.nodes.pop().kill()
        self.port = self.start_node()
        for tenant in ["heavy", "neighbour"]:
            self.send_until_accepted(tenant, method="GET")

    def record_peak(self) -> None:
        for node in self.nodes:
            status = Path(f"/proc/{node.pid}/status").read_text()
            peak_mib = int(status.split("VmHWM:")[1].split()[0]) >> 10
            self.report["peak_mib"] = max(self.report["peak_mib"], peak_mib)

    def send_until_accepted(self, path: str, body: Json | bytes = b"", method: str = "POST") -> None:
        for _ in range(MAX_ATTEMPT_COUNT):
            status = send_request(self.port, path, body, method)
            if status not in (429, 503, 504):
                break
            time.sleep(0.2)
        if status not in (200, 201):
            raise RuntimeError(f"{method} {path} returned status {status}")

    def load_rows(self, row_count: int, batch_size: int, create_fields: Callable[[int], Json]) -> None:
        def load_batch(start: int) -> None:
            indexes = range(start, min(start + batch_size, row_count))
            rows = [{"op": "upsert", "id": f"{i:08}", "fields": create_fields(i)} for i in indexes]
            self.send_until_accepted("heavy/commit", create_commit(rows))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(load_batch, range(0, row_count, batch_size)))

    def send_concurrently(
        self, route: str, client_count: int, create_body: Callable[[], bytes], round_count: int = 2
    ) -> None:
        bodies = [create_body() for _ in range(client_count * round_count)]
        start_time = time.monotonic()
        with ThreadPoolExecutor(client_count) as pool:
            path = f"heavy/{route}"
            self.statuses.update(pool.map(lambda body: send_request(self.port, path, body), bodies))
        self.report["seconds"] = round(time.monotonic() - start_time, 2)

    def send_without_reading(self, path: str, content_length: int, body: bytes, method: str = "POST") -> None:
        address = ("127.0.0.1", self.port)
        connection = socket.create_connection(address, REQUEST_TIMEOUT_SECONDS)
        head = f"{method} /v1/tenants/{path} HTTP/1.1\r\nHost: 127.0.0.1:{self.port}\r\n"
        head += f"Content-Length: {content_length}\r\n\r\n"
        self.stack.enter_context(connection).sendall(head.encode() + body)

    @contextlib.contextmanager
    def measure_tenant(self, tenant: str = "neighbour") -> Iterator[None]:
        """Probes `tenant` from another process, so that the load's threads do not delay it."""
        pipe, child_pipe = multiprocessing.Pipe()
        process = multiprocessing.Process(target=probe_tenant, args=(self.port, tenant, child_pipe))
        process.start()
        try:
            yield
        finally:
            pipe.send(None)
            results = pipe.recv()
            process.join()
        self.report[tenant] = {"failure_count": sum(status != 200 for _, status, _ in results)}
        for route in ["commit", "query"]:
            latencies = sorted(seconds for name, _, seconds in results if name == route)
            p99_seconds = latencies[len(latencies) * 99 // 100]
            self.report[tenant][f"{route}_p99_ms"] = round(1000 * p99_seconds)


LOADS: dict[str, Callable[[Experiment], None]] = {}


def register_load(load: Callable[[Experiment], None]) -> Callable[[Experiment], None]:
    LOADS[load.__name__] = load
    return load


def create_scans(query_count: int, **options: object) -> bytes:
    return encode_json({"queries": [{"type": "scan", "limit": 10_000, **options}] * query_count})


@register_load
def scan_many_rows(experiment: Experiment) -> None:
    experiment.load_rows(10_000, 1000, lambda index: {"index": index, "data": "x" * 3000})
    with experiment.measure_tenant():
        experiment.send_concurrently("query", 64, lambda: create_scans(32))
        experiment.send_concurrently("query", 64, lambda: create_scans(1))


@register_load
def scan_uneven_stored_rows(experiment: Experiment) -> None:
    """The first rows of a run are a thousand times larger than its mean."""
    experiment.load_rows(200_000, 5000, lambda index: {"tags": [index]})
    experiment.load_rows(200, 10, lambda index: {"tags": [index], "data": "x" * 1_000_000})
    experiment.send_until_accepted("heavy/compact")
    with experiment.measure_tenant():
        experiment.send_concurrently("query", 32, lambda: create_scans(4, select=["tags"]))
        experiment.send_concurrently("query", 32, lambda: create_scans(1, filter={"tags": [7]}))


def send_unread_scans(experiment: Experiment, is_forwarded: bool) -> None:
    experiment.load_rows(10_000, 1000, lambda _: {"data": "x" * 3000})
    if is_forwarded:
        experiment.port = experiment.start_node()
    with experiment.measure_tenant():
        for _ in range(300):
            experiment.send_without_reading("heavy/query", len(create_scans(1)), create_scans(1))
            time.sleep(0.03)


@register_load
def leave_replies_unread(experiment: Experiment) -> None:
    send_unread_scans(experiment, is_forwarded=False)


@register_load
def leave_forwarded_replies_unread(experiment: Experiment) -> None:
    send_unread_scans(experiment, is_forwarded=True)


@register_load
def patch_many_large_rows(experiment: Experiment) -> None:
    experiment.load_rows(1000, 100, lambda _: {"kind": 1, "data": "x" * 50_000})
    patch = {"op": "patch_where", "filter": {"kind": 1}, "set": {"n": 1}, "max_rows": 1000}
    with experiment.measure_tenant():
        experiment.send_concurrently("commit", 200, lambda: create_commit([patch]))


def index_rows(experiment: Experiment, row_count: int, batch_size: int, fields: Json) -> None:
    """Loads rows, filters them in the memtable, and recovers them after a crash."""
    with experiment.measure_tenant():
        experiment.load_rows(row_count, batch_size, lambda _: fields)
        experiment.send_concurrently("query", 4, lambda: create_scans(1, filter={"absent": 1}))
    experiment.restart_node()
    experiment.send_until_accepted("heavy/checkpoint")


@register_load
def index_arrays_under_long_key(experiment: Experiment) -> None:
    index_rows(experiment, 7000, 25, {"k" * 150: [{"a": 1}] * 2500})


@register_load
def index_names_under_long_key(experiment: Experiment) -> None:
    index_rows(experiment, 7000, 100, {"k" * 150: {f"{index:x}": 1 for index in range(2500)}})


@register_load
def index_empty_rows(experiment: Experiment) -> None:
    index_rows(experiment, 4_000_000, 10_000, {})


@register_load
def index_distinct_terms(experiment: Experiment) -> None:
    experiment.send_until_accepted("heavy", {"text": {"body": {}}}, "PUT")
    index_rows(experiment, 2000, 100, {"body": " ".join(f"{index:x}" for index in range(20_000))})


@register_load
def send_large_bodies(experiment: Experiment) -> None:
    rows = [{"op": "upsert", "id": str(i), "fields": {"data": "x" * 1_000_000}} for i in range(30)]
    with experiment.measure_tenant():
        experiment.send_concurrently("commit", 32, lambda: create_commit(rows))


@register_load
def patch_wide_row(experiment: Experiment) -> None:
    experiment.load_rows(1, 1, lambda _: {f"f{index}": 1 for index in range(80_000)})
    patches = [{"op": "patch", "id": "00000000", "set": {f"f{index}": 2}} for index in range(64)]
    with experiment.measure_tenant():
        experiment.send_concurrently("commit", 6, lambda: create_commit(patches))


@register_load
def send_only_headers(experiment: Experiment) -> None:
    for index in range(60):
        experiment.send_without_reading(f"absent{index}/commit", 32_000_000 >> index // 8, b"")
    row = {"op": "upsert", "id": "large", "fields": {"data": "x" * 200_000}}
    with experiment.measure_tenant():
        experiment.send_concurrently("commit", 1, lambda: create_commit([row]), 20)


@register_load
def delete_by_array_operands(experiment: Experiment) -> None:
    experiment.load_rows(50_000, 5000, lambda index: {"tags": [index, 0], "data": "x" * 1000})
    operands = [{"tags": [index, 0]} for index in range(100)]
    deletion = {"op": "delete_where", "filter": {"$or": operands}, "max_rows": 100}
    with experiment.measure_tenant(), experiment.measure_tenant("heavy"):
        experiment.send_concurrently("commit", 1, lambda: create_commit([deletion]), 1)


@register_load
def patch_cold_rows_by_filter(experiment: Experiment) -> None:
    experiment.load_rows(100_000, 2500, lambda index: {"index": index, "data": "x" * 3000})
    experiment.send_until_accepted("heavy/compact")
    experiment.restart_node()
    patches = [
        {"op": "patch_where", "filter": {"index": index}, "set": {"n": 1}, "max_rows": 1}
        for index in range(0, 100_000, 100)
    ]
    with experiment.measure_tenant():
        experiment.send_concurrently("commit", 1, lambda: create_commit(patches), 1)


@register_load
def send_long_filters(experiment: Experiment) -> None:
    experiment.load_rows(10_000, 1000, lambda index: {"index": index})
    experiment.send_until_accepted("heavy/compact")
    body = create_scans(1, filter={"$or": [{"index": {"$in": list(range(400_000))}}]})
    with experiment.measure_tenant():
        experiment.send_concurrently("query", 8, lambda: body, 4)


@register_load
def scan_nested_objects(experiment: Experiment) -> None:
    """A parsed row takes 90 times its size."""
    experiment.load_rows(100, 1, lambda _: {"items": [{"": {"": 0}}] * 80_000})
    with experiment.measure_tenant():
        experiment.send_concurrently("query", 32, lambda: create_scans(1))
        experiment.send_concurrently("query", 32, lambda: create_scans(1, filter={"items": []}), 1)


@register_load
def read_large_edges(experiment: Experiment) -> None:
    for batch_index in range(30):
        edge = {"op": "upsert_edge", "source": "hub", "label": "l", "fields": {"x": "x" * 100_000}}
        edges = [{**edge, "target": f"{batch_index}-{index}"} for index in range(100)]
        experiment.send_until_accepted("heavy/commit", create_commit(edges))
    body = encode_json({"queries": [{"type": "edges", "limit": 10_000}] * 2})
    with experiment.measure_tenant():
        experiment.send_concurrently("query", 32, lambda: body)


@register_load
def load_and_scan_with_full_cache(experiment: Experiment) -> None:
    """Scans open cursors and fill the cache while rows are rewritten, checkpointed and merged."""
    experiment.load_rows(20_000, 250, lambda _: {"data": "x" * 30_000})
    bounds = ({"$id": {"$gte": f"{index * 700 % 20_000:08}"}} for index in range(1200))
    with experiment.measure_tenant(), ThreadPoolExecutor(1) as pool:
        load = pool.submit(experiment.load_rows, 20_000, 250, lambda _: {"data": "y" * 30_000})
        experiment.send_concurrently("query", 2, lambda: create_scans(1, filter=next(bounds)), 150)
        load.result()
        experiment.send_until_accepted("heavy/compact")


def create_queries(query: Json, query_count: int = 32) -> bytes:
    return encode_json({"queries": [query] * query_count})


def send_queries(experiment: Experiment, *queries: Json, query_count: int = 32) -> None:
    with experiment.measure_tenant():
        for query in queries:
            create_body = functools.partial(create_queries, query, query_count)
            experiment.send_concurrently("query", 32, create_body, 1)


@register_load
def search_many_terms(experiment: Experiment) -> None:
    experiment.send_until_accepted("heavy", {"text": {"body": {"language": "none"}}}, "PUT")
    body = " ".join(f"{index:x}" for index in range(13_000))
    experiment.load_rows(2000, 50, lambda _: {"body": body})
    experiment.send_until_accepted("heavy/compact")
    search = {"type": "search", "text": {"field": "body", "query": body}, "select": []}
    send_queries(experiment, search, query_count=1)
    send_queries(experiment, search)


@register_load
def search_many_terms_in_memtable(experiment: Experiment) -> None:
    experiment.send_until_accepted("heavy", {"text": {"body": {"language": "none"}}}, "PUT")
    body = " ".join(f"{index:x}" for index in range(1000))
    experiment.load_rows(2000, 50, lambda _: {"body": body})
    send_queries(experiment, {"type": "search", "text": {"field": "body", "query": body}})


@register_load
def search_many_text_fields(experiment: Experiment) -> None:
    """Each row of the memtable has one of 256 declared fields."""
    names = [f"t{index}" for index in range(256)]
    experiment.send_until_accepted("heavy", {"text": {name: {} for name in names}}, "PUT")
    experiment.load_rows(80_000, 10_000, lambda index: {names[index % 256]: "x"})
    text = {"query": "x", "fields": dict.fromkeys(names, 1)}
    send_queries(experiment, {"type": "search", "text": text})


@register_load
def search_nearly_matching_phrase(experiment: Experiment) -> None:
    """The phrase fails at its last word, from each of 500,000 positions of a row."""
    experiment.send_until_accepted("heavy", {"text": {"body": {"language": "none"}}}, "PUT")
    experiment.load_rows(4, 1, lambda _: {"body": "y " + "x " * 500_000})
    phrase = {"field": "body", "query": "x " * 511 + "y", "match": "phrase"}
    for _ in range(2):
        send_queries(experiment, {"type": "search", "text": phrase}, query_count=1)
        experiment.send_until_accepted("heavy/compact")
    send_queries(experiment, {"type": "count"})


@register_load
def traverse_hubs(experiment: Experiment) -> None:
    experiment.load_rows(500_000, 10_000, lambda _: {})
    for start in range(0, 500_000, 5000):
        pairs = [("00000000", f"{index:08}") for index in range(start, start + 5000)]
        edges = [
            {"op": "upsert_edge", "source": source, "label": "l", "target": target}
            for pair in pairs
            for source, target in [pair, pair[::-1]]
        ]
        experiment.send_until_accepted("heavy/commit", create_commit(edges))
    traversal = {"start": "00000001", "steps": [{"direction": "both"}] * 8}
    send_queries(experiment, {"type": "traverse", "limit": 10_000, **traversal})
    send_queries(experiment, {"type": "count", "filter": {"$or": [{"$reachable": traversal}] * 50}})


@register_load
def keep_connections_open(experiment: Experiment) -> None:
    """Each idle connection has carried a body of 1 MB."""
    body = create_scans(1) + b" " * 1_000_000
    with experiment.measure_tenant():
        for _ in range(5000):
            experiment.send_without_reading("heavy/query", len(body), body)


def send_to_paths(experiment: Experiment, method: str, requests: list[tuple[str, bytes]]) -> None:
    with experiment.measure_tenant(), ThreadPoolExecutor(200) as pool:
        send = functools.partial(send_request, experiment.port, method=method)
        experiment.statuses.update(pool.map(lambda request: send(*request), requests))


@register_load
def read_nested_changes(experiment: Experiment) -> None:
    experiment.send_until_accepted("heavy/settings", {"retention_seconds": 3600}, "PUT")
    experiment.load_rows(20, 1, lambda _: {"items": [{"": {"": 0}}] * 80_000})
    patches = [{"op": "patch", "id": f"{index:08}", "set": {"n": 2}} for index in range(20)]
    experiment.send_until_accepted("heavy/commit", create_commit(patches))
    send_to_paths(experiment, "GET", [(f"heavy/changes?after={i}", b"") for i in range(3, 20)])


def visit_tenants(tenant_count: int, visit_tenant: Callable[[str], None]) -> None:
    with ThreadPoolExecutor(max(4, tenant_count // 50)) as pool:
        list(pool.map(visit_tenant, (f"tenant{index}" for index in range(tenant_count))))


def retain_snapshots(experiment: Experiment, **query_options: object) -> None:
    """Each of 45 tenants writes 30 MB, reads one page of it and is checkpointed."""
    rows = [{"op": "upsert", "id": str(i), "fields": {"data": "x" * 30_000}} for i in range(1000)]

    def prepare_tenant(tenant: str) -> None:
        experiment.send_until_accepted(tenant, method="PUT")
        experiment.send_until_accepted(f"{tenant}/settings", {"retention_seconds": 3600}, "PUT")
        for start in range(0, len(rows), 250):
            experiment.send_until_accepted(f"{tenant}/commit", create_commit(rows[start : start + 250]))
        query = {"queries": [{"type": "scan", "limit": 10}], **query_options}
        experiment.send_until_accepted(f"{tenant}/query", query)
        experiment.send_until_accepted(f"{tenant}/checkpoint")

    with experiment.measure_tenant():
        visit_tenants(45, prepare_tenant)


@register_load
def leave_cursors_open(experiment: Experiment) -> None:
    retain_snapshots(experiment)


@register_load
def read_past_positions(experiment: Experiment) -> None:
    retain_snapshots(experiment, at_position=5)


@register_load
def send_many_filtered_patches(experiment: Experiment) -> None:
    """A node on one core gets up to 1,000 concurrent patches of 11 rows each."""
    experiment.load_rows(11_000, 1000, lambda index: {"group": index // 11})
    for thread in Path(f"/proc/{experiment.nodes[0].pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), {max(os.sched_getaffinity(0))})
    patches = ({"op": "patch_where", "filter": {"group": i % 1000}, "set": {"n": i}} for i in range(10_000))
    with experiment.measure_tenant(), experiment.measure_tenant("heavy"):
        experiment.send_concurrently("commit", 1000, lambda: create_commit([next(patches)]), 10)


@register_load
def read_nested_bulk_patch(experiment: Experiment) -> None:
    experiment.send_until_accepted("heavy/settings", {"retention_seconds": 3600}, "PUT")
    experiment.load_rows(100_000, 10_000, lambda _: {"kind": 1})
    fields = {"items": [{"": {"": 0}}] * 40}
    patch = {"op": "patch_where", "filter": {"kind": 1}, "set": fields, "max_rows": 100_000}
    experiment.send_until_accepted("heavy/commit", create_commit([patch]))
    send_to_paths(experiment, "GET", [("heavy/changes?after=12&limit=1", b"")] * 8)


@register_load
def merge_patched_large_rows(experiment: Experiment) -> None:
    experiment.load_rows(4000, 10, lambda _: {"kind": 1, "data": "x" * 900_000})
    patch = {"op": "patch_where", "filter": {"kind": 1}, "set": {"is_open": True}, "max_rows": 4000}
    with experiment.measure_tenant():
        experiment.send_until_accepted("heavy/commit", create_commit([patch]))
        experiment.send_until_accepted("heavy/compact")


@register_load
def read_old_changes(experiment: Experiment) -> None:
    experiment.send_until_accepted("heavy/settings", {"retention_seconds": 3600}, "PUT")
    experiment.load_rows(4000, 40, lambda _: {"data": "x" * 10_000})
    experiment.send_until_accepted("heavy/checkpoint")
    paths = [f"heavy/changes?after={2 + index % 100}&limit=1" for index in range(10_000)]
    send_to_paths(experiment, "GET", [(path, b"") for path in paths])


@register_load
def keep_long_polls_open(experiment: Experiment) -> None:
    experiment.send_until_accepted("heavy/settings", {"retention_seconds": 3600}, "PUT")
    with experiment.measure_tenant():
        for _ in range(5000):
            experiment.send_without_reading("heavy/changes?after=2&wait_ms=20000", 0, b"", "GET")
        time.sleep(5)


@register_load
def take_over_many_tenants(experiment: Experiment) -> None:
    """A new node recovers 1,500 tenants whose rows are in the log."""
    rows = [{"op": "upsert", "id": str(i), "fields": {"data": "x" * 3000}} for i in range(20)]

    def prepare_tenant(tenant: str) -> None:
        experiment.send_until_accepted(tenant, method="PUT")
        experiment.send_until_accepted(f"{tenant}/commit", create_commit(rows))

    visit_tenants(1500, prepare_tenant)
    experiment.restart_node()
    with experiment.measure_tenant():
        visit_tenants(1500, lambda tenant: experiment.send_until_accepted(f"{tenant}/query", create_scans(1)))


@register_load
def create_large_schemas(experiment: Experiment) -> None:
    schema = encode_json({"text": {f"t{index:0511}": {} for index in range(256)}})
    with experiment.measure_tenant():
        visit_tenants(3000, lambda tenant: experiment.send_until_accepted(tenant, schema, "PUT"))


@register_load
def keep_many_connections_open(experiment: Experiment) -> None:
    body = create_scans(1) + b" " * 60_000
    with experiment.measure_tenant():
        for _ in range(19_000):
            experiment.send_without_reading("heavy/query", len(body), body)


def repeat_after_timeouts(experiment: Experiment, *queries: Json) -> None:
    """Work that outlived its timeout would accumulate, and take all threads."""
    with experiment.measure_tenant():
        for query in queries:
            body = {"timeout_ms": 300, "queries": [query]}
            experiment.send_concurrently("query", 4, functools.partial(encode_json, body), 4)
        time.sleep(2)


@register_load
def aggregate_long_arrays(experiment: Experiment) -> None:
    """One row is in 250,000 groups, and adds 200,000 numbers to each."""
    experiment.load_rows(1, 1, lambda _: {"a": list(range(500)), "b": list(range(500)), "c": [1] * 200_000})
    aggregate = {"type": "aggregate", "group_by": ["a", "b"], "metrics": {"total": {"sum": "c"}}}
    repeat_after_timeouts(experiment, aggregate)


@register_load
def filter_long_arrays(experiment: Experiment) -> None:
    """Each operator of a filter tests each of the 400,000 elements of a row or an edge."""
    fields = {"a": [0] * 400_000}
    experiment.load_rows(3, 1, lambda _: fields)
    edge = {"op": "upsert_edge", "source": "00000000", "label": "l", "target": "00000001", "fields": fields}
    experiment.send_until_accepted("heavy/commit", create_commit([edge]))
    element_filter = {"$or": [{"$not": {"$lt": bound}} for bound in range(1, 120)]}
    edge_filter = {"$or": [{"a": {"$gt": bound}} for bound in range(1, 250)]}
    repeat_after_timeouts(
        experiment,
        {"type": "count", "filter": {"a": {"$elemMatch": element_filter}}},
        {"type": "edges", "edge_filter": edge_filter},
        {"type": "pagerank", "start": "00000000", "edge_filter": edge_filter},
    )


@register_load
def send_long_edge_filters(experiment: Experiment) -> None:
    query = {"type": "edges", "edge_filter": {"a": {"$in": list(range(900_000))}}}
    with experiment.measure_tenant():
        experiment.send_concurrently("query", 8, lambda: create_queries(query, 1))


@register_load
def search_phrases_with_patterns(experiment: Experiment) -> None:
    """Each of the 128 words of the phrase matches each of the 170,000 words of a row."""
    experiment.send_until_accepted("heavy", {"text": {"body": {"language": "none"}}}, "PUT")
    experiment.load_rows(4, 1, lambda _: {"body": ("xxxxx " * 120 + "y ") * 1400})
    phrase = {"field": "body", "query": "xxxxx " * 128, "match": "phrase"}
    searches = [{"type": "search", "text": {**phrase, option: True}} for option in ["prefix", "fuzzy"]]
    repeat_after_timeouts(experiment, *searches)


def search_four_tenants(experiment: Experiment, row_count: int, fields: Json, request_count: int) -> None:
    """Each request has 32 searches that return one short field of `row_count` rows."""
    names = [f"tenant{index}" for index in range(4)]
    rows = [{"op": "upsert", "id": str(i), "fields": {"body": "x", **fields}} for i in range(row_count)]
    for name in names:
        experiment.send_until_accepted(name, {"text": {"body": {}}}, "PUT")
        experiment.send_until_accepted(f"{name}/commit", create_commit(rows))
    search = {"type": "search", "text": {"field": "body", "query": "x"}, "select": ["body"]}
    tenants = [{"name": name} for name in names]
    body = encode_json({"tenants": tenants, "queries": [{**search, "limit": row_count}] * 32})
    send_to_paths(experiment, "POST", [("/v1/query", body)] * request_count)


@register_load
def search_large_rows_of_several_tenants(experiment: Experiment) -> None:
    search_four_tenants(experiment, 30, {"data": "x" * 1_000_000}, request_count=8)


@register_load
def search_many_rows_of_several_tenants(experiment: Experiment) -> None:
    search_four_tenants(experiment, 10_000, {}, request_count=24)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/lantern")
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    has_failed = False
    for name in arguments.loads:
        with contextlib.ExitStack() as stack:
            experiment = Experiment(arguments, stack)
            LOADS[name](experiment)
            experiment.record_peak()
        report = experiment.report
        print(json.dumps({"load": name, **report, "statuses": experiment.statuses}), flush=True)
        has_failed |= report["peak_mib"] > MAX_RESIDENT_RATIO * arguments.memory_mib
        has_failed |= report["neighbour"]["failure_count"] > 0
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
