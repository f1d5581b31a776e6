"""What a client has learned about tenants and about the nodes' clocks."""

import bisect
import math
import threading
import time
from collections import OrderedDict
from collections.abc import Mapping
from typing import Any, NamedTuple

MAX_PENDING_REQUEST_COUNT = 100_000
MAX_CLOCK_SAMPLE_COUNT = 32
MAX_PINNED_POSITION_COUNT = 1024
# Pins of one position are interchangeable if they have one TTL, or expire within this time of each other.
MAX_PIN_EXPIRY_DIFFERENCE_SECONDS = 60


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


class SnapshotPin(NamedTuple):
    """A pin of `pin_snapshot`, with the TTL of the call that set its expiry."""

    expires_at: int
    id: str
    ttl_seconds: int


class TenantSession:
    """What a client has learned about one tenant."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.position = 0
        self.followed_owner: FollowedOwner | None = None
        # The `Lantern-Owner` of the last successful reply, unless an attempt has failed since.
        self.owner_url: str | None = None
        self.owner_id: str | None = None
        self.incarnation: int | None = None
        self.vector_fields = VectorFields()
        self.pending_requests = PendingRequests()
        # By request id, the names of the targets of this tenant's copies.
        self.copy_targets: OrderedDict[str, str] = OrderedDict()
        # By position, the remaining pins of `pin_snapshot`, sorted. An empty list stays.
        self.snapshot_pin_ids: dict[int, list[SnapshotPin]] = {}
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

    def add_snapshot_pin(self, reply: Mapping[str, Any], ttl_seconds: int) -> None:
        """Adds the pin in `reply`, and removes those of its position that had expired before its creation."""
        with self._lock:
            pins = self.snapshot_pin_ids.setdefault(reply["position"], [])
            pins[:] = [pin for pin in pins if pin.expires_at + ttl_seconds >= reply["expires_at"]]
            bisect.insort(pins, SnapshotPin(reply["expires_at"], reply["id"], ttl_seconds))
            if len(self.snapshot_pin_ids) > MAX_PINNED_POSITION_COUNT:
                _, evicted_position = min((bool(ids), other) for other, ids in self.snapshot_pin_ids.items())
                del self.snapshot_pin_ids[evicted_position]

    def remove_snapshot_pin(self, pin_id: str) -> None:
        with self._lock:
            for pins in self.snapshot_pin_ids.values():
                pins[:] = [pin for pin in pins if pin.id != pin_id]

    def record_pin_renewal(self, reply: Mapping[str, Any], ttl_seconds: int) -> None:
        """Updates `expires_at` of the pin in `reply`, if that is a remaining pin of `pin_snapshot`."""
        with self._lock:
            pins = self.snapshot_pin_ids.get(reply["position"], [])
            renewed_pin = SnapshotPin(reply["expires_at"], reply["id"], ttl_seconds)
            pins[:] = sorted(
                renewed_pin if pin.id == renewed_pin.id and pin.expires_at < renewed_pin.expires_at else pin
                for pin in pins
            )

    def take_snapshot_pin(self, position: int) -> SnapshotPin | None:
        """Returns the pin at `position` that expires first, or `None` if all have been taken.

        It fails if the choice matters, because the pin that remains could outlast its caller's TTL.
        """
        with self._lock:
            if (pin_ids := self.snapshot_pin_ids.get(position)) is None:
                raise ValueError(f"this client has not pinned position {position}; pass the pin's id to delete_pin")
            if any(
                pin.ttl_seconds != pin_ids[0].ttl_seconds
                and pin.expires_at - pin_ids[0].expires_at > MAX_PIN_EXPIRY_DIFFERENCE_SECONDS
                for pin in pin_ids
            ):
                raise ValueError(
                    f"this client's pins at position {position} expire at different times; pass a pin's id"
                )
            return pin_ids.pop(0) if pin_ids else None

    def restore_snapshot_pin(self, position: int, pin: SnapshotPin) -> None:
        with self._lock:
            bisect.insort(self.snapshot_pin_ids.setdefault(position, []), pin)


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
