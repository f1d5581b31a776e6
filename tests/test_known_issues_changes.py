"""Open bugs of `lantern changes`. Each test asserts the promised behavior."""

import json

import pytest

from commit_proxy import start_commit_proxy
from lantern_client import Transaction
from local_cluster import run_lantern


@pytest.fixture
def notes(tenant):
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 3600})
    return tenant


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each deletion by id takes a read of the past")
def test_past_reads_do_not_grow_with_the_commits_that_delete_by_id(cluster, notes):
    for index in range(30):
        notes.commit(Transaction().upsert(str(index), {}).delete("absent").delete("also absent"))
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request, paths = proxy.forward_request, []

        def record_path(method, path, *arguments):
            paths.append(path)
            return forward_request(method, path, *arguments)

        proxy.forward_request = record_path
        output = run_lantern("changes", "--url", proxy.url, "--tenant", notes.name, "--json", "--deletions", 2)
    assert json.loads(output)["changes"] == []
    if (query_count := sum(path.endswith("/query") for path in paths)) > 10:
        pytest.fail(f"{query_count} queries for 30 commits")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="every match of delete_where counts")
def test_row_that_one_commit_creates_and_deletes_does_not_count_as_deleted(cluster, notes):
    notes.commit(Transaction().upsert("a", {"is_draft": True}).delete_where({"is_draft": True}))
    output = run_lantern("changes", "--url", cluster.urls[0], "--tenant", notes.name, "--json")
    if row_count := json.loads(output)["changes"][0]["deleted_row_count"]:
        pytest.fail(f"deleted_row_count is {row_count}")
