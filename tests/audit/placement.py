"""The faults that make nodes move or release large tenants, and the metrics that show whether they did."""

import time
from concurrent.futures import ThreadPoolExecutor

from .faults import Injector
from .large_workload import LargeWorkload
from .record import Fault

PLACEMENT_FAULT_KINDS = ["kill_and_settle", "kill_in_spreading", "pause_in_spreading", "query_after_release"]
CACHE_LIMIT_BYTES = 20 << 20

# From docs/cluster.md. Within `SETTLE_SECONDS` of a failure, only the rule for cold tenants moves any.
SETTLE_SECONDS = 30
TOLERATED_CACHE_FILL = 0.92
MAX_MEAN_CACHE_FILL = 0.85

# A drain releases a tenant that has been idle for 10 s, instead of moving it.
IDLE_SECONDS = 13
SAMPLE_INTERVAL = 0.1


class PlacementInjector(Injector, LargeWorkload):
    def count_moves(self, rule: str, end_time: float, stop_at_first: bool = False) -> int | None:
        """Adds the moves until `end_time` to `rule` in the record, and returns the index of the last source.

        For the rule "overfull", a move counts only if its source's runs exceeded their bound just before.
        """
        recorder, nodes, source_index = self.state.recorder, self.state.cluster.nodes, None
        samples = [node.read_metrics() for node in nodes]
        while recorder.get_time() < end_time and not (stop_at_first and source_index is not None):
            time.sleep(SAMPLE_INTERVAL)
            old_samples, samples = samples, [node.read_metrics() for node in nodes]
            mean_bytes = sum(sample["run_bytes"] for sample in old_samples) / len(nodes)
            max_bytes = TOLERATED_CACHE_FILL * max(CACHE_LIMIT_BYTES, mean_bytes / MAX_MEAN_CACHE_FILL)
            for index, (old, new) in enumerate(zip(old_samples, samples, strict=True)):
                move_count = int(new["moves_total"] - old["moves_total"])
                if move_count and (rule != "overfull" or old["run_bytes"] > max_bytes):
                    recorder.record.move_counts[rule] = recorder.record.move_counts.get(rule, 0) + move_count
                    source_index = index
        return source_index

    def replace_node(self, index: int) -> None:
        """Kills a node and starts one at a new address, which is no successor and so has room for tenants."""
        self.kill_node(index)
        self.state.cluster.restart_node(index, keep_address=False)

    def wait_for_spreading(self, index: int, fault: Fault) -> int:
        """Replaces a node, and returns it or, once one has moved a cold tenant, that successor."""
        self.replace_node(index)
        source_index = self.count_moves("cold", fault.start_time + 12, stop_at_first=True)
        return self.random.choice([index, index if source_index is None else source_index])

    def inject_kill_and_settle(self, index: int, fault: Fault) -> None:
        """Replaces a node, lets the successors pass on cold tenants, and waits until overfull nodes shed others."""
        self.replace_node(index)
        self.count_moves("cold", fault.start_time + SETTLE_SECONDS)
        self.count_moves("overfull", fault.start_time + 2 * SETTLE_SECONDS)

    def inject_kill_in_spreading(self, index: int, fault: Fault) -> None:
        self.inject_kill(self.wait_for_spreading(index, fault), fault)

    def inject_pause_in_spreading(self, index: int, fault: Fault) -> None:
        self.pause_node(self.wait_for_spreading(index, fault), 6)

    def inject_query_after_release(self, _: int, fault: Fault) -> None:
        """Drains the owner of an idle tenant, and queries all nodes at once, so that reads overlap the open."""
        # Only a new tenant has no pending collection, for whose sake a drain would move it.
        tenant, nodes = f"idle-{self.random.getrandbits(32):x}", self.state.cluster.nodes
        self.state.recorder.record.sparse_tenants.append(tenant)
        self.create_tenant(tenant)
        self.submit_commit(tenant, self.generate_commit())
        owner = self.send_until_answered(tenant, "GET", "").reply["owner"]
        time.sleep(IDLE_SECONDS)
        self.inject_sigterm([node.get_advertised_url() for node in nodes].index(owner), fault)
        requests = [(node, self.generate_query(tenant)) for node in nodes for _ in range(2)]
        with ThreadPoolExecutor(len(requests)) as executor:
            futures = [executor.submit(self.send, tenant, "POST", "/query", body, "", node) for node, body in requests]
        for future in futures:
            future.result()
