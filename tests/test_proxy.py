"""The command line, which uses the Rust client, and the Python clients behind nginx with its default settings."""

import asyncio
import json
import subprocess

import pytest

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
    # JSON escapes each quote, so the request is twice as large as the row.
    fields = {"body": '"' * 600_000}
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
