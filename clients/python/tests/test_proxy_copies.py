"""Requests that a proxy repeats or delays."""

import contextlib

import pytest

from commit_proxy import start_commit_proxy
from lantern_client import LanternError, Transaction

TOKEN_ERROR = b'{"error": {"code": "unauthenticated", "message": "", "outcome": "refused", "retryable": false}}'
INTERNAL_ERROR = b'{"error": {"code": "internal", "message": "", "outcome": "unknown", "retryable": false}}'


@pytest.mark.parametrize("call_name", ["delete", "commit"])
def test_applied_call_is_not_refused_if_the_token_expires_before_its_copy(create_client, cluster, tenant, call_name):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy:
        proxied_tenant, forward_request = create_client(proxy.url).get_tenant(tenant.name), proxy.forward_request

        def replace_reply(method, *request):
            reply = forward_request(method, *request)
            return reply if method == "GET" else (401, TOKEN_ERROR)

        proxy.forward_request = replace_reply
        with pytest.raises(LanternError, match="unauthenticated") as failure:
            proxied_tenant.delete() if call_name == "delete" else proxied_tenant.commit(Transaction().upsert("a", {}))
    if failure.value.outcome != "unknown":
        pytest.fail(f"the outcome is {failure.value.outcome}")


def test_late_copy_does_not_read_a_recreated_source(create_client, cluster, tenant):
    tenant.put_schema()
    target = create_client(cluster.urls).get_tenant(f"{tenant.name}-copy")
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request = proxy.forward_request

        def delay_copy(*request):
            if request[0] == "GET":
                return forward_request(*request)
            proxy.delayed_requests.append(request)
            return 500, INTERNAL_ERROR

        proxy.forward_request = delay_copy
        with contextlib.suppress(LanternError):
            create_client(proxy.url).get_tenant(tenant.name).copy(target.name)
        tenant.delete()
        tenant.put_schema()
        tenant.commit(Transaction().upsert("of the second tenant", {}))
        proxy.forward_request = forward_request
        proxy.deliver_commits()
    if target.put_schema()["row_count"]:
        pytest.fail("the target has the row of the source's second incarnation")


def test_commit_is_not_refused_while_the_quota_may_admit_a_delayed_copy(create_client, cluster, tenant):
    tenant.put_schema()
    tenant.put_settings({"quotas": {"logical_bytes": 10}})
    with start_commit_proxy(cluster.urls[0]) as proxy:
        proxied_tenant, forward_request = create_client(proxy.url).get_tenant(tenant.name), proxy.forward_request

        def keep_copy(*request):
            proxy.delayed_requests.append(request)
            return forward_request(*request)

        proxy.forward_request = keep_copy
        with pytest.raises(LanternError, match="logical_bytes") as failure:
            proxied_tenant.commit(Transaction().upsert("a", {"body": "x" * 100}))
        tenant.put_settings({"quotas": {"logical_bytes": None}})
        proxy.forward_request = forward_request
        proxy.deliver_commits()
    assert (failure.value.outcome, tenant.describe()["row_count"]) == ("unknown", 1)
