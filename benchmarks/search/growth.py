#!/usr/bin/env python3
"""Measures vector and hybrid searches of real embeddings, in one tenant that grows. It runs on Linux.

    benchmarks/search/build_prose.py prose
    taskset -c 0-2 benchmarks/search/growth.py prose target/release/lantern [OTHER_EXECUTABLE...]

Each executable gets a node and a bucket of its own. At each row count they take turns, and it prints a JSON line for
each of them, each query set and each search type:

    load_cpu_s              CPU time of the commits, checkpoints and merges since the previous row count
    cpu_ms                  CPU time of the node for a warm query, in each of --repeats passes
    codes_scanned, ...      the mean counts of `explain`, as far as the executable has them
    recall                  recall@10 against NumPy, for a vector search
    exact_share             for a hybrid search, the share of the results whose ids and scores are those of `exact`
    cold_gets, cold_mb      the mean bucket reads of the first query after a restart with an empty cache.
                            What warming downloads during that query is not counted

A million rows of 384 dimensions need about 3 GB in $TMPDIR for each executable. Needs numpy.
"""

import argparse
import base64
import http.client
import itertools
import json
import sys
import tempfile
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

sys.path.append(str(Path(__file__).resolve().parents[1] / "peers"))
from local_node import MERGE_TIMEOUT_SECONDS, LocalNode

Json = dict[str, Any]

LIMIT = 10
TENANT_PATH = "/v1/tenants/benchmark"
COMMIT_ROW_COUNT = 1000
SCORED_ROW_COUNT = 100_000
COUNT_NAMES = ["codes_scanned", "fine_codes_read", "vectors_read", "scan_fallbacks"]


@dataclass(frozen=True)
class Passages:
    vectors: NDArray[np.floating[Any]]
    texts: list[str]

    @staticmethod
    def read_files(path: Path, count: int) -> "Passages":
        vectors = np.load(path.with_suffix(".npy"), mmap_mode="r")[:count]
        if len(vectors) < count:
            raise SystemExit(f"{path}.npy has {len(vectors)} vectors, but {count} are needed")
        with path.with_suffix(".jsonl").open() as lines:
            return Passages(vectors, [json.loads(line)["text"] for line in itertools.islice(lines, count)])

    def encode_vector(self, index: int) -> str:
        return base64.b64encode(self.vectors[index].astype("<f4").tobytes()).decode()

    def create_searches(self, is_hybrid: bool, is_exact: bool = False) -> list[Json]:
        searches = []
        for index, text in enumerate(self.texts):
            vector = {"field": "embedding", "value": self.encode_vector(index), "exact": is_exact}
            text_side = {"text": {"field": "body", "query": text}} if is_hybrid else {}
            searches.append({"type": "search", "limit": LIMIT, "vector": vector, **text_side})
        return searches


def load_rows(node: LocalNode, rows: Passages, indexes: range) -> float:
    """Returns the CPU seconds until the merges have ended."""

    def commit_rows(start: int) -> None:
        operations = [
            {"op": "upsert", "id": str(i), "fields": {"body": rows.texts[i], "embedding": rows.encode_vector(i)}}
            for i in range(start, min(start + COMMIT_ROW_COUNT, indexes.stop))
        ]
        node.send_request("POST", f"{TENANT_PATH}/commit", {"request_id": uuid.uuid4().hex, "operations": operations})

    start_seconds = node.get_cpu_seconds()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(commit_rows, indexes[::COMMIT_ROW_COUNT]))
    node.send_request("POST", f"{TENANT_PATH}/checkpoint")
    node.wait_for_merges()
    return node.get_cpu_seconds() - start_seconds


def send_searches(node: LocalNode, searches: list[Json], is_explained: bool = False) -> list[Json]:
    replies = []
    with closing(http.client.HTTPConnection(node.address, timeout=MERGE_TIMEOUT_SECONDS)) as connection:
        for search in searches:
            request = {"queries": [search], "min_position": 0, "timeout_ms": 120_000, "explain": is_explained}
            connection.request("POST", f"{TENANT_PATH}/query", json.dumps(request))
            replies.append(json.load(connection.getresponse()))
            if "results" not in replies[-1]:
                raise RuntimeError(f"a search failed: {replies[-1]}")
    return replies


def measure_cpu_ms(node: LocalNode, searches: list[Json]) -> float:
    start_seconds = node.get_cpu_seconds()
    send_searches(node, searches)
    return round(1000 * (node.get_cpu_seconds() - start_seconds) / len(searches), 2)


def compute_recall(replies: list[Json], vectors: NDArray[np.floating[Any]], queries: Passages) -> float:
    """A row counts if its exact distance is at most that of the tenth nearest, since some rows tie."""
    query_vectors = queries.vectors.astype(np.float32)
    best_products = []
    for start in range(0, len(vectors), SCORED_ROW_COUNT):
        batch = vectors[start : start + SCORED_ROW_COUNT].astype(np.float32)
        products = query_vectors @ batch.T / np.linalg.norm(batch, axis=1)
        best_products.append(np.sort(products)[:, -LIMIT:])
    max_distances = 1 - np.sort(np.hstack(best_products))[:, -LIMIT] / np.linalg.norm(query_vectors, axis=1)
    distances = np.array([[row["distance"] for row in reply["results"][0]["rows"]] for reply in replies])
    return float(np.mean(distances <= max_distances[:, None] + 1e-6))


def measure_answers(node: LocalNode, rows: Passages, queries: Passages, is_hybrid: bool, exact_count: int) -> Json:
    replies = send_searches(node, queries.create_searches(is_hybrid), is_explained=True)
    counts = [reply["explain"]["counts"] for reply in replies]
    result = {name: round(np.mean([count[name] for count in counts]), 2) for name in COUNT_NAMES if name in counts[0]}
    if not is_hybrid:
        result["recall"] = compute_recall(replies, rows.vectors, queries)
    elif exact_replies := send_searches(node, queries.create_searches(is_hybrid, is_exact=True)[:exact_count]):
        result["exact_share"] = np.mean([a["results"] == b["results"] for a, b in zip(replies, exact_replies)])
    return result


def measure_cold_reads(node: LocalNode, searches: list[Json]) -> Json:
    request_counts = []
    byte_counts = []
    for search in searches:
        node.stop_node()
        node.start_node()
        send_searches(node, [search])
        request_counts.append(node.read_metric('class_bucket_requests_total{class="query"}'))
        byte_counts.append(node.read_metric('class_bucket_bytes_total{class="query"}'))
    return {"cold_gets": round(np.mean(request_counts), 1), "cold_mb": round(np.mean(byte_counts) / 1e6, 1)}


def measure_searches(nodes: list[LocalNode], rows: Passages, arguments: argparse.Namespace, labels: list[Json]) -> None:
    """Prints each line with the one of `labels` that belongs to its node."""
    for query_set, is_hybrid in itertools.product(arguments.query_sets, [False, True]):
        queries = Passages.read_files(arguments.data_directory / f"queries_{query_set}", arguments.queries)
        searches = queries.create_searches(is_hybrid)
        results = []
        for node, label in zip(nodes, labels):
            node.send_request("POST", f"{TENANT_PATH}/warm")
            result = {"runs": int(node.read_metric("runs")), "queries": query_set, "hybrid": is_hybrid, "cpu_ms": []}
            results.append(label | result | measure_answers(node, rows, queries, is_hybrid, arguments.exact_queries))
            send_searches(node, searches)
        for _, (node, result) in itertools.product(range(arguments.repeats), zip(nodes, results)):
            result["cpu_ms"].append(measure_cpu_ms(node, searches))
        for node, result in zip(nodes, results):
            if arguments.cold_queries > 0:
                result.update(measure_cold_reads(node, searches[: arguments.cold_queries]))
            print(json.dumps(result), flush=True)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path, help="the output of build_prose.py")
    parser.add_argument("executables", nargs="+")
    parser.add_argument("--rows", type=int, nargs="+", default=[13_000, 500_000, 1_330_000])
    parser.add_argument("--query-sets", nargs="+", choices=["keywords", "passage", "foreign"], default=["keywords"])
    parser.add_argument("--queries", type=int, default=200)
    parser.add_argument("--exact-queries", type=int, default=20, help="each of these reads all vectors")
    parser.add_argument("--cold-queries", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--vector-type", choices=["f16", "f32"], default="f16")
    parser.add_argument("--memory-limit", default="4GiB")
    return parser


def main() -> None:
    arguments = create_parser().parse_args()
    row_counts = sorted(set(arguments.rows))
    rows = Passages.read_files(arguments.data_directory / "rows", row_counts[-1])
    vector_field = {"dimensions": rows.vectors.shape[1], "metric": "cosine", "type": arguments.vector_type}
    schema = {"vectors": {"embedding": vector_field}, "text": {"body": {"language": "english"}}}
    with ExitStack() as resources:
        nodes = []
        for executable in arguments.executables:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
            flags = ["--memory-limit", arguments.memory_limit]
            nodes.append(LocalNode(executable, directory / "cache", resources, directory / "bucket", flags))
            nodes[-1].send_request("PUT", TENANT_PATH, schema)
        for start, end in itertools.pairwise([0, *row_counts]):
            labels = []
            for node in nodes:
                cpu_seconds = load_rows(node, rows, range(start, end))
                labels.append({"executable": node.executable, "rows": end, "load_cpu_s": round(cpu_seconds, 1)})
            measure_searches(nodes, Passages(rows.vectors[:end], rows.texts[:end]), arguments, labels)


if __name__ == "__main__":
    main()
