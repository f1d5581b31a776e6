"""`lantern changes` lists every retained change, with the number of rows that it deleted."""

import json
import random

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


def test_row_that_one_commit_creates_and_deletes_does_not_count_as_deleted(cluster, notes):
    notes.commit(Transaction().upsert("e", {"is_new": True}).delete_where({"is_new": True}))
    output = run_lantern("changes", "--url", cluster.urls[0], "--tenant", notes.name, "--json")
    if row_count := json.loads(output)["changes"][0]["deleted_row_count"]:
        pytest.fail(f"deleted_row_count is {row_count}")


def test_deleted_row_counts_match_a_model_across_windows_and_restores(cluster, notes):
    generator, row_ids, expected = random.Random(1), set("abcd"), {}
    first_position = notes.describe()["position"]
    for index in range(120):
        old_ids, deleted_ids, transaction = set(row_ids), set(), Transaction()
        if index % 25 == 24:
            row_ids = set("abcd")
            notes.restore(position=first_position)
            expected[notes.describe()["position"]] = len(old_ids - row_ids)
            continue
        for row_id in generator.choices("abcdef", k=6):
            kind = generator.choice(["upsert", "upsert", "delete", "delete_where"])
            if kind == "upsert":
                transaction.upsert(row_id, {}).patch(row_id, set={"year": index})
                row_ids.add(row_id)
            else:
                getattr(transaction, kind)(row_id if kind == "delete" else {"$id": row_id})
                row_ids.discard(row_id)
                deleted_ids.add(row_id)
        expected[notes.commit(transaction)["position"]] = len(deleted_ids & old_ids)
    expected = {position: row_count for position, row_count in expected.items() if row_count >= 2}
    assert get_deleted_row_counts(cluster.urls[0], notes, "--deletions", 2, "--limit", len(expected)) == expected


def test_time_range_includes_both_bounds(cluster, notes):
    url = cluster.urls[0]
    notes.commit(Transaction().delete("a"))
    changes = json.loads(list_changes(url, notes, "--json"))["changes"]
    time = changes[0]["time"]
    expected_positions = [change["position"] for change in changes if change["time"] == time]
    for flags in (("--since", time), ("--since", time, "--until", time)):
        assert list(get_deleted_row_counts(url, notes, *flags)) == expected_positions
