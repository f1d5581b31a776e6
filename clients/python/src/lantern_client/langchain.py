"""A LangChain vector store. It needs the extra `lantern-client[langchain]`."""

import functools
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Self, TypeVar

import numpy as np
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.runnables.config import run_in_executor
from langchain_core.vectorstores import VectorStore, VectorStoreRetriever
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from ._blocking import Tenant
from ._document_ids import UNCONFIRMED_IDS, UnconfirmedId
from ._encoding import decode_vector, describe_operation, encode_json, encode_vector, reject_missing_restrictions
from ._load_commits import FINAL_ERROR_CODES, LoadCommits, commit_batch, is_generation_error, resolve_failed_loads
from ._transaction import Transaction, generate_request_id
from .errors import LanternError
from .types import Filter, Metric, Row, ScanQuery, Schema, SearchQuery

T = TypeVar("T")

MAX_ID_COUNT = 10_000
DEFAULT_BATCH_SIZE = 500
RETRY_ADVICE = "add them again from that index; another process must pass their ids, which details['ids'] lists"


class LanternVectorStore(VectorStore):
    """Stores each document as a row with a text field, a vector field and metadata.

    Every search takes these keyword arguments, and raises `TypeError` for an unknown one:

    - `filter`: a Lantern filter on the row, such as `{"metadata.year": {"$gte": 2020}}`. `None` is an error.
    - `hybrid`: fuses the vector ranking with BM25. It needs a query text.
    - `score_threshold`: the minimum relevance score.

    The asynchronous methods run in LangChain's thread pool.
    """

    def __init__(
        self,
        tenant: Tenant,
        embedding: Embeddings,
        *,
        text_field: str = "text",
        vector_field: str = "embedding",
        metadata_field: str | None = "metadata",
        dimensions: int | None = None,
        metric: Metric | None = None,
        language: str | None = None,
        create_schema: bool = True,
    ) -> None:
        """With `metadata_field=None`, the metadata are the row's other top-level fields.

        `create_schema` declares the fields, which needs the `admin` scope. The defaults are the dimensions of one
        embedded text, and the declared metric and language, or else `cosine` and `english`. Without it, the first
        search checks these arguments against the schema.
        """
        if len({text_field, vector_field, metadata_field}) < 3:
            raise ValueError(f"{text_field=}, {vector_field=} and {metadata_field=} must differ")
        self._tenant = tenant
        self._embedding = embedding
        self._text_field = text_field
        self._vector_field = vector_field
        self._metadata_field = metadata_field
        self._expected_settings = {"dimensions": dimensions, "metric": metric, "language": language}
        self._schema: Schema | None = None
        if create_schema:
            dimensions = dimensions or len(embedding.embed_query("dimensions"))
            if metric is None or language is None:
                declarations = self._read_declarations()
                metric, language = metric or declarations.get("metric"), language or declarations.get("language")
            schema: Schema = {
                "vectors": {vector_field: {"dimensions": dimensions, "metric": metric or "cosine"}},
                "text": {text_field: {"language": language or "english"}},
            }
            schema = tenant.put_schema(schema)["schema"]
            # The schema lacks a field until its stored values are indexed.
            self._schema = schema if vector_field in schema["vectors"] else None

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
        batch_size: int = DEFAULT_BATCH_SIZE,
        **kwargs: Any,
    ) -> Self:
        """Creates a store with the constructor arguments `kwargs`, which include `tenant`, and adds `texts`."""
        store = cls(embedding=embedding, **kwargs)
        store.add_texts(texts, metadatas, ids=ids, batch_size=batch_size)
        return store

    # LangChain's implementations of the next three methods read `documents` several times, which exhausts an iterator.
    @classmethod
    def from_documents(cls, documents: Iterable[Document], embedding: Embeddings, **kwargs: Any) -> Self:
        return super().from_documents(list(documents), embedding, **_omit_missing_ids(kwargs))

    @classmethod
    async def afrom_documents(cls, documents: Iterable[Document], embedding: Embeddings, **kwargs: Any) -> Self:
        return await run_in_executor(None, cls.from_documents, documents, embedding, **kwargs)

    def add_documents(self, documents: Iterable[Document], **kwargs: Any) -> list[str]:
        return super().add_documents(list(documents), **_omit_missing_ids(kwargs))

    def as_retriever(self, **kwargs: Any) -> VectorStoreRetriever:
        """An argument that the retriever would ignore, such as `filter`, is passed to each search."""
        search_options = {name: kwargs.pop(name) for name in kwargs.keys() - VectorStoreRetriever.model_fields.keys()}
        search_kwargs = kwargs.get("search_kwargs", {})
        if "filter" in search_options and "filter" in search_kwargs:
            raise TypeError("filter is both an argument and a key of search_kwargs; combine them with $and")
        kwargs["search_kwargs"] = {**search_options, **search_kwargs}
        return super().as_retriever(**kwargs)

    def add_texts(
        self,
        texts: Iterable[str],
        metadatas: Iterable[dict[str, Any]] | None = None,
        *,
        ids: Iterable[str | None] | None = None,
        batch_size: int = DEFAULT_BATCH_SIZE,
        **kwargs: Any,
    ) -> list[str]:
        """Adds or replaces documents, in one transaction for each `batch_size` of them."""
        _reject_arguments(kwargs)
        texts = _collect_list("texts", texts)
        metadatas = None if metadatas is None else _collect_list("metadatas", metadatas)
        ids = None if ids is None else _collect_list("ids", ids)
        for name, values in (("metadatas", metadatas), ("ids", ids)):
            if values and len(values) != len(texts):
                raise ValueError(f"{name} has {len(values)} elements, but texts has {len(texts)}")
        if batch_size < 1:
            raise ValueError(f"batch_size is {batch_size}, expected at least 1")
        ids = ids or [None] * len(texts)
        if invalid_ids := [row_id for row_id in ids if not isinstance(row_id, str | uuid.UUID | None)]:
            raise TypeError(f"ids contains {invalid_ids[0]!r}, expected a string")
        row_ids = [row_id or generate_request_id() for row_id in ids]
        metadata_fields = [self._encode_metadata(metadata) for metadata in metadatas or [{}] * len(texts)]
        rows = [{self._text_field: text, **fields} for text, fields in zip(texts, metadata_fields, strict=True)]
        # An invalid document fails the call before any is embedded or stored.
        for index, (row_id, fields) in enumerate(zip(row_ids, rows, strict=True)):
            try:
                encode_json(fields)
            except (TypeError, ValueError) as error:
                suffix = describe_operation({"id": row_id})
                raise type(error)(f"the document at index {index} is invalid: {error}{suffix}") from None
        commits = LoadCommits(self._tenant, self._tenant._look_up_incarnation())
        resolve_failed_loads(self._tenant, commits)
        documents = [(self._tenant.name, self._vector_field, fields) for fields in rows]
        # By document index, the generated ids in a commit with an unknown outcome, of this call or an earlier one.
        unconfirmed_ids: dict[int, UnconfirmedId] = {}
        saved_count = 0
        try:
            may_have_committed = functools.cache(self._may_have_committed)
            for index, document in enumerate(documents):
                if not ids[index] and (earlier_id := UNCONFIRMED_IDS.take_id(document, may_have_committed)):
                    row_ids[index], unconfirmed_ids[index] = earlier_id.row_id, earlier_id
            for start in range(0, len(texts), batch_size):
                indexes = range(start, min(start + batch_size, len(texts)))
                vectors = self._embedding.embed_documents(texts[start : indexes.stop])
                transaction = Transaction()
                for index, vector in zip(indexes, vectors, strict=True):
                    fields = {**rows[index], self._vector_field: np.asarray(vector, dtype=float)}
                    transaction.upsert(row_ids[index], fields)
                new_indexes = [index for index in indexes if not ids[index] and index not in unconfirmed_ids]
                for index in new_indexes:
                    unconfirmed_ids[index] = UnconfirmedId(row_ids[index], transaction.request_id)
                try:
                    commit_batch(self._tenant, commits, commits.bind_transaction(transaction))
                except LanternError as error:
                    error.details["ids"] = row_ids
                    if error.outcome == "unknown":
                        error.add_note(RETRY_ADVICE)
                    else:
                        for index in new_indexes:
                            del unconfirmed_ids[index]
                    raise
                for index in indexes:
                    unconfirmed_ids.pop(index, None)
                saved_count = indexes.stop
        except Exception as error:
            subject = "operations[0] is" if isinstance(error, LanternError) else "the failed batch starts with"
            status = "may have been removed" if is_generation_error(error) else "are saved"
            error.add_note(f"{subject} the document at index {saved_count}; those before it {status}")
            raise
        finally:
            commits.record_unknown_outcomes()
            for index in sorted(unconfirmed_ids, reverse=True):
                UNCONFIRMED_IDS.add_id(documents[index], unconfirmed_ids[index])
        return row_ids

    def delete(self, ids: Iterable[str] | None = None, *, delete_all: bool = False, **kwargs: Any) -> bool:
        """Deletes the documents that are among `ids` and match the argument `filter`, or all with `delete_all=True`."""
        _reject_arguments(kwargs.keys() - {"filter"})
        reject_missing_restrictions(kwargs)
        filter: Filter | None = kwargs.get("filter")
        if delete_all is not (ids is None and not filter):
            raise ValueError("delete() needs either delete_all=True, or else ids or a filter that is not empty")
        commits = LoadCommits(self._tenant, self._tenant._look_up_incarnation())
        resolve_failed_loads(self._tenant, commits)

        def commit_transaction(transaction: Transaction) -> None:
            try:
                commit_batch(self._tenant, commits, commits.bind_transaction(transaction))
            finally:
                commits.record_unknown_outcomes()

        if ids is None:
            # After this commit, a late commit of a failed call either precedes the scan or is refused.
            # It deletes nothing, but an owner that runs release 0.3.0 needs its filter to refuse such commits.
            barrier_filter = {"$and": [{"$id": {"$in": []}}, self._create_deletion_filter(filter)]}
            commit_transaction(Transaction().delete_where(barrier_filter))
        for batch in self._iterate_id_batches(ids, filter):
            transaction = Transaction()
            if filter is None:
                for row_id in batch:
                    transaction.delete(row_id)
            else:
                transaction.delete_where({"$and": [{"$id": {"$in": batch}}, filter]}, max_rows=len(batch))
            commit_transaction(transaction)
        return True

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        documents: list[Document] = []
        remaining_ids = list(dict.fromkeys(_collect_list("ids", ids)))
        while batch := remaining_ids[:MAX_ID_COUNT]:
            result = self._tenant.query({"type": "get", "ids": batch})["results"][0]
            documents += map(self._create_document, result["rows"])
            read_count = batch.index(result["rows"][-1]["id"]) + 1 if result.get("truncated") else len(batch)
            del remaining_ids[:read_count]
        return documents

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        return [document for document, _ in self.similarity_search_with_score(query, k, **kwargs)]

    def similarity_search_by_vector(self, embedding: list[float], k: int = 4, **kwargs: Any) -> list[Document]:
        return [self._create_document(row) for row in self._search_rows(embedding, None, k, kwargs)]

    def similarity_search_with_score(self, query: str, k: int = 4, **kwargs: Any) -> list[tuple[Document, float]]:
        """Returns documents, best first, with their distances or, if `hybrid`, their descending fused scores."""
        rows = self._search_rows(self._embedding.embed_query(query), query, k, kwargs)
        return [(self._create_document(row), row["score"] if kwargs.get("hybrid") else row["distance"]) for row in rows]

    def max_marginal_relevance_search(
        self, query: str, k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        return self._search_with_mmr(self._embedding.embed_query(query), query, k, fetch_k, lambda_mult, kwargs)

    def max_marginal_relevance_search_by_vector(
        self, embedding: list[float], k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        return self._search_with_mmr(embedding, None, k, fetch_k, lambda_mult, kwargs)

    def _similarity_search_with_relevance_scores(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        rows = self._search_rows(self._embedding.embed_query(query), query, k, kwargs)
        return [(self._create_document(row), self._compute_relevance(row)) for row in rows]

    async def _asimilarity_search_with_relevance_scores(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        return await run_in_executor(None, self._similarity_search_with_relevance_scores, query, k, **kwargs)

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        metric = self._load_schema()["vectors"][self._vector_field]["metric"]
        if metric == "euclidean":
            return self._euclidean_relevance_score_fn
        return self._cosine_relevance_score_fn if metric == "cosine" else lambda distance: -distance

    def _compute_relevance(self, row: Row) -> float:
        """Returns a score from 0 to 1. LangChain's formulas assume vectors of unit length, and can be negative.

        A hybrid search uses the distance too. Its fused score reflects only ranks, and is high for any query.
        """
        if "distance" not in row:
            return 0.0
        return min(max(self._select_relevance_score_fn()(row["distance"]), 0.0), 1.0)

    def _search_rows(
        self, vector: list[float], query: str | None, limit: int, options: Mapping[str, Any], with_vectors: bool = False
    ) -> list[Row]:
        _reject_arguments(options.keys() - {"filter", "hybrid", "score_threshold"})
        search: SearchQuery = {
            "type": "search",
            "vector": {"field": self._vector_field, "value": encode_vector(vector)},
            "limit": limit,
        }
        if "filter" in options:
            search["filter"] = options["filter"]
        if options.get("hybrid"):
            if query is None:
                raise ValueError("hybrid=True needs a query text, which a search by vector does not have")
            search["text"] = {"field": self._text_field, "query": query}
        if with_vectors:
            search["select"] = ["*"]
        if limit == 0:
            return []
        self._load_schema()
        result = self._tenant.query(search, vector_encoding="base64")["results"][0]
        if result.get("truncated"):
            raise ValueError(f"only {len(result['rows'])} of {limit} documents fit in a reply; lower k or fetch_k")
        threshold = options.get("score_threshold") or 0
        return [row for row in result["rows"] if self._compute_relevance(row) >= threshold]

    def _search_with_mmr(
        self, vector: list[float], query: str | None, k: int, fetch_k: int, lambda_mult: float, options: dict[str, Any]
    ) -> list[Document]:
        rows = self._search_rows(vector, query, max(k, fetch_k), options, with_vectors=True)
        # The text side of a hybrid search also finds rows without a vector.
        rows = [row for row in rows if row["fields"].get(self._vector_field)]
        vectors: list[Any] = [decode_vector(row["fields"][self._vector_field]) for row in rows]
        indexes = maximal_marginal_relevance(np.asarray(vector), vectors, lambda_mult, k)
        return [self._create_document(rows[index]) for index in indexes]

    def _may_have_committed(self, request_id: str) -> bool:
        """Decides `request_id`, and returns `False` if it has no effect in the tenant."""
        try:
            return self._tenant.resolve(request_id)["outcome"] == "committed"
        except LanternError as error:
            if error.code not in FINAL_ERROR_CODES:
                raise
            return True

    def _read_declarations(self) -> dict[str, Any]:
        """Returns the settings of both fields, also from a declaration that is still being indexed."""
        try:
            description = self._tenant.describe()
        except LanternError as error:
            if error.code == "tenant_not_found":
                return {}
            error.add_note("unless metric and language are passed, the constructor reads them from the schema")
            raise
        schema, indexing = description["schema"], description.get("indexing", {})
        vector, text = schema["vectors"].get(self._vector_field), schema["text"].get(self._text_field)
        if progress := indexing.get(self._vector_field):
            vector = progress.get("vector", vector)
        if progress := indexing.get(self._text_field):
            text = progress.get("text", text)
        return {**(vector or {}), **(text or {})}

    def _load_schema(self) -> Schema:
        """Returns the tenant's schema. The first call checks the constructor's arguments against it."""
        if self._schema is None:
            description = self._tenant.describe()
            schema = description["schema"]
            if self._vector_field in description.get("indexing", {}).keys() - schema["vectors"].keys():
                raise ValueError(f"the stored values of vector_field {self._vector_field!r} are still being indexed")
            if self._vector_field not in schema["vectors"]:
                raise ValueError(f"vector_field is {self._vector_field!r}, expected one of {sorted(schema['vectors'])}")
            settings = {**schema["vectors"][self._vector_field], **schema["text"].get(self._text_field, {})}
            for name, expected in self._expected_settings.items():
                if expected not in (None, settings.get(name)):
                    raise ValueError(f"{name} is {expected!r}, but the schema declares {settings.get(name)!r}")
            self._schema = schema
        return self._schema

    def _iterate_id_batches(self, ids: Iterable[str] | None, filter: Filter | None) -> Iterable[list[str]]:
        """Returns `ids` in batches or, if it is `None`, the ids of the documents that match `filter`."""
        if ids is not None:
            row_ids = _collect_list("ids", ids)
            return (row_ids[start : start + MAX_ID_COUNT] for start in range(0, len(row_ids), MAX_ID_COUNT))
        exclusions = self._exclude_other_stores() if filter else []
        filter = self._create_deletion_filter(filter, *exclusions)
        scan: ScanQuery = {"type": "scan", "filter": filter, "select": [], "limit": MAX_ID_COUNT}
        # All pages are read first, so that the deletions cannot outlast the cursor.
        return [[row["id"] for row in page["rows"]] for page in self._tenant.query_pages(scan) if page["rows"]]

    def _create_deletion_filter(self, filter: Filter | None, *exclusions: Filter) -> Filter:
        # A hybrid search with `filter` also returns rows without a vector. Without one, they may be another store's.
        filter = filter or {self._vector_field: {"$exists": True}}
        return {"$and": [{self._text_field: {"$exists": True}}, filter, *exclusions]}

    def _exclude_other_stores(self) -> list[Filter]:
        """Returns the filters that reject each row which has a vector, but none in `vector_field`."""
        description = self._tenant.describe()
        pending_names = {name for name, progress in description.get("indexing", {}).items() if "vector" in progress}
        other_names = sorted((description["schema"]["vectors"].keys() | pending_names) - {self._vector_field})
        alternatives = [{self._vector_field: {"$exists": True}}, {name: {"$exists": False} for name in other_names}]
        return [{"$or": alternatives}] if other_names else []

    def _encode_metadata(self, metadata: dict[str, Any]) -> dict[str, Any]:
        if not isinstance(metadata, Mapping | None):
            raise TypeError(f"metadatas contains {metadata!r}, expected a list of dicts")
        if self._metadata_field is not None:
            return {self._metadata_field: metadata}
        if names := metadata.keys() & {self._text_field, self._vector_field}:
            raise ValueError(f"the metadata keys {sorted(names)} are also the text_field or the vector_field")
        return metadata

    def _create_document(self, row: Row) -> Document:
        fields = row["fields"]
        if self._text_field not in fields:
            raise ValueError(f"text_field is {self._text_field!r}, but row {row['id']!r} has only {sorted(fields)}")
        if self._metadata_field is None:
            excluded_names = {self._text_field, *self._load_schema()["vectors"]}
            metadata = {name: value for name, value in fields.items() if name not in excluded_names}
        else:
            metadata = fields.get(self._metadata_field) or {}
        return Document(id=row["id"], page_content=fields[self._text_field] or "", metadata=metadata)


def _collect_list(name: str, values: Iterable[T]) -> list[T]:
    if isinstance(values, str):
        raise TypeError(f"{name} is a string, expected a list")
    return list(values)


def _omit_missing_ids(arguments: dict[str, Any]) -> dict[str, Any]:
    """With `ids=None`, LangChain would discard each `Document.id`."""
    return {name: value for name, value in arguments.items() if name != "ids" or value is not None}


def _reject_arguments(names: Iterable[str]) -> None:
    if unknown_names := sorted(names):
        raise TypeError(f"unexpected keyword arguments: {', '.join(unknown_names)}")
