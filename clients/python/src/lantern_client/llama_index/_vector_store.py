"""Stores each LlamaIndex node as a row."""

import asyncio
from collections.abc import Sequence
from typing import Any

from llama_index.core.schema import BaseNode, MetadataMode
from llama_index.core.vector_stores.types import (
    BasePydanticVectorStore,
    MetadataFilters,
    VectorStoreQuery,
    VectorStoreQueryResult,
)
from llama_index.core.vector_stores.utils import metadata_dict_to_node, node_to_metadata_dict
from pydantic import PrivateAttr

from .._blocking import Tenant
from ..types import Filter, Row
from ._filters import convert_filters
from ._row_store import TEXT_FIELD, VECTOR_FIELD, RowStore, reject_arguments

# Selects the rows of this store, so that it can share a tenant with other data.
NODE_ROWS: Filter = {"node._node_type": {"$exists": True}}


class LanternVectorStore(BasePydanticVectorStore):
    """A row has the fields `text`, `embedding`, `metadata`, `ref_doc_id`, and `node` for the rest of the node.

    `async_add` and `aquery` run in a thread.
    """

    stores_text: bool = True
    _rows: RowStore = PrivateAttr()

    def __init__(self, tenant: Tenant, *, language: str = "english") -> None:
        """`language` is that of the text field, if the tenant does not declare one yet."""
        super().__init__(stores_text=True)
        self._rows = RowStore(tenant, language)

    @classmethod
    def class_name(cls) -> str:
        return "LanternVectorStore"

    @property
    def client(self) -> Tenant:
        return self._rows.tenant

    def add(self, nodes: Sequence[BaseNode], **kwargs: Any) -> list[str]:
        self._rows.upsert_rows([_encode_node(node) for node in nodes])
        return [node.node_id for node in nodes]

    def delete(self, ref_doc_id: str, **delete_kwargs: Any) -> None:
        if not isinstance(ref_doc_id, str):
            raise TypeError(f"ref_doc_id is {ref_doc_id!r}, expected a string")
        self._rows.delete_rows({**NODE_ROWS, "ref_doc_id": ref_doc_id}, None)

    def get_nodes(self, node_ids: list[str] | None = None, filters: MetadataFilters | None = None) -> list[BaseNode]:
        return [_decode_node(row) for row in self._rows.read_rows(_create_filter(filters), node_ids)]

    def delete_nodes(
        self, node_ids: list[str] | None = None, filters: MetadataFilters | None = None, **delete_kwargs: Any
    ) -> None:
        if node_ids is None and not (filters and filters.filters):
            raise ValueError("delete_nodes() needs node_ids or filters; clear() deletes all nodes")
        self._rows.delete_rows(_create_filter(filters), node_ids)

    def clear(self) -> None:
        self._rows.delete_rows(NODE_ROWS, None)

    def query(self, query: VectorStoreQuery, **kwargs: Any) -> VectorStoreQueryResult:
        reject_arguments(kwargs)
        filters = [_create_filter(query.filters)]
        # An index over a store that keeps the text passes an empty list for all nodes.
        if query.node_ids:
            filters.append({"$id": {"$in": query.node_ids}})
        if query.doc_ids is not None:
            filters.append({"ref_doc_id": {"$in": query.doc_ids}})
        rows, similarities = self._rows.search_rows(query, filters)
        return VectorStoreQueryResult([_decode_node(row) for row in rows], similarities, [row["id"] for row in rows])

    async def async_add(self, nodes: Sequence[BaseNode], **kwargs: Any) -> list[str]:
        return await asyncio.to_thread(self.add, nodes, **kwargs)

    async def aquery(self, query: VectorStoreQuery, **kwargs: Any) -> VectorStoreQueryResult:
        return await asyncio.to_thread(self.query, query, **kwargs)


def _create_filter(filters: MetadataFilters | None) -> Filter:
    return {"$and": [NODE_ROWS, convert_filters(filters, "metadata")]} if filters and filters.filters else NODE_ROWS


def _encode_node(node: BaseNode) -> dict[str, Any]:
    content = node_to_metadata_dict(node, remove_text=True)
    return {
        "id": node.node_id,
        TEXT_FIELD: node.get_content(MetadataMode.NONE),
        VECTOR_FIELD: node.embedding,
        "metadata": node.model_dump(mode="json", include={"metadata"})["metadata"],
        "ref_doc_id": node.ref_doc_id,
        "node": {name: content[name] for name in ("_node_content", "_node_type")},
    }


def _decode_node(row: Row) -> BaseNode:
    fields = row["fields"]
    node = metadata_dict_to_node(fields["node"], fields[TEXT_FIELD])
    node.metadata, node.embedding = fields["metadata"], fields.get(VECTOR_FIELD)
    return node
