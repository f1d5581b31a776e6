"""Open bugs of `lantern import`. Each test asserts the expected behavior."""

import subprocess

import pytest

from commit_proxy import start_commit_proxy
from local_cluster import EXECUTABLE

BATCH_SIZE = 4000


@pytest.fixture
def commit_proxy(cluster):
    with start_commit_proxy(cluster.urls[0]) as proxy:
        yield proxy


@pytest.fixture
def run_import(commit_proxy, tenant, tmp_path):
    """A function that imports a file of `tmp_path` through `commit_proxy`, and returns the completed process."""
    tenant.put_schema()

    def import_file(file_name, concurrency=1):
        command = [EXECUTABLE, "import", "--url", commit_proxy.url, "--tenant", tenant.name]
        command.append(f"--concurrency={concurrency}")
        options = {"cwd": tmp_path, "env": {"XDG_STATE_HOME": tmp_path}}
        return subprocess.run([*command, file_name], capture_output=True, text=True, **options)

    return import_file


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="64 aborts must pass the quota within one timeout")
def test_import_follows_an_interrupted_one_under_a_low_commit_quota(run_import, commit_proxy, tenant, tmp_path):
    (tmp_path / "rows.jsonl").write_text("".join(f'{{"id": {index}}}\n' for index in range(2 * BATCH_SIZE)))
    (tmp_path / "other.jsonl").write_text('{"id": "other"}\n')
    commit_proxy.is_delayed = lambda body: b'"id":"%d"' % BATCH_SIZE in body
    assert "run the same command again" in run_import("rows.jsonl", concurrency=64).stderr
    commit_proxy.is_delayed = lambda body: False
    tenant.put_settings({"quotas": {"commits_per_second": 1}})
    result = run_import("other.jsonl")
    if "cannot resolve the commits of an interrupted import" in result.stderr:
        pytest.fail(result.stderr)
    result.check_returncode()
