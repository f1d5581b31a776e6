"""Upgrades from the earlier releases, on real processes.

`LANTERN_BINARY_<COMMIT>` names the program of a release. Its tests are skipped without that variable.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from local_cluster import EXECUTABLE, TIMEOUT_SECONDS

# CI builds only this one.
PREVIOUS_RELEASE = "b9ec3a0b"
# These have write version 5, so their nodes run beside those of this release.
COMPATIBLE_RELEASES = ["fd9235be", PREVIOUS_RELEASE]
OBSOLETE_RELEASES = ["c840d98", "f51facf", "4e462dd", "2b5c4e4"]
RELEASES = OBSOLETE_RELEASES + COMPATIBLE_RELEASES
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "lantern", "AWS_SECRET_ACCESS_KEY": "lantern-secret", "AWS_REGION": "us-east-1"}
BACKUP_URL = "s3://lantern/backup"
TENANTS = [f"tenant-{index}" for index in range(6)]
SCHEMA = {"vectors": {"point": {"dimensions": 2, "metric": "euclidean"}}, "text": {"body": {"language": "english"}}}
QUERIES: list[dict[str, Any]] = [
    {"type": "scan", "select": ["*"], "limit": 100},
    {"type": "search", "text": {"field": "body", "query": "fencing"}, "limit": 100},
    {"type": "search", "vector": {"field": "point", "value": [0, 0]}, "limit": 100},
    {"type": "traverse", "start": {"ids": ["first"]}, "steps": [{"direction": "in"}], "limit": 100},
]


def get_executable(release: str | None) -> str:
    if release is None:
        return EXECUTABLE
    variable = f"LANTERN_BINARY_{release.upper()}"
    return os.environ.get(variable) or pytest.skip(f"{variable} is not set")


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@dataclass
class Server:
    process: subprocess.Popen[bytes]
    address: str
    log_path: Path

    def send_request(self, method: str, path: str, body: object = None) -> tuple[int, bytes]:
        """Returns the status and the body of the response. The status is 0 after a transport error."""
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(f"http://{self.address}{path}", data, headers, method=method)
        try:
            with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError:
            return 0, b""

    def call_route(self, method: str, path: str, body: object = None) -> Any:
        """Repeats the request while its status is 503, and returns the JSON of its success."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (response := self.send_request(method, f"/v1/{path}", body))[0] == 503 and time.monotonic() < deadline:
            time.sleep(0.2)
        assert response[0] in (200, 201), response
        return json.loads(response[1])

    def is_ready(self) -> bool:
        return self.send_request("GET", "/readyz")[0] == 200

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        self.process.send_signal(signal_number)
        self.process.wait(TIMEOUT_SECONDS)

    def read_exit_message(self) -> str:
        assert self.process.poll() == 1
        return self.log_path.read_text()


class Deployment:
    """An in-memory bucket and the nodes that use it."""

    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory, self.cleanup = directory, cleanup
        bucket = self.start_server([EXECUTABLE, "s3sim", "--in-memory", "--profile=none"])
        wait_until(lambda: bucket.send_request("GET", "/_admin/stats")[0] == 200)
        self.bucket_flags = ["--bucket=s3://lantern/database", f"--endpoint=http://{bucket.address}"]

    def start_server(self, command: list[str]) -> Server:
        address, log_path = find_free_address(), self.directory / f"{uuid.uuid4().hex}.log"
        with log_path.open("wb") as log:
            process = subprocess.Popen([*command, f"--listen={address}"], env=ENVIRONMENT, stdout=log, stderr=log)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return Server(process, address, log_path)

    def start_node(self, release: str | None = None) -> Server:
        """Returns when the node is ready or has exited."""
        flags = [f"--cache-dir={self.directory / uuid.uuid4().hex}", "--cache-limit=64MiB", "--memory-limit=1GiB"]
        node = self.start_server([get_executable(release), "serve", *self.bucket_flags, *flags, "--cores=2"])
        wait_until(lambda: node.process.poll() is not None or node.is_ready())
        return node

    def run_command(self, release: str | None, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [get_executable(release), *arguments, self.bucket_flags[1]]
        return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, check=False)

    def back_up_database(self, release: str | None) -> subprocess.CompletedProcess[str]:
        return self.run_command(release, "backup", self.bucket_flags[0], f"--to={BACKUP_URL}", "--listing-lag=0")

    def restore_backup(self, release: str | None, *flags: str) -> subprocess.CompletedProcess[str]:
        return self.run_command(release, "restore", f"--from={BACKUP_URL}", self.bucket_flags[0], *flags)


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    with contextlib.ExitStack() as cleanup:
        yield Deployment(tmp_path, cleanup)


def create_commit(row_id: str) -> dict[str, Any]:
    row = {"op": "upsert", "id": row_id, "fields": {"body": "fenced writers", "point": [len(row_id), 1]}}
    edge = {"op": "upsert_edge", "source": row_id, "label": "cites", "target": "first"}
    return {"request_id": row_id, "operations": [row, edge]}


def commit_rows(node: Server, row_id: str, tenants: list[str] = TENANTS) -> None:
    for tenant in tenants:
        node.call_route("POST", f"tenants/{tenant}/commit", create_commit(row_id))


def create_tenants(node: Server) -> None:
    """Gives each tenant the row `first` in a run, and the row `second` in the log."""
    for tenant in TENANTS:
        node.call_route("PUT", f"tenants/{tenant}", SCHEMA)
        commit_rows(node, "first", [tenant])
        node.call_route("POST", f"tenants/{tenant}/checkpoint", {})
    commit_rows(node, "second")


def query_tenants(node: Server) -> list[Any]:
    """Returns each tenant's position, and the id, version and fields of the rows of each query."""
    replies = [node.call_route("POST", f"tenants/{tenant}/query", {"queries": QUERIES}) for tenant in TENANTS]
    return [
        (reply["position"], [(row["id"], row["version"], row.get("fields")) for row in result["rows"]])
        for reply in replies
        for result in reply["results"]
    ]


def list_row_ids(node: Server, tenant: str) -> set[str]:
    reply = node.call_route("POST", f"tenants/{tenant}/query", {"queries": QUERIES[:1]})
    return {row["id"] for row in reply["results"][0]["rows"]}


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("release", RELEASES)
def test_bucket_of_a_stopped_release_opens_whole(deployment: Deployment, release: str, signal_number: int) -> None:
    old_node = deployment.start_node(release)
    create_tenants(old_node)
    expected = query_tenants(old_node)
    assert all(rows for _, rows in expected)
    old_node.stop_process(signal_number)
    node = deployment.start_node()
    # The request id is known, so this commit takes no position.
    commit_rows(node, "second")
    assert query_tenants(node) == expected
    assert node.call_route("GET", "cluster")["write_version"] == 5

    for obsolete_release in OBSOLETE_RELEASES if release in OBSOLETE_RELEASES else []:
        assert deployment.start_node(obsolete_release).read_exit_message()
    assert query_tenants(node) == expected


@pytest.mark.parametrize("release", RELEASES)
def test_earlier_release_does_not_start_at_write_version_6(deployment: Deployment, release: str) -> None:
    node = deployment.start_node()
    create_tenants(node)
    expected = query_tenants(node)
    node.stop_process(signal.SIGKILL)
    assert deployment.start_node(release).read_exit_message()
    assert query_tenants(deployment.start_node()) == expected


@pytest.mark.parametrize("release", [*OBSOLETE_RELEASES, "fd9235be"])
def test_node_evicts_no_running_cluster_below_write_version_5(deployment: Deployment, release: str) -> None:
    if release == "fd9235be":
        # Its write version then stays 4 for ten minutes.
        deployment.start_node("2b5c4e4").stop_process()
    old_nodes = [deployment.start_node(release) for _ in range(2)]
    create_tenants(old_nodes[0])

    def list_epochs() -> list[int]:
        return [old_nodes[1].call_route("GET", f"tenants/{tenant}")["epoch"] for tenant in TENANTS]

    expected = list_epochs()
    assert "stop all nodes first" in deployment.start_node().read_exit_message()
    commit_rows(old_nodes[1], "third")
    assert all(node.is_ready() for node in old_nodes)
    assert list_epochs() == expected
    assert deployment.start_node(release).is_ready()


@pytest.mark.parametrize("release", RELEASES)
def test_paused_node_that_resumes_after_the_upgrade_harms_nothing(deployment: Deployment, release: str) -> None:
    old_node = deployment.start_node(release)
    create_tenants(old_node)
    old_node.process.send_signal(signal.SIGSTOP)
    node = deployment.start_node()
    commit_rows(node, "third", TENANTS[:3])
    old_node.process.send_signal(signal.SIGCONT)

    expected = {tenant: {"first", "second", *["third"] * (tenant in TENANTS[:3])} for tenant in TENANTS}
    for tenant in (TENANTS[0], TENANTS[-1]):
        status, body = old_node.send_request("POST", f"/v1/tenants/{tenant}/query", {"queries": QUERIES[:1]})
        if status == 200:
            assert {row["id"] for row in json.loads(body)["results"][0]["rows"]} == expected[tenant]
        status, _ = old_node.send_request("POST", f"/v1/tenants/{tenant}/commit", create_commit("late"))
        if status != 200:
            commit_rows(node, "late", [tenant])
        expected[tenant].add("late")
    commit_rows(node, "last")
    for server in (node, old_node):
        server.stop_process(signal.SIGKILL)
    node = deployment.start_node()
    for tenant in TENANTS:
        assert list_row_ids(node, tenant) == expected[tenant] | {"last"}


@pytest.mark.parametrize("old_release", COMPATIBLE_RELEASES)
def test_rolling_upgrade_and_rollback_keep_every_commit(deployment: Deployment, old_release: str) -> None:
    nodes = [deployment.start_node(old_release) for _ in range(2)]
    create_tenants(nodes[0])
    expected = {"first", "second"}
    for step, release in enumerate([None, None, old_release, old_release, None, None]):
        nodes[step % 2].stop_process(signal.SIGKILL if step % 3 else signal.SIGTERM)
        nodes[step % 2] = deployment.start_node(release)
        for index, node in enumerate(nodes):
            commit_rows(node, f"row-{step}-{index}")
            expected.add(f"row-{step}-{index}")
            assert all(list_row_ids(node, tenant) == expected for tenant in TENANTS)


def list_query_rows(node: Server) -> list[Any]:
    """Returns the result of `query_tenants` without the positions, which a restore changes."""
    return [rows for _, rows in query_tenants(node)]


def test_backup_of_the_previous_release_is_continued_and_restored(deployment: Deployment) -> None:
    old_node = deployment.start_node(PREVIOUS_RELEASE)
    create_tenants(old_node)
    deployment.back_up_database(PREVIOUS_RELEASE).check_returncode()
    old_node.stop_process()
    node = deployment.start_node()
    commit_rows(node, "third", TENANTS[:3])
    deployment.back_up_database(None).check_returncode()
    # The write version is still 5, so a rollback must be able to use this backup.
    for release in (None, PREVIOUS_RELEASE):
        deployment.bucket_flags[0] = f"--bucket=s3://lantern/restored-by-{release}"
        deployment.restore_backup(release).check_returncode()
        assert list_query_rows(deployment.start_node(release)) == list_query_rows(node)


def test_backup_of_write_version_6_is_restored_only_at_that_version(deployment: Deployment) -> None:
    node = deployment.start_node()
    create_tenants(node)
    node.call_route("PUT", "tenants/points", {"vectors": {"point": {"dimensions": 2, "type": "f16"}}})
    row = {"op": "upsert", "id": "a", "fields": {"point": [0.1, 2049]}}
    node.call_route("POST", "tenants/points/commit", {"request_id": "a", "operations": [row]})
    assert "needs a newer Lantern" in deployment.back_up_database(PREVIOUS_RELEASE).stderr
    deployment.back_up_database(None).check_returncode()

    deployment.bucket_flags[0] = "--bucket=s3://lantern/old"
    deployment.start_node(PREVIOUS_RELEASE)
    assert "needs write version 6" in deployment.restore_backup(None, f"--tenant={TENANTS[0]}").stderr
    assert "needs a newer Lantern" in deployment.restore_backup(PREVIOUS_RELEASE, f"--tenant={TENANTS[0]}").stderr

    deployment.bucket_flags[0] = "--bucket=s3://lantern/new"
    deployment.restore_backup(None).check_returncode()
    restored_node = deployment.start_node()
    assert list_query_rows(restored_node) == list_query_rows(node)
    assert restored_node.call_route("GET", "tenants/points")["schema"]["vectors"]["point"]["type"] == "f16"
    reply = restored_node.call_route("POST", "tenants/points/query", {"queries": QUERIES[:1]})
    assert reply["results"][0]["rows"][0]["fields"] == {"point": [0.0999755859375, 2048]}


def test_previous_release_reports_no_damage_at_write_version_6(deployment: Deployment) -> None:
    node, route = deployment.start_node(), f"tenants/{TENANTS[0]}"
    node.call_route("PUT", route, SCHEMA)
    node.call_route("PUT", f"{route}/settings", {"retention_seconds": 3600})
    for index in range(3):
        node.call_route("PUT", route, {"text": {f"title{index}": {}}})
        commit_rows(node, f"row-{index}" * 20, TENANTS[:1])
        node.call_route("POST", f"{route}/checkpoint", {})
    node.call_route("PUT", route, {"text": {"last": {}}})
    node.stop_process(signal.SIGKILL)
    deployment.run_command(None, "verify", deployment.bucket_flags[0]).check_returncode()
    report = deployment.run_command(PREVIOUS_RELEASE, "verify", deployment.bucket_flags[0]).stdout
    assert "NEWER" in report
    assert "DAMAGED" not in report


def test_retry_of_a_commit_that_is_no_longer_valid_gets_its_outcome(deployment: Deployment) -> None:
    node, route = deployment.start_node("2b5c4e4"), f"tenants/{TENANTS[0]}/commit"
    create_tenants(node)
    commit = {"request_id": "old", "operations": [{"op": "delete_where", "filter": {"$id": {"$in": ["first", 2]}}}]}
    first_reply = node.call_route("POST", route, commit)
    node.stop_process()
    node = deployment.start_node()
    assert node.call_route("POST", route, commit) == {**first_reply, "replayed": True}
    assert node.send_request("POST", f"/v1/{route}", {**commit, "request_id": "new"})[0] == 400
