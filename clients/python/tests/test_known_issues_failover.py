"""Faults from which a client does not fail over in time."""

import subprocess
import sys
import threading
import time

import pytest

from commit_proxy import start_commit_proxy
from lantern_client import Client, Transaction, UnknownOutcomeError
from local_cluster import TIMEOUT_SECONDS


class BlockedCallError(Exception):
    """A call timed out while the proxy blocked its first attempt."""


@pytest.mark.xfail(strict=True, raises=BlockedCallError, reason="the probe takes another path than the request")
@pytest.mark.parametrize("route", ["commit", "checkpoint"])
def test_call_leaves_a_paused_node_behind_a_load_balancer_within_seconds(cluster, tenant, route):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        proxied_tenant, forward_request = client.get_tenant(tenant.name), proxy.forward_request
        proxied_tenant.put_schema()
        call_ended = threading.Event()

        def block_first_attempt(method, path, *request):
            if path.endswith(route):
                proxy.forward_request = forward_request
                call_ended.wait(TIMEOUT_SECONDS)
            return forward_request(method, path, *request)

        proxy.forward_request = block_first_attempt
        client.timeout = client.maintenance_timeout = 6
        try:
            proxied_tenant.commit(Transaction().delete("a")) if route == "commit" else proxied_tenant.checkpoint()
        except UnknownOutcomeError as error:
            assert proxy.forward_request is forward_request, "no attempt reached the proxy"
            raise BlockedCallError from error
        finally:
            call_ended.set()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a process knows only its own uploads")
def test_upload_behind_that_of_another_process_is_not_cancelled(cluster, tenant, monkeypatch):
    tenant.put_schema()
    upload_started, attempt_bodies = threading.Event(), []

    def delay_upload(body):
        """Models a link on which the large upload delays the small one."""
        upload_started.set() if len(body) > 500_000 else attempt_bodies.append(body)
        time.sleep(5)
        return False

    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        proxy.is_delayed = delay_upload
        other_tenant = f"lantern_client.Client({proxy.url!r}, timeout={TIMEOUT_SECONDS}).get_tenant({tenant.name!r})"
        program = f"import lantern_client; {other_tenant}.load([dict(id='a', text='x' * 500_000)])"
        with subprocess.Popen([sys.executable, "-c", program]):
            assert upload_started.wait(TIMEOUT_SECONDS)
            monkeypatch.setattr("lantern_client._calls.NODE_TIMEOUT_SECONDS", 0)
            client.get_tenant(tenant.name).commit(Transaction().delete("b"))
    if len(attempt_bodies) > 1:
        pytest.fail(f"the commit took {len(attempt_bodies)} attempts")
