"""Keeps the commits of a load in one generation of the tenant, and those of a failed load from arriving late.

Each commit carries the load's ticket. The owner refuses an outdated ticket, and returns a renewed one with a
`confirmation_token`. A small request with both then replaces a second upload. The whole commit is sent again if the
owner no longer holds it, and after an abort, whose replay lets the error name the invalid row.
"""

import itertools
import threading
from typing import TYPE_CHECKING, Any, NamedTuple

from ._calls import BaseTenant
from ._sessions import MAX_PENDING_REQUEST_COUNT, VectorFields
from ._transaction import Transaction
from .errors import LanternError

if TYPE_CHECKING:
    from ._asynchronous import AsyncTenant
    from ._blocking import Tenant

# The errors of `resolve` after which the request id can no longer commit.
FINAL_ERROR_CODES = ("tenant_not_found", "request_expired")
# A commit takes two calls if its ticket is outdated, and more only after a timeout or a takeover.
MAX_CALL_COUNT = 32
# The errors of a confirmation whose commit is not held. The second is that of an owner which runs release 0.3.0.
UNKNOWN_TOKEN_ERROR_CODES = ("precondition_failed", "invalid_request")


class UnresolvedCommit(NamedTuple):
    """A commit of a failed load. Other URLs may belong to its database or to another, so each resolves it once."""

    tenant_name: str
    urls: frozenset[str]
    resolved_urls: set[str]


# By request id. All clients of the process share this, since a load is often repeated through a new one.
_unresolved_commits: dict[str, UnresolvedCommit] = {}
_lock = threading.Lock()


class LoadCommits:
    """The commits of one load. `lookup` is the reply to `GET …/incarnation`."""

    def __init__(self, tenant: BaseTenant, lookup: dict[str, Any]) -> None:
        names = frozenset(lookup.get("vector_fields", ()))
        self.generation = VectorFields(names, lookup.get("vector_fields_generation"), lookup["incarnation"])
        tenant._session.incarnation = self.generation.incarnation
        self._tenant, self._urls = tenant, frozenset(tenant._client._router.urls)
        self._request_ids: list[str] = []
        self._load_ticket: str | None = lookup.get("load_ticket")

    def bind_transaction(self, transaction: Transaction) -> Transaction:
        """Makes the commit of `transaction` fail if a deletion, a restore or a field drop follows the lookup."""
        transaction._generation = self.generation
        transaction._load_ticket, transaction._confirmation_token = self._load_ticket, None
        self._request_ids.append(transaction.request_id)
        return transaction

    def prepare_next_call(self, transaction: Transaction, error: LanternError) -> bool:
        """Returns whether `transaction` must be confirmed or uploaded again after `error`, and prepares it for that."""
        needs_upload = error.code in UNKNOWN_TOKEN_ERROR_CODES or error.outcome == "aborted"
        if not ("load_ticket" in error.details or (transaction._confirmation_token and needs_upload)):
            return False
        transaction._load_ticket = self._load_ticket = error.details.get("load_ticket", self._load_ticket)
        transaction._confirmation_token = error.details.get("confirmation_token")
        return True

    def record_unknown_outcomes(self) -> None:
        """Leaves the commits without an outcome for the next load to resolve."""
        with _lock:
            for request_id in filter(self._tenant._session.pending_requests.__contains__, self._request_ids):
                _unresolved_commits[request_id] = UnresolvedCommit(self._tenant.name, self._urls, set())
            while len(_unresolved_commits) > MAX_PENDING_REQUEST_COUNT:
                del _unresolved_commits[next(iter(_unresolved_commits))]
            self._request_ids.clear()

    def list_unresolved_ids(self) -> list[str]:
        with _lock:
            return [
                request_id
                for request_id, commit in _unresolved_commits.items()
                if commit.tenant_name == self._tenant.name and commit.resolved_urls.isdisjoint(self._urls)
            ]

    def record_resolution(self, request_id: str) -> None:
        with _lock:
            if commit := _unresolved_commits.get(request_id):
                commit.resolved_urls.update(self._urls)
                if commit.urls & self._urls:
                    del _unresolved_commits[request_id]


def is_generation_error(error: Exception) -> bool:
    """Returns whether `error` reports a change of the tenant that may have removed the data of earlier commits."""
    return isinstance(error, LanternError) and error.code in ("tenant_not_found", "schema_conflict")


def commit_batch(tenant: "Tenant", commits: LoadCommits, transaction: Transaction) -> None:
    for call_count in itertools.count(1):
        try:
            tenant.commit(transaction)
            return
        except LanternError as error:
            if call_count >= MAX_CALL_COUNT or not commits.prepare_next_call(transaction, error):
                raise


async def commit_batch_async(tenant: "AsyncTenant", commits: LoadCommits, transaction: Transaction) -> None:
    for call_count in itertools.count(1):
        try:
            await tenant.commit(transaction)
            return
        except LanternError as error:
            if call_count >= MAX_CALL_COUNT or not commits.prepare_next_call(transaction, error):
                raise


def resolve_failed_loads(tenant: "Tenant", commits: LoadCommits) -> None:
    for request_id in commits.list_unresolved_ids():
        try:
            tenant.resolve(request_id)
        except LanternError as error:
            if error.code not in FINAL_ERROR_CODES:
                raise
        commits.record_resolution(request_id)


async def resolve_failed_loads_async(tenant: "AsyncTenant", commits: LoadCommits) -> None:
    for request_id in commits.list_unresolved_ids():
        try:
            await tenant.resolve(request_id)
        except LanternError as error:
            if error.code not in FINAL_ERROR_CODES:
                raise
        commits.record_resolution(request_id)
