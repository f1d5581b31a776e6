"""JSON and vector encoding."""

import base64
import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import orjson
from numpy.typing import ArrayLike, NDArray


def encode_vector(vector: ArrayLike) -> str:
    """Returns `vector` as base64 of little-endian float32 values."""
    values = np.asarray(vector, dtype="<f4")
    if values.ndim != 1:
        raise ValueError(f"vector must have one dimension, but has shape {values.shape}")
    return base64.b64encode(values.tobytes()).decode("ascii")


def decode_vector(value: str | Sequence[float]) -> NDArray[np.float32]:
    """Returns a vector field of a reply, in either `vector_encoding`, as an array."""
    if isinstance(value, str):
        return np.frombuffer(bytearray(base64.b64decode(value, validate=True)), dtype="<f4")
    return np.asarray(value, dtype=np.float32)


def encode_json(value: object) -> bytes:
    """Encodes `value`. A one-dimensional NumPy array of floats becomes a base64 vector."""
    encoded = orjson.dumps(value, default=_convert_value)
    # orjson writes NaN and infinity as null, so only output that contains null needs the check.
    if b"null" in encoded:
        _reject_non_finite(value)
    return encoded


def _convert_value(value: object) -> Any:
    if isinstance(value, np.ndarray):
        return encode_vector(value) if value.ndim == 1 and value.dtype.kind == "f" else value.tolist()
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError


def _reject_non_finite(value: object) -> None:
    if isinstance(value, float | np.floating) and not math.isfinite(value):
        raise ValueError(f"JSON cannot represent the number {value}")
    if isinstance(value, np.ndarray) and value.dtype.kind == "f" and not np.isfinite(value).all():
        raise ValueError("JSON cannot represent an array that contains NaN or infinity")
    if isinstance(value, Mapping | list | tuple):
        for element in value.values() if isinstance(value, Mapping) else value:
            _reject_non_finite(element)
