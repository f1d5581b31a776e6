"""A write that waits longer than its deadline has no effect, at whichever stage it waits."""

import contextlib
import http.client
import json
import os
import resource
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from lantern_client import Client, Transaction
from local_cluster import EXECUTABLE, TIMEOUT_SECONDS, start_cluster

# The deadline is 20 s.
WAIT_SECONDS = 22
WRITE_KINDS = ["commit", "batch", "drop", "delete"]


def encode_write(kind, tenant):
    """Returns an HTTP request that changes or removes the value in `tenant`."""
    commit = {"request_id": "old", "operations": [{"op": "upsert", "id": "row", "fields": {"value": "old"}}]}
    request_line, body = {
        "commit": (f"POST /v1/tenants/{tenant}/commit", commit),
        "batch": ("POST /v1/commits", {"commits": [{"tenant": tenant, **commit}]}),
        "drop": (f"DELETE /v1/tenants/{tenant}/fields/value", {}),
        "delete": (f"DELETE /v1/tenants/{tenant}", {}),
    }[kind]
    payload = json.dumps(body).ljust(2 * WAIT_SECONDS)
    return f"{request_line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(payload)}\r\n\r\n{payload}".encode()


def read_status(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    body = json.load(response)
    return body["statuses"][0] if "statuses" in body else response.status


class DelayedWrites:
    """One write of each kind to the only node of `cluster`, each with its own tenant and connection."""

    def __init__(self, cleanup, cluster, stage):
        self.stage = stage
        self.address = ("127.0.0.1", int(cluster.urls[0].rsplit(":", 1)[1]))
        self.cleanup = cleanup
        client = cleanup.enter_context(Client(cluster.urls, timeout=TIMEOUT_SECONDS))
        self.tenants = {kind: client.get_tenant(f"{stage}-{kind}") for kind in WRITE_KINDS}
        for tenant in self.tenants.values():
            tenant.put_schema()
            tenant.commit(Transaction().upsert("row", {"value": "new"}))
        self.connections = {}

    def open_connections(self, wait_for_accept):
        for kind in WRITE_KINDS:
            connection = self.cleanup.enter_context(socket.create_connection(self.address, TIMEOUT_SECONDS))
            self.connections[kind] = connection
            if wait_for_accept:
                connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
                assert read_status(connection) == 200

    def send_bytes(self, start=None, end=None):
        for kind, connection in self.connections.items():
            connection.sendall(encode_write(kind, f"{self.stage}-{kind}")[start:end])

    def read_statuses(self):
        return {kind: read_status(connection) for kind, connection in self.connections.items()}


def test_write_expires_at_every_stage_but_a_slow_upload_succeeds(tmp_path):
    with contextlib.ExitStack() as cleanup:
        paused, exhausted, healthy = clusters = [
            cleanup.enter_context(start_cluster(tmp_path / str(index), node_count=1)) for index in range(3)
        ]
        paused_pid, exhausted_pid, _ = (cluster.pids[cluster.urls[0]] for cluster in clusters)
        accept_queue, socket_buffer, buffered_head, partial_body = (
            DelayedWrites(cleanup, paused, stage) for stage in ["queue", "buffer", "head", "body"]
        )
        descriptor_limit = DelayedWrites(cleanup, exhausted, "descriptors")
        stalled_upload, slow_upload = (DelayedWrites(cleanup, healthy, stage) for stage in ["stalled", "slow"])
        stalled_head = DelayedWrites(cleanup, healthy, "line")
        for writes in [socket_buffer, buffered_head, partial_body, stalled_upload, slow_upload, stalled_head]:
            writes.open_connections(wait_for_accept=True)

        partial_body.send_bytes(end=-1)
        os.kill(paused_pid, signal.SIGSTOP)
        cleanup.callback(os.kill, paused_pid, signal.SIGCONT)
        wait_until_stopped(paused_pid)
        file_limits = resource.prlimit(exhausted_pid, resource.RLIMIT_NOFILE)
        resource.prlimit(exhausted_pid, resource.RLIMIT_NOFILE, (3, file_limits[1]))
        for writes in [accept_queue, descriptor_limit]:
            writes.open_connections(wait_for_accept=False)
        for writes in [accept_queue, descriptor_limit, socket_buffer]:
            writes.send_bytes()
        for writes in [buffered_head, stalled_upload]:
            writes.send_bytes(end=-1)
        stalled_head.send_bytes(end=10)
        # Only the commits have bodies that can be large.
        slow_upload.connections = {kind: slow_upload.connections[kind] for kind in ["commit", "batch"]}
        slow_upload.send_bytes(end=-WAIT_SECONDS)
        for offset in range(-WAIT_SECONDS, 0):
            time.sleep(1)
            slow_upload.send_bytes(offset, offset + 1 or None)

        stalled_upload.send_bytes(start=-1)
        stalled_head.send_bytes(start=10)
        resource.prlimit(exhausted_pid, resource.RLIMIT_NOFILE, file_limits)
        os.kill(paused_pid, signal.SIGCONT)
        # These bodies end when the node has long read its backlog.
        time.sleep(3.5)
        for writes in [buffered_head, partial_body]:
            writes.send_bytes(start=-1)

        assert slow_upload.read_statuses() == {"commit": 200, "batch": 200}
        expired = [accept_queue, socket_buffer, buffered_head, partial_body, descriptor_limit]
        expired += [stalled_upload, stalled_head]
        statuses = {writes.stage: writes.read_statuses() for writes in expired}
        assert statuses == {writes.stage: dict.fromkeys(WRITE_KINDS, 503) for writes in expired}
        assert {tenant.describe()["position"] for writes in expired for tenant in writes.tenants.values()} == {1}


def wait_until_stopped(pid):
    """Waits until every thread of `pid` has received its SIGSTOP."""
    while not all("T (stopped)" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")):
        time.sleep(0.01)


def test_node_refuses_connections_until_the_bucket_answers(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as store, socket.socket() as reservation:
        # A bound socket that does not listen keeps the port from other tests.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        host, port = reservation.getsockname()
        command = [EXECUTABLE, "serve", "--bucket=s3://test/test", f"--listen={host}:{port}"]
        command += [f"--endpoint=http://{host}:{store.getsockname()[1]}", f"--cache-dir={tmp_path}"]
        environment = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
        with subprocess.Popen(command, env=environment) as process, contextlib.ExitStack() as cleanup:
            cleanup.callback(process.kill)
            store.settimeout(TIMEOUT_SECONDS)
            cleanup.enter_context(store.accept()[0])
            with pytest.raises(ConnectionRefusedError):
                socket.create_connection((host, port)).close()
