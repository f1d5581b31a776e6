"""The requests that the workload's clients have in common."""

import random
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field

from .cluster import Cluster, Node, Recorder
from .record import Exchange, Json, Observation
from .stop_flag import StopFlag

# The node holds a request for 8 s and a commit for 20 s; the long timeout also outlasts a 30 s pause.
SHORT_TIMEOUT = 3.0
LONG_TIMEOUT = 45.0
MAX_ATTEMPT_COUNT = 200
# These make a log record so large that it is stored as a separate object, outside its segment.
PADDING_OPERATIONS: list[Json] = [
    {"op": "upsert", "id": f"padding:{index}", "fields": {"kind": "padding", "content": "x" * 600_000}}
    for index in range(2)
]


@dataclass
class SharedState:
    cluster: Cluster
    recorder: Recorder
    stop_flag: StopFlag = field(default_factory=StopFlag)
    # The highest position that any client has seen, for each tenant.
    positions: dict[str, int] = field(default_factory=dict)
    # The index of the `note` field that writers set and that is dropped next.
    note_index: int = 0
    # The marker strings of the tenants whose deletion was acknowledged.
    deleted_markers: list[str] = field(default_factory=list)
    # The expected rows of each copy that gets no request until the erasure check has ended.
    unused_copies: dict[str, Json] = field(default_factory=dict)


class Client:
    def __init__(self, state: SharedState, seed: str, timeout: float = LONG_TIMEOUT) -> None:
        self.state = state
        self.random = random.Random(seed)
        self.timeout = timeout

    def choose_node(self, impaired_probability: float = 0.03) -> Node:
        include_impaired = self.random.random() < impaired_probability
        for _ in range(6000):
            nodes = [node for node in self.state.cluster.nodes if node.is_routable]
            if nodes := [node for node in nodes if include_impaired or not node.is_impaired]:
                return self.random.choice(nodes)
            time.sleep(0.05)
        raise TimeoutError("no node was routable for 300 s")

    def send(
        self,
        tenant: str,
        method: str,
        route: str,
        body: Json | None = None,
        label: str = "",
        node: Node | None = None,
        headers: Json | None = None,
    ) -> Exchange:
        node = node or self.choose_node()
        exchange = self.state.recorder.send(node, tenant, method, route, body or {}, self.timeout, label, headers)
        # The position in the reply to a copy is the target's.
        if exchange.status == 200 and "position" in exchange.reply and route != "/copy":
            self.state.positions[tenant] = max(self.state.positions.get(tenant, 0), exchange.reply["position"])
        return exchange

    def send_until_answered(
        self,
        tenant: str,
        method: str,
        route: str,
        body: Json | None = None,
        label: str = "",
        headers: Json | None = None,
    ) -> Exchange:
        """Repeats an idempotent request while it gets no reply or a retryable error."""
        for _ in range(MAX_ATTEMPT_COUNT):
            exchange = self.send(tenant, method, route, body, label, headers=headers)
            if exchange.status > 0 and not exchange.get_error("retryable"):
                return exchange
            time.sleep(0.2)
        raise TimeoutError(f"no answer in {MAX_ATTEMPT_COUNT} attempts: {exchange.format_summary()}")

    def look_up_conditions(self, name: str, missing_key: str = "next_incarnation") -> Json:
        lookup = self.send_until_answered(name, "GET", "/generation")
        return {
            "Lantern-Incarnation": lookup.reply.get("incarnation", lookup.get_error(missing_key) or 0),
            "Lantern-Drop-Generation": lookup.reply.get("drop_generation", 0),
        }

    def send_conditionally(self, tenant: str, method: str, route: str, body: Json | None = None) -> Exchange:
        return self.send_until_answered(tenant, method, route, body, headers=self.look_up_conditions(tenant))

    def record_observation(self, promise: str, subject: str, actual: object, allowed: Sequence[object]) -> None:
        recorder = self.state.recorder
        recorder.record.observations.append(Observation(promise, subject, recorder.get_time(), actual, list(allowed)))

    def create_request_id(self) -> str:
        """Returns a UUIDv7 or an id without a timestamp, since the two are looked up differently."""
        if self.random.random() < 0.5:
            return f"request-{self.random.getrandbits(64):016x}"
        value = int(time.time() * 1000) << 80 | 7 << 76 | self.random.getrandbits(12) << 64
        return str(uuid.UUID(int=value | 2 << 62 | self.random.getrandbits(62)))

    def build_commit(self, operations: list[Json], preconditions: list[Json] | None = None) -> Json:
        """Adds a receipt row, which no later commit changes, so that the final state shows each commit."""
        request_id = self.create_request_id()
        receipt = {"op": "upsert", "id": f"receipt:{request_id}", "fields": {"kind": "receipt"}}
        return {"request_id": request_id, "preconditions": preconditions or [], "operations": [*operations, receipt]}

    def read_pages(self, tenant: str, query: Json, options: Json, page_interval: float) -> bool:
        """Follows a cursor to its end, and returns whether every page was answered with 200."""
        label = f"pages-{self.random.getrandbits(64):x}"
        for _ in range(1000):
            page = self.send_until_answered(tenant, "POST", "/query", options | {"queries": [query]}, label)
            if page.status != 200 or not (cursor := page.reply["results"][0].get("next_cursor")):
                break
            query = query | {"cursor": cursor}
            self.state.stop_flag.wait(page_interval)
        return page.status == 200
