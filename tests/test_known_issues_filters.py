"""Expected failures of the command line with a filter that is within the API's depth limit."""

import json
import subprocess

import pytest

from lantern_client import Transaction
from local_cluster import EXECUTABLE


class DepthError(Exception):
    """A command failed because of the nesting depth of its JSON."""


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=DepthError, reason="normalization triples a filter's depth")


@pytest.mark.parametrize(
    ("command", "depth"),
    [("query", 10), pytest.param("query", 50, marks=KNOWN_ISSUE), ("changes", 10), ("changes", 50)],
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
    if "recursion limit" in result.stderr or "depth" in result.stderr:
        raise DepthError(result.stderr)
    assert result.returncode == 0, result.stderr
