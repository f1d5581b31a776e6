"""The generated ids of documents whose commit has an unknown outcome.

Such a document may be saved, so a new id would duplicate it when the caller adds it again. The process therefore
remembers the id under a digest of the document, together with the commit's request id. A later call reuses the id if
`resolve` shows that the commit took effect in its tenant, whichever store object, client or URL it uses.
"""

import hashlib
import threading
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

from ._encoding import encode_json

MAX_DOCUMENT_COUNT = 128_000


class UnconfirmedId(NamedTuple):
    row_id: str
    request_id: str


class UnconfirmedIds:
    """A `document` is any JSON value that identifies a document's content and where it is stored."""

    def __init__(self) -> None:
        # The row ids by digest, and then by request id.
        self._row_ids: OrderedDict[bytes, dict[str, list[str]]] = OrderedDict()
        self._lock = threading.Lock()

    def add_id(self, document: object, id: UnconfirmedId) -> None:
        digest = _hash_document(document)
        with self._lock:
            self._row_ids.setdefault(digest, {}).setdefault(id.request_id, []).append(id.row_id)
            if len(self._row_ids) > MAX_DOCUMENT_COUNT:
                self._row_ids.popitem(last=False)

    def take_id(self, document: object, may_have_committed: Callable[[str], bool]) -> UnconfirmedId | None:
        """Removes and returns an id of `document` whose request id satisfies `may_have_committed`, if there is one."""
        if not self._row_ids:
            return None
        digest = _hash_document(document)
        with self._lock:
            request_ids = list(self._row_ids.get(digest, ()))
        for request_id in filter(may_have_committed, request_ids):
            with self._lock:
                ids_by_request = self._row_ids.get(digest, {})
                if row_ids := ids_by_request.get(request_id):
                    if len(row_ids) == 1:
                        del ids_by_request[request_id]
                    if not ids_by_request:
                        del self._row_ids[digest]
                    return UnconfirmedId(row_ids.pop(), request_id)
        return None


# All stores of the process share this, since a failed call is often repeated through a new one.
UNCONFIRMED_IDS = UnconfirmedIds()


def _hash_document(document: object) -> bytes:
    return hashlib.sha256(encode_json(document)).digest()
