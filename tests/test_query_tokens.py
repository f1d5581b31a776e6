"""Tokens with the scope `query`, their filters, and their use from browsers."""

import json
import re
import shlex
import subprocess
import urllib.error
import urllib.request

import pytest

from lantern_client import Client, LanternError, Transaction
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, create_credentials, run_lantern, start_cluster

ORIGIN = "https://app.example.org"
TOKEN_FILTER = {"readers": "ann"}
SCHEMA = {"vectors": {"embedding": {"dimensions": 2, "metric": "euclidean"}}, "text": {"body": {"language": "english"}}}
ROW_COUNT = 30


class Deployment:
    def __init__(self, urls, key_path, client):
        self.urls, self.key_path, self.client = urls, key_path, client

    def create_token(self, *flags):
        return run_lantern("token", "create", "--auth-keys", self.key_path, "--all-tenants", "--scopes=query", *flags)

    def send_request(self, token, method, path, body=None, headers=(), node_index=0):
        request = urllib.request.Request(
            self.urls[node_index] + path,
            None if body is None else json.dumps(body).encode(),
            dict(headers) | ({"Authorization": f"Bearer {token}"} if token else {}),
            method=method,
        )
        try:
            response = urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.loads(response.read() or "null"), response.headers

    def query(self, token, tenant_name, body, node_index=0):
        return self.send_request(token, "POST", f"/v1/tenants/{tenant_name}/query", body, node_index=node_index)[:2]

    def create_tenant(self, name, indexes):
        """Each third row is hidden from `TOKEN_FILTER`. Each row links to the next two."""
        tenant, transaction = self.client.get_tenant(name), Transaction()
        tenant.put_schema(SCHEMA)
        tenant.put_settings({"retention_seconds": 3600})
        for index in indexes:
            fields = {"readers": ["ann"] if index % 3 else ["bob"], "index": index, "embedding": [index, 0]}
            transaction.upsert(f"r{index:02}", fields | {"body": "wave " * (1 + index % 4) + f"word{index % 5}"})
            for target in {index + 1, index + 2} & set(indexes):
                transaction.upsert_edge(f"r{index:02}", "next", f"r{target:02}")
        tenant.commit(transaction)
        return tenant


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("query_tokens")
    key_path, token = create_credentials(directory)
    flags = ["--auth-keys", key_path, "--cors-origins", "HTTPS://App.example.org:443/,http://localhost:5173"]
    with (
        start_cluster(directory / "cluster", 2, flags) as cluster,
        Client(cluster.urls, token=token, timeout=TIMEOUT_SECONDS) as client,
    ):
        deployment = Deployment(cluster.urls, key_path, client)
        deployment.create_tenant("shared", range(ROW_COUNT))
        deployment.create_tenant("visible", [index for index in range(ROW_COUNT) if index % 3])
        deployment.create_tenant("other", [1, 2, 40])
        yield deployment


@pytest.fixture(scope="module")
def token(deployment):
    return deployment.create_token("--filter", json.dumps(TOKEN_FILTER))


REACHABLE = {"$reachable": {"start": "r01", "steps": [{"max_depth": 2}]}}
QUERIES = [
    {"type": "get", "ids": ["r00", "r01", "missing"]},
    {"type": "scan"},
    {"type": "scan", "filter": {"$not": TOKEN_FILTER}},
    {"type": "scan", "filter": REACHABLE},
    {"type": "count", "group_by": "readers"},
    {"type": "aggregate", "group_by": ["readers"], "metrics": {"total": {"sum": "index"}}},
    {"type": "edges"},
    {"type": "traverse", "start": ["r00", "r02"], "steps": [{"max_depth": 3}]},
    {"type": "edges", "order_by": {"field": "absent"}},
    {"type": "traverse", "start": "r01", "steps": [{"max_depth": 2}, {}], "edges": True},
    {"type": "traverse", "start": "r01", "steps": [{"max_depth": 8}], "target": ["r03", "r08"], "edges": True},
    {"type": "pagerank", "start": ["r03", "r04", "r20"], "direction": "both"},
    {"type": "search", "text": {"field": "body", "query": "wave word3"}, "limit": 30},
    {
        "type": "search",
        "text": {"field": "body", "query": "wave word3", "min_score": 0.02},
        "boost": [{"field": "index", "function": "log1p"}, {"field": "index", "origin": 9, "half_life": 4}],
        "diversify": {"field": "embedding"},
    },
    {"type": "search", "text": {"field": "body", "query": "wor", "prefix": True}, "limit": 30},
    {"type": "search", "vector": {"field": "embedding", "value": [3, 0]}, "text": {"field": "body", "query": "word0"}},
    {"type": "search", "vector": {"field": "embedding", "id": "r03"}},
]


@pytest.mark.parametrize("own_filter", [None, {}, {"index": {"$gt": 1}}, {"$or": [{}, {"readers": "bob"}]}])
@pytest.mark.parametrize("query", QUERIES, ids=json.dumps)
def test_reply_equals_that_of_a_tenant_without_the_hidden_rows(deployment, token, query, own_filter):
    body = {"queries": [query]} | ({} if own_filter is None else {"filter": own_filter})
    expected = deployment.query(deployment.create_token(), "visible", body)
    assert expected[0] == (400 if "id" in query.get("vector", {}) else 200)
    assert [deployment.query(token, "shared", body, node_index) for node_index in (0, 1)] == [expected] * 2


@pytest.mark.parametrize(
    "keys",
    [
        {"at_position": 3},
        {"at_time": "2027-01-01T00:00:00Z"},
        {"explain": True},
        {"allow_stale": True},
        {"filter": {"$not": REACHABLE}},
    ],
    ids=json.dumps,
)
def test_keys_that_could_reveal_hidden_rows_are_refused(deployment, token, keys):
    status, reply = deployment.query(token, "shared", {"queries": [{"type": "count"}]} | keys)
    assert (status, reply["error"]["code"]) == (403, "forbidden")


@pytest.mark.parametrize("own_filter", [{}, {"index": {"$gt": 1}}, {"$or": [{}, {"readers": "bob"}]}])
def test_search_of_several_tenants_equals_one_without_the_hidden_rows(deployment, token, own_filter):
    searches = [query for query in QUERIES if query["type"] == "search" and "id" not in query.get("vector", {})]

    def send_search(token, name):
        body = {"tenants": [{"name": name, "filter": own_filter}, {"name": "other"}], "queries": searches}
        return json.dumps(deployment.send_request(token, "POST", "/v1/query", body)[1]["results"]).replace(name, "")

    assert send_search(token, "shared") == send_search(deployment.create_token(), "visible")


def test_search_of_several_tenants_needs_the_right_to_query_each(deployment, token):
    def find_status(token, *tenants):
        return deployment.send_request(token, "POST", "/v1/query", {"tenants": tenants, "queries": []})[0]

    def create_token(scope):
        return run_lantern("token", "create", "--auth-keys", deployment.key_path, "--tenants=shared", "--scopes", scope)

    for scope, status in [("read", 200), ("query", 200), ("write", 403)]:
        assert find_status(create_token(scope), {"name": "shared"}) == status
        assert find_status(create_token(scope), {"name": "shared"}, {"name": "visible"}) == 403
        assert find_status(create_token(scope), {"name": "shared"}, {"name": "absent"}) == 403
    assert find_status(token, {"name": "shared", "filter": {"$not": REACHABLE}}) == 403
    assert find_status(None, {"name": "shared"}) == 401


def test_token_of_the_manual_follows_edges_to_more_folders_than_a_token_can_list(deployment):
    manual = (REPOSITORY / "docs/access.md").read_text()
    command = re.search(r"^```sh\n([^`]*\$reachable[^`]*)```", manual, re.MULTILINE)[1].replace("\\\n", "")
    token = run_lantern(*(deployment.key_path if word == "keys.json" else word for word in shlex.split(command)[1:]))
    tenant, folder_ids = deployment.client.get_tenant("notes"), [f"folder:{index:036}" for index in range(1001)]
    tenant.put_schema()
    edges = [{"source": "user:ann", "label": "reads", "target": folder_id} for folder_id in folder_ids[1:]]
    edges += [{"source": folder_id, "label": "contains", "target": f"{folder_id}:note"} for folder_id in folder_ids]
    tenant.load(({"id": folder_id + suffix} for folder_id in folder_ids for suffix in ("", ":note")), edges=edges)

    def list_ids():
        _, reply = deployment.query(token, "notes", {"queries": [{"type": "scan"}]})
        return [row["id"].removesuffix(":note") for row in reply["results"][0]["rows"]]

    assert list_ids() == folder_ids[1:]
    tenant.commit(Transaction().delete_edges(source="user:ann", target=folder_ids[1]))
    assert list_ids() == folder_ids[2:]
    with pytest.raises(subprocess.CalledProcessError):
        deployment.create_token("--filter", json.dumps({"folder": {"$in": folder_ids}}))


@pytest.mark.parametrize("token_bytes", [32 << 10, 60_000, 200_000])
def test_oversized_token_gets_an_error_that_names_the_cause(deployment, token_bytes):
    with (
        Client(deployment.urls, token="x" * token_bytes, timeout=TIMEOUT_SECONDS) as client,
        pytest.raises(LanternError, match=r"headers exceed 32768 bytes.*\$reachable") as error,
    ):
        client.get_tenant("shared").query({"type": "count"})
    assert error.value.code == "limit_exceeded"


def test_token_just_below_the_limit_of_the_headers_is_accepted(deployment):
    token = deployment.create_token("--filter", json.dumps({"readers": {"$in": ["ann", "x" * 23_800]}}))
    assert len(token) > 31 << 10
    assert deployment.query(token, "shared", {"queries": [{"type": "count"}]})[1]["results"][0]["count"] == 20


def nest_filter(operand, level_count, sibling):
    for value in range(level_count):
        operand = {"$not": operand, sibling: value + 100}
    return operand


@pytest.mark.parametrize(
    ("own_filter", "tenant_filter"),
    [
        # With the request's own object, it has the 64 levels of the limit.
        ({"$and": [{"index": {"$gt": 1}}], "$not": nest_filter({"index": 4}, 61, "absent")}, None),
        # Any other spelling of it exceeds the limit of 256 operators.
        (None, {"readers": {"$elemMatch": nest_filter({"$eq": 1}, 55, "$ne")}}),
    ],
    ids=["depth", "operators"],
)
def test_filter_at_a_limit_has_the_same_result_on_every_route(deployment, token, own_filter, tenant_filter):
    search = {"type": "search", "text": {"field": "body", "query": "wave"}, "limit": 30, "select": []}
    body = {"queries": [search | {"filter": tenant_filter or {}}], "filter": own_filter or {}}
    read_token = run_lantern("token", "create", "--auth-keys", deployment.key_path, "--all-tenants", "--scopes=read")
    replies = [deployment.query(read_token, "visible", body), deployment.query(token, "shared", body)]
    if tenant_filter:
        body = {"tenants": [{"name": "shared"}], "queries": body["queries"]}
        replies.append(deployment.send_request(token, "POST", "/v1/query", body)[:2])
    assert [status for status, _ in replies] == [200] * len(replies), replies
    expected_ids, *other_ids = [[row["id"] for row in reply["results"][0]["rows"]] for _, reply in replies]
    assert len(expected_ids) >= 19
    assert other_ids == [expected_ids] * len(other_ids)


def test_request_is_charged_for_its_memory_before_it_is_parsed(tmp_path):
    key_path, _ = create_credentials(tmp_path)
    with start_cluster(tmp_path / "cluster", 1, ["--auth-keys", key_path, "--memory-limit=128MiB"]) as cluster:
        deployment = Deployment(cluster.urls, key_path, None)
        body = {"filter": {"$or": [{"": [[]]}] * 80_000}, "queries": [], "explain": True}
        # Only parsing finds the forbidden key.
        status, reply = deployment.query(deployment.create_token(), "absent", body)
        assert (status, reply["error"]["code"]) == (413, "limit_exceeded")
        assert "memory" in reply["error"]["message"]


def test_every_other_route_is_refused(deployment, token):
    paths = deployment.send_request(token, "GET", "/openapi.json")[1]["paths"]
    routes = {(method.upper(), path) for path, methods in paths.items() for method in methods if method != "parameters"}
    routes -= {("POST", "/v1/tenants/{tenant}/query"), ("POST", "/v1/commits"), ("POST", "/v1/query")}
    routes = {route for route in routes if route[1].startswith("/v1/")} | {("GET", "/metrics")}
    assert len(routes) > 25
    for method, path in routes:
        path = path.format(tenant="shared", id="a", name="body", position=1)
        assert deployment.send_request(token, method, path)[0] == 403, (method, path)


def test_cursor_works_only_with_the_token_that_received_it(deployment, token):
    tenant = deployment.create_tenant("revoked", range(ROW_COUNT))
    scan = {"type": "scan", "limit": 2, "select": []}
    # The same request by a token with `read` returns the cursor that a holder could compute.
    unsigned_cursor = tenant.query(scan, filter=TOKEN_FILTER)["results"][0]["next_cursor"]
    cursor = deployment.query(token, "revoked", {"queries": [scan]})[1]["results"][0]["next_cursor"]
    tenant.commit(Transaction().patch("r04", {"readers": []}))

    def read_page(token, cursor):
        return deployment.query(token, "revoked", {"queries": [scan | {"cursor": cursor}]}, node_index=1)

    assert [row["id"] for row in read_page(token, cursor)[1]["results"][0]["rows"]] == ["r04", "r05"]
    later_token = deployment.create_token("--filter", json.dumps(TOKEN_FILTER), "--ttl=1h")
    for status, reply in [read_page(later_token, cursor), read_page(token, unsigned_cursor), read_page(token, "")]:
        assert status == 400
        assert "returned to this token" in reply["error"]["message"]


def test_sdk_searches_and_pages_with_the_token(deployment, token):
    with Client(deployment.urls, token=token, timeout=TIMEOUT_SECONDS) as client:
        tenant = client.get_tenant("shared")
        pages = tenant.query_pages({"type": "scan", "limit": 7})
        indexes = [row["fields"]["index"] for page in pages for row in page["rows"]]
        assert indexes == [index for index in range(ROW_COUNT) if index % 3]
        [result] = tenant.query({"type": "search", "vector": {"field": "embedding", "value": [0, 0]}})["results"]
        assert result["rows"][0]["id"] == "r01"


@pytest.mark.parametrize(
    "flags",
    [["--scopes=read", "--filter={}"], ['--filter={"readers": {"in": ["ann"]}}'], ['--filter={"$id": {"$ne": 1}}']],
)
def test_token_with_an_unenforceable_filter_is_not_created(deployment, flags):
    with pytest.raises(subprocess.CalledProcessError):
        deployment.create_token(*flags)


def test_only_listed_origins_get_cors_headers(deployment, token):
    path, body = "/v1/tenants/shared/query", {"queries": [{"type": "count"}]}
    preflight = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "authorization"}
    status, _, headers = deployment.send_request(None, "OPTIONS", path, headers=preflight | {"Origin": ORIGIN})
    assert (status, headers["Access-Control-Allow-Headers"]) == (200, "authorization")
    for sent_token, origin, expected in [
        (token, ORIGIN, (200, ORIGIN)),
        (None, ORIGIN, (401, ORIGIN)),
        (token, ORIGIN + ".example.com", (403, None)),
    ]:
        status, _, headers = deployment.send_request(sent_token, "POST", path, body, {"Origin": origin})
        assert (status, headers["Access-Control-Allow-Origin"]) == expected
