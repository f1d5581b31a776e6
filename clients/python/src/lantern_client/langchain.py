"""A LangChain vector store. It needs the extra `lantern-client[langchain]`."""

import functools
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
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
from ._load_commits import FINAL_ERROR_CODES, is_generation_error
from ._store_rows import (
    MAX_UPSERT_COUNT,
    OWNER_FIELD,
    ForeignRowError,
    StoreWriter,
    collect_ids,
    count_rows,
    exclude_other_stores,
    has_llama_index_fields,
    match_orphaned_rows,
    read_rows,
    reject_arguments,
    sample_rows,
)
from ._store_schema import StoreSchema
from ._transaction import generate_request_id
from .errors import LanternError
from .types import Filter, Metric, Row, Schema, SearchQuery, VectorField

T = TypeVar("T")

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
        embedded text, and the declared metric and language, or else `cosine` and `english`. Without it, a search
        checks these arguments against the schema.
        """
        if len({text_field, vector_field, metadata_field}) < 3:
            raise ValueError(f"{text_field=}, {vector_field=} and {metadata_field=} must differ")
        self._tenant = tenant
        self._embedding = embedding
        self._text_field = text_field
        self._vector_field = vector_field
        self._metadata_field = metadata_field
        self._owner_filter: Filter = {"$and": [{text_field: {"$exists": True}}, exclude_other_stores(vector_field)]}
        self._schema = StoreSchema(tenant, text_field, vector_field)
        self._expected_settings: dict[str, object] = {}
        if create_schema:
            vector: VectorField = {"dimensions": dimensions or len(embedding.embed_query("dimensions"))}
            if metric:
                vector["metric"] = metric
            self._schema.declare_fields(vector, language=language)
        else:
            self._expected_settings = {"dimensions": dimensions, "metric": metric, "language": language}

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
        reject_arguments(kwargs)
        texts = _collect_list("texts", texts)
        metadatas = None if metadatas is None else _collect_list("metadatas", metadatas)
        ids = None if ids is None else _collect_list("ids", ids)
        for name, values in (("metadatas", metadatas), ("ids", ids)):
            if values and len(values) != len(texts):
                raise ValueError(f"{name} has {len(values)} elements, but texts has {len(texts)}")
        if batch_size < 1:
            raise ValueError(f"batch_size is {batch_size}, expected at least 1")
        batch_size = min(batch_size, MAX_UPSERT_COUNT)
        ids = ids or [None] * len(texts)
        if invalid_ids := [row_id for row_id in ids if not isinstance(row_id, str | uuid.UUID | None)]:
            raise TypeError(f"ids contains {invalid_ids[0]!r}, expected a string")
        row_ids = [row_id or generate_request_id() for row_id in ids]
        metadata_fields = [self._encode_metadata(metadata) for metadata in metadatas or [{}] * len(texts)]
        rows = [
            {self._text_field: text, **fields, OWNER_FIELD: self._vector_field}
            for text, fields in zip(texts, metadata_fields, strict=True)
        ]
        # An invalid document fails the call before any is embedded or stored.
        for index, (row_id, fields) in enumerate(zip(row_ids, rows, strict=True)):
            try:
                encode_json(fields)
            except (TypeError, ValueError) as error:
                suffix = describe_operation({"id": row_id})
                raise type(error)(f"the document at index {index} is invalid: {error}{suffix}") from None
        writer = StoreWriter(self._tenant)
        if self._vector_field not in writer.commits.generation.names:
            self._check_vector_field(self._schema.read_vector_fields())
        documents = [(self._tenant.name, self._vector_field, fields) for fields in rows]
        # By document index, the generated ids in a commit with an unknown outcome, of this call or an earlier one.
        unconfirmed_ids: dict[int, UnconfirmedId] = {}
        saved_count, id_filter = 0, self._owner_filter

        def commit_documents(indexes: range, batch: Sequence[tuple[str, Mapping[str, Any]]], filter: Filter) -> None:
            request_id = generate_request_id()
            new_indexes = [index for index in indexes if not ids[index] and index not in unconfirmed_ids]
            for index in new_indexes:
                unconfirmed_ids[index] = UnconfirmedId(row_ids[index], request_id)
            try:
                writer.upsert_rows(filter, batch, request_id)
            except (LanternError, ForeignRowError) as error:
                if isinstance(error, LanternError):
                    error.details["ids"] = row_ids
                if isinstance(error, LanternError) and error.outcome == "unknown":
                    error.add_note(RETRY_ADVICE)
                else:
                    for index in new_indexes:
                        del unconfirmed_ids[index]
                raise

        try:
            may_have_committed = functools.cache(self._may_have_committed)
            for index, document in enumerate(documents):
                if not ids[index] and (earlier_id := UNCONFIRMED_IDS.take_id(document, may_have_committed)):
                    row_ids[index], unconfirmed_ids[index] = earlier_id.row_id, earlier_id
            for start in range(0, len(texts), batch_size):
                indexes = range(start, min(start + batch_size, len(texts)))
                vectors = self._embedding.embed_documents(texts[start : indexes.stop])
                batch = [
                    (row_ids[index], {**rows[index], self._vector_field: np.asarray(vector, dtype=float)})
                    for index, vector in zip(indexes, vectors, strict=True)
                ]
                try:
                    commit_documents(indexes, batch, id_filter)
                except ForeignRowError:
                    # `_create_id_filter` waits for the bucket, so only a call that has met such a row runs it.
                    id_filter = self._create_id_filter()
                    commit_documents(indexes, batch, id_filter)
                for index in indexes:
                    unconfirmed_ids.pop(index, None)
                saved_count = indexes.stop
        except Exception as error:
            subject = "operations[1] is" if isinstance(error, LanternError) else "the failed batch starts with"
            status = "may have been removed" if is_generation_error(error) else "are saved"
            error.add_note(f"{subject} the document at index {saved_count}; those before it {status}")
            raise
        finally:
            for index in sorted(unconfirmed_ids, reverse=True):
                UNCONFIRMED_IDS.add_id(documents[index], unconfirmed_ids[index])
        return row_ids

    def delete(self, ids: Iterable[str] | None = None, *, delete_all: bool = False, **kwargs: Any) -> bool:
        """Deletes the documents that are among `ids` and match the argument `filter`, or all with `delete_all=True`."""
        reject_arguments(kwargs.keys() - {"filter"})
        reject_missing_restrictions(kwargs)
        filter: Filter | None = kwargs.get("filter")
        if delete_all is not (ids is None and not filter):
            raise ValueError("delete() needs either delete_all=True, or else ids or a filter that is not empty")
        ids = None if ids is None else collect_ids(ids)
        writer = StoreWriter(self._tenant)
        owner_filter = self._owner_filter if ids is None else self._create_id_filter()
        selection = owner_filter if delete_all or filter is None else {"$and": [owner_filter, filter]}
        if ids is None:
            writer.commit_barrier(selection)
            # Such a row may be unrelated to any store, or a document of release 0.4.0 whose vector field was dropped.
            has_no_owner: Filter = {name: {"$exists": False} for name in (OWNER_FIELD, self._vector_field)}
            if not delete_all and (rows := sample_rows(self._tenant, {"$and": [selection, has_no_owner]}, 1)):
                raise ValueError(
                    f"filter matches the row {rows[0]['id']!r}, which has neither {self._vector_field!r} nor "
                    f"{OWNER_FIELD!r}, so its store is unknown; call mark_documents() of that store, or pass ids"
                )
            selection = {"$and": [selection, {"$not": has_no_owner}]}
            ids = [row["id"] for row in read_rows(self._tenant, selection, None, [])]
        self._check_filter_paths(filter or {})
        writer.delete_rows(selection, ids)
        return True

    def mark_documents(self, filter: Filter | None = None) -> int:
        """Makes rows that name no store, such as those of release 0.4.0, this store's. Returns their count.

        It takes those with the text field that match `filter`, or by default those with this store's vector.
        It never takes a row that has only other vectors, which may be another store's document.
        """
        self._check_filter_paths(filter or {})
        selection: Filter = {self._vector_field: {"$exists": True}}
        if filter is not None:
            vector_fields = {self._vector_field, *self._schema.read_vector_fields()}
            has_no_vector: Filter = {name: {"$exists": False} for name in sorted(vector_fields)}
            selection = {"$and": [{"$or": [selection, has_no_vector]}, *([filter] if filter else [])]}
        unmarked_rows = [self._owner_filter, {OWNER_FIELD: {"$exists": False}}, selection]
        return StoreWriter(self._tenant).mark_rows({"$and": unmarked_rows}, {OWNER_FIELD: self._vector_field})

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        ids = [str(row_id) if isinstance(row_id, uuid.UUID) else row_id for row_id in collect_ids(ids)]
        # A row with the vector field but without the text field is included, so that a wrong `text_field` is an error.
        has_field: Filter = {"$or": [{name: {"$exists": True}} for name in (self._text_field, self._vector_field)]}
        filter = {"$and": [has_field, exclude_other_stores(self._vector_field)]}
        documents = {row["id"]: self._create_document(row) for row in read_rows(self._tenant, filter, ids, None)}
        return [documents[row_id] for row_id in ids if row_id in documents]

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
        metric = self._get_schema()["vectors"][self._vector_field]["metric"]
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
        reject_arguments(options.keys() - {"filter", "hybrid", "score_threshold"})
        search: SearchQuery = {
            "type": "search",
            "vector": {"field": self._vector_field, "value": encode_vector(vector)},
            "limit": limit,
        }
        reject_missing_restrictions(options)
        if options.get("hybrid"):
            if query is None:
                raise ValueError("hybrid=True needs a query text, which a search by vector does not have")
            search["text"] = {"field": self._text_field, "query": query}
        if with_vectors:
            search["select"] = ["*"]
        if limit == 0:
            return []
        filter: Filter = options.get("filter", {})
        self._check_filter_paths(filter)
        self._load_schema()
        search["filter"] = {"$and": [exclude_other_stores(self._vector_field), filter]}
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

    def _load_schema(self) -> Schema:
        """Returns the tenant's schema, and checks the constructor's arguments against it."""
        schema = self._schema.load_active_schema()
        self._check_vector_field(schema["vectors"].keys())
        settings = {**schema["vectors"][self._vector_field], **schema["text"].get(self._text_field, {})}
        for name, expected in self._expected_settings.items():
            if expected not in (None, settings.get(name)):
                raise ValueError(f"{name} is {expected!r}, but the schema declares {settings.get(name)!r}")
        return schema

    def _get_schema(self) -> Schema:
        """Returns the schema that the last search has loaded, or loads it."""
        schema = self._schema.get_cached_schema()
        return schema if self._vector_field in schema["vectors"] else self._load_schema()

    def _check_vector_field(self, vector_fields: Collection[str]) -> None:
        if self._vector_field not in vector_fields:
            raise ValueError(f"vector_field is {self._vector_field!r}, expected one of {sorted(vector_fields)}")

    def _create_id_filter(self) -> Filter:
        """Returns the filter of the rows that this store may replace or delete if the caller names their ids."""
        try:
            orphaned_rows = match_orphaned_rows(*self._schema.read_vector_fields_with_position())
        except LanternError as error:
            if error.code != "forbidden":
                raise
            # Without the `read` scope, a dropped field cannot be told from a pending one.
            return self._owner_filter
        return {"$or": [self._owner_filter, {"$and": [{self._text_field: {"$exists": True}}, orphaned_rows]}]}

    def _check_filter_paths(self, filter: Filter) -> None:
        """Raises an error if `filter` names part of a document by a wrong path, under which `$ne` matches every row."""

        def has_document(condition: Filter) -> bool:
            return count_rows(self._tenant, {"$and": [self._owner_filter, condition]}) > 0

        prefix = "" if self._metadata_field is None else f"{self._metadata_field}."
        attribute_paths = {"id": "$id", "page_content": self._text_field}
        for path in dict.fromkeys(_iterate_paths(filter)):
            is_store_field = path in (self._text_field, self._vector_field, self._metadata_field)
            if is_store_field or (prefix and path.startswith(prefix)):
                continue
            metadata_path = prefix + path.removeprefix("metadata.")
            if metadata_path != path and has_document({path: {"$exists": False}, metadata_path: {"$exists": True}}):
                raise ValueError(f"filter tests the row's field {path!r}, but that metadata key is {metadata_path!r}")
            if path in attribute_paths and not has_document({path: {"$exists": True}}) and has_document({}):
                raise ValueError(
                    f"filter tests the row's field {path!r}, but a document's {path} is {attribute_paths[path]!r}"
                )

    def _encode_metadata(self, metadata: dict[str, Any]) -> dict[str, Any]:
        if not isinstance(metadata, Mapping | None):
            raise TypeError(f"metadatas contains {metadata!r}, expected a list of dicts")
        if self._metadata_field is not None:
            return {self._metadata_field: metadata}
        if names := metadata.keys() & {self._text_field, self._vector_field}:
            raise ValueError(f"the metadata keys {sorted(names)} are also the text_field or the vector_field")
        if OWNER_FIELD in metadata:
            raise ValueError(f"with metadata_field=None, the metadata key {OWNER_FIELD!r} is reserved")
        if has_llama_index_fields(metadata):
            raise ValueError("with metadata_field=None, the metadata would make the row a node of a LlamaIndex store")
        return metadata

    def _create_document(self, row: Row) -> Document:
        fields = row["fields"]
        if self._text_field not in fields:
            raise ValueError(f"text_field is {self._text_field!r}, but row {row['id']!r} has only {sorted(fields)}")
        if self._metadata_field is None:
            excluded_names = {self._text_field, OWNER_FIELD, *self._get_schema()["vectors"]}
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


def _iterate_paths(filter: object) -> Iterator[str]:
    """Yields the field paths that `filter`, or a list of filters, tests on the row itself."""
    if isinstance(filter, list | tuple):
        for member in filter:
            yield from _iterate_paths(member)
    elif isinstance(filter, Mapping):
        for key, operand in filter.items():
            if key in ("$and", "$or", "$not"):
                yield from _iterate_paths(operand)
            elif not key.startswith("$"):
                yield key
