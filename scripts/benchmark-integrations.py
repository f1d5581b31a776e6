#!/usr/bin/env python3
"""Times aggregates, a token limited to rows, MCP and LlamaIndex, one request at a time, on a cluster with tokens.

It loads the tenant on its first run. Rows are events of 50 teams and 30,000 users in one year, with 20 words and a
vector. Each aggregate is compared with DuckDB on one thread.
It needs the Python SDK, DuckDB, pandas, MCP and LlamaIndex.
"""

import argparse
import asyncio
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import duckdb
import numpy as np
import pandas as pd
from llama_index.core import MockEmbedding, QueryBundle, VectorStoreIndex
from mcp import ClientSession, StdioServerParameters
from mcp.client.stdio import stdio_client

from lantern_client import Client, Tenant
from lantern_client.llama_index import LanternVectorStore

DIMENSION_COUNT = 32
ROUND_COUNT = 30
ROW_FILTER = {"team": {"$lt": 5}}
SCHEMA: Any = {"vectors": {"embedding": {"dimensions": DIMENSION_COUNT}}, "text": {"text": {"language": "none"}}}
# Each aggregate has its `group_by`, its metric, and the same query in SQL.
AGGREGATES: dict[str, tuple[Any, Any, str]] = {
    "sum": ([], {"sum": "tokens"}, "SELECT sum(tokens) FROM events"),
    "sum by team": (["team"], {"sum": "tokens"}, "SELECT sum(tokens) FROM events GROUP BY team ORDER BY team"),
    "distinct users": ([], {"distinct": "user"}, 'SELECT count(DISTINCT "user") FROM events'),
    "sum by day": (
        [{"field": "time", "interval": "day"}],
        {"sum": "tokens"},
        "SELECT sum(tokens) FROM events GROUP BY time::DATE ORDER BY time::DATE",
    ),
}
random = np.random.default_rng(1)
CENTERS = random.normal(size=(300, DIMENSION_COUNT))


def generate_vector() -> Any:
    return CENTERS[random.integers(len(CENTERS))] + 0.7 * random.normal(size=DIMENSION_COUNT)


def generate_text(word_count: int) -> str:
    return " ".join(f"w{rank}" for rank in (5 * 4000 ** random.random(word_count)).astype(int).tolist())


def generate_events(row_count: int) -> pd.DataFrame:
    limits = {"team": 50, "user": 30_000, "tokens": 5000, "time": 365 * 86_400}
    events = pd.DataFrame({name: random.integers(limit, size=row_count) for name, limit in limits.items()})
    return events.assign(time=pd.to_datetime(events["time"], unit="s", origin="2025-01-01"))


def generate_rows(events: pd.DataFrame) -> Iterator[dict[str, Any]]:
    """The fields `node` and `metadata` make each row a node of `LanternVectorStore`."""
    for index, event in enumerate(events.to_dict("records")):
        node = {"_node_type": "TextNode", "_node_content": json.dumps({"id_": str(index)})}
        content = {"text": generate_text(20), "embedding": generate_vector(), "node": node, "metadata": {}}
        yield {**event, "id": index, "time": event["time"].isoformat() + "Z", **content}


def print_durations(name: str, durations: list[float]) -> None:
    """The first duration is a warm-up."""
    print(f"{name:36} median {1000 * np.median(durations[1:]):8.2f} ms, maximum {1000 * max(durations[1:]):8.2f} ms")


def time_calls(name: str, call: Callable[[], Any]) -> Any:
    durations = []
    for _ in range(ROUND_COUNT + 1):
        start_time = time.perf_counter()
        result = call()
        durations.append(time.perf_counter() - start_time)
    print_durations(name, durations)
    return result


def time_aggregates(tenant: Tenant, events: pd.DataFrame) -> None:
    database = duckdb.connect(config={"threads": 1})
    database.from_df(events).create("events")
    for name, (group_by, metric, statement) in AGGREGATES.items():
        query: Any = {"type": "aggregate", "group_by": group_by, "metrics": {"value": metric}, "limit": 1000}
        [result] = time_calls(name, partial(tenant.query, query))["results"]
        expected = time_calls(f"{name}, DuckDB", lambda statement=statement: database.sql(statement).fetchall())
        assert [(group["metrics"]["value"],) for group in result["groups"]] == expected, name


def search_rows(tenant: Tenant, **options: Any) -> Any:
    text, vector = {"field": "text", "query": generate_text(3)}, {"field": "embedding", "value": generate_vector()}
    search: Any = {"type": "search", "text": text, "vector": vector}
    return tenant.query(search, **options)["results"][0]["rows"]


async def time_mcp_searches(name: str, server: StdioServerParameters) -> None:
    async with stdio_client(server) as streams, ClientSession(*streams) as session:
        await session.initialize()
        durations = []
        for _ in range(ROUND_COUNT + 1):
            start_time = time.perf_counter()
            result = await session.call_tool("search", {"text": generate_text(3)})
            durations.append(time.perf_counter() - start_time)
            assert not result.is_error, result.content
        print_durations(name, durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--auth-keys", required=True, help="the cluster's key file")
    parser.add_argument("--executable", default="lantern")
    parser.add_argument("--rows", type=int, default=1000)
    arguments = parser.parse_args()
    name, events = f"integrations-{arguments.rows}", generate_events(arguments.rows)

    def create_token(*flags: str) -> str:
        command = [arguments.executable, "token", "create", "--auth-keys", arguments.auth_keys, "--tenants", name]
        return subprocess.check_output([*command, *flags], text=True).strip()

    token = create_token("--scopes=read,write,admin")
    row_token = create_token("--scopes=query", f"--filter={json.dumps(ROW_FILTER)}")
    tenant = Client(arguments.url, token=token, timeout=300).get_tenant(name)
    if tenant.put_schema(SCHEMA)["row_count"] < arguments.rows:
        tenant.load(generate_rows(events))
        tenant.compact()
    tenant.warm()

    time_aggregates(tenant, events)
    time_calls("hybrid search", partial(search_rows, tenant))
    time_calls("hybrid search, filter", partial(search_rows, tenant, filter=ROW_FILTER))
    limited_tenant = Client(arguments.url, token=row_token).get_tenant(name)
    rows = time_calls("hybrid search, token with that filter", partial(search_rows, limited_tenant))
    assert [row["fields"]["team"] < 5 for row in rows] == [True] * 10
    for text_flags in ([], ["--text=text"]):
        flags = ["mcp", "--url", arguments.url, "--tenant", name, *text_flags]
        server = StdioServerParameters(command=arguments.executable, args=flags, env={"LANTERN_TOKEN": token})
        asyncio.run(time_mcp_searches(" ".join(["text search, MCP", *text_flags]), server))
    index = VectorStoreIndex.from_vector_store(LanternVectorStore(tenant), MockEmbedding(DIMENSION_COUNT))
    retriever = index.as_retriever(similarity_top_k=10, vector_store_query_mode="hybrid")
    nodes = time_calls(
        "hybrid search, LlamaIndex",
        lambda: retriever.retrieve(QueryBundle(generate_text(3), embedding=generate_vector().tolist())),
    )
    assert len(nodes) == 10


if __name__ == "__main__":
    main()
