"""`lantern mcp`, through the protocol's Python SDK."""

import contextlib
import json
import subprocess

import pytest
from mcp import ClientSession, StdioServerParameters
from mcp.client.stdio import stdio_client

from lantern_client import Client, Transaction
from local_cluster import EXECUTABLE, TIMEOUT_SECONDS, create_credentials, run_lantern, start_cluster


def fill_tenant(tenant):
    tenant.put_schema({"vectors": {"embedding": {"dimensions": 2, "metric": "cosine"}}, "text": {"body": {}}})
    tenant.commit(
        Transaction()
        .upsert("a", {"body": "fencing " + "word " * 30_000, "embedding": [1, 0], "team": "x", "tokens": 2**60})
        .upsert("b", {"body": "leases", "embedding": [1, 0.1], "team": "x", "tokens": 1})
        .upsert("c", {"body": "secret leases", "embedding": [0, 1], "team": "y", "tokens": 5})
        .upsert_edge("a", "cites", "b")
        .upsert_edge("b", "cites", "c")
    )


@contextlib.asynccontextmanager
async def connect_session(url, tenant_name, *flags):
    parameters = StdioServerParameters(command=EXECUTABLE, args=["mcp", "--url", url, "--tenant", tenant_name, *flags])
    async with stdio_client(parameters) as streams, ClientSession(*streams) as session:
        await session.initialize()
        yield session


async def call_tool(session, name, **arguments):
    result = await session.call_tool(name, arguments)
    assert not result.is_error, result.content
    return json.loads(result.content[0].text)


async def list_ids(session, name, **arguments):
    return [row["id"] for row in (await call_tool(session, name, select=[], **arguments))["rows"]]


async def test_each_tool_answers_from_the_present_state(cluster, tenant):
    fill_tenant(tenant)
    async with connect_session(cluster.urls[0], tenant.name) as session:
        tools = (await session.list_tools()).tools
        assert [tool.name for tool in tools] == ["describe", "search", "get", "traverse", "aggregate"]
        assert all(tool.annotations.read_only_hint for tool in tools)
        description = await call_tool(session, "describe")
        assert [description[key] for key in ("row_count", "text_fields", "vector_fields")] == [
            3,
            ["body"],
            ["embedding"],
        ]
        assert description["samples"]["edges"][0]["label"] == "cites"
        assert await list_ids(session, "search", text="leases") == ["b", "c"]
        assert await list_ids(session, "search", similar_to="c") == ["b", "a"]
        assert await list_ids(session, "search", filter={"team": "x"}) == ["a", "b"]
        assert await list_ids(session, "traverse", start=["a"], steps=[{"max_depth": 2}]) == ["b", "c"]
        result = await call_tool(session, "aggregate", group_by=["team"], metrics={"total": {"sum": "tokens"}})
        assert [group["metrics"]["total"] for group in result["groups"]] == [2**60 + 1, 5]
        tenant.commit(Transaction().delete("b"))
        assert await list_ids(session, "get", ids=["b", "c"]) == ["c"]


@pytest.mark.parametrize(
    ("name", "arguments", "cause"),
    [
        ("get", {"ids": ["a"]}, "name fewer fields in `select`"),
        ("search", {"query": "leases"}, "unknown field `query`"),
        ("search", {"text": "leases", "filter": {"team": {"in": ["x"]}}}, "an operator starts with `$`"),
        ("search", {"text": "leases", "text_fields": ["title"]}, "title"),
    ],
)
async def test_bad_call_is_a_tool_error_that_names_its_cause(cluster, tenant, name, arguments, cause):
    fill_tenant(tenant)
    async with connect_session(cluster.urls[0], tenant.name) as session:
        result = await session.call_tool(name, arguments)
        assert result.is_error
        assert cause in result.content[0].text


async def test_search_takes_the_cursor_that_it_returns(cluster, tenant):
    fill_tenant(tenant)
    async with connect_session(cluster.urls[0], tenant.name) as session:
        [tool] = [tool for tool in (await session.list_tools()).tools if tool.name == "search"]
        assert "cursor" in tool.input_schema["properties"]
        page = await call_tool(session, "search", select=[], limit=2)
        assert await list_ids(session, "search", limit=2, cursor=page["next_cursor"]) == ["c"]


async def test_describe_shortens_large_objects(cluster, tenant):
    tenant.put_schema()
    fields = {"counts": [{f"term{index}": index for index in range(4000)}], "year": 2024}
    edges = [{"source": "0", "label": "cites", "target": "1", "k" * 110_000: 1}]
    tenant.load(({"id": index, **fields} for index in range(3)), edges=edges)
    async with connect_session(cluster.urls[0], tenant.name) as session:
        samples = (await call_tool(session, "describe"))["samples"]
    sample = samples["rows"][0]["fields"]
    assert (sample["year"], sample["counts"][0]["term0"]) == (2024, 0)
    assert (samples["edges"][0]["target"], samples["edges"][0]["fields"]) == ("1", {"…": "1 more keys"})


@pytest.mark.parametrize("value", ['"\\ud83d"', "1e999", "[" * 200 + "]" * 200], ids=["surrogate", "range", "depth"])
def test_request_that_cannot_be_parsed_gets_an_error(cluster, tenant, value):
    parameters = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}}
    messages = [
        {"id": 1, "method": "initialize", "params": parameters},
        {"method": "notifications/initialized"},
        {"id": 2, "method": "tools/call", "params": {"name": "search", "arguments": {"text": "VALUE"}}},
    ]
    text = "".join(json.dumps({"jsonrpc": "2.0", **message}) + "\n" for message in messages).replace('"VALUE"', value)
    command = [EXECUTABLE, "mcp", "--url", cluster.urls[0], "--tenant", tenant.name]
    output = subprocess.check_output(command, input=text, text=True, timeout=TIMEOUT_SECONDS)
    errors = {reply["id"]: reply.get("error", {}).get("code") for reply in map(json.loads, output.splitlines())}
    assert errors == {1: None, 2: -32700}


async def test_token_limited_to_rows_confines_every_tool(tmp_path):
    key_path, admin_token = create_credentials(tmp_path)
    flags = ["--auth-keys", key_path, "--tenants=notes", "--scopes=query", '--filter={"team": "x"}']
    with (
        start_cluster(tmp_path / "cluster", 1, ["--auth-keys", key_path]) as cluster,
        Client(cluster.urls, token=admin_token, timeout=TIMEOUT_SECONDS) as client,
    ):
        fill_tenant(client.get_tenant("notes"))
        token = run_lantern("token", "create", *flags)
        async with connect_session(cluster.urls[0], "notes", "--token", token, "--text=body") as session:
            description = await call_tool(session, "describe")
            assert (description["row_count"], len(description["samples"]["edges"])) == (2, 1)
            assert await list_ids(session, "search", text="leases") == ["b"]
