#!/usr/bin/env python3
"""Times graph queries through HTTP, one at a time, on a running cluster, and checks their answers.

It loads the tenant on its first run. The graph has four weighted edges for each row, whose ends follow a power law, as
in a graph of entities. PageRank is compared with a power iteration. It needs the Python SDK.
"""

import argparse
import time
from typing import Any

import numpy as np

from lantern_client import Client

EDGES_PER_ROW = 4
CHECKED_ROUND_COUNT = 5
TOP_ROW_COUNT = 20


def generate_edges(row_count: int) -> tuple[Any, Any, Any]:
    random = np.random.default_rng(1)
    ranks = (row_count * random.random((EDGES_PER_ROW * row_count, 2)) ** 2).astype(int)
    sources, targets = np.unique(random.permutation(row_count)[ranks], axis=0).T
    return sources, targets, random.zipf(2, len(sources))


def compute_pagerank(row_count: int, edges: tuple[Any, Any, Any], starts: Any) -> Any:
    """Returns the exact scores for `"direction": "both"`. Each of `starts` must have an edge."""
    sources, targets = np.concatenate(edges[:2]), np.concatenate(edges[1::-1])
    weights = np.tile(edges[2], 2)
    shares = weights / np.bincount(sources, weights)[sources]
    restarts = np.bincount(starts, minlength=row_count) / len(starts)
    scores = restarts
    for _ in range(80):
        scores = 0.15 * restarts + 0.85 * np.bincount(targets, scores[sources] * shares, row_count)
    return scores


def create_queries(starts: list[str], hub: str) -> dict[str, Any]:
    traversal = {"type": "traverse", "start": starts[0], "select": []}
    pagerank = {"type": "pagerank", "start": starts, "direction": "both", "limit": TOP_ROW_COUNT}
    order = {"field": "weight", "direction": "desc"}
    return {
        "heaviest edges of the largest hub": {"type": "edges", "source": hub, "order_by": order, "limit": 10},
        "shortest path": {**traversal, "steps": [{"direction": "both", "max_depth": 8}], "target": starts[1]},
        "shortest directed path": {**traversal, "steps": [{"max_depth": 8}], "target": starts[1]},
        "two hops": {**traversal, "steps": [{"direction": "both", "max_depth": 2}]},
        "two hops with edges": {**traversal, "steps": [{"direction": "both", "max_depth": 2}], "edges": True},
        "pagerank": pagerank,
        "pagerank from the largest hub": {**pagerank, "start": hub, "weight": "weight"},
        "weighted pagerank": {**pagerank, "weight": "weight"},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--rows", type=int, default=45_000)
    parser.add_argument("--rounds", type=int, default=30)
    arguments = parser.parse_args()
    row_count, edges = arguments.rows, generate_edges(arguments.rows)
    tenant = Client(arguments.url, timeout=300).get_tenant(f"graph-queries-{row_count}")
    if tenant.put_schema()["row_count"] < row_count:
        records = (
            {"source": source, "label": "related", "target": target, "weight": weight}
            for source, target, weight in zip(*(column.tolist() for column in edges), strict=True)
        )
        tenant.load(({"id": index} for index in range(row_count)), edges=records)
        tenant.compact()
    tenant.warm()
    random, hub, connected_rows = np.random.default_rng(), str(np.bincount(edges[0]).argmax()), np.unique(edges[0])
    durations_ms: dict[str, list[float]] = {}
    for round_index in range(arguments.rounds + 1):
        starts = random.choice(connected_rows, 5, replace=False)
        for name, query in create_queries([str(start) for start in starts], hub).items():
            start_time = time.perf_counter()
            [result] = tenant.query(query)["results"]
            durations_ms.setdefault(name, []).append(1000 * (time.perf_counter() - start_time))
            if name == "weighted pagerank" and round_index < CHECKED_ROUND_COUNT:
                scores, rows = compute_pagerank(row_count, edges, starts), result["rows"]
                found_count = len(np.intersect1d(np.argsort(-scores)[:TOP_ROW_COUNT], [int(row["id"]) for row in rows]))
                max_error = max(scores[int(row["id"])] - row["score"] for row in rows)
                print(f"{found_count} of the top rows, error {max_error:.5f}, error_bound {result['error_bound']:.1e}")
    for name, (_, *samples) in durations_ms.items():
        print(f"{name:36} median {np.median(samples):8.2f} ms, maximum {max(samples):8.2f} ms")


if __name__ == "__main__":
    main()
