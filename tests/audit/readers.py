"""Faults while one tenant has so many queries that other nodes serve them as its readers."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .client import LONG_TIMEOUT, SHORT_TIMEOUT
from .cluster import send_single_request
from .corpus import TEXT_FIELD
from .large_workload import LargeWorkload
from .placement import PlacementInjector
from .record import Fault
from .stop_flag import StopFlag

READER_FAULT_KINDS = ["fail_reader", "fail_owner_of_readers"]
# It takes much CPU time for a small reply. It is only load, and is not recorded.
EXPENSIVE_REQUEST = {"min_position": 0, "queries": 16 * [{"type": "count", "group_by": TEXT_FIELD, "limit": 1}]}
MAX_REQUEST_COUNT = 100_000
READER_TIMEOUT = 30


class ReaderInjector(PlacementInjector):
    def run_hot_client(self, tenant: str, index: int, stop_flag: StopFlag) -> None:
        client = LargeWorkload(self.state, f"{self.random.random()}", LONG_TIMEOUT)
        for _ in range(MAX_REQUEST_COUNT):
            if stop_flag.is_set():
                return
            if index % 4:
                path = f"/v1/tenants/{tenant}/query"
                send_single_request(client.choose_node(0).url, "POST", path, EXPENSIVE_REQUEST, SHORT_TIMEOUT)
                continue
            client.send(tenant, "POST", "/commit", client.generate_commit())
            request = client.generate_query(tenant)
            # A request with a scan always runs on the owner.
            request["queries"] = [query for query in request["queries"] if query["type"] not in ("scan", "edges")]
            client.send(tenant, "POST", "/query", request)

    @contextlib.contextmanager
    def apply_hot_load(self) -> Iterator[tuple[int, int]]:
        """Yields the indexes of the tenant's owner and of the node that has answered most queries as a reader."""
        tenant, nodes, stop_flag = self.choose_tenant(), self.state.cluster.nodes, StopFlag()
        initial_counts = [node.read_metrics()["reader_queries_total"] for node in nodes]
        with ThreadPoolExecutor(16) as executor:
            futures = [executor.submit(self.run_hot_client, tenant, index, stop_flag) for index in range(16)]
            try:
                for _ in range(READER_TIMEOUT):
                    time.sleep(1)
                    totals = [node.read_metrics()["reader_queries_total"] for node in nodes]
                    counts = [total - initial for total, initial in zip(totals, initial_counts, strict=True)]
                    if max(counts) > 50:
                        break
                owner = self.send_until_answered(tenant, "GET", "").reply["owner"]
                yield [node.get_advertised_url() for node in nodes].index(owner), counts.index(max(counts))
                time.sleep(4)
            finally:
                stop_flag.set()
        for future in futures:
            future.result()

    def pause_and_kill_node(self, index: int, fault: Fault) -> None:
        for seconds in (0.7, 6):
            self.pause_node(index, seconds)
            time.sleep(4)
        self.inject_kill(index, fault)

    def inject_fail_reader(self, _: int, fault: Fault) -> None:
        with self.apply_hot_load() as (_owner_index, reader_index):
            self.pause_and_kill_node(reader_index, fault)

    def inject_fail_owner_of_readers(self, _: int, fault: Fault) -> None:
        with self.apply_hot_load() as (owner_index, _reader_index):
            self.pause_and_kill_node(owner_index, fault)
