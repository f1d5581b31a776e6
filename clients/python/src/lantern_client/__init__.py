"""The Python client of Lantern.

A client fails over between node URLs and retries with the same request id until its timeout. It remembers the highest
position that it has seen for each tenant and sends it as `min_position`, so reads never go back in time.
"""

from ._asynchronous import AsyncClient, AsyncTenant
from ._blocking import Client, Tenant
from ._encoding import decode_vector, encode_vector
from ._loading import LoadError, LoadProgress
from ._transaction import Transaction, generate_request_id
from .errors import AbortedError, LanternError, RefusedError, UnknownOutcomeError

__all__ = [
    "AbortedError",
    "AsyncClient",
    "AsyncTenant",
    "Client",
    "LanternError",
    "LoadError",
    "LoadProgress",
    "RefusedError",
    "Tenant",
    "Transaction",
    "UnknownOutcomeError",
    "decode_vector",
    "encode_vector",
    "generate_request_id",
]
