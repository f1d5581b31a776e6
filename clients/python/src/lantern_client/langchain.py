"""A LangChain vector store. It needs the extra `lantern-client[langchain]`."""

from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from typing import Any, Self

import numpy as np
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.vectorstores import VectorStore
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from ._blocking import Tenant
from ._encoding import decode_vector, encode_vector
from ._transaction import Transaction, generate_request_id
from .types import Filter, Metric, Row, SearchQuery

MAX_ID_COUNT = 10_000


class LanternVectorStore(VectorStore):
    """Stores each document as a row with the fields `text`, `embedding` and `metadata`.

    A `filter` is a Lantern filter on that row, such as `{"metadata.year": {"$gte": 2020}}`. With `hybrid=True`,
    `similarity_search` fuses the vector ranking with BM25. The asynchronous methods run in LangChain's thread pool.
    """

    def __init__(
        self,
        tenant: Tenant,
        embedding: Embeddings,
        *,
        dimensions: int | None = None,
        metric: Metric = "cosine",
        language: str = "english",
        create_schema: bool = True,
    ) -> None:
        """Declares the fields, which needs the `admin` scope, unless `create_schema` is false.

        Without `dimensions`, one text is embedded to determine them.
        """
        self._tenant = tenant
        self._embedding = embedding
        self._metric = metric
        if create_schema:
            dimensions = dimensions or len(embedding.embed_query("dimensions"))
            tenant.put_schema(
                {
                    "vectors": {"embedding": {"dimensions": dimensions, "metric": metric}},
                    "text": {"text": {"language": language}},
                }
            )

    @property
    def embeddings(self) -> Embeddings:
        return self._embedding

    @classmethod
    def from_texts(
        cls,
        texts: list[str],
        embedding: Embeddings,
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: list[str] | None = None,
        **kwargs: Any,
    ) -> Self:
        """Creates a store with the constructor arguments `kwargs`, which include `tenant`, and adds `texts`."""
        store = cls(embedding=embedding, **kwargs)
        store.add_texts(texts, metadatas, ids=ids)
        return store

    def add_texts(
        self,
        texts: Iterable[str],
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: Sequence[str | None] | None = None,
        batch_size: int = 500,
        **kwargs: Any,
    ) -> list[str]:
        """Adds or replaces documents, in one transaction for each `batch_size` of them."""
        texts = list(texts)
        for name, values in (("metadatas", metadatas), ("ids", ids)):
            if values and len(values) != len(texts):
                raise ValueError(f"{name} has {len(values)} elements, but texts has {len(texts)}")
        if batch_size < 1:
            raise ValueError(f"batch_size is {batch_size}, expected at least 1")
        row_ids = [row_id or generate_request_id() for row_id in ids or [None] * len(texts)]
        documents = zip(row_ids, texts, metadatas or [{}] * len(texts), strict=True)
        while batch := list(islice(documents, batch_size)):
            vectors = self._embedding.embed_documents([text for _, text, _ in batch])
            transaction = Transaction()
            for (row_id, text, metadata), vector in zip(batch, vectors, strict=True):
                transaction.upsert(row_id, {"text": text, "embedding": encode_vector(vector), "metadata": metadata})
            self._tenant.commit(transaction)
        return row_ids

    def delete(self, ids: list[str] | None = None, **kwargs: Any) -> bool:
        """Deletes the documents `ids`. To delete all of them, delete the tenant."""
        if ids is None:
            raise ValueError("ids is required")
        for start in range(0, len(ids), MAX_ID_COUNT):
            transaction = Transaction()
            for row_id in ids[start : start + MAX_ID_COUNT]:
                transaction.delete(row_id)
            self._tenant.commit(transaction)
        return True

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        documents: list[Document] = []
        remaining_ids = list(dict.fromkeys(ids))
        while batch := remaining_ids[:MAX_ID_COUNT]:
            result = self._tenant.query({"type": "get", "ids": batch})["results"][0]
            documents += map(_create_document, result["rows"])
            read_count = batch.index(result["rows"][-1]["id"]) + 1 if result.get("truncated") else len(batch)
            del remaining_ids[:read_count]
        return documents

    def similarity_search(
        self, query: str, k: int = 4, *, filter: Filter | None = None, hybrid: bool = False, **kwargs: Any
    ) -> list[Document]:
        search = _create_search(self._embedding.embed_query(query), k, filter)
        if hybrid:
            search["text"] = {"field": "text", "query": query}
        return [_create_document(row) for row in self._search_rows(search)]

    def similarity_search_by_vector(
        self, embedding: list[float], k: int = 4, *, filter: Filter | None = None, **kwargs: Any
    ) -> list[Document]:
        return [_create_document(row) for row in self._search_rows(_create_search(embedding, k, filter))]

    def similarity_search_with_score(
        self, query: str, k: int = 4, *, filter: Filter | None = None, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """Returns documents with their distances, nearest first."""
        rows = self._search_rows(_create_search(self._embedding.embed_query(query), k, filter))
        return [(_create_document(row), row["distance"]) for row in rows]

    def max_marginal_relevance_search(
        self, query: str, k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        vector = self._embedding.embed_query(query)
        return self.max_marginal_relevance_search_by_vector(vector, k, fetch_k, lambda_mult, **kwargs)

    def max_marginal_relevance_search_by_vector(
        self, embedding: list[float], k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        search = _create_search(embedding, fetch_k, kwargs.get("filter"))
        search["select"] = ["*"]
        rows = self._search_rows(search)
        vectors: list[Any] = [decode_vector(row["fields"]["embedding"]) for row in rows]
        indexes = maximal_marginal_relevance(np.asarray(embedding), vectors, lambda_mult, k)
        return [_create_document(rows[index]) for index in indexes]

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        if self._metric == "euclidean":
            return self._euclidean_relevance_score_fn
        return self._cosine_relevance_score_fn if self._metric == "cosine" else lambda distance: -distance

    def _search_rows(self, search: SearchQuery) -> list[Row]:
        return self._tenant.query(search, vector_encoding="base64")["results"][0]["rows"]


def _create_search(vector: list[float], limit: int, filter: Filter | None) -> SearchQuery:
    value = encode_vector(vector)
    return {"type": "search", "vector": {"field": "embedding", "value": value}, "limit": limit, "filter": filter}


def _create_document(row: Row) -> Document:
    fields = row["fields"]
    return Document(id=row["id"], page_content=fields.get("text", ""), metadata=fields.get("metadata", {}))
