"""How commands end when their requests fail."""

import socket
import subprocess

import pytest

from commit_proxy import start_commit_proxy
from local_cluster import EXECUTABLE, TIMEOUT_SECONDS

TOKEN_ERROR = b'{"error": {"code": "forbidden", "message": "", "outcome": "refused", "retryable": false}}'


def run_failing_command(arguments, url, tenant_name):
    command = [EXECUTABLE, *arguments.split(), "--url", url, "--tenant", tenant_name]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize("loses_reply", [True, False])
@pytest.mark.parametrize("arguments", ["rollback --position 0", "copy --as absent", "settings --logical-bytes 1kB"])
def test_refusal_after_a_lost_reply_is_reported_as_unknown(cluster, tenant, arguments, loses_reply):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy:
        replies = [(502, b"Bad Gateway")] * loses_reply + [(401, TOKEN_ERROR)]
        forward_request = proxy.forward_request
        proxy.forward_request = lambda *request: forward_request(*request) if request[0] == "GET" else replies.pop(0)
        output = run_failing_command(f"{arguments} --timeout {TIMEOUT_SECONDS}s", proxy.url, tenant.name)
    assert "forbidden" in output
    assert ("outcome unknown" in output) == loses_reply
    assert ("request_id" in output) == (loses_reply and not arguments.startswith("settings"))


@pytest.mark.parametrize("arguments", ["export", "rollback --position 0", "copy --as absent", "undelete"])
def test_command_ends_by_its_timeout_without_a_node(arguments):
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{unlistening_socket.getsockname()[1]}"
        assert "no valid reply" in run_failing_command(f"{arguments} --timeout 200ms", url, "notes")


def test_command_ends_by_its_timeout_if_the_node_fails_after_the_lookup(cluster, tenant):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request = proxy.forward_request
        proxy.forward_request = lambda *request: forward_request(*request) if request[0] == "GET" else (502, b"")
        assert "no valid reply" in run_failing_command("rollback --position 0 --timeout 2s", proxy.url, tenant.name)
