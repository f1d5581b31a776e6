"""A followed URL is used only while a responsive node of the same database has it."""

import urllib.error
import urllib.request

import pytest

from commit_proxy import start_commit_proxy
from lantern_client import Client, Transaction
from local_cluster import TIMEOUT_SECONDS, create_credentials, start_cluster


def read_database_id(url):
    with urllib.request.urlopen(f"{url}/v1/tenants", timeout=TIMEOUT_SECONDS) as response:
        return response.headers["Lantern-Database"]


@pytest.mark.parametrize("has_tenant", [True, False])
def test_commit_avoids_another_database_at_the_address_of_the_owner(
    create_client, cluster, tenant, tmp_path, has_tenant
):
    tenant.put_schema()
    with (
        start_cluster(tmp_path, 1) as other_cluster,
        Client(other_cluster.urls, timeout=TIMEOUT_SECONDS) as other_client,
        start_commit_proxy(cluster.urls[0]) as proxy,
    ):
        if has_tenant:
            other_client.get_tenant(tenant.name).put_schema()
        proxy.reply_headers["Lantern-Owner"] = other_cluster.urls[0]
        proxy.reply_headers["Lantern-Database"] = read_database_id(cluster.urls[0])
        following_tenant = create_client(proxy.url, follow_owner=True).get_tenant(tenant.name)
        for row_id in "abc":
            following_tenant.commit(Transaction().upsert(row_id, {}))
        assert tenant.describe()["row_count"] == 3
        assert not has_tenant or other_client.get_tenant(tenant.name).describe()["row_count"] == 0


def test_request_for_another_database_is_retryable_without_a_valid_token(cluster, tmp_path):
    key_path, _ = create_credentials(tmp_path)
    with start_cluster(tmp_path / "cluster", 1, [f"--auth-keys={key_path}"]) as other_cluster:
        headers = {"Lantern-Database": str(read_database_id(cluster.urls[0]))}
        request = urllib.request.Request(f"{other_cluster.urls[0]}/v1/tenants", headers=headers)
        with pytest.raises(urllib.error.HTTPError, match="503") as failure:
            urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS)
        failure.value.close()
