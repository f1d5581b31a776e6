"""The command line, which uses the Rust client, and the Python clients behind nginx."""

import asyncio
import json
import subprocess
import threading
import time

import pytest

from commit_proxy import start_commit_proxy
from lantern_client import AsyncClient, Client, RefusedError, Transaction
from local_cluster import EXECUTABLE, TIMEOUT_SECONDS, run_lantern


def test_commands_work_with_a_file_above_the_body_limit(proxy_url, tenant, tmp_path):
    rows = [{"id": f"{index:04}", "body": "x" * 1000} for index in range(3000)]
    (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    flags = ["--url", proxy_url, "--tenant", tenant.name]
    assert run_lantern("import", *flags, tmp_path / "rows.jsonl").startswith("imported 3000 rows")
    assert run_lantern("query", *flags, "--count").startswith("count 3000")
    operations = map(json.loads, run_lantern("export", *flags).splitlines()[1:-1])
    assert [{"id": operation["id"], **operation["fields"]} for operation in operations] == rows


def test_request_above_the_body_limit_is_sent_once(proxy_url, tenant, tmp_path):
    # The row has the largest valid size, so the JSON around it exceeds the proxy's limit.
    fields = {"body": "x" * (2**20 - len('{"body":""}'))}
    (tmp_path / "row.jsonl").write_text(json.dumps({"id": "a", **fields}))
    command = [EXECUTABLE, "import", "--url", proxy_url, "--tenant", tenant.name, tmp_path / "row.jsonl"]
    result = subprocess.run(command, env={"XDG_STATE_HOME": tmp_path}, capture_output=True, text=True)
    assert result.returncode == 1 and "client_max_body_size" in result.stderr
    with Client(proxy_url, timeout=TIMEOUT_SECONDS) as client:
        with pytest.raises(RefusedError, match="client_max_body_size"):
            client.get_tenant(tenant.name).commit(Transaction().upsert("a", fields))
        async_tenant = AsyncClient(proxy_url, timeout=TIMEOUT_SECONDS).get_tenant(tenant.name)
        with pytest.raises(RefusedError, match="client_max_body_size"):
            asyncio.run(async_tenant.commit(Transaction().upsert("a", fields)))
        assert client.get_tenant(tenant.name).describe()["row_count"] == 0
    assert (tmp_path / "access.log").read_text().count("/commit ") <= 3


def start_http2_proxy(create_nginx, directory, target_url, stream_count):
    """Returns the flags with which a command uses the proxy."""
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem -subj /CN=proxy"
    command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    directives = f"http2_max_concurrent_streams {stream_count}; ssl_certificate certificate.pem;"
    address = create_nginx(target_url, "ssl http2", f"{directives} ssl_certificate_key key.pem;")
    return ["--url", f"https://{address}", "--tls-ca", directory / "certificate.pem", "--timeout", "2m"]


def test_probe_needs_no_http2_stream_of_the_calls(cluster, create_nginx, tenant, tmp_path):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request = proxy.forward_request

        def delay_request(method, path, *request):
            time.sleep(0 if path == "/healthz" else 6)
            return forward_request(method, path, *request)

        proxy.forward_request = delay_request
        flags = start_http2_proxy(create_nginx, tmp_path, proxy.url, 1)
        assert "quotas" in run_lantern("settings", "--tenant", tenant.name, *flags)


def test_calls_beyond_the_http2_stream_limit_do_not_wait(cluster, create_nginx, tenant, tmp_path):
    # Each file is one commit.
    paths = [tmp_path / f"{index}.jsonl" for index in range(110)]
    for path in paths:
        path.write_text(json.dumps({"id": path.stem}))
    bodies, has_all_bodies, wait_results = set(), threading.Event(), []

    def wait_for_all_commits(body):
        bodies.add(body)
        if len(bodies) < len(paths):
            wait_results.append(has_all_bodies.wait(20))
        has_all_bodies.set()

    with start_commit_proxy(cluster.urls[0]) as proxy:
        proxy.is_delayed = wait_for_all_commits
        flags = start_http2_proxy(create_nginx, tmp_path, proxy.url, 100)
        run_lantern("import", "--tenant", tenant.name, "--concurrency=110", *flags, *paths)
    assert wait_results and all(wait_results)


def test_import_sends_two_commits_before_it_knows_the_latency_of_the_link(cluster, tenant, tmp_path):
    rows = ({"id": index, "body": "x" * 100_000} for index in range(80))
    (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    early_bodies, has_replied = [], threading.Event()

    def delay_first_commits(body):
        if not has_replied.is_set():
            early_bodies.append(body)
            has_replied.wait(2)
            has_replied.set()

    with start_commit_proxy(cluster.urls[0]) as proxy:
        proxy.is_delayed = delay_first_commits
        run_lantern("import", "--url", proxy.url, "--tenant", tenant.name, "--timeout=2m", tmp_path / "rows.jsonl")
    assert len(early_bodies) <= 2
    assert tenant.describe()["row_count"] == 80


def test_import_outlasts_refusals_for_longer_than_its_timeout(cluster, tenant, tmp_path):
    (tmp_path / "row.jsonl").write_text(json.dumps({"id": "a"}))
    error = {"code": "overloaded", "message": "lag", "outcome": "refused", "retryable": True, "gate": "checkpoints"}
    commit_times = []
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request = proxy.forward_request

        def refuse_early_commits(method, path, *request):
            if path.endswith("/commit"):
                commit_times.append(time.monotonic())
                if commit_times[-1] < commit_times[0] + 11:
                    return 429, json.dumps({"error": error}).encode()
            return forward_request(method, path, *request)

        proxy.forward_request = refuse_early_commits
        run_lantern("import", "--url", proxy.url, "--tenant", tenant.name, "--timeout=10s", tmp_path / "row.jsonl")
    assert len(commit_times) > 1
    assert tenant.describe()["row_count"] == 1
