#!/usr/bin/env python3
"""Compares the CPU time and the recall of warm searches in Lantern, Qdrant Edge and FAISS. It runs on Linux.

    pip install numpy faiss-cpu qdrant-edge-py
    taskset -c 0-3 benchmarks/peers/compare.py target/release/lantern

Lantern is a server with default settings. The peers are libraries in this process, and each gets the least effort at
which it reaches --recall. All systems are loaded first. They then take turns, one batch of queries at a time, so that a
change in the machine's speed affects them alike. The defaults need about 4 GB in $TMPDIR and 10 GB of memory.
"""

import argparse
import bisect
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from dataset import LIMIT, QUERY_TYPES, Dataset, QueryType, create_dataset
from systems import Faiss, Lantern, QdrantEdge, System

BATCH_QUERY_COUNT = 30


@dataclass
class Measurement:
    cpu_seconds: float = 0.0
    latencies: list[float] = field(default_factory=list)
    results: list[list[int]] = field(default_factory=list)

    def run_queries(self, system: System, query_type: QueryType, effort: int, query_indexes: range) -> None:
        searches = [system.prepare_search(query_type, index, effort) for index in query_indexes]
        start_cpu_seconds = system.get_cpu_seconds()
        for search in searches:
            start_time = time.perf_counter()
            self.results.append(search())
            self.latencies.append(time.perf_counter() - start_time)
        self.cpu_seconds += system.get_cpu_seconds() - start_cpu_seconds

    def compute_recall(self, neighbors: list[set[int]]) -> float:
        found_count = sum(len(expected & set(result)) for expected, result in zip(neighbors, self.results))
        return found_count / (LIMIT * len(neighbors))

    def format_times(self) -> str:
        median, tail = 1000 * np.percentile(self.latencies, [50, 99])
        return f"{1000 * self.cpu_seconds / len(self.results):.2f} ({median:.2f} / {tail:.1f})"


def find_effort(system: System, query_type: QueryType, neighbors: list[set[int]], min_recall: float) -> int:
    """Returns the least effort that reaches `min_recall`, or else the greatest."""

    def measure_recall(effort: int) -> float:
        measurement = Measurement()
        measurement.run_queries(system, query_type, effort, range(len(neighbors)))
        return measurement.compute_recall(neighbors)

    last_index = len(system.efforts) - 1
    return system.efforts[bisect.bisect_left(system.efforts, min_recall, hi=last_index, key=measure_recall)]


def compare_systems(systems: dict[str, System], dataset: Dataset, min_recall: float, repeat_count: int) -> None:
    """Prints one table row for each query type and system."""
    print("| Query | System | Effort | Recall@10 | CPU ms (p50 / p99 ms) of each repeat |\n|---|---|---|---|---|")
    query_indexes = range(len(dataset.query_vectors))
    for query_type in QUERY_TYPES:
        neighbors = dataset.find_neighbors(query_type.modulus)
        # A hybrid search gets the effort of a vector search.
        vector_type = QueryType(query_type.name, modulus=query_type.modulus)
        efforts = {
            name: find_effort(system, vector_type, neighbors, min_recall) if query_type.has_vector else 0
            for name, system in systems.items()
            if system.has_text_search or not query_type.has_text
        }
        # The first repeat warms the caches, and outlasts the spinning of NumPy's threads.
        repeats = [{name: Measurement() for name in efforts} for _ in range(1 + repeat_count)]
        for measurements in repeats:
            for start in query_indexes[::BATCH_QUERY_COUNT]:
                for name, measurement in measurements.items():
                    batch = query_indexes[start : start + BATCH_QUERY_COUNT]
                    measurement.run_queries(systems[name], query_type, efforts[name], batch)
        for name, effort in efforts.items():
            recall = "" if query_type.has_text else f"{repeats[-1][name].compute_recall(neighbors):.3f}"
            times = "; ".join(measurements[name].format_times() for measurements in repeats[1:])
            print(f"| {query_type.name} | {name} | {effort or ''} | {recall} | {times} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executables", nargs="+", help="one or more builds of lantern")
    parser.add_argument("--peers", nargs="*", choices=["qdrant", "faiss"], default=["qdrant", "faiss"])
    parser.add_argument("--rows", type=int, default=300_000)
    parser.add_argument("--queries", type=int, default=300)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--recall", type=float, default=0.98, help="the recall@10 to which the peers are tuned")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--vectors", type=Path, help="real embeddings, as benchmarks/search/embed.py writes them")
    parser.add_argument("--dimensions", type=int, default=768, help="the dimension count of --vectors")
    arguments = parser.parse_args()
    dataset = create_dataset(arguments.seed, arguments.rows, arguments.queries, arguments.vectors, arguments.dimensions)
    with ExitStack() as resources:

        def create_directory() -> Path:
            return Path(resources.enter_context(tempfile.TemporaryDirectory()))

        systems: dict[str, System] = {}
        for executable in arguments.executables:
            systems[executable] = Lantern(dataset, create_directory(), resources, executable)
        if "qdrant" in arguments.peers:
            systems["Qdrant Edge"] = QdrantEdge(dataset, create_directory())
        if "faiss" in arguments.peers:
            systems["FAISS"] = Faiss(dataset)
        compare_systems(systems, dataset, arguments.recall, arguments.repeats)


if __name__ == "__main__":
    main()
