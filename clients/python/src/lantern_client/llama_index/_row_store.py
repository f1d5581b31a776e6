"""The reads and writes that both stores share."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from llama_index.core.vector_stores.types import VectorStoreQuery, VectorStoreQueryMode

from .._blocking import Tenant
from .._encoding import encode_vector
from .._transaction import Transaction
from ..errors import LanternError
from ..types import Filter, Metric, Row, Schema, SearchQuery

MAX_ID_COUNT = 10_000
TEXT_FIELD = "text"
VECTOR_FIELD = "embedding"
TEXT_MODES = (VectorStoreQueryMode.SPARSE, VectorStoreQueryMode.TEXT_SEARCH)


def split_ids(ids: Iterable[str]) -> Iterator[list[str]]:
    """Yields the distinct `ids` in lists that one query can take."""
    if isinstance(ids, str):
        raise TypeError(f"the ids are the string {ids!r}, expected a list")
    distinct_ids = list(dict.fromkeys(ids))
    return (distinct_ids[start : start + MAX_ID_COUNT] for start in range(0, len(distinct_ids), MAX_ID_COUNT))


def reject_arguments(arguments: dict[str, Any]) -> None:
    if arguments:
        raise TypeError(f"unexpected keyword arguments: {', '.join(sorted(arguments))}")


class RowStore:
    """Creates the tenant and declares its fields only if they are missing, which needs the `admin` scope."""

    def __init__(self, tenant: Tenant, language: str) -> None:
        self.tenant = tenant
        try:
            self._schema: Schema = tenant.describe()["schema"]
        except LanternError as error:
            if error.code != "tenant_not_found":
                raise
            self._schema = {}
        if TEXT_FIELD not in self._schema.get("text", {}):
            self._schema = tenant.put_schema({"text": {TEXT_FIELD: {"language": language}}})["schema"]

    def upsert_rows(self, rows: Sequence[dict[str, Any]]) -> None:
        """The first row with a vector decides the dimensions of a new vector field."""
        for row in rows:
            if (vector := row.pop(VECTOR_FIELD)) is not None:
                row[VECTOR_FIELD] = np.asarray(vector, dtype=float)
                if self._find_metric() is None:
                    schema: Schema = {"vectors": {VECTOR_FIELD: {"dimensions": len(vector), "metric": "cosine"}}}
                    self._schema = self.tenant.put_schema(schema)["schema"]
        self.tenant.load(rows)

    def read_rows(self, filter: Filter, ids: Iterable[str] | None, select: Sequence[str] = ("*",)) -> list[Row]:
        """Returns the rows that match `filter` and, unless that is `None`, have one of `ids`."""
        id_filters: Iterable[Filter] = [{}] if ids is None else ({"$id": {"$in": batch}} for batch in split_ids(ids))
        return [
            row
            for id_filter in id_filters
            for page in self.tenant.query_pages(
                {"type": "scan", "filter": {"$and": [filter, id_filter]}, "select": select, "limit": MAX_ID_COUNT}
            )
            for row in page["rows"]
        ]

    def delete_rows(self, filter: Filter, ids: Iterable[str] | None) -> None:
        """Deletes what `read_rows` returns, with the edges, in one transaction for each 10,000 rows."""
        for batch in split_ids(row["id"] for row in self.read_rows(filter, ids, select=[])):
            condition = {"$and": [{"$id": {"$in": batch}}, *([filter] if filter else [])]}
            self.tenant.commit(Transaction().delete_where(condition, max_rows=len(batch)))

    def search_rows(self, query: VectorStoreQuery, filters: list[Filter]) -> tuple[list[Row], list[float]]:
        """Returns the best rows that match all `filters`, and their similarities."""
        if query.mode not in (VectorStoreQueryMode.DEFAULT, VectorStoreQueryMode.HYBRID, *TEXT_MODES):
            raise ValueError(f"mode is {query.mode!r}, expected default, hybrid, sparse or text_search")
        if query.embedding_field not in (None, VECTOR_FIELD):
            raise ValueError(f"embedding_field is {query.embedding_field!r}, expected {VECTOR_FIELD!r}")
        is_hybrid = query.mode == VectorStoreQueryMode.HYBRID
        limit = (query.hybrid_top_k if is_hybrid else None) or query.similarity_top_k
        search: SearchQuery = {"type": "search", "filter": {"$and": filters}, "limit": limit}
        # An `alpha` of 1 weighs only the vector side, and 0 only the text side.
        alpha = query.alpha if is_hybrid and query.alpha is not None else 0.5
        if query.mode != VectorStoreQueryMode.DEFAULT:
            if query.query_str is None:
                raise ValueError(f"mode {query.mode!r} needs a query_str")
            search["text"] = {"field": TEXT_FIELD, "query": query.query_str}
        if query.mode not in TEXT_MODES:
            if query.query_embedding is None:
                raise ValueError(f"mode {query.mode!r} needs a query_embedding")
            if self._find_metric() is not None:
                search["vector"] = {"field": VECTOR_FIELD, "value": encode_vector(query.query_embedding)}
        if "text" in search and "vector" in search:
            search["vector"]["weight"], search["text"]["weight"] = 2 * alpha, 2 * (1 - alpha)
        elif "text" not in search and "vector" not in search:
            return [], []
        result = self.tenant.query(search)["results"][0]
        if result.get("truncated"):
            raise ValueError(f"only {len(result['rows'])} of {limit} nodes fit in a reply; lower similarity_top_k")
        rows = result["rows"]
        return rows, [row["score"] if "text" in search else self._convert_distance(row["distance"]) for row in rows]

    def _convert_distance(self, distance: float) -> float:
        metric = self._find_metric()
        return 1 - distance if metric == "cosine" else -distance if metric == "dot" else 1 / (1 + distance)

    def _find_metric(self) -> Metric | None:
        """Returns `None` while no process has declared the vector field."""
        if VECTOR_FIELD not in self._schema.get("vectors", {}):
            description = self.tenant.describe()
            self._schema = description["schema"]
            if VECTOR_FIELD in description.get("indexing", {}):
                raise ValueError(f"the stored values of the field {VECTOR_FIELD!r} are still being indexed")
        declaration = self._schema["vectors"].get(VECTOR_FIELD)
        return None if declaration is None else declaration["metric"]
