"""A builder for commit requests."""

import os
import time
from collections.abc import Collection, Mapping, Sequence
from typing import Any, Self, TypeAlias, Unpack

import orjson
from numpy.typing import NDArray

from ._encoding import (
    create_vector_fragment,
    describe_operation,
    encode_json,
    is_float_vector,
    reject_missing_restrictions,
)
from ._sessions import PendingRequests, VectorFields
from .types import EdgeDeletion, EdgePattern, Fields, Filter

ValueLists: TypeAlias = Mapping[str, Sequence[Any]]


def generate_request_id() -> str:
    """Returns a new UUIDv7, the kind of request id that a tenant can drop after 24 hours."""
    return generate_uuid(time.time_ns() // 1_000_000)


def generate_uuid(time_ms: int) -> str:
    """Returns a new UUIDv7 with the Unix time `time_ms`."""
    uuid_bytes = bytearray(time_ms.to_bytes(6) + os.urandom(10))
    uuid_bytes[6] = 0x70 | uuid_bytes[6] & 0x0F
    uuid_bytes[8] = 0x80 | uuid_bytes[8] & 0x3F
    digits = uuid_bytes.hex()
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def _encode_operation(operation: Mapping[str, object]) -> bytes:
    try:
        return encode_json({key: value for key, value in operation.items() if value is not None})
    except (TypeError, ValueError) as error:
        raise type(error)(f"{error}{describe_operation(operation)}") from None


def _reject_none(parameter_name: str, value: object, advice: str) -> None:
    """The encoding omits `None`, and the node's default for these parameters deletes data."""
    if value is None:
        raise TypeError(f"{parameter_name} is None; pass {advice}")


class Transaction:
    """Preconditions and operations that commit at one position, or not at all.

    Each method encodes its arguments immediately, so later changes to them do not affect the transaction. Committing
    the same transaction again returns its first outcome.
    """

    def __init__(self, request_id: str | None = None) -> None:
        self.request_id = generate_request_id() if request_id is None else request_id
        self._preconditions: list[bytes] = []
        self._operations = bytearray()
        self._operation_count = 0
        self._has_filter = False
        # By field name, each array that is encoded as base64, after its operation's index and key.
        self._arrays: dict[str, list[tuple[int, str, NDArray[Any]]]] = {}
        # By tenant name, where its first commit is recorded, so that other clients find that too.
        self._pending_requests: dict[str, PendingRequests] = {}
        self._generation: VectorFields | None = None
        self._load_ticket: str | None = None
        # The owner holds the content of a transaction with this token, so `encode` omits it.
        self._confirmation_token: str | None = None

    @property
    def byte_count(self) -> int:
        """The encoded size of the operations."""
        return len(self._operations)

    def require_version(self, id: str, version: int | None) -> Self:
        """Requires that the row `id` has `version`, or is absent for `None`."""
        self._preconditions.append(encode_json({"id": id, "version": version}))
        return self

    def require_position(self, position: int) -> Self:
        """Requires that the tenant's data has not changed after `position`."""
        self._preconditions.append(encode_json({"position": position}))
        return self

    def upsert(self, id: str, fields: Fields) -> Self:
        """Replaces the row `id`. Its edges are kept."""
        _reject_none("fields", fields, "{} for an empty row")
        return self._add_operation(op="upsert", id=id, fields=fields)

    def patch(
        self,
        id: str,
        set: Fields | None = None,
        *,
        unset: Sequence[str] = (),
        increment: Mapping[str, float] | None = None,
        add: ValueLists | None = None,
        remove: ValueLists | None = None,
        create: bool = False,
    ) -> Self:
        """Changes top-level fields. Without `create`, a missing row aborts the transaction.

        `increment` adds to numbers. `add` and `remove` treat an array as a set.
        """
        updates = {"increment": increment, "add": add, "remove": remove}
        return self._add_operation(op="patch", id=id, set=set, unset=unset, create=create, **updates)

    def delete(self, id: str, *, edges: EdgeDeletion = "all") -> Self:
        """Deletes the row `id`, if it exists, and its `edges`."""
        _reject_none("edges", edges, '"none" to keep them')
        return self._add_operation(op="delete", id=id, edges=edges)

    def patch_where(
        self,
        filter: Filter,
        set: Fields | None = None,
        *,
        unset: Sequence[str] = (),
        increment: Mapping[str, float] | None = None,
        add: ValueLists | None = None,
        remove: ValueLists | None = None,
        max_rows: int | None = None,
    ) -> Self:
        """Patches each matching row. More than `max_rows` matches abort the transaction."""
        updates = {"increment": increment, "add": add, "remove": remove}
        return self._add_operation(op="patch_where", filter=filter, set=set, unset=unset, max_rows=max_rows, **updates)

    def delete_where(self, filter: Filter, *, edges: EdgeDeletion = "all", max_rows: int | None = None) -> Self:
        """Deletes each matching row. More than `max_rows` matches abort the transaction."""
        _reject_none("edges", edges, '"none" to keep them')
        return self._add_operation(op="delete_where", filter=filter, edges=edges, max_rows=max_rows)

    def upsert_edge(self, source: str, label: str, target: str, fields: Fields | None = None) -> Self:
        """Creates or replaces the edge of this triple."""
        return self._add_operation(op="upsert_edge", source=source, label=label, target=target, fields=fields)

    def delete_edges(self, **pattern: Unpack[EdgePattern]) -> Self:
        """Deletes the matching edges. At least one of `source` and `target` is required."""
        if unknown_names := pattern.keys() - EdgePattern.__optional_keys__:
            raise TypeError(f"delete_edges() got unexpected keyword arguments: {sorted(unknown_names)}")
        reject_missing_restrictions(pattern)
        return self._add_operation(op="delete_edges", **pattern)

    def encode(self) -> bytes:
        """Returns the body of the commit request."""
        if self._confirmation_token:
            confirmation = {"load_ticket": self._load_ticket, "confirmation_token": self._confirmation_token}
            return encode_json({"request_id": self.request_id, **confirmation, "operations": []})
        ticket_member = b'"load_ticket":%b,' % encode_json(self._load_ticket) if self._load_ticket else b""
        header = (encode_json(self.request_id), ticket_member, b",".join(self._preconditions))
        return b"".join((b'{"request_id":%b,%b"preconditions":[%b],"operations":[' % header, self._operations, b"]}"))

    def _encode_for_schema(self, vector_fields: Collection[str]) -> bytes:
        """Like `encode`, but the arrays outside `vector_fields` become lists, also in later calls."""
        if names := [name for name in self._arrays if name not in vector_fields]:
            operations = orjson.loads(b"[%b]" % bytes(self._operations))
            for name in names:
                for index, key, array in self._arrays[name]:
                    operations[index][key][name] = array
            self._operations = bytearray(b",".join(map(_encode_operation, operations)))
            self._arrays = {name: arrays for name, arrays in self._arrays.items() if name not in names}
        return self.encode()

    def _add_operation(self, **operation: object) -> Self:
        key = "fields" if operation["op"] == "upsert" else "set"
        arrays = {}
        if (fields := operation.get(key)) is not None and isinstance(fields, (dict, Mapping)):
            arrays = {name: value.copy() for name, value in fields.items() if is_float_vector(value)}
            operation[key] = {**fields, **{name: create_vector_fragment(array) for name, array in arrays.items()}}
        encoded = _encode_operation(operation)
        for name, array in arrays.items():
            self._arrays.setdefault(name, []).append((self._operation_count, key, array))
        self._operation_count += 1
        self._has_filter |= "filter" in operation
        if self._operations:
            self._operations += b","
        self._operations += encoded
        return self
