"""JSON and vector encoding."""

import math
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import Any

import numpy as np
import orjson
import pybase64
from numpy.typing import ArrayLike, NDArray


def encode_vector(vector: ArrayLike) -> str:
    """Returns `vector` as base64 of little-endian float32 values."""
    values = np.asarray(vector, dtype="<f4")
    if values.ndim != 1:
        raise ValueError(f"vector must have one dimension, but has shape {values.shape}")
    return pybase64.b64encode_as_string(values.tobytes())


def decode_vector(value: str | Sequence[float]) -> NDArray[np.float32]:
    """Returns a vector field of a reply, in either `vector_encoding`, as an array."""
    if isinstance(value, str):
        return np.frombuffer(pybase64.b64decode_as_bytearray(value, validate=True), dtype="<f4")
    return np.asarray(value, dtype=np.float32)


def encode_json(value: object) -> bytes:
    """Encodes `value`. A one-dimensional array of floats becomes a base64 vector, and a datetime RFC 3339 text."""
    options = orjson.OPT_PASSTHROUGH_DATACLASS | orjson.OPT_NAIVE_UTC
    encoded = orjson.dumps(value, default=_convert_value, option=options)
    _reject_non_finite(value)
    return encoded


def _is_vector(array: NDArray[Any]) -> bool:
    return array.ndim == 1 and array.dtype.kind == "f"


def _format_instant(value: datetime | np.datetime64) -> str:
    """Formats the timestamps that orjson does not, such as those of pandas. One without a time zone is in UTC."""
    if value != value:
        raise ValueError("NaT is not an instant")
    if isinstance(value, datetime):
        return (value.replace(tzinfo=UTC) if value.utcoffset() is None else value).isoformat()
    return f"{value + np.timedelta64(0, 's')}+00:00"


def _convert_value(value: object) -> Any:
    if isinstance(value, np.ndarray) and _is_vector(value):
        # Base64 needs no escaping, and a fragment skips the search for characters that do.
        return orjson.Fragment(f'"{encode_vector(value)}"')
    if isinstance(value, datetime | np.datetime64):
        return _format_instant(value)
    if isinstance(value, np.ndarray) and value.dtype.kind == "M":
        # `tolist` would turn nanosecond timestamps into integers.
        return list(value) if value.ndim else value[()]
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError


def _reject_non_finite(value: object) -> None:
    """Raises an error for NaN and infinity, which orjson writes as null. The server checks vectors."""
    if isinstance(value, np.ndarray):
        if not _is_vector(value):
            _reject_non_finite(value.tolist())
    elif isinstance(value, (dict, list, tuple, Mapping)):
        for element in value if isinstance(value, (list, tuple)) else value.values():
            element_type = type(element)
            if not (element_type is str or element_type is int or (element_type is float and math.isfinite(element))):
                _reject_non_finite(element)
    elif isinstance(value, (float, np.floating)) and not math.isfinite(value):
        raise ValueError(f"JSON cannot represent the number {value}")
