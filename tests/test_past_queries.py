"""`lantern query` at a past position or time."""

import json
import time
from datetime import UTC, datetime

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
