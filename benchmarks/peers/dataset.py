"""The rows and queries of the comparison, and their exact nearest neighbors."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Vectors = NDArray[np.float32]

LIMIT = 10
SYNTHETIC_DIMENSION_COUNT = 768
LATENT_DIMENSION_COUNT = 48
CLUSTER_COUNT = 200
VOCABULARY_SIZE = 50_000
# The more frequent words of a text are stop words, which no system indexes.
STOP_WORD_COUNT = 20


@dataclass(frozen=True)
class QueryType:
    name: str
    has_vector: bool = True
    has_text: bool = False
    # Query i allows the rows whose index is congruent to i modulo this number.
    modulus: int = 1

    def get_filter_field(self) -> str:
        return f"modulo_{self.modulus}"


QUERY_TYPES = [
    QueryType("vector"),
    QueryType("10% filter", modulus=10),
    QueryType("1% filter", modulus=100),
    QueryType("BM25", has_vector=False, has_text=True),
    QueryType("hybrid", has_text=True),
]
FILTERED_TYPES = [query_type for query_type in QUERY_TYPES if query_type.modulus > 1]


@dataclass(frozen=True)
class Dataset:
    """All vectors have a norm of 1."""

    vectors: Vectors
    texts: list[str]
    query_vectors: Vectors
    query_texts: list[str]

    def get_attributes(self, row_index: int) -> dict[str, str | int]:
        filter_values = {kind.get_filter_field(): row_index % kind.modulus for kind in FILTERED_TYPES}
        return {"body": self.texts[row_index], **filter_values}

    def find_neighbors(self, modulus: int) -> list[set[int]]:
        """Returns the indexes of the nearest allowed rows of each query."""
        neighbors = []
        for query_index, scores in enumerate(self.query_vectors @ self.vectors.T):
            remainder = query_index % modulus
            best_indexes = np.argpartition(scores[remainder::modulus], -LIMIT)[-LIMIT:]
            neighbors.append(set((best_indexes * modulus + remainder).tolist()))
        return neighbors


def generate_latent_vectors(random: np.random.Generator, count: int) -> Vectors:
    """Returns the `latent` distribution of `benchmarks/search`: overlapping clusters in a subspace, plus noise."""
    basis = random.standard_normal((LATENT_DIMENSION_COUNT, SYNTHETIC_DIMENSION_COUNT), dtype=np.float32)
    centers = random.standard_normal((CLUSTER_COUNT, LATENT_DIMENSION_COUNT), dtype=np.float32)
    latent = random.standard_normal((count, LATENT_DIMENSION_COUNT), dtype=np.float32)
    latent += centers[random.integers(CLUSTER_COUNT, size=count)]
    vectors = random.standard_normal((count, SYNTHETIC_DIMENSION_COUNT), dtype=np.float32)
    vectors += 0.4 * latent @ basis
    return vectors


def generate_texts(random: np.random.Generator, word_counts: NDArray[np.int64]) -> list[str]:
    """Returns one text for each of `word_counts`, with words of a Zipf distribution."""
    vocabulary = np.array([f"w{rank}" for rank in range(STOP_WORD_COUNT, VOCABULARY_SIZE)], dtype=object)
    cumulative_weights = np.cumsum(1 / np.arange(STOP_WORD_COUNT + 1, VOCABULARY_SIZE + 1))
    cumulative_weights /= cumulative_weights[-1]
    return [" ".join(vocabulary[np.searchsorted(cumulative_weights, random.random(count))]) for count in word_counts]


def create_dataset(seed: int, row_count: int, query_count: int, path: Path | None, dimension_count: int) -> Dataset:
    """Takes the vectors from `path`, a file of little-endian f32 values, or else generates them."""
    random, vector_count = np.random.default_rng(seed), row_count + query_count
    if path is None:
        vectors = generate_latent_vectors(random, vector_count)
    else:
        vectors = np.fromfile(path, dtype="<f4").reshape(-1, dimension_count)
        if len(vectors) < vector_count:
            raise ValueError(f"{path} has {len(vectors)} vectors, but the rows and queries need {vector_count}")
        vectors = random.permutation(vectors)[:vector_count]
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    texts = generate_texts(random, random.integers(62, 188, row_count))
    query_texts = generate_texts(random, random.integers(2, 5, query_count))
    return Dataset(vectors[:row_count], texts, vectors[row_count:], query_texts)
