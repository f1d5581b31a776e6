"""Unrecorded queries that saturate the nodes while the recorded workload continues."""

import contextlib
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .client import SHORT_TIMEOUT, Client
from .cluster import send_single_request

# With a distinct `value` in each row, it takes much CPU time for a small reply.
GROUPING_REQUEST = {"min_position": 0, "queries": 32 * [{"type": "count", "group_by": "value", "limit": 1}]}
MAX_REQUEST_COUNT = 10_000
RETRY_INTERVAL = 0.05


@contextlib.contextmanager
def apply_query_load(client: Client, tenants: list[str]) -> Iterator[None]:
    """Runs a closed-loop client for each entry of `tenants`, and prints the counts of the replies' statuses."""
    stop_event, statuses = threading.Event(), []

    def send_queries(tenant: str) -> None:
        for _ in range(MAX_REQUEST_COUNT):
            url, path = client.choose_node(0).url, f"/v1/tenants/{tenant}/query"
            status, _reply = send_single_request(url, "POST", path, GROUPING_REQUEST, SHORT_TIMEOUT)
            statuses.append(status)
            if stop_event.wait(0 if status in (200, 404) else RETRY_INTERVAL):
                return

    with ThreadPoolExecutor(len(tenants)) as executor:
        results = executor.map(send_queries, tenants)
        try:
            yield
        finally:
            stop_event.set()
    list(results)
    print(f"          statuses of the added queries: {dict(Counter(statuses))}", flush=True)
