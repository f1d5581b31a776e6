"""The command line accepts a filter that is within the API's depth limit."""

import json
import subprocess

import pytest

from lantern_client import Transaction
from local_cluster import EXECUTABLE


@pytest.mark.parametrize(
    ("command", "depth"),
    [("query", 10), ("query", 50), ("changes", 10), ("changes", 50)],
)
def test_command_accepts_a_deeply_nested_filter(cluster, tenant, command, depth):
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 3600})
    row_filter = {"year": 0}
    for year in range(depth):
        row_filter = {"$not": row_filter, "year": year}
    tenant.commit(Transaction().delete_where(row_filter))
    flags = ["--filter", json.dumps(row_filter)] if command == "query" else []
    arguments = [EXECUTABLE, command, "--url", cluster.urls[0], "--tenant", tenant.name, *flags]
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
