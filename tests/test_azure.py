"""A database on Azurite whose tenant names end with dots. The Rust tests have the contract and the faults."""

import contextlib
import subprocess
import sys

import pytest

from lantern_client import Client, Transaction
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, run_lantern, start_cluster
from programs import find_program

# These are in the order of their keys.
TENANTS = ["acme.-", "acme..", "acme.", "acme.0", "acme"]


@pytest.fixture
def azure_url(monkeypatch):
    find_program("azurite-blob")
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "lanterntest")
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", "ZHVtbXk=")
    command = [sys.executable, REPOSITORY / "scripts/serve_azurite.py"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


@contextlib.contextmanager
def start_azure_cluster(directory, azure_url, prefix):
    flags = [f"--store-endpoint={azure_url}", f"--store-bucket=az://lantern/{prefix}"]
    with (
        start_cluster(directory / prefix, dev_flags=flags) as cluster,
        Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client,
    ):
        yield cluster, client


def assert_own_rows(client):
    for name in TENANTS:
        rows = client.get_tenant(name).query({"type": "scan"})["results"][0]["rows"]
        assert {row["id"]: row["fields"]["name"] for row in rows} == {"log": name, "run": name}


def test_tenants_survive_a_takeover_and_a_backup_to_s3(azure_url, cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("LANTERN_BACKUP_AWS_ACCESS_KEY_ID", "backup")
    monkeypatch.setenv("LANTERN_BACKUP_AWS_SECRET_ACCESS_KEY", "lantern-secret")
    monkeypatch.setenv("LANTERN_BACKUP_AWS_ENDPOINT_URL", cluster.bucket_url)
    endpoint_flag, backup_uri = f"--endpoint={azure_url}", "s3://lantern/azure-backup"
    with start_azure_cluster(tmp_path, azure_url, "source.") as (azure_cluster, client):
        for name in TENANTS:
            tenant = client.get_tenant(name)
            tenant.put_schema()
            tenant.commit(Transaction().upsert("run", {"name": name}))
            tenant.checkpoint()
            tenant.commit(Transaction().upsert("log", {"name": name}))
        azure_cluster.kill_node(client.get_tenant("acme.").describe()["owner"])
        assert_own_rows(client)

        assert client.list_tenants()["tenants"] == TENANTS
        for index, name in enumerate(TENANTS):
            assert client.list_tenants(cursor=name)["tenants"] == TENANTS[index + 1 :]
        client.get_tenant("acme.").copy("copy.")
        assert client.get_tenant("copy.").describe()["row_count"] == 2
        run_lantern("backup", "--bucket=az://lantern/source.", endpoint_flag, f"--to={backup_uri}", "--listing-lag=0")

    run_lantern("restore", "--bucket=az://lantern/target", endpoint_flag, f"--from={backup_uri}")
    run_lantern("verify", "--bucket=az://lantern/target", endpoint_flag)
    with start_azure_cluster(tmp_path, azure_url, "target") as (_, client):
        assert_own_rows(client)
