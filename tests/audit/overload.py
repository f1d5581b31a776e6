"""Unrecorded queries that saturate the nodes while the recorded workload continues.

Their clients run in another process. In the audit's own they would saturate its GIL, and delay the recorded clients.
"""

import contextlib
import multiprocessing
import random
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

from .client import SHORT_TIMEOUT
from .cluster import Cluster, send_single_request
from .stop_flag import StopFlag

# With a distinct `value` in each row, it takes much CPU time for a small reply.
GROUPING_REQUEST = {"min_position": 0, "queries": 32 * [{"type": "count", "group_by": "value", "limit": 1}]}
MAX_REQUEST_COUNT = 10_000
RETRY_INTERVAL = 0.05


def run_query_clients(connection: Connection, tenants: list[str]) -> None:
    """Receives lists of node URLs until None. Sends None once all clients run, and the status counts at the end."""
    stop_flag, statuses, urls = StopFlag(), [], connection.recv()

    def send_queries(tenant: str) -> None:
        for _ in range(MAX_REQUEST_COUNT):
            while not (current_urls := urls):
                if stop_flag.wait(RETRY_INTERVAL):
                    return
            url, path = random.choice(current_urls), f"/v1/tenants/{tenant}/query"
            status, _reply = send_single_request(url, "POST", path, GROUPING_REQUEST, SHORT_TIMEOUT)
            statuses.append(status)
            if stop_flag.wait(0 if status in (200, 404) else RETRY_INTERVAL):
                return

    with ThreadPoolExecutor(len(tenants)) as executor:
        results = executor.map(send_queries, tenants)
        try:
            connection.send(None)
            while (message := connection.recv()) is not None:
                urls = message
        finally:
            stop_flag.set()
    list(results)
    connection.send(dict(Counter(statuses)))


def publish_node_urls(cluster: Cluster, connection: Connection, stop_flag: StopFlag) -> None:
    while not stop_flag.wait(RETRY_INTERVAL):
        connection.send([node.url for node in cluster.nodes if node.is_routable and not node.is_impaired])
    connection.send(None)


@contextlib.contextmanager
def apply_query_load(cluster: Cluster, tenants: list[str]) -> Iterator[None]:
    """Runs a closed-loop client for each entry of `tenants`, and prints the counts of the replies' statuses."""
    context, stop_flag = multiprocessing.get_context("spawn"), StopFlag()
    connection, child_connection = context.Pipe()
    process = context.Process(target=run_query_clients, args=(child_connection, tenants), daemon=True)
    with child_connection:
        process.start()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(publish_node_urls, cluster, connection, stop_flag)
        try:
            connection.recv()
            yield
        finally:
            stop_flag.set()
    print(f"          statuses of the added queries: {connection.recv()}", flush=True)
    process.join()
