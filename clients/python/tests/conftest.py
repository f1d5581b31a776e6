"""Runs each test with the blocking and with the asyncio client."""

import asyncio
import contextlib
import inspect
import uuid

import pytest

from lantern_client import AsyncClient, AsyncTenant, Client
from local_cluster import TIMEOUT_SECONDS


class BlockingAdapter:
    """Gives an `AsyncClient` or an `AsyncTenant` the blocking interface."""

    def __init__(self, target, runner):
        self._target = target
        self._runner = runner

    def __getattr__(self, name):
        attribute = getattr(self._target, name)
        if not callable(attribute):
            return attribute
        return lambda *args, **kwargs: self._convert_result(attribute(*args, **kwargs))

    def _convert_result(self, result):
        if inspect.iscoroutine(result):
            return self._runner.run(result)
        if inspect.isasyncgen(result):
            return iter(lambda: self._runner.run(read_next_page(result)), None)
        return BlockingAdapter(result, self._runner) if isinstance(result, AsyncTenant) else result


async def read_next_page(pages):
    return await anext(pages, None)


@pytest.fixture(params=["blocking", "asyncio"])
def create_client(request):
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner, contextlib.ExitStack() as cleanup:

        def create_client(urls, timeout=TIMEOUT_SECONDS, **options):
            if request.param == "blocking":
                client = Client(urls, timeout=timeout, **options)
            else:
                client = BlockingAdapter(AsyncClient(urls, timeout=timeout, **options), runner)
            cleanup.callback(client.close)
            return client

        yield create_client


@pytest.fixture
def notes(create_client, cluster):
    """An empty tenant with a vector field and a text field."""
    tenant = create_client(cluster.urls).get_tenant(uuid.uuid4().hex)
    tenant.put_schema({"vectors": {"embedding": {"dimensions": 3, "metric": "cosine"}}, "text": {"body": {}}})
    return tenant
