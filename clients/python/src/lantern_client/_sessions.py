"""What a client has learned about tenants and about the nodes' clocks."""

import math
import threading
import time
from collections import OrderedDict
from typing import NamedTuple

from ._retry_budget import RetryBudgets

MAX_PENDING_REQUEST_COUNT = 100_000
MAX_CLOCK_SAMPLE_COUNT = 32
MAX_PINNED_POSITION_COUNT = 1024
MAX_PIN_COUNT_PER_POSITION = 1024


class PendingRequests(OrderedDict[str, int]):
    """The request ids that are in flight or have an unknown outcome, each with the incarnation that it was sent to."""

    def add_request(self, request_id: str, incarnation: int) -> None:
        self[request_id] = incarnation
        if len(self) > MAX_PENDING_REQUEST_COUNT:
            self.popitem(last=False)


class VectorFields(NamedTuple):
    """The fields that take base64, and the drop generation and the incarnation in which they do."""

    names: frozenset[str] = frozenset()
    generation: int | None = None
    incarnation: int | None = None


class FollowedOwner(NamedTuple):
    """The `Lantern-Owner` and the `Lantern-Database` of a reply."""

    url: str
    database_id: str


class TenantSession:
    """What a client has learned about one tenant."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.position = 0
        self.followed_owner: FollowedOwner | None = None
        # The `Lantern-Owner` of the last success or `overloaded`, unless an attempt has failed otherwise since.
        self.owner_url: str | None = None
        self.owner_id: str | None = None
        self.incarnation: int | None = None
        self.vector_fields = VectorFields()
        self.pending_requests = PendingRequests()
        self.retry_budgets = RetryBudgets()
        # By request id, the names of the targets of this tenant's copies.
        self.copy_targets: OrderedDict[str, str] = OrderedDict()
        # By position, the ids of `pin_snapshot` that have not been unpinned, also expired ones. An empty list stays.
        self.snapshot_pin_ids: dict[int, list[str]] = {}
        self._lock = threading.Lock()

    def observe_position(self, position: int) -> None:
        with self._lock:
            self.position = max(self.position, position)

    def forget_incarnation(self) -> None:
        self.incarnation = None

    def add_copy_target(self, request_id: str, target: str) -> None:
        self.copy_targets[request_id] = target
        if len(self.copy_targets) > MAX_PENDING_REQUEST_COUNT:
            self.copy_targets.popitem(last=False)

    def add_snapshot_pin(self, position: int, pin_id: str) -> None:
        with self._lock:
            pin_ids = self.snapshot_pin_ids.setdefault(position, [])
            if len(pin_ids) < MAX_PIN_COUNT_PER_POSITION:
                pin_ids.append(pin_id)
            if len(self.snapshot_pin_ids) > MAX_PINNED_POSITION_COUNT:
                _, evicted_position = min((bool(ids), other) for other, ids in self.snapshot_pin_ids.items())
                del self.snapshot_pin_ids[evicted_position]

    def remove_snapshot_pin(self, pin_id: str) -> None:
        with self._lock:
            for pins in self.snapshot_pin_ids.values():
                pins[:] = [other_id for other_id in pins if other_id != pin_id]

    def find_snapshot_pin(self, position: int) -> str | None:
        """Returns the id of the only pin at `position`, or `None` if it has been unpinned."""
        with self._lock:
            if (pin_ids := self.snapshot_pin_ids.get(position)) is None:
                raise ValueError(f"this client has not pinned position {position}; pass the pin's id to delete_pin")
            if len(pin_ids) > 1:
                raise ValueError(f"this client has several pins at position {position}; pass the pin's id")
            return pin_ids[0] if pin_ids else None


class ClockSamples:
    """Readings of the nodes' clocks. A query echoes them, so that an owner notices if its own clock has stopped."""

    def __init__(self) -> None:
        # By node id: the `Lantern-Clock` of a reply, and when its request was sent. Writers replace the whole dict.
        self._samples: dict[str, tuple[str, float]] = {}

    def record_header(self, header: str, send_time: float) -> str:
        """Stores the sample in a reply's `header`, if it has one. Returns the node id."""
        node_id, has_sample, _ = header.partition(".")
        if has_sample:
            others = [entry for entry in self._samples.items() if entry[0] != node_id]
            self._samples = dict([*others, (node_id, (header, send_time))][-MAX_CLOCK_SAMPLE_COUNT:])
        return node_id

    def format_header(self, owner_id: str | None) -> str:
        """Returns the echo of the owner's sample, or of all samples if the owner is not known."""
        samples, now = self._samples, time.monotonic()
        selection = [samples[owner_id]] if owner_id is not None and owner_id in samples else samples.values()
        return ",".join(f"{sample}.{math.ceil(1000 * (now - send_time))}" for sample, send_time in selection) or "none"
