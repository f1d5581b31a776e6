"""Runs the samples of docs/migrating.md."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from lantern_client import Client
from local_cluster import EXECUTABLE, REPOSITORY, TIMEOUT_SECONDS

GUIDE = (REPOSITORY / "docs/migrating.md").read_text()
# The field `f` of each row, by its id. The row `missing` lacks it.
VALUES = {
    "null": None,
    "empty": [],
    "nulls": [None],
    "a": "a",
    "b": "b",
    "only_a": ["a"],
    "a_b": ["a", "b"],
    "3": 3,
    "7": 7,
    "1_3": [1, 3],
    "1_7": [1, 7],
}
NUMBER_IDS = {"missing", "null", "3", "7"}
# The matches of each condition. Those of turbopuffer follow its manual, and have a number attribute. Those of Qdrant
# were recorded from the local mode of qdrant-client 1.21.0.
EXPECTED_IDS = {
    "Eq null": {"missing", "null"},
    "NotEq null": {"3", "7"},
    "Lt 5": {"missing", "null", "3"},
    "is_empty": {"missing", "null", "empty"},
    'except ["a"]': {"b", "a_b", "3", "7", "1_3", "1_7"},
    "range": {"3", "1_3"},
}


def read_sample(language):
    return re.search(rf"^```{language}\n(.*?)^```", GUIDE, re.DOTALL | re.MULTILINE)[1]


def find_ids(tenant, query):
    return {row["id"] for row in tenant.query(query, linearizable=True)["results"][0]["rows"]}


def test_translated_filters_match_the_rows_of_the_original_conditions(tenant):
    tenant.put_schema()
    tenant.load([{"id": "missing"}, *({"id": row_id, "f": value} for row_id, value in VALUES.items())])
    matched_ids = {}
    for system, condition, filter in re.findall(r"^\| (\w+) \| `(.+?)`.* \| `(\{.*\})` \|$", GUIDE, re.MULTILINE):
        ids = find_ids(tenant, {"type": "scan", "filter": json.loads(filter)})
        matched_ids[condition] = ids & NUMBER_IDS if system == "turbopuffer" else ids
    assert matched_ids == EXPECTED_IDS


@pytest.mark.parametrize(("prefix", "expected_ids"), [("", {"date", "midnight"}), ("day:", {"date"})])
def test_prefix_keeps_the_spellings_of_an_instant_apart(tenant, prefix, expected_ids):
    tenant.put_schema()
    tenant.load([{"id": "date", "f": f"{prefix}2024-03-04"}, {"id": "midnight", "f": f"{prefix}2024-03-04T00:00:00Z"}])
    assert find_ids(tenant, {"type": "scan", "filter": {"f": f"{prefix}2024-03-04"}}) == expected_ids


def create_search(vector_field, prefix):
    return {
        "type": "search",
        "vector": {"field": vector_field, "value": [1, 0]},
        "text": {"field": f"{prefix}body", "query": "writers"},
        "filter": {f"{prefix}year": 2024},
    }


def test_records_of_turbopuffer_and_pinecone_are_imported(cluster, tmp_path):
    search_path = f"{Path(EXECUTABLE).parent}:{os.environ['PATH']}"
    environment = {"PATH": search_path, "LANTERN_URL": cluster.urls[0], "XDG_STATE_HOME": tmp_path}
    subprocess.run(["bash", "-euc", read_sample("sh")], env=environment, check=True)
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        assert find_ids(client.get_tenant("from-turbopuffer"), create_search("vector", "")) == {"1"}
        assert find_ids(client.get_tenant("from-pinecone"), create_search("values", "metadata.")) == {"1"}


@pytest.mark.parametrize(("field", "vector"), [("vector", [1, 0]), ("title", {"title": [1, 0]})])
def test_points_of_qdrant_are_loaded(tenant, field, vector):
    sample = {}
    exec(read_sample("python"), sample)
    tenant.put_schema({"vectors": {field: {"dimensions": 2}}, "text": {"payload.body": {}}})
    tenant.load([sample["convert_point"]({"id": 1, "vector": vector, "payload": {"body": "Leases", "year": 2024}})])
    assert find_ids(tenant, create_search(field, "payload.")) == {"1"}
