"""Open bugs of `LanternVectorStore`. Each test asserts the promised behavior."""

import urllib.request

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

from commit_proxy import start_commit_proxy
from lantern_client import Client, UnknownOutcomeError
from lantern_client.langchain import LanternVectorStore


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a shorter retry does not reuse the recorded ids")
def test_documents_are_stored_once_if_the_retry_is_shorter_than_the_failed_batch(cluster, tenant):
    texts = [f"text {index}" for index in range(10)]

    def commit_without_reply(body):
        if b'"text 0"' not in body:
            return False
        urllib.request.urlopen(f"{cluster.urls[0]}/v1/tenants/{tenant.name}/commit", body).close()
        return True

    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=60) as client:
        store = LanternVectorStore(client.get_tenant(tenant.name), DeterministicFakeEmbedding(size=2))
        proxy.is_delayed = commit_without_reply
        for text_count in (5, 10):
            try:
                store.add_texts(texts[:text_count])
            except UnknownOutcomeError:
                continue
            raise AssertionError(f"add_texts of {text_count} texts did not raise UnknownOutcomeError")
        proxy.is_delayed = lambda body: False
        store.add_texts(texts[:5])
        store.add_texts(texts[5:])
    row_count = tenant.query({"type": "count"}, linearizable=True)["results"][0]["count"]
    assert row_count >= len(texts)
    if row_count > len(texts):
        pytest.fail(f"row_count is {row_count}, expected {len(texts)}")
