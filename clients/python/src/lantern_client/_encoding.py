"""JSON and vector encoding."""

import math
import re
from collections.abc import Mapping, Sequence
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any

import numpy as np
import orjson
import pybase64
from numpy.typing import ArrayLike, NDArray

MAX_JSON_DEPTH = 64
# orjson drops a leading zero of the microseconds of a `time`, and rounds zone offsets.
ENCODING_OPTIONS = orjson.OPT_PASSTHROUGH_DATACLASS | orjson.OPT_PASSTHROUGH_DATETIME
MAX_SEARCHED_BYTES = 1024
# A value of one of these types has no number that JSON cannot represent.
FINITE_TYPES = frozenset({str, int, bool, type(None), orjson.Fragment})
# Without one of these keys, a request matches every row or edge.
RESTRICTING_KEYS = ("filter", "edge_filter", "source", "label", "target")


def encode_vector(vector: ArrayLike) -> str:
    """Returns `vector` as base64 of little-endian float32 values."""
    values = np.asarray(vector, dtype="<f4")
    if values.ndim != 1:
        raise ValueError(f"vector must have one dimension, but has shape {values.shape}")
    return pybase64.b64encode_as_string(values.tobytes())


def is_float_vector(value: object) -> bool:
    return isinstance(value, np.ndarray) and value.ndim == 1 and value.dtype.kind == "f"


def create_vector_fragment(vector: ArrayLike) -> orjson.Fragment:
    """Base64 needs no escaping, and a fragment skips the search for characters that do."""
    return orjson.Fragment(f'"{encode_vector(vector)}"')


def encode_query_vector(query: Mapping[str, Any]) -> Mapping[str, Any]:
    """Returns `query` with an array in `vector.value` as base64."""
    match query:
        case {"vector": {"value": value} as vector} if is_float_vector(value):
            return {**query, "vector": {**vector, "value": create_vector_fragment(value)}}
    return query


def decode_vector(value: str | Sequence[float]) -> NDArray[np.float32]:
    """Returns a vector field of a reply, in either `vector_encoding`, as an array."""
    if isinstance(value, str):
        return np.frombuffer(pybase64.b64decode_as_bytearray(value, validate=True), dtype="<f4")
    return np.asarray(value, dtype=np.float32)


def encode_json(value: object) -> bytes:
    """Encodes `value`. An array becomes a list, and a datetime RFC 3339 text."""
    try:
        return _encode_value(value)
    except (TypeError, ValueError) as error:
        raise _locate_error(value, error) from None


def reject_missing_restrictions(*requests: Mapping[str, Any]) -> None:
    """Raises an error if a restricting key is `None`, which is usually a value that the caller failed to compute."""
    for request in requests:
        for key in RESTRICTING_KEYS:
            if key in request and request[key] is None:
                raise ValueError(f"{key} is None; to match everything, omit it")
        for key in ("queries", "steps"):
            if key in request:
                reject_missing_restrictions(*request[key])


def describe_operation(operation: Mapping[str, Any]) -> str:
    """Returns the suffix of an error message that names the row or the edge of `operation`, if it has one."""
    match operation:
        case {"id": row_id}:
            return f" (row {row_id!r})"
        case {"source": source, "target": target}:
            return f" (edge from {source!r} to {target!r})"
    return ""


def describe_failed_operation(message: str, body: bytes) -> str:
    """Describes the operation of the commit `body` that a node's `message` refers to as `operations[index]`."""
    match = re.match(r"operations\[(\d+)\]", message)
    operations = orjson.loads(body).get("operations", []) if match and body else []
    return describe_operation(operations[int(match[1])]) if match and int(match[1]) < len(operations) else ""


def _encode_value(value: object) -> bytes:
    encoded = orjson.dumps(value, default=_convert_value, option=ENCODING_OPTIONS)
    # Searching a short text is faster than visiting the value. A long one mostly has long strings.
    if len(encoded) > MAX_SEARCHED_BYTES or b"null" in encoded:
        _reject_non_finite(value)
    return encoded


def _locate_error(value: object, error: Exception, path: tuple[str, ...] = ()) -> Exception:
    """Returns the error of the innermost member of `value` that cannot be encoded, with that member's path."""
    members = (
        value.items() if isinstance(value, Mapping) else enumerate(value if isinstance(value, list | tuple) else ())
    )
    for key, member in members if len(path) < MAX_JSON_DEPTH else ():
        try:
            _encode_value(member)
        except (TypeError, ValueError) as member_error:
            return _locate_error(member, member_error, (*path, str(key)))
    # orjson wraps the errors of `_convert_value`.
    cause = str(error.__cause__ if isinstance(error.__cause__, ValueError) else error)
    if isinstance(value, str) and (match := re.search("[\ud800-\udfff]", value)):
        cause = f"the text has the unpaired surrogate U+{ord(match[0]):X} at index {match.start()}"
    message = f"{'.'.join(path)}: {cause}" if path else cause
    return TypeError(message) if isinstance(error, TypeError) else ValueError(message)


def _format_instant(value: datetime | np.datetime64) -> str:
    """A timestamp without a time zone is in UTC. One whose offset has seconds, which RFC 3339 lacks, is converted."""
    if value != value:
        raise ValueError("NaT is not an instant")
    if isinstance(value, datetime):
        if (offset := value.utcoffset()) is None:
            return value.replace(tzinfo=UTC).isoformat()
        return (value.astimezone(UTC) if offset % timedelta(minutes=1) else value).isoformat()
    return f"{value + np.timedelta64(0, 's')}+00:00"


def _convert_decimal(value: Decimal) -> int | float:
    if not value.is_finite():
        raise ValueError(f"JSON cannot represent the number {value}")
    if -(2**63) <= value < 2**64 and value == int(value):
        return int(value)
    number = float(value)
    if value not in (Decimal(repr(number)), Decimal.from_float(number)):
        raise ValueError(f"a 64-bit number would round the Decimal {value}; convert it with str() or float()")
    return number


def _convert_value(value: object) -> Any:
    if isinstance(value, datetime | np.datetime64):
        return _format_instant(value)
    if isinstance(value, date | time):
        return value.isoformat()
    if isinstance(value, np.timedelta64):
        raise ValueError(f"JSON cannot represent the duration {value}; divide it by a unit")
    if isinstance(value, np.void) and value.dtype.names:
        return [value[name] for name in value.dtype.names]
    if isinstance(value, np.ndarray) and value.dtype.kind in "MmV":
        # `tolist` would turn nanoseconds into integers, and NaT into `None`.
        return list(value) if value.ndim else value[()]
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, Decimal):
        return _convert_decimal(value)
    raise TypeError


def _reject_non_finite(value: object) -> None:
    """Raises an error for NaN and infinity, which orjson writes as null."""
    if isinstance(value, (np.ndarray, np.void)):
        _reject_non_finite(value.tolist())
    elif isinstance(value, (dict, list, tuple, Mapping)):
        for element in value if isinstance(value, (list, tuple)) else value.values():
            element_type = type(element)
            if not (element_type in FINITE_TYPES or (element_type is float and math.isfinite(element))):
                _reject_non_finite(element)
    elif isinstance(value, (float, np.floating)) and not math.isfinite(value):
        raise ValueError(f"JSON cannot represent the number {value}")
