"""The blocking client."""

import time
from collections.abc import Iterator
from typing import Self, TypeVar, Unpack

from ._batches import BlockingBatcher
from ._calls import BaseClient, BaseTenant, BlockingInterface, get_page
from ._connections import ConnectionPool
from ._loading import LoadOptions, LoadProgress, run_blocking_load
from ._routing import AttemptError, Call, RetryState, TransportError
from ._tables import Records
from .errors import LanternError
from .types import AggregateQuery, EdgesQuery, QueryOptions, QueryResult, ScanQuery

T = TypeVar("T")


class Tenant(BaseTenant, BlockingInterface):
    """The handle of one tenant. All handles of a client for one name share a position."""

    def query_pages(
        self, query: ScanQuery | EdgesQuery | AggregateQuery, **options: Unpack[QueryOptions]
    ) -> Iterator[QueryResult]:
        """Yields the pages of `query`, all at the position of the first."""
        query = query.copy()
        while True:
            page = get_page(self.query(query, **options))
            cursor = page.get("next_cursor")
            yield page
            if not cursor:
                return
            query["cursor"] = cursor

    def load(self, rows: Records, **options: Unpack[LoadOptions]) -> LoadProgress:
        """Upserts any number of mappings, or a pandas or Arrow table, in parallel commits. Raises `LoadError`."""
        return run_blocking_load(self, rows, options)


class Client(BaseClient, BlockingInterface):
    """A blocking client for one cluster. Threads can share it."""

    def get_tenant(self, name: str) -> Tenant:
        """Returns the handle of a tenant, without a request."""
        return Tenant(self, name)

    def close(self) -> None:
        """Closes the idle connections."""
        self._pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _create_transport(self) -> None:
        self._pool = ConnectionPool(self._tls_context)
        self._batcher = BlockingBatcher(self._pool.send_request)

    def _send(self, call: Call[T]) -> T:
        try:
            return self._send_attempts(call)
        except LanternError as error:
            return self._send_attempts(call.follow_error(error))

    def _send_attempts(self, call: Call[T]) -> T:
        state = RetryState(self._router, call, self.timeout)
        while True:
            while lookup := state.create_lookup():
                try:
                    state.set_generation(self._send(lookup))
                except LanternError as error:
                    state.handle_lookup_error(error)
            url, headers = state.prepare_attempt(self._headers)
            try:
                arguments = url, call, headers, state.deadline
                reply = self._batcher.send_commit(*arguments) if self._batcher.can_combine(url, call) else None
                return state.decode_reply(reply or self._pool.send_request(*arguments))
            except (AttemptError, TransportError) as failure:
                for delay in state.iterate_retry_delays(failure):
                    time.sleep(delay)
