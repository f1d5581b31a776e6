"""Checks a running node against its own OpenAPI document."""

import json
import re

import jsonschema_rs
import pytest
import schemathesis
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from schemathesis import checks

from lantern_client import Client, Transaction
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, start_cluster

CHECKS = [
    checks.not_a_server_error,
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_schema_conformance,
]
TENANT_PATH = "/v1/tenants/{tenant}"
# The number of cases for each operation and generation mode.
CASE_COUNTS = {f"{TENANT_PATH}/commit": 200, f"{TENANT_PATH}/query": 200}
DEFAULT_CASE_COUNT = 20


@pytest.fixture(scope="module")
def node_url(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), 1) as cluster:
        yield cluster.urls[0]


@pytest.fixture(scope="module")
def api_schema(node_url):
    return schemathesis.openapi.from_url(f"{node_url}/openapi.json")


def read_manual_sample(key):
    blocks = re.findall(r"^```json\n(.*?)^```", (REPOSITORY / "docs/api.md").read_text(), re.DOTALL | re.MULTILINE)
    return next(sample for sample in map(json.loads, blocks) if key in sample)


def populate_tenant(client, name):
    tenant = client.get_tenant(name)
    tenant.put_schema(read_manual_sample("vectors"))
    fields = {"body": "A paused writer", "embedding": [1, 0, 0], "year": 2021, "readers": ["public"]}
    tenant.commit(Transaction().upsert("paper:5", fields).upsert_edge("paper:5", "cites", "paper:5"))


def test_samples_of_the_manual_conform(api_schema, node_url):
    with Client(node_url, timeout=TIMEOUT_SECONDS) as client:
        populate_tenant(client, "manual")
    query = {**read_manual_sample("queries"), "min_position": 0}
    query["queries"] += [{"type": "count", "group_by": "year"}, {"type": "edges"}, {"type": "scan", "limit": 1}]
    for route, schema_name, body in [
        ("commit", "CommitRequest", read_manual_sample("operations")),
        ("query", "QueryRequest", query),
    ]:
        components = api_schema.raw_schema["components"]
        jsonschema_rs.validate({"$ref": f"#/components/schemas/{schema_name}", "components": components}, body)
        case = api_schema[f"{TENANT_PATH}/{route}"]["POST"].Case(path_parameters={"tenant": "manual"}, body=body)
        assert case.call_and_validate(checks=CHECKS, timeout=TIMEOUT_SECONDS).status_code == 200
    batch = read_manual_sample("commits")
    jsonschema_rs.validate({"$ref": "#/components/schemas/CommitBatchRequest", "components": components}, batch)
    case = api_schema["/v1/commits"]["POST"].Case(body=batch)
    assert case.call_and_validate(checks=CHECKS, timeout=TIMEOUT_SECONDS).json()["statuses"] == [200, 404]


@pytest.mark.parametrize("mode", list(schemathesis.GenerationMode), ids=lambda mode: mode.value)
def test_generated_requests_get_conforming_replies(api_schema, node_url, mode, subtests):
    operations = [result.ok() for result in api_schema.get_all_operations()]
    assert len(operations) >= 19
    for index, operation in enumerate(operations):
        if mode.is_negative and not (operation.body or operation.query):
            continue
        with subtests.test(operation.label), Client(node_url, timeout=TIMEOUT_SECONDS) as client:
            populate_tenant(client, f"{mode.value}-{index}")
            assert send_generated_requests(operation, mode, f"{mode.value}-{index}")


def send_generated_requests(operation, mode, tenant_name):
    """Returns the statuses of the replies."""
    statuses = []
    # A generated tenant name would rarely get past `tenant_not_found`.

    @settings(
        max_examples=CASE_COUNTS.get(operation.path, DEFAULT_CASE_COUNT),
        derandomize=True,
        database=None,
        deadline=None,
        suppress_health_check=list(HealthCheck),
    )
    @given(case=operation.as_strategy(generation_mode=mode), uses_generated_name=st.sampled_from([False] * 7 + [True]))
    def send_request(case, uses_generated_name):
        if "{tenant}" in operation.path and not uses_generated_name:
            case.path_parameters = {**case.path_parameters, "tenant": tenant_name}
        response = case.call(timeout=TIMEOUT_SECONDS)
        statuses.append(response.status_code)
        # A generated `timeout_ms` can be too short for any query, and 504 is then the specified reply.
        is_requested_timeout = response.status_code == 504 and "timeout_ms" in case.body
        # Hypothesis takes header names from the SDK's constants, and 503 is the specified reply to a foreign id.
        is_other_database = response.status_code == 503 and "Lantern-Database" in (case.headers or {})
        case.validate_response(response, checks=CHECKS[1:] if is_requested_timeout or is_other_database else CHECKS)

    send_request()
    print(operation.label, {status: statuses.count(status) for status in set(statuses)})
    return statuses
