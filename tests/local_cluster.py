"""A pytest plugin with fixtures that run `lantern dev` on free loopback ports."""

import contextlib
import json
import os
import signal
import subprocess
import urllib.request
import uuid
from pathlib import Path

import pytest

from lantern_client import Client

REPOSITORY = Path(__file__).resolve().parents[1]
EXECUTABLE = os.environ.get("LANTERN_EXECUTABLE", str(REPOSITORY / "target/debug/lantern"))
# Long enough that only a defect, never a slow machine, fails a test.
TIMEOUT_SECONDS = 120


def run_lantern(*arguments):
    return subprocess.check_output([EXECUTABLE, *map(str, arguments)], text=True).strip()


class LocalCluster:
    def __init__(self, directory):
        description = json.loads((directory / "cluster.json").read_text())
        self.bucket = description["bucket"]
        self.bucket_url = self.bucket["url"]
        self.pids = {node["url"]: node["pid"] for node in description["nodes"]}
        self.urls = list(self.pids)
        self.paused_pids = []

    def kill_node(self, url):
        os.kill(self.pids[url], signal.SIGKILL)

    def pause_node(self, url):
        self.paused_pids.append(self.pids[url])
        os.kill(self.pids[url], signal.SIGSTOP)

    def read_object(self, key):
        """Returns the text of the database's object `key`."""
        url = f"{self.bucket_url}/{self.bucket['uri'].removeprefix('s3://').rstrip('/')}/{key}"
        credentials = f"{self.bucket['access_key_id']}:{self.bucket['secret_access_key']}"
        command = ["curl", "--fail", "--silent", "--show-error", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--user", credentials, "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", url]
        return subprocess.check_output(command, text=True)

    def set_bucket_profile(self, **settings):
        request = urllib.request.Request(
            f"{self.bucket_url}/_admin/profile", json.dumps(settings).encode(), method="PUT"
        )
        urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS).close()


@contextlib.contextmanager
def start_cluster(directory, node_count=3, serve_flags=(), profile="none", dev_flags=()):
    command = [EXECUTABLE, "dev", "--port=0", f"--nodes={node_count}", f"--profile={profile}"]
    command += [f"--data-dir={directory}", *dev_flags, "--", *map(str, serve_flags)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process, contextlib.ExitStack() as cleanup:
        cleanup.callback(process.wait)
        cleanup.callback(process.terminate)
        assert process.stdout.readline(), "lantern dev exited before the cluster was ready"
        cluster = LocalCluster(directory)
        try:
            yield cluster
        finally:
            for pid in cluster.paused_pids:
                os.kill(pid, signal.SIGKILL)


def create_credentials(directory):
    """Returns the path of a new key file, and a token that may do everything."""
    key_path = directory / "keys.json"
    run_lantern("token", "add-key", "--auth-keys", key_path)
    return key_path, run_lantern(
        "token", "create", "--auth-keys", key_path, "--all-tenants", "--scopes=read,write,admin"
    )


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A cluster for tests that inject no fault."""
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def private_cluster(tmp_path):
    with start_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def tenant(cluster):
    """The handle of a tenant that does not exist yet."""
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        yield client.get_tenant(uuid.uuid4().hex)
