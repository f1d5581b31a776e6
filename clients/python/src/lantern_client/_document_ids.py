"""The generated ids of documents whose commit has an unknown outcome."""

import hashlib
import threading
from collections import OrderedDict
from collections.abc import Mapping
from typing import Any

from ._encoding import encode_json

MAX_DOCUMENT_COUNT = 128_000


class UnconfirmedIds:
    """Row ids by the content of their document. The row may be saved, so a new id could duplicate it."""

    def __init__(self) -> None:
        self._row_ids: OrderedDict[bytes, list[str]] = OrderedDict()
        self._lock = threading.Lock()

    def add_id(self, fields: Mapping[str, Any], row_id: str) -> None:
        digest = _hash_fields(fields)
        with self._lock:
            self._row_ids.setdefault(digest, []).append(row_id)
            if len(self._row_ids) > MAX_DOCUMENT_COUNT:
                self._row_ids.popitem(last=False)

    def take_id(self, fields: Mapping[str, Any]) -> str | None:
        """Removes and returns the id that was added last for `fields`, if there is one."""
        if not self._row_ids:
            return None
        digest = _hash_fields(fields)
        with self._lock:
            row_ids = self._row_ids.get(digest, [])
            if len(row_ids) == 1:
                del self._row_ids[digest]
            return row_ids.pop() if row_ids else None


def _hash_fields(fields: Mapping[str, Any]) -> bytes:
    return hashlib.sha256(encode_json(fields)).digest()
