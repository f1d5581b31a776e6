#!/usr/bin/env python3
"""Times searches of several tenants through HTTP on a running cluster, beside the same rows in one tenant.

It loads the tenants on its first run. Each has about half the rows of the one before. It needs the Python SDK.
"""

import argparse
import time
from collections.abc import Iterator
from typing import Any

import numpy as np

from lantern_client import Client

DIMENSION_COUNT = 64
CENTERS = np.random.default_rng(0).normal(size=(300, DIMENSION_COUNT))
SCHEMA: Any = {"vectors": {"embedding": {"dimensions": DIMENSION_COUNT}}, "text": {"body": {"language": "none"}}}


def generate_fields(random: Any, word_count: int) -> dict[str, Any]:
    words = " ".join(f"w{rank}" for rank in (5 * 4000 ** random.random(word_count)).astype(int).tolist())
    vector = CENTERS[random.integers(len(CENTERS))] + 0.7 * random.normal(size=DIMENSION_COUNT)
    return {"body": words, "embedding": vector}


def generate_rows(start: int, end: int) -> Iterator[dict[str, Any]]:
    return ({"id": index, **generate_fields(np.random.default_rng(index), 20)} for index in range(start, end))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--rows", type=int, default=1000)
    parser.add_argument("--tenants", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=100)
    arguments = parser.parse_args()
    client, row_count, random = Client(arguments.url, timeout=300), arguments.rows, np.random.default_rng()
    ends = [row_count >> index for index in range(arguments.tenants)]
    names = [f"multi-tenant-{row_count}-{index}-of-{arguments.tenants}" for index in range(arguments.tenants)]
    whole = client.get_tenant(f"multi-tenant-{row_count}")
    for name, start, end in [(whole.name, 0, row_count), *zip(names, [*ends[1:], 0], ends, strict=True)]:
        tenant = client.get_tenant(name)
        if tenant.put_schema(SCHEMA)["row_count"] < end - start:
            tenant.load(generate_rows(start, end))
            tenant.compact()
        tenant.warm()
    samples: dict[str, list[tuple[float, float, float]]] = {}
    for _ in range(arguments.rounds):
        fields = generate_fields(random, 3)
        text = {"text": {"field": "body", "query": fields["body"]}}
        vector = {"vector": {"field": "embedding", "value": fields["embedding"]}}
        for name, sides in [("text", text), ("vector", vector), ("hybrid", text | vector)]:
            search: Any = {"type": "search", **sides}
            start_time = time.perf_counter()
            [expected] = whole.query(search)["results"]
            middle_time = time.perf_counter()
            [result] = client.query_tenants(names, search)["results"]
            end_time = time.perf_counter()
            expected_ids, ids = ({row["id"] for row in rows} for rows in (expected["rows"], result["rows"]))
            overlap = len(ids & expected_ids) / len(ids | expected_ids) if ids | expected_ids else 1
            samples.setdefault(name, []).append((middle_time - start_time, end_time - middle_time, overlap))
    for name, values in samples.items():
        one_ms, several_ms, _ = 1000 * np.median(values, axis=0)
        overlap = np.mean(values, axis=0)[2]
        print(f"{name:8} median {several_ms:6.2f} ms, in one tenant {one_ms:6.2f} ms, Jaccard index {overlap:.3f}")


if __name__ == "__main__":
    main()
