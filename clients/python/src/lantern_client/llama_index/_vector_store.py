"""Stores each LlamaIndex node as a row."""

import asyncio
import traceback
from collections.abc import Sequence
from contextvars import ContextVar, copy_context
from typing import Any

from llama_index.core import VectorStoreIndex
from llama_index.core.retrievers import VectorIndexRetriever
from llama_index.core.schema import BaseNode, ImageNode, IndexNode, MetadataMode
from llama_index.core.vector_stores.types import (
    BasePydanticVectorStore,
    MetadataFilters,
    VectorStoreQuery,
    VectorStoreQueryResult,
)
from llama_index.core.vector_stores.utils import metadata_dict_to_node, node_to_metadata_dict
from pydantic import PrivateAttr

from .._blocking import Tenant
from .._store_rows import VECTOR_NODE_ROWS, collect_ids, count_rows, reject_arguments
from ..types import Filter, Row
from ._filters import FilterConversion, create_equality_filter
from ._row_store import TEXT_FIELD, VECTOR_FIELD, NewRow, RowStore

# LlamaIndex adds these keys to the metadata that a filter tests. Each maps to the path that has its value.
IMPLIED_PATHS = {
    "ref_doc_id": "ref_doc_id",
    "doc_id": "ref_doc_id",
    "document_id": "ref_doc_id",
    "_node_type": "node._node_type",
}
# The only nodes that a `VectorStoreIndex` records if its store keeps the text.
RECORDED_NODE_CLASSES = (ImageNode, IndexNode)
# The result of `_find_calling_index` for the thread of `aquery`, whose call stack has no retriever.
_async_calling_index: ContextVar[VectorStoreIndex | None] = ContextVar("_async_calling_index", default=None)


class LanternVectorStore(BasePydanticVectorStore):
    """A row has the fields `text`, `embedding`, `metadata`, `ref_doc_id`, and `node` for the rest of the node.

    `async_add` and `aquery` run in a thread.
    """

    stores_text: bool = True
    _rows: RowStore = PrivateAttr()

    def __init__(self, tenant: Tenant, *, language: str = "english") -> None:
        """`language` is that of the text field, if the tenant does not declare one yet."""
        super().__init__(stores_text=True)
        self._rows = RowStore(tenant, VECTOR_NODE_ROWS, "metadata", language)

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
        self._delete_nodes(create_equality_filter("ref_doc_id", [ref_doc_id]), None)

    def get_nodes(self, node_ids: list[str] | None = None, filters: MetadataFilters | None = None) -> list[BaseNode]:
        conversion = self._convert_filters(filters)
        node_ids = None if node_ids is None else collect_ids(node_ids)
        rows = self._rows.read_rows(conversion.candidate_filter, node_ids)
        if conversion.has_other_spelling(rows):
            rows = self._rows.read_rows(conversion.filter, node_ids)
        conversion.check_rows(rows)
        return [_decode_node(row) for row in rows]

    def delete_nodes(
        self, node_ids: list[str] | None = None, filters: MetadataFilters | None = None, **delete_kwargs: Any
    ) -> None:
        if node_ids is None and not (filters and filters.filters):
            raise ValueError("delete_nodes() needs node_ids or filters; clear() deletes all nodes")
        conversion = self._convert_filters(filters)
        self._delete_nodes(conversion.filter, node_ids, conversion)

    def clear(self) -> None:
        self._delete_nodes({}, None)

    def query(self, query: VectorStoreQuery, **kwargs: Any) -> VectorStoreQueryResult:
        reject_arguments(kwargs)
        conversion = self._convert_filters(query.filters)
        filters: list[Filter] = []
        if query.doc_ids is not None:
            filters.append(create_equality_filter("ref_doc_id", collect_ids(query.doc_ids)))
        # An index over a store that keeps the text passes an empty list for all nodes.
        if query.node_ids:
            # A query without a text does not come from a retriever.
            if query.query_str is not None:
                self._check_retriever_ids(query.node_ids, [conversion.filter, *filters], _find_calling_index())
            filters.append({"$id": {"$in": query.node_ids}})
        rows, similarities = self._rows.search_rows(query, conversion, filters)
        return VectorStoreQueryResult([_decode_node(row) for row in rows], similarities, [row["id"] for row in rows])

    async def async_add(self, nodes: Sequence[BaseNode], **kwargs: Any) -> list[str]:
        return await asyncio.to_thread(self.add, nodes, **kwargs)

    async def aquery(self, query: VectorStoreQuery, **kwargs: Any) -> VectorStoreQueryResult:
        context = copy_context()
        context.run(_async_calling_index.set, _find_calling_index() if query.node_ids else None)
        return await asyncio.to_thread(context.run, lambda: self.query(query, **kwargs))

    def _convert_filters(self, filters: MetadataFilters | None) -> FilterConversion:
        return self._rows.convert_filters(filters, IMPLIED_PATHS)

    def _delete_nodes(
        self, filter: Filter, node_ids: list[str] | None, conversion: FilterConversion | None = None
    ) -> None:
        writer = self._rows.start_deletion(filter)
        rows = self._rows.read_rows(filter, node_ids, select=conversion.checked_paths if conversion else [])
        if conversion:
            conversion.check_rows(rows)
        writer.delete_rows(self._rows.create_filter(filter), [row["id"] for row in rows])

    def _check_retriever_ids(self, node_ids: list[str], filters: list[Filter], index: VectorStoreIndex | None) -> None:
        """Raises an error if the ids may be those that `as_retriever()` passes, and hide other nodes.

        That method passes the ids of the index's image and index nodes, also of deleted ones, although it means all
        nodes. The store cannot tell them from a caller's restriction, which it must not ignore. A text node
        may have taken such an id since, which only the retriever's `index` shows.
        """
        text_nodes: Filter = {"node._node_type": {"$nin": _list_class_names(RECORDED_NODE_CLASSES)}}
        named_count, hidden_count = (
            count_rows(self.client, self._rows.create_filter(text_nodes, *members))
            for members in ([{"$id": {"$in": node_ids}}], [{"$id": {"$nin": node_ids}}, *filters])
        )
        if hidden_count > 0 and (named_count == 0 or (index is not None and _has_recorded_ids(index, node_ids))):
            raise ValueError(
                "node_ids names no stored text node, or only ids that an ImageNode or IndexNode has had, as in "
                "as_retriever() of an index with such a node; use VectorIndexRetriever(index) to search all nodes, "
                "or a filter on _node_type to omit the text nodes; "
                "load an index that was built with store_nodes_override with that argument"
            )


def _find_calling_index() -> VectorStoreIndex | None:
    """Returns the index of the innermost retriever on the call stack. LlamaIndex passes neither to a store."""
    for frame, _ in traceback.walk_stack(None):
        # Reading a frame's variables has side effects, so this reads only those of LlamaIndex's retriever.
        if frame.f_globals.get("__name__") == VectorIndexRetriever.__module__:
            index = getattr(frame.f_locals.get("self"), "_index", None)
            return index if isinstance(index, VectorStoreIndex) else None
    return _async_calling_index.get()


def _has_recorded_ids(index: VectorStoreIndex, node_ids: list[str]) -> bool:
    """Returns whether `index` has recorded each of `node_ids`, although it does not record every text node."""
    return not index._store_nodes_override and all(node_id in index.index_struct.nodes_dict for node_id in node_ids)


def _list_class_names(classes: Sequence[type[BaseNode]]) -> list[str]:
    """Returns the `_node_type` of each of `classes` and of their subclasses."""
    return [name for cls in classes for name in (cls.class_name(), *_list_class_names(cls.__subclasses__()))]


def _encode_node(node: BaseNode) -> NewRow:
    content = node_to_metadata_dict(node, remove_text=True)
    return node.node_id, {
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
