"""`POST /v1/query` on a cluster: its ranking, its errors, and its answers while rows change and owners fail."""

import asyncio
import json
import os
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from lantern_client import AsyncClient, Client, RefusedError, Transaction
from local_cluster import TIMEOUT_SECONDS

DIMENSION_COUNT = 64
SCHEMA = {"vectors": {"embedding": {"dimensions": DIMENSION_COUNT}}, "text": {"body": {"language": "english"}}}
TEXT_SEARCH = {"type": "search", "text": {"field": "body", "query": "wave"}, "limit": 1000}


@pytest.fixture
def client(cluster):
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        yield client


def create_tenants(client, *schemas):
    tenants = [client.get_tenant(uuid.uuid4().hex) for _ in schemas]
    for tenant, schema in zip(tenants, schemas, strict=True):
        tenant.put_schema(schema)
    return tenants


def embed_text(text):
    """Returns the counts of the words, hashed into buckets."""
    buckets = [zlib.crc32(word.encode()) % DIMENSION_COUNT for word in text.split()]
    return np.bincount(buckets, minlength=DIMENSION_COUNT) + 0.01


@pytest.mark.skipif("LANTERN_TEST_DATA" not in os.environ, reason="needs LANTERN_TEST_DATA")
def test_cranfield_in_three_uneven_tenants_ranks_as_in_one(client):
    documents, queries = (
        [json.loads(line) for line in (Path(os.environ["LANTERN_TEST_DATA"]) / name).read_text().splitlines()]
        for name in ("cranfield_documents.jsonl", "cranfield_queries.jsonl")
    )
    rows = [{"id": row["id"], "body": row["body"], "embedding": embed_text(row["body"])} for row in documents]
    whole, *shares = create_tenants(client, *[SCHEMA] * 4)
    whole.load(rows)
    owners = {}
    for tenant, share in zip(shares, [rows[:20], rows[20:300], rows[300:]], strict=True):
        tenant.load(share)
        owners |= {row["id"]: tenant.name for row in share}
    shares[2].checkpoint()
    for query in queries:
        text = {"text": {"field": "body", "query": query["query"]}}
        vector = {"vector": {"field": "embedding", "value": embed_text(query["query"]), "exact": True}}
        searches = [{"type": "search", "select": [], **sides} for sides in (text, vector, text | vector)]
        results = client.query_tenants([tenant.name for tenant in shares], *searches)["results"]
        for result, expected in zip(results, whole.query(*searches)["results"], strict=True):
            assert [(row["tenant"], row["id"], row["score"]) for row in result["rows"]] == [
                (owners[row["id"]], row["id"], row["score"]) for row in expected["rows"]
            ]


def test_limit_per_id_caps_the_rows_of_several_tenants(client):
    tenants = create_tenants(client, *[{"vectors": {"point": {"dimensions": 1, "metric": "euclidean"}}}] * 3)
    for offset, tenant in enumerate(tenants):
        tenant.load({"id": f"row:{index:03}", "point": [3 * index + offset]} for index in range(100))
    search = {"type": "search", "vector": {"field": "point", "value": [0]}, "limit": 60}
    for cap in (1, 2):
        limit_per = {"limit_per": {"field": "$id", "limit": cap}}
        reply = client.query_tenants([tenant.name for tenant in tenants], search | limit_per)
        assert [(row["id"], row["tenant"]) for row in reply["results"][0]["rows"]] == [
            (f"row:{index // cap:03}", tenants[index % cap].name) for index in range(60)
        ]


def test_hybrid_search_orders_near_duplicates_of_several_tenants_exactly(client):
    generator = np.random.default_rng(1)
    centers = generator.normal(size=(200, DIMENSION_COUNT))
    tenants = create_tenants(client, SCHEMA, SCHEMA)
    for tenant in tenants:
        vectors = np.repeat(centers, 15, axis=0) + generator.normal(scale=0.02, size=(3000, DIMENSION_COUNT))
        texts = (f"group{index // 15}" + " filler" * generator.integers(20) for index in range(len(vectors)))
        rows = enumerate(zip(vectors, texts, strict=True))
        tenant.load({"id": str(index), "embedding": vector, "body": text} for index, (vector, text) in rows)
    tenants[0].compact()
    for group, center in enumerate(centers[:20]):
        vector = {"field": "embedding", "value": generator.normal(center, 0.5)}
        search = {"type": "search", "text": {"field": "body", "query": f"group{group}"}, "select": []}
        searches = [search | {"vector": vector | {"exact": is_exact}} for is_exact in (False, True)]
        result, expected = client.query_tenants([tenant.name for tenant in tenants], *searches)["results"]
        assert result["rows"] == expected["rows"]


def test_each_tenant_has_its_own_filter_fields_and_position(client, cluster):
    vectors = {"other": {"dimensions": 1}, "embedding": {"dimensions": 2, "type": "f16"}}
    tenants = create_tenants(
        client, {"vectors": {"embedding": {"dimensions": 2}}}, {"vectors": {"a": vectors["other"]}}
    )
    tenants[1].put_schema({"vectors": vectors})
    tenants[0].commit(Transaction().upsert("a", {"embedding": [1, 1]}).upsert("b", {"embedding": [1, 0]}))
    tenants[1].commit(Transaction().upsert("a", {"embedding": [1, 0.5], "other": [7]}))
    entries = [{"name": tenants[0].name, "filter": {"$id": "a"}}, tenants[1].name]
    search = {"type": "search", "vector": {"field": "embedding", "value": [1, 0]}, "select": ["*"]}

    async def send_search():
        async with AsyncClient(cluster.urls, timeout=TIMEOUT_SECONDS) as other_client:
            reply = await other_client.query_tenants(entries, search, linearizable=True)
            assert reply["positions"] == {name: other_client.get_tenant(name).position for name in reply["positions"]}
            return reply

    reply = asyncio.run(send_search())
    assert reply["positions"] == {tenant.name: tenant.position for tenant in tenants}
    assert [(row["tenant"], row["fields"]) for row in reply["results"][0]["rows"]] == [
        (tenants[1].name, {"embedding": [1, 0.5], "other": [7]}),
        (tenants[0].name, {"embedding": [1, 1]}),
    ]
    with pytest.raises(ValueError, match="filter is None"):
        client.query_tenants([{"name": tenants[0].name, "filter": None}], search)


@pytest.mark.parametrize(
    ("schema", "keys", "code", "message"),
    [
        ({"text": {"body": {"language": "german"}}}, {}, "invalid_request", "english.*german"),
        ({}, {}, "invalid_request", "not a declared text field"),
        (SCHEMA, {"min_position": 1000}, "position_not_reached", "min_position is 1000"),
        (SCHEMA, {"name": "absent"}, "tenant_not_found", "does not exist"),
    ],
)
def test_failure_of_one_tenant_fails_the_request_and_names_it(client, schema, keys, code, message):
    first, second = create_tenants(client, SCHEMA, schema)
    entry = {"name": second.name} | keys
    with pytest.raises(RefusedError, match=message) as failure:
        client.query_tenants([first.name, entry], TEXT_SEARCH)
    assert failure.value.code == code
    assert entry["name"] in str(failure.value)


def test_every_reply_has_exactly_the_rows_of_its_positions_while_an_owner_is_killed(private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client, ThreadPoolExecutor(8) as executor:
        tenants = create_tenants(client, *[SCHEMA] * 6)
        names, owner_url = [tenant.name for tenant in tenants], tenants[0].describe()["owner"]

        def write_rows(tenant):
            """Returns the position of each commit, by the id of its row."""
            positions = {}
            for index in range(60):
                if (tenant, index) == (tenants[0], 30):
                    private_cluster.kill_node(owner_url)
                positions[str(index)] = tenant.commit(Transaction().upsert(str(index), {"body": "wave"}))["position"]
            return positions

        def search_until_written():
            replies = []
            while not all(write.done() for write in writes):
                min_positions = [tenant.position for tenant in tenants]
                replies.append(client.query_tenants(names, TEXT_SEARCH, timeout_ms=1000 * TIMEOUT_SECONDS))
                assert all(
                    replies[-1]["positions"][name] >= low for name, low in zip(names, min_positions, strict=True)
                )
            return replies

        writes = [executor.submit(write_rows, tenant) for tenant in tenants]
        searches = [executor.submit(search_until_written) for _ in range(2)]
        commits = [
            (row_id, name, position)
            for name, write in zip(names, writes, strict=True)
            for row_id, position in write.result().items()
        ]
        replies = [reply for search in searches for reply in search.result()] + [
            client.query_tenants(names, TEXT_SEARCH)
        ]
    for reply in replies:
        rows = reply["results"][0]["rows"]
        expected = [(row_id, name) for row_id, name, position in commits if position <= reply["positions"][name]]
        assert [(row["id"], row["tenant"]) for row in rows] == sorted(expected, key=lambda row: row[0])
        # All rows have the word, so the score shows how many rows the statistics counted.
        assert all(row["score"] == pytest.approx(np.log1p(0.5 / (len(rows) + 0.5))) for row in rows)
