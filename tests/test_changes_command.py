"""`lantern changes` lists every retained change, with the number of rows that it deleted."""

import json

import pytest

from commit_proxy import start_commit_proxy
from lantern_client import Transaction
from local_cluster import run_lantern


@pytest.fixture
def notes(tenant):
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 3600})
    tenant.load({"id": row_id, "is_draft": row_id < "c"} for row_id in "abcd")
    return tenant


def list_changes(url, tenant, *flags):
    return run_lantern("changes", "--url", url, "--tenant", tenant.name, *flags)


def get_deleted_row_counts(url, tenant, *flags):
    changes = json.loads(list_changes(url, tenant, "--json", *flags))["changes"]
    return {change["position"]: change["deleted_row_count"] for change in changes}


def test_only_rows_that_existed_count_as_deleted(cluster, notes):
    url = cluster.urls[0]
    position = notes.commit(Transaction().delete_where({"is_draft": True}).delete("a"))["position"]
    notes.commit(Transaction().delete("c").delete("c").delete("x"))
    notes.commit(Transaction().delete("a").delete("b").delete("y").delete("z"))
    assert get_deleted_row_counts(url, notes, "--deletions") == {position: 2, position + 1: 1, position + 2: 0}
    assert get_deleted_row_counts(url, notes, "--deletions", 2) == {position: 2}
    output = list_changes(url, notes)
    assert output.endswith(f"--position {position - 1}")
    assert "rows deleted: 2, may have deleted edges" in output


def test_expiry_during_the_search_omits_no_retained_change(cluster, notes):
    expired_position = notes.get_history()["earliest_position"]
    notes.compact(purge=True)
    position = notes.commit(Transaction().delete("a"))["position"]
    for _ in range(5):
        notes.commit(Transaction().upsert("e", {}))
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request = proxy.forward_request

        def report_stale_history(method, path, *arguments):
            status, body = forward_request(method, path, *arguments)
            if path.endswith("/history"):
                assert json.loads(body)["earliest_position"] > expired_position
                body = json.dumps(json.loads(body) | {"earliest_position": expired_position}).encode()
            return status, body

        proxy.forward_request = report_stale_history
        assert get_deleted_row_counts(proxy.url, notes, "--deletions") == {position: 1}


def test_filter_that_only_an_earlier_version_accepted_is_listed(cluster, notes):
    row_filter = {"$not": {"tags": {"$elemMatch": {"placeholder": {"$in": ["draft"]}}}}}
    position = notes.commit(Transaction().delete_where(row_filter))["position"]
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request = proxy.forward_request

        def misspell_operator(*arguments):
            status, body = forward_request(*arguments)
            return status, body.replace(b'"placeholder"', b'"not"')

        proxy.forward_request = misspell_operator
        assert get_deleted_row_counts(proxy.url, notes, "--deletions") == {position: 4}
