#!/usr/bin/env python3
"""Times the requests of a search page through HTTP, one at a time, on a running cluster.

It loads the tenant on its first run. Rows have 60 words of a Zipf distribution, a clustered vector, a time within ten
years, a citation count of a Pareto distribution, three of 1,000 authors and one edge. It needs the Python SDK.
"""

import argparse
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from functools import partial
from typing import Any

import numpy as np

from lantern_client import Client, Tenant, Transaction

DIMENSION_COUNT = 128
DAY_SECONDS = 86_400
END_TIME = 1_800_000_000
HUB_DEGREE = 1000
# A commit that follows another sooner would wait for the log's next segment.
COMMIT_INTERVAL_SECONDS = 0.1
random = np.random.default_rng(1)
CENTERS = random.normal(size=(300, DIMENSION_COUNT))


def generate_vector() -> Any:
    return CENTERS[random.integers(len(CENTERS))] + 0.7 * random.normal(size=DIMENSION_COUNT)


def generate_text(word_count: int, min_rank: int = 1, max_rank: int = 50_000) -> str:
    ranks = min_rank * (max_rank / min_rank) ** random.random(word_count)
    return " ".join(f"w{rank}" for rank in ranks.astype(int).tolist())


def generate_rows(row_count: int) -> Iterator[dict[str, Any]]:
    for index in range(row_count):
        published = datetime.fromtimestamp(END_TIME - int(random.integers(3650 * DAY_SECONDS)), UTC)
        yield {
            "id": index,
            "body": generate_text(60),
            "embedding": generate_vector(),
            "published": published,
            "year": published.year,
            "citations": int(5 * random.pareto(1.2)),
            "authors": [{"name": f"a{name}", "rank": rank} for rank, name in enumerate(random.integers(1000, size=3))],
            "groups": ["public", f"g{index % 3}"],
            "batch": index // 1000,
        }


def generate_queries(row_count: int) -> dict[str, Any]:
    words, row_id, author = generate_text(2, 5, 500), str(random.integers(row_count)), f"a{random.integers(1000)}"
    text: Any = {"type": "search", "text": {"field": "body", "query": words}}
    vector = {"type": "search", "vector": {"field": "embedding", "value": generate_vector()}}
    hub = str(random.integers(row_count // HUB_DEGREE))
    traversal, edge_filter = {"type": "traverse", "start": hub, "limit": 10}, {"weight": {"$gte": 90}}
    queries: dict[str, Any] = {
        "$match total": {"type": "count", "filter": {"body": {"$match": words}}},
        "$match facets": {"type": "count", "filter": {"body": {"$match": words}}, "group_by": "year"},
        "edges": {"type": "edges", "target": hub, "limit": 10},
        "edges, edge_filter": {"type": "edges", "target": hub, "limit": 10, "edge_filter": edge_filter},
        "traverse": {**traversal, "steps": [{"direction": "in"}]},
        "traverse, edge_filter": {**traversal, "steps": [{"direction": "in", "edge_filter": edge_filter}]},
        "vector.id": {"type": "search", "vector": {"field": "embedding", "id": row_id}},
        "text, snippets": {**text, "snippets": {"fields": ["body"]}},
    }
    for share, name in [("0.3%", author), ("30%", {"$prefix": f"a{random.integers(1, 10)}"})]:
        element_filter = {"authors": {"$elemMatch": {"name": name, "rank": 0}}}
        queries[f"count, $elemMatch on {share}"] = {"type": "count", "filter": element_filter}
        queries[f"text, $elemMatch on {share}"] = {**text, "filter": element_filter}
    for name, search in [("text", text), ("vector", vector), ("hybrid", text | vector)]:
        queries[name] = search
        for offset in (10, 1000):
            queries[f"{name}, offset {offset}"] = {**search, "offset": offset}
        for day_count in (365, 7):
            boost = {"field": "published", "origin": END_TIME, "half_life": day_count * DAY_SECONDS}
            queries[f"{name}, boost of {day_count} days"] = {**search, "boost": boost}
        logarithm = {"field": "citations", "function": "log1p", "weight": 0.1}
        queries[f"{name}, log1p boost"] = {**search, "boost": logarithm}
        queries[f"{name}, two boosts"] = {**search, "boost": [logarithm, boost | {"half_life": 1825 * DAY_SECONDS}]}
        queries[f"{name}, diversify"] = {**search, "diversify": {"field": "embedding"}}
        thresholds = {"text": {"min_score": 5}, "vector": {"max_distance": 0.3}}
        sides = {side: search[side] | threshold for side, threshold in thresholds.items() if side in search}
        queries[f"{name}, thresholds"] = search | sides
    return queries


def generate_calls(tenant: Tenant, row_count: int) -> dict[str, partial[Any]]:
    batch, groups = {"batch": int(random.integers(row_count // 1000))}, {"groups": ["lab"]}
    transactions = {
        "patch, set": Transaction().patch(str(random.integers(row_count)), {"views": 1}),
        "patch, increment": Transaction().patch(str(random.integers(row_count)), increment={"views": 1}),
        "1,000 rows, set": Transaction().patch_where(batch, {"views": 0}),
        "1,000 rows, add": Transaction().patch_where(batch, add=groups),
        "1,000 rows, remove": Transaction().patch_where(batch, remove=groups),
    }
    return {
        **{name: partial(tenant.query, query) for name, query in generate_queries(row_count).items()},
        "hybrid, explain": partial(tenant.query, generate_queries(row_count)["hybrid"], explain=True),
        **{name: partial(tenant.commit, transaction) for name, transaction in transactions.items()},
        "count, after the patches": partial(tenant.query, {"type": "count"}),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--rows", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=50)
    arguments = parser.parse_args()
    row_count = arguments.rows
    tenant = Client(arguments.url, timeout=300).get_tenant(f"search-features-{row_count}")
    schema: Any = {"vectors": {"embedding": {"dimensions": DIMENSION_COUNT}}, "text": {"body": {"language": "english"}}}
    if tenant.put_schema(schema)["row_count"] < row_count:
        edges = (
            {"source": index, "label": "cites", "target": index // HUB_DEGREE, "weight": int(random.integers(100))}
            for index in range(row_count)
        )
        tenant.load(generate_rows(row_count), edges=edges)
        tenant.compact()
    tenant.warm()
    durations_ms: dict[str, list[float]] = {}
    for _ in range(arguments.rounds + 1):
        for name, call in generate_calls(tenant, row_count).items():
            if isinstance(call.args[0], Transaction):
                time.sleep(COMMIT_INTERVAL_SECONDS)
            start_time = time.perf_counter()
            call()
            durations_ms.setdefault(name, []).append(1000 * (time.perf_counter() - start_time))
    for name, (_, *samples) in durations_ms.items():
        print(f"{name:32} median {np.median(samples):8.2f} ms, maximum {max(samples):8.2f} ms")


if __name__ == "__main__":
    main()
