"""The reads and writes that both stores share."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np
from llama_index.core.vector_stores.types import MetadataFilters, VectorStoreQuery, VectorStoreQueryMode

from .._blocking import Tenant
from .._encoding import describe_operation, encode_json, encode_vector
from .._load_commits import is_generation_error
from .._loading import LoadError, LoadProgress
from .._store_rows import MAX_UPSERT_COUNT, StoreWriter, count_rows, read_rows
from .._store_schema import StoreSchema
from ..errors import LanternError
from ..types import Filter, Metric, Row, ScanQuery, SearchQuery
from ._filters import LIST_KEYS_FIELD, FilterConversion

TEXT_FIELD = "text"
VECTOR_FIELD = "embedding"
TEXT_MODES = (VectorStoreQueryMode.SPARSE, VectorStoreQueryMode.TEXT_SEARCH)
# This is about the size of the LangChain store's default batch with 1,536 dimensions.
BATCH_BYTES = 4 << 20
# The base64 of an f32 value has 5.3 bytes.
ENCODED_BYTES_PER_DIMENSION = 6

NewRow: TypeAlias = tuple[str, dict[str, Any]]


class RowStore:
    """The rows that match `owner_filter`. It declares missing fields, which needs the `admin` scope."""

    def __init__(self, tenant: Tenant, owner_filter: Filter, metadata_field: str, language: str) -> None:
        self.tenant = tenant
        self._metadata_field = metadata_field
        self._owner_filter = owner_filter
        self._language = language
        self.schema = StoreSchema(tenant, TEXT_FIELD, VECTOR_FIELD)
        self.schema.declare_fields(None, default_language=language)

    def upsert_rows(self, rows: Sequence[NewRow]) -> None:
        """The first row with a vector decides the dimensions of a new vector field."""
        batches = list(_create_batches((row_id, self._add_list_keys(fields)) for row_id, fields in rows))
        writer = StoreWriter(self.tenant)
        vector = next((fields[VECTOR_FIELD] for _, fields in rows if fields[VECTOR_FIELD] is not None), None)
        if vector is not None and VECTOR_FIELD not in writer.commits.generation.names:
            self.schema.declare_fields({"dimensions": len(vector)}, default_language=self._language)
            writer = StoreWriter(self.tenant)
        saved_count = 0
        for batch in batches:
            try:
                writer.upsert_rows(self._owner_filter, batch)
            except LanternError as error:
                progress = LoadProgress(0 if is_generation_error(error) else saved_count)
                raise LoadError(str(error), progress, writer.commits.list_unresolved_ids()) from error
            saved_count += len(batch)

    def create_filter(self, *filters: Filter) -> Filter:
        """Returns the filter of this store's rows that match all `filters`."""
        return {"$and": [self._owner_filter, *(filter for filter in filters if filter)]}

    def convert_filters(self, filters: MetadataFilters | None, implied_paths: Mapping[str, str]) -> FilterConversion:
        """Also checks rows that `filters` exclude, which the caller's check of its results cannot see."""
        conversion = FilterConversion(filters, self._metadata_field, implied_paths)
        if conversion.list_filters:
            filter = self.create_filter({"$or": conversion.list_filters})
            scan: ScanQuery = {"type": "scan", "filter": filter, "select": conversion.checked_paths}
            for page in self.tenant.query_pages(scan):
                conversion.check_rows(page["rows"])
        return conversion

    def read_rows(self, filter: Filter, ids: Iterable[str] | None, select: Sequence[str] = ("*",)) -> list[Row]:
        """Returns this store's rows that match `filter` and, unless that is `None`, have one of `ids`."""
        return read_rows(self.tenant, self.create_filter(filter), ids, select)

    def start_deletion(self, filter: Filter) -> StoreWriter:
        """Returns the writer of a deletion, whose reads must follow this call."""
        writer = StoreWriter(self.tenant)
        writer.commit_barrier(self.create_filter(filter))
        return writer

    def search_rows(
        self, query: VectorStoreQuery, conversion: FilterConversion, filters: list[Filter]
    ) -> tuple[list[Row], list[float]]:
        """Returns this store's best rows that match `conversion` and all `filters`, and their similarities."""
        rows, similarities = self._run_search(query, [conversion.candidate_filter, *filters])
        if conversion.has_other_spelling(rows):
            rows, similarities = self._run_search(query, [conversion.filter, *filters])
        conversion.check_rows(rows)
        return rows, similarities

    def _add_list_keys(self, fields: dict[str, Any]) -> dict[str, Any]:
        metadata = fields[self._metadata_field]
        list_keys = [key for key, value in metadata.items() if isinstance(value, list | tuple | np.ndarray)]
        return {**fields, LIST_KEYS_FIELD: list_keys}

    def _run_search(self, query: VectorStoreQuery, filters: list[Filter]) -> tuple[list[Row], list[float]]:
        if query.mode not in (VectorStoreQueryMode.DEFAULT, VectorStoreQueryMode.HYBRID, *TEXT_MODES):
            raise ValueError(f"mode is {query.mode!r}, expected default, hybrid, sparse or text_search")
        if query.embedding_field not in (None, VECTOR_FIELD):
            raise ValueError(f"embedding_field is {query.embedding_field!r}, expected {VECTOR_FIELD!r}")
        is_hybrid = query.mode == VectorStoreQueryMode.HYBRID
        limit = (query.hybrid_top_k if is_hybrid else None) or query.similarity_top_k
        search: SearchQuery = {"type": "search", "filter": self.create_filter(*filters), "limit": limit}
        if query.mode != VectorStoreQueryMode.DEFAULT:
            if query.query_str is None:
                raise ValueError(f"mode {query.mode!r} needs a query_str")
            search["text"] = {"field": TEXT_FIELD, "query": query.query_str}
        if query.mode not in TEXT_MODES:
            if query.query_embedding is None:
                raise ValueError(f"mode {query.mode!r} needs a query_embedding")
            if (metric := self._find_metric()) is None:
                # Another process may add the first nodes at any time, so the schema is read again after the count.
                if count_rows(self.tenant, search["filter"]) == 0:
                    return [], []
                if (metric := self._find_metric()) is None:
                    raise ValueError(f"the store has nodes, but the tenant has no vector field {VECTOR_FIELD!r}")
            search["vector"] = {"field": VECTOR_FIELD, "value": encode_vector(query.query_embedding)}
        if is_hybrid:
            # An `alpha` of 1 weighs only the vector side, and 0 only the text side.
            alpha = 0.5 if query.alpha is None else query.alpha
            search["vector"]["weight"], search["text"]["weight"] = 2 * alpha, 2 * (1 - alpha)
        result = self.tenant.query(search)["results"][0]
        if result.get("truncated"):
            raise ValueError(f"only {len(result['rows'])} of {limit} nodes fit in a reply; lower similarity_top_k")
        rows = result["rows"]
        return rows, [row["score"] if "text" in search else _convert_distance(row["distance"], metric) for row in rows]

    def _find_metric(self) -> Metric | None:
        """Returns `None` while no process has declared the vector field."""
        declaration = self.schema.load_active_schema()["vectors"].get(VECTOR_FIELD)
        return None if declaration is None else declaration["metric"]


def _convert_distance(distance: float, metric: Metric | None) -> float:
    return 1 - distance if metric == "cosine" else -distance if metric == "dot" else 1 / (1 + distance)


def _create_batches(rows: Iterable[NewRow]) -> Iterator[list[NewRow]]:
    """Yields the rows of each commit. A vector becomes an array, and is omitted if it is `None`."""
    batch: list[NewRow] = []
    byte_count = 0
    for row_id, all_fields in rows:
        fields = {name: value for name, value in all_fields.items() if name != VECTOR_FIELD}
        try:
            byte_count += len(encode_json({"id": row_id, **fields}))
        except (TypeError, ValueError) as error:
            raise type(error)(f"{error}{describe_operation({'id': row_id})}") from None
        if (vector := all_fields[VECTOR_FIELD]) is not None:
            fields[VECTOR_FIELD] = np.asarray(vector, dtype=float)
            byte_count += ENCODED_BYTES_PER_DIMENSION * len(vector)
        batch.append((row_id, fields))
        if byte_count >= BATCH_BYTES or len(batch) == MAX_UPSERT_COUNT:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch
