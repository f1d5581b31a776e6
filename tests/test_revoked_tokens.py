"""Requests that outlast their token."""

import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lantern_client import Client, RefusedError, Transaction
from local_cluster import TIMEOUT_SECONDS, run_lantern, start_cluster


@pytest.fixture
def deployment(tmp_path):
    """Yields a URL, a token, a function that revokes it, and a tenant's handle with another token."""
    key_flag, tokens = f"--auth-keys={tmp_path / 'keys.json'}", {}
    for key_id in ("old", "new"):
        run_lantern("token", "add-key", key_flag, "--key-id", key_id)
        tokens[key_id] = run_lantern("token", "create", key_flag, "--all-tenants", "--scopes=read,write,admin")
    with (
        start_cluster(tmp_path / "cluster", 1, [key_flag]) as cluster,
        Client(cluster.urls, token=tokens["new"], timeout=TIMEOUT_SECONDS) as client,
        Client(cluster.urls, token=tokens["old"], timeout=TIMEOUT_SECONDS) as old_client,
    ):

        def revoke_token():
            time.sleep(1)
            run_lantern("token", "remove-key", key_flag, "--key-id", "old")
            with pytest.raises(RefusedError, match="unauthenticated"):
                for _ in range(10 * TIMEOUT_SECONDS):
                    old_client.list_tenants()
                    time.sleep(0.1)

        client.get_tenant("notes").put_schema()
        yield cluster.urls[0], tokens["old"], revoke_token, client.get_tenant("notes")


def test_long_poll_returns_no_row_that_was_committed_after_the_revocation(deployment):
    url, token, revoke_token, tenant = deployment
    with Client(url, token=token, timeout=TIMEOUT_SECONDS) as client, ThreadPoolExecutor() as executor:
        tenant.put_settings({"retention_seconds": 3600})
        position = tenant.describe()["position"]
        poll = executor.submit(client.get_tenant("notes").get_changes, position, wait_ms=30_000)
        revoke_token()
        tenant.commit(Transaction().upsert("secret", {}))
        with pytest.raises(RefusedError, match="unauthenticated"):
            poll.result()


def test_commit_whose_body_ends_after_the_revocation_is_refused(deployment):
    url, token, revoke_token, tenant = deployment

    def generate_body():
        with ThreadPoolExecutor() as executor:
            revocation = executor.submit(revoke_token)
            while not revocation.done():
                yield b" " * 20_000
                time.sleep(0.1)
            revocation.result()
        yield Transaction().upsert("a", {}).encode()

    with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
        connection.request("POST", "/v1/tenants/notes/commit", generate_body(), {"Authorization": f"Bearer {token}"})
        assert connection.getresponse().status == 401
    assert tenant.describe()["row_count"] == 0
