"""The faults. Each `inject_*` method impairs the cluster, waits, and returns with every node running."""

import contextlib
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .cluster import Node, wait_until
from .indexing import IndexingClient
from .large_history import LargeRowClient
from .lifecycle import build_upsert
from .overload import apply_query_load
from .record import Fault, Json
from .workload import SCHEMA, Workload

FAULT_KINDS = [
    "sigterm",
    "kill",
    "pause",
    "kill_all",
    "stale_cache",
    "corrupt_cache",
    "bucket_partition",
    "lost_responses",
    "short_pauses",
    "kill_successor",
    "hostile",
    "bucket_outage",
    "killed_drain",
    "failed_uploads",
    "pause_majority",
    "kill_in_outage",
    "deletion_in_drain",
    "kill_all_in_overload",
    "rolling_restart_in_overload",
    "queried_creation",
    "kill_all_after_copy",
    "kill_all_in_indexing",
]
PARTITION_FAULT_KINDS = ["isolated_node", "one_way_partition", "even_partition", "broken_link"]
# These change the simulator's profile, so they cannot run on another S3 server.
SIMULATOR_FAULT_KINDS = {
    "bucket_partition",
    "lost_responses",
    "hostile",
    "bucket_outage",
    "failed_uploads",
    "kill_in_outage",
}
PAUSE_SECONDS = 30
PARTITION_SECONDS = 14


class Injector(Workload):
    def inject_fault(self, kind: str) -> None:
        recorder = self.state.recorder
        for node in self.state.cluster.nodes:
            if node.has_exited():
                recorder.record.unexpected_exits.append(f"{node.url} exited before {recorder.get_time():.1f} s")
                continue
            for name, value in node.read_metrics().items():
                recorder.record.peak_metrics[name] = max(recorder.record.peak_metrics.get(name, 0), value)
        index = self.choose_owner_index()
        fault = Fault(kind, recorder.get_time(), 0.0)
        getattr(self, f"inject_{kind}")(index, fault)
        fault.end_time = recorder.get_time()
        recorder.record.faults.append(fault)

    def choose_owner_index(self) -> int:
        """Returns the owner of a tenant, with a preference for the busy tenants."""
        owner = self.send_until_answered(self.choose_tenant(), "GET", "").reply.get("owner")
        urls = [node.get_advertised_url() for node in self.state.cluster.nodes]
        return urls.index(owner) if owner in urls else self.random.randrange(len(urls))

    def get_node(self, index: int) -> Node:
        return self.state.cluster.nodes[index]

    def restart_node(self, index: int) -> None:
        self.state.cluster.restart_node(index, keep_address=self.random.random() < 0.5)

    def kill_node(self, index: int) -> None:
        threads = self.start_burst(self.get_node(index))
        self.state.cluster.kill_nodes([self.get_node(index)])
        for thread in threads:
            thread.join()

    def pause_node(self, index: int, seconds: float) -> None:
        """Pauses a node with commits in flight, and queues more requests for the moment when it resumes."""
        node = self.get_node(index)
        threads = self.start_burst(node)
        node.is_impaired = True
        node.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        threads += self.start_burst(node)
        node.send_signal(signal.SIGCONT)
        for thread in threads:
            thread.join()
        node.is_impaired = False

    def partition_node(self, index: int, settings: Json) -> None:
        node = self.get_node(index)
        node.is_impaired = True
        self.state.cluster.change_profile({"access_key": node.access_key} | settings)
        threads = []
        for _ in range(7):
            threads += self.start_burst(node)
            time.sleep(2)
        self.state.cluster.change_profile({"access_key": node.access_key, "reset": True})
        for thread in threads:
            thread.join()
        node.is_impaired = False

    def inject_kill(self, index: int, _: Fault) -> None:
        self.kill_node(index)
        time.sleep(self.random.choice([0, 4, 12]))
        self.restart_node(index)

    def inject_kill_successor(self, index: int, _: Fault) -> None:
        """Kills a second node while it is probably recovering the first one's tenants."""
        other_index = self.random.choice([other for other in range(len(self.state.cluster.nodes)) if other != index])
        self.kill_node(index)
        time.sleep(1.5 * self.random.random())
        self.kill_node(other_index)
        time.sleep(11)
        self.restart_node(index)
        self.restart_node(other_index)

    def inject_pause(self, index: int, _: Fault) -> None:
        self.pause_node(index, PAUSE_SECONDS)

    def inject_short_pauses(self, index: int, _: Fault) -> None:
        """Resumes nodes around the time of their failure detection, claim, seal and lease expiry."""
        for _pause_index in range(3):
            self.pause_node(index, self.random.uniform(1.2, 3.5))
            time.sleep(2)
            index = self.choose_owner_index()

    def inject_pause_majority(self, index: int, _: Fault) -> None:
        """Pauses an owner and all other nodes but one."""
        node_count = len(self.state.cluster.nodes)
        indexes = [(index + offset) % node_count for offset in range(node_count - 1)]
        with ThreadPoolExecutor(node_count) as executor:
            list(executor.map(lambda paused_index: self.pause_node(paused_index, 14), indexes))

    def inject_sigterm(self, index: int, fault: Fault) -> None:
        node = self.get_node(index)
        threads = self.start_burst(node)
        node.send_signal(signal.SIGTERM)
        wait_until(lambda: not node.is_ready(), 60, "a failure of /readyz")
        node.is_routable = False
        wait_until(node.has_exited, 120, "the exit after SIGTERM")
        fault.exit_seconds = self.state.recorder.get_time() - fault.start_time
        for thread in threads:
            thread.join()
        time.sleep(1)
        self.restart_node(index)

    def inject_killed_drain(self, index: int, _: Fault) -> None:
        """Kills a node in the middle of handing its tenants over."""
        self.get_node(index).is_routable = False
        self.get_node(index).send_signal(signal.SIGTERM)
        time.sleep(0.5 * self.random.random())
        self.state.cluster.kill_nodes([self.get_node(index)])
        time.sleep(3)
        self.restart_node(index)

    def inject_kill_all(self, _: int, fault: Fault) -> None:
        """Kills every node at once, and restarts them all with empty caches."""
        nodes = self.state.cluster.nodes
        self.state.cluster.kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(node.cache_directory)
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(self.restart_node, range(len(nodes))))
        fault.outage_end_time = self.state.recorder.get_time()

    def inject_kill_all_after_copy(self, index: int, fault: Fault) -> None:
        """Interrupts the cleaning of a large copy. Nobody opens that copy again before the erasure check."""
        source = LargeRowClient(self.state, f"{self.random.random()}").create_unused_copy()
        # The outage excuses no gap during the load of the source.
        fault.start_time = self.state.recorder.get_time()
        self.inject_kill_all(index, fault)
        self.send_conditionally(source, "DELETE", "?purge=true")

    def inject_kill_all_in_indexing(self, index: int, fault: Fault) -> None:
        """Declares the fields of tenants one after another, so that the kill interrupts each at another step."""
        client = IndexingClient(self.state, f"{self.random.random()}", self.timeout)
        with ThreadPoolExecutor(12) as executor:
            tenants = list(executor.map(lambda _: client.load_unindexed_tenant(), range(12)))
            for tenant in tenants:
                client.send_until_answered(tenant, "PUT", "", SCHEMA)
            fault.start_time = self.state.recorder.get_time()
            self.inject_kill_all(index, fault)
            list(executor.map(client.wait_for_activation, tenants))

    def inject_stale_cache(self, index: int, _: Fault) -> None:
        """Restarts a node with a copy of its cache from before its last few seconds of work."""
        directory = self.get_node(index).cache_directory
        backup = directory.with_name("cache-backup")
        self.kill_node(index)
        shutil.copytree(directory, backup)
        self.state.cluster.restart_node(index, keep_address=True)
        time.sleep(6)
        self.kill_node(index)
        shutil.rmtree(directory)
        backup.rename(directory)
        self.state.cluster.restart_node(index, keep_address=True)

    def inject_corrupt_cache(self, index: int, _: Fault) -> None:
        """Restarts a node after truncating its cache files, zeroing pages or flipping bits in them."""
        self.kill_node(index)
        for path in sorted(self.get_node(index).cache_directory.rglob("*")):
            if path.is_file() and (content := bytearray(path.read_bytes())):
                if self.random.random() < 0.3:
                    del content[self.random.randrange(len(content)) :]
                if self.random.random() < 0.3:
                    content[:4096] = bytes(min(len(content), 4096))
                for _flip_index in range(min(len(content), self.random.choice([1, 50]))):
                    content[self.random.randrange(len(content))] ^= 1 << self.random.randrange(8)
                path.write_bytes(content)
        self.state.cluster.restart_node(index, keep_address=True)

    def inject_bucket_partition(self, index: int, _: Fault) -> None:
        self.partition_node(index, {"unreachable": True})

    def inject_lost_responses(self, index: int, _: Fault) -> None:
        self.partition_node(index, {"loses_responses": True})

    def inject_failed_uploads(self, index: int, _: Fault) -> None:
        """Fails every PUT of one node, while its reads and its probes go on working."""
        self.partition_node(index, {"cut_upload_probability": 1})

    def inject_bucket_outage(self, _: int, fault: Fault) -> None:
        """Cuts every node off from the bucket, at times for longer than the commit timeout."""
        self.state.cluster.change_profile({"unreachable": True})
        time.sleep(self.random.choice([6, 23]))
        self.state.cluster.change_profile({"unreachable": False})
        fault.outage_end_time = self.state.recorder.get_time()
        time.sleep(3)

    def inject_kill_in_outage(self, index: int, fault: Fault) -> None:
        """Kills an owner while no node can take over, so that commits are refused. They are never retried."""
        self.state.cluster.change_profile({"unreachable": True})
        self.state.cluster.kill_nodes([self.get_node(index)])
        time.sleep(1)
        nodes = [node for node in self.state.cluster.nodes if node.is_routable]
        threads = [thread for node in nodes for thread in self.start_burst(node)]
        time.sleep(12)
        self.state.cluster.change_profile({"unreachable": False})
        fault.outage_end_time = self.state.recorder.get_time()
        self.restart_node(index)
        for thread in threads:
            thread.join()

    def inject_deletion_in_drain(self, index: int, fault: Fault) -> None:
        """Deletes one tenant just before its owner drains, and another once it has left that node's cache behind."""
        markers = [self.create_marked_tenant(self.get_node(index)) for _ in range(2)]
        self.delete_marked_tenant(markers[0])
        self.inject_sigterm(index, fault)
        self.delete_marked_tenant(markers[1])

    def create_marked_tenant(self, owner: Node) -> str:
        """Creates a checkpointed tenant on `owner`, and returns its marker, whose lower case is its name."""
        for _ in range(100):
            marker = f"ERASE{self.random.getrandbits(64):016x}"
            if self.send_until_answered(marker.lower(), "PUT", "").reply["owner"] == owner.get_advertised_url():
                break
        self.send_until_answered(marker.lower(), "POST", "/commit", build_upsert("first", "a", {"marker": marker}))
        self.send_until_answered(marker.lower(), "POST", "/checkpoint")
        return marker

    def delete_marked_tenant(self, marker: str) -> None:
        self.send_until_answered(marker.lower(), "DELETE", "")
        self.state.deleted_markers.append(marker)

    def partition_peers(self, index: int, offsets: list[int], other_offsets: list[int], is_symmetric: bool) -> None:
        """Blocks connections from `other_offsets` to `offsets`, which count from node `index`. Clients use /readyz."""
        nodes, threads = self.state.cluster.nodes, []
        sides = [[nodes[(index + offset) % len(nodes)] for offset in side] for side in (offsets, other_offsets)]
        for targets, sources in [sides, sides[::-1]] if is_symmetric else [sides]:
            for node in targets:
                node.block_peers(sources)

        def update_readiness() -> bool:
            for node in nodes:
                node.is_impaired = not node.is_ready()
            return not any(node.is_impaired for node in nodes)

        for poll_index in range(4 * PARTITION_SECONDS):
            if poll_index % 8 == 0:
                threads += self.start_burst(nodes[index])
            update_readiness()
            time.sleep(0.25)
        print(f"          nodes that fail /readyz: {sum(node.is_impaired for node in nodes)}", flush=True)
        for node in nodes:
            node.block_peers([])
        wait_until(update_readiness, 60, "the readiness of all nodes after a partition")
        for thread in threads:
            thread.join()

    def inject_isolated_node(self, index: int, _: Fault) -> None:
        self.partition_peers(index, [0], [1, 2, 3], is_symmetric=True)

    def inject_one_way_partition(self, index: int, _: Fault) -> None:
        self.partition_peers(index, [0], [1, 2, 3], is_symmetric=False)

    def inject_even_partition(self, index: int, _: Fault) -> None:
        self.partition_peers(index, [0, 1], [2, 3], is_symmetric=True)

    def inject_broken_link(self, index: int, _: Fault) -> None:
        self.partition_peers(index, [0], [1], is_symmetric=True)

    @contextlib.contextmanager
    def apply_overload(self) -> Iterator[None]:
        """Adds expensive queries on the long-lived tenants, and on four others with enough rows to saturate nodes."""
        tenants = [f"overload-{index}" for index in range(4)]
        for tenant in tenants:
            if self.send_until_answered(tenant, "PUT", "").reply["row_count"] == 0:
                for batch_index in range(5):
                    row_ids = [f"{index}-{batch_index}" for index in range(10_000)]
                    rows = [{"op": "upsert", "id": row_id, "fields": {"value": row_id}} for row_id in row_ids]
                    commit = {"request_id": f"load-{batch_index}", "operations": rows}
                    self.send_until_answered(tenant, "POST", "/commit", commit)
        with apply_query_load(self.state.cluster, 20 * tenants + 2 * self.state.recorder.record.tenants):
            time.sleep(4)
            yield
            time.sleep(8)

    def inject_kill_all_in_overload(self, index: int, fault: Fault) -> None:
        with self.apply_overload():
            self.inject_kill_all(index, fault)

    def inject_rolling_restart_in_overload(self, _index: int, _fault: Fault) -> None:
        recorder = self.state.recorder
        with self.apply_overload():
            for index in range(len(self.state.cluster.nodes)):
                drain = Fault("sigterm_in_overload", recorder.get_time(), 0.0)
                self.inject_sigterm(index, drain)
                wait_until(self.get_node(index).is_ready, 60, "the readiness of a restarted node")
                drain.end_time = recorder.get_time()
                recorder.record.faults.append(drain)

    def inject_queried_creation(self, _index: int, _fault: Fault) -> None:
        """Creates, undeletes and copies to names that clients keep querying. Each first attempt must succeed."""
        name, target = (f"queried-{self.random.getrandbits(48):x}" for _ in range(2))

        def send_once(method: str, route: str, body: Json) -> None:
            status = self.send(name, method, route, body).status
            self.record_observation("creation", f"the status of {method} {name}{route}", status, [200, 201])

        with apply_query_load(self.state.cluster, 8 * [name, target]):
            send_once("PUT", "", {})
            self.send_conditionally(name, "PUT", "/settings", {"retention_seconds": 86_400})
            send_once("POST", "/copy", {"request_id": "copy", "target": target})
            self.send_conditionally(name, "DELETE", "")
            send_once("POST", "/restore", {"request_id": "undelete"})

    def inject_hostile(self, index: int, fault: Fault) -> None:
        """Kills one owner and pauses another while the bucket fails in every ambiguous way."""
        self.state.cluster.change_profile({"name": "hostile"})
        time.sleep(3)
        self.inject_kill(index, fault)
        self.pause_node(self.choose_owner_index(), 6)
        time.sleep(3)
        self.state.cluster.change_profile({"name": "standard"})
        fault.outage_end_time = self.state.recorder.get_time()
