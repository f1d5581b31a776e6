"""The asyncio client."""

import asyncio
from collections.abc import AsyncIterator
from typing import Self, TypeVar, Unpack

from ._batches import AsyncBatcher
from ._calls import AsyncInterface, BaseClient, BaseTenant, get_page
from ._loading import LoadOptions, LoadProgress, run_async_load
from ._routing import AttemptError, Call, RetryState, TransportError
from ._tables import Records
from .errors import LanternError
from .types import AggregateQuery, EdgesQuery, QueryOptions, QueryResult, ScanQuery

T = TypeVar("T")


class AsyncTenant(BaseTenant, AsyncInterface):
    """The handle of one tenant. It has the methods of `Tenant`, and they return coroutines."""

    async def query_pages(
        self, query: ScanQuery | EdgesQuery | AggregateQuery, **options: Unpack[QueryOptions]
    ) -> AsyncIterator[QueryResult]:
        """Yields the pages of `query`, all at the position of the first."""
        query = query.copy()
        while True:
            page = get_page(await self.query(query, **options))
            cursor = page.get("next_cursor")
            yield page
            if not cursor:
                return
            query["cursor"] = cursor

    async def load(self, rows: Records, **options: Unpack[LoadOptions]) -> LoadProgress:
        """Upserts any number of mappings, or a pandas or Arrow table, in parallel commits. Raises `LoadError`."""
        return await run_async_load(self, rows, options)


class AsyncClient(BaseClient, AsyncInterface):
    """An asyncio client for one cluster. Event loops can share it. A cancelled commit has an unknown outcome."""

    def get_tenant(self, name: str) -> AsyncTenant:
        """Returns the handle of a tenant, without a request."""
        return AsyncTenant(self, name)

    async def close(self) -> None:
        """Closes the connections."""
        await self._pool.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    def _create_transport(self) -> None:
        # Importing aiohttp is slow, and users of the blocking client do not need it.
        from ._async_connections import AsyncConnectionPool

        self._pool = AsyncConnectionPool(self._tls_context)
        self._batcher = AsyncBatcher(self._pool.send_request)

    async def _send(self, call: Call[T]) -> T:
        try:
            return await self._send_attempts(call)
        except LanternError as error:
            return await self._send_attempts(call.follow_error(error))

    async def _send_attempts(self, call: Call[T]) -> T:
        state = RetryState(self._router, call, self.timeout)
        while True:
            while lookup := state.create_lookup():
                try:
                    state.set_generation(await self._send(lookup))
                except LanternError as error:
                    state.handle_lookup_error(error)
            url, headers = state.prepare_attempt(self._headers)
            try:
                arguments = url, call, headers, state.deadline
                reply = await self._batcher.send_commit(*arguments) if self._batcher.can_combine(url, call) else None
                return state.decode_reply(reply or await self._pool.send_request(*arguments))
            except (AttemptError, TransportError) as failure:
                for delay in state.iterate_retry_delays(failure):
                    await asyncio.sleep(delay)
