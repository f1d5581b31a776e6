"""The systems of the comparison. Each loads a data set when it is created, and then answers top-10 queries."""

import base64
import http.client
import json
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from dataset import FILTERED_TYPES, LIMIT, Dataset, QueryType
from local_node import LocalNode

HYBRID_CANDIDATE_COUNT = 100
LOAD_BATCH_ROW_COUNT = 250

# Sends one prepared query, and returns the indexes of its rows.
Search = Callable[[], list[int]]


class System(Protocol):
    # The values of the system's recall setting, in ascending order of cost.
    efforts: Sequence[int]
    has_text_search: bool

    def get_cpu_seconds(self) -> float: ...

    def prepare_search(self, query_type: QueryType, query_index: int, effort: int) -> Search: ...


class Lantern:
    """One node with default settings, on a simulated bucket. Its CPU time includes HTTP and JSON."""

    efforts: Sequence[int] = (0,)
    has_text_search = True
    TENANT_PATH = "/v1/tenants/benchmark"

    def __init__(self, dataset: Dataset, directory: Path, resources: ExitStack, executable: str) -> None:
        self.dataset = dataset
        self.node = LocalNode(executable, directory, resources)
        self.connection = resources.enter_context(closing(http.client.HTTPConnection(self.node.address)))
        vector_field = {"dimensions": dataset.vectors.shape[1], "metric": "cosine"}
        schema = {"vectors": {"embedding": vector_field}, "text": {"body": {"language": "english"}}}
        self.node.send_request("PUT", self.TENANT_PATH, schema)
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(self.commit_rows, range(0, len(dataset.vectors), LOAD_BATCH_ROW_COUNT)))
        self.node.send_request("POST", f"{self.TENANT_PATH}/checkpoint")
        self.node.wait_for_merges()

    def commit_rows(self, start: int) -> None:
        operations = []
        for index, vector in enumerate(self.dataset.vectors[start : start + LOAD_BATCH_ROW_COUNT], start):
            fields = {**self.dataset.get_attributes(index), "embedding": base64.b64encode(vector.tobytes()).decode()}
            operations.append({"op": "upsert", "id": str(index), "fields": fields})
        commit = {"request_id": str(uuid.uuid4()), "operations": operations}
        self.node.send_request("POST", f"{self.TENANT_PATH}/commit", commit)

    def get_cpu_seconds(self) -> float:
        return self.node.get_cpu_seconds()

    def prepare_search(self, query_type: QueryType, query_index: int, effort: int) -> Search:
        is_hybrid = query_type.has_vector and query_type.has_text
        query: dict[str, Any] = {"type": "search", "limit": LIMIT, "select": ["body"] if is_hybrid else []}
        if query_type.has_vector:
            value = base64.b64encode(self.dataset.query_vectors[query_index].tobytes()).decode()
            query["vector"] = {"field": "embedding", "value": value}
        if query_type.has_text:
            query["text"] = {"field": "body", "query": self.dataset.query_texts[query_index]}
        if query_type.modulus > 1:
            query["filter"] = {query_type.get_filter_field(): query_index % query_type.modulus}
        body = json.dumps({"min_position": 0, "queries": [query]}).encode()
        # The node closes a connection that has been idle, so each batch of searches opens a new one.
        self.connection.close()

        def search() -> list[int]:
            self.connection.request("POST", f"{self.TENANT_PATH}/query", body)
            reply = json.load(self.connection.getresponse())
            if "results" not in reply:
                raise RuntimeError(f"query {query_index} of type {query_type.name!r} failed: {reply}")
            return [int(row["id"]) for row in reply["results"][0]["rows"]]

        return search


class QdrantEdge:
    """Qdrant's shard engine in this process: HNSW over 4-bit codes with rescoring, and sparse BM25 vectors."""

    # The values of hnsw_ef.
    efforts: Sequence[int] = (16, 24, 32, 40, 48, 64, 80, 100, 128, 160, 200, 256, 384, 512)
    has_text_search = True

    def __init__(self, dataset: Dataset, directory: Path) -> None:
        import qdrant_edge as edge

        self.dataset = dataset
        mean_length = float(np.mean([text.count(" ") + 1 for text in dataset.texts]))
        self.bm25 = edge.Bm25(edge.Bm25Config(avg_len=mean_length, language="english"))
        codes = edge.TurboQuantQuantizationConfig(bits=edge.TurboQuantBitSize.Bits4, memory=edge.Memory.Pinned)
        config = edge.EdgeConfig(
            vectors={"embedding": edge.EdgeVectorParams(dataset.vectors.shape[1], edge.Distance.Cosine)},
            sparse_vectors={"body": edge.EdgeSparseVectorParams(modifier=edge.Modifier.Idf)},
            quantization_config=codes,
            # The idle threads of a larger pool spin, which would count as CPU time.
            max_search_threads=1,
        )
        self.shard = edge.EdgeShard.create(str(directory), config)
        for query_type in FILTERED_TYPES:
            index_type = edge.IntegerIndexParams(lookup=True, range=False)
            self.shard.update(edge.UpdateOperation.create_field_index(query_type.get_filter_field(), index_type))
        for start in range(0, len(dataset.vectors), LOAD_BATCH_ROW_COUNT):
            points = []
            for index, vector in enumerate(dataset.vectors[start : start + LOAD_BATCH_ROW_COUNT], start):
                vectors = {"embedding": vector.tolist(), "body": self.bm25.embed_document(dataset.texts[index])}
                points.append(edge.Point(index, vectors, dataset.get_attributes(index)))
            self.shard.update(edge.UpdateOperation.upsert_points(points))
        self.shard.optimize()

    def get_cpu_seconds(self) -> float:
        return time.process_time()

    def prepare_search(self, query_type: QueryType, query_index: int, effort: int) -> Search:
        import qdrant_edge as edge

        vector = edge.Query.Nearest(self.dataset.query_vectors[query_index].tolist(), using="embedding")
        text = edge.Query.Nearest(self.bm25.embed_query(self.dataset.query_texts[query_index]), using="body")
        # Lantern ranks most hybrid candidates by their codes too, so only a pure vector search rescores.
        rescoring = edge.QuantizationSearchParams(rescore=True, oversampling=2.0)
        if query_type.has_text:
            rescoring = edge.QuantizationSearchParams(rescore=False)
        parameters = edge.SearchParams(hnsw_ef=effort, quantization=rescoring)
        if not query_type.has_vector:
            request = edge.QueryRequest(LIMIT, query=text, with_payload=False)
        elif query_type.has_text:
            sides = [
                edge.Prefetch(HYBRID_CANDIDATE_COUNT, query=vector, params=parameters),
                edge.Prefetch(HYBRID_CANDIDATE_COUNT, query=text),
            ]
            request = edge.QueryRequest(LIMIT, query=edge.Fusion.Rrf(60), prefetches=sides, with_payload=["body"])
        else:
            row_filter = None
            if query_type.modulus > 1:
                match = edge.MatchValue(query_index % query_type.modulus)
                row_filter = edge.Filter(must=[edge.FieldCondition(query_type.get_filter_field(), match=match)])
            request = edge.QueryRequest(LIMIT, query=vector, filter=row_filter, params=parameters, with_payload=False)
        return lambda: [point.id for point in self.shard.query(request)]


class Faiss:
    """A static index in this process: an inverted file of RaBitQ fast-scan codes, with exact reranking."""

    # The values of nprobe.
    efforts: Sequence[int] = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512)
    has_text_search = False
    RERANK_FACTOR = 8
    TRAINING_ROW_COUNT = 50_000

    def __init__(self, dataset: Dataset) -> None:
        import faiss

        self.dataset = dataset
        row_count, dimension_count = dataset.vectors.shape
        self.index = faiss.index_factory(dimension_count, f"RR{dimension_count},IVF512,RaBitQfs,RFlat")
        self.index.train(dataset.vectors[: self.TRAINING_ROW_COUNT])
        self.index.add(dataset.vectors)
        faiss.omp_set_num_threads(1)
        # The filters are precomputed, so their evaluation costs FAISS nothing.
        self.selectors = {}
        for query_type in FILTERED_TYPES:
            for remainder in range(query_type.modulus):
                bitmap = np.packbits(np.arange(row_count) % query_type.modulus == remainder, bitorder="little")
                self.selectors[query_type.modulus, remainder] = faiss.IDSelectorBitmap(bitmap)

    def get_cpu_seconds(self) -> float:
        return time.process_time()

    def prepare_search(self, query_type: QueryType, query_index: int, effort: int) -> Search:
        import faiss

        selector = self.selectors.get((query_type.modulus, query_index % query_type.modulus))
        list_parameters = faiss.SearchParametersIVF(nprobe=effort, sel=selector)
        parameters = faiss.IndexRefineSearchParameters(k_factor=self.RERANK_FACTOR, base_index_params=list_parameters)
        vectors = self.dataset.query_vectors[query_index : query_index + 1]
        return lambda: list(self.index.search(vectors, LIMIT, params=parameters)[1][0].tolist())
