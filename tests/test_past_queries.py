"""`lantern query` at a past position or time."""

import json
import time
from datetime import UTC, datetime

import pytest

from lantern_client import Transaction
from local_cluster import run_lantern


def test_search_uses_the_schema_of_its_position(cluster, tenant):
    tenant.put_schema({"text": {"title": {}, "body": {}}, "vectors": {"v": {"dimensions": 2}}})
    tenant.put_settings({"retention_seconds": 3600})
    tenant.load([{"id": "a", "title": "lease", "body": "fence", "v": [1, 0]}])
    # The history has times in milliseconds.
    time.sleep(0.01)
    past_flags = [f"--at-position={tenant.position}", f"--at-time={datetime.now(UTC).isoformat()}"]
    time.sleep(0.01)
    for name in ("body", "v"):
        tenant.drop_field(name)
    for past_flag in past_flags:
        for flag in ("--text=fence", "--vector=[1,0]"):
            output = run_lantern("query", "--url", cluster.urls[0], "--tenant", tenant.name, "--json", flag, past_flag)
            assert [row["id"] for row in json.loads(output)["results"][0]["rows"]] == ["a"]


@pytest.mark.parametrize("first_flags", [(), ("--offset=0",)])
@pytest.mark.parametrize("search_flags", [("--text=fence",), ("--vector=[1,0]",), ("--text=fence", "--vector=[1,0]")])
def test_search_pages_need_no_pin_and_no_retention(cluster, tenant, search_flags, first_flags):
    def read_page(*flags):
        arguments = ("--url", cluster.urls[0], "--tenant", tenant.name, "--json", *search_flags, *flags)
        reply = json.loads(run_lantern("query", *arguments))
        return reply["position"], [int(row["id"]) for row in reply["results"][0]["rows"]]

    tenant.put_schema({"text": {"body": {}}, "vectors": {"v": {"dimensions": 2}}})
    tenant.load({"id": index, "body": "fence", "v": [1, index]} for index in range(20))
    position, first_ids = read_page(*first_flags)
    tenant.commit(Transaction().delete(str(first_ids[0])))
    _, second_ids = read_page("--offset=10", f"--at-position={position}")
    assert sorted(first_ids + second_ids) == list(range(20))
