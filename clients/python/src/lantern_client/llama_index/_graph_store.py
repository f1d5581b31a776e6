"""Stores the nodes of a LlamaIndex property graph as rows, and its relations as edges."""

import asyncio
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Literal

from llama_index.core.graph_stores.types import (
    ChunkNode,
    EntityNode,
    LabelledNode,
    PropertyGraphStore,
    Relation,
    Triplet,
)
from llama_index.core.vector_stores.types import VectorStoreQuery

from .._blocking import Tenant
from .._transaction import Transaction
from ..types import Edge, EdgesQuery, Filter, Row
from ._filters import convert_filters
from ._row_store import MAX_ID_COUNT, TEXT_FIELD, VECTOR_FIELD, RowStore, reject_arguments, split_ids

GRAPH_ROWS: Filter = {"node_type": {"$in": ["entity", "chunk"]}}
ENDS: tuple[Literal["source"], Literal["target"]] = ("source", "target")


class LanternPropertyGraphStore(PropertyGraphStore):
    """A row has the fields `node_type`, `label`, `text` (the name of an entity), `properties` and `embedding`.

    Every edge of the tenant is a relation. Arguments that select nodes or triplets must all hold, and an empty list
    selects none.
    """

    supports_structured_queries = False
    supports_vector_queries = True

    def __init__(self, tenant: Tenant, *, language: str = "english") -> None:
        """`language` is that of the text field, if the tenant does not declare one yet."""
        self._rows = RowStore(tenant, language)

    @property
    def client(self) -> Tenant:
        return self._rows.tenant

    def upsert_nodes(self, nodes: Sequence[LabelledNode]) -> None:
        self._rows.upsert_rows([_encode_node(node) for node in nodes])

    def upsert_relations(self, relations: list[Relation]) -> None:
        edges = (
            {"source": edge.source_id, "label": edge.label, "target": edge.target_id, "properties": edge.properties}
            for edge in relations
        )
        self.client.load([], edges=edges)

    def get(self, properties: dict[str, Any] | None = None, ids: list[str] | None = None) -> list[LabelledNode]:
        return [_decode_node(row) for row in self._rows.read_rows(_create_filter(properties), ids)]

    def get_triplets(
        self,
        entity_names: list[str] | None = None,
        relation_names: list[str] | None = None,
        properties: dict[str, Any] | None = None,
        ids: list[str] | None = None,
    ) -> list[Triplet]:
        """`entity_names`, `properties` and `ids` select a node at either end. Without any argument there are none."""
        node_ids = _intersect_ids(entity_names, ids)
        if properties:
            node_ids = [row["id"] for row in self._rows.read_rows(_create_filter(properties), node_ids, select=[])]
        if node_ids is None:
            edges = self._iterate_labelled_edges(relation_names or [])
        else:
            edges = self._iterate_incident_edges(node_ids)
        return self._create_triplets(
            edge for edge in edges if relation_names is None or edge["label"] in relation_names
        )

    def get_rel_map(
        self, graph_nodes: list[LabelledNode], depth: int = 2, limit: int = 30, ignore_rels: list[str] | None = None
    ) -> list[Triplet]:
        """Returns the triplets within `depth` hops in either direction, the nearest first."""
        node_ids = [node.id for node in graph_nodes]
        visited_ids = set(node_ids)
        edges: dict[tuple[str, str, str], Edge] = {}
        for _ in range(depth):
            new_edges = (
                edge
                for edge in self._iterate_incident_edges(node_ids, page_size=min(max(2 * limit, 100), MAX_ID_COUNT))
                if edge["label"] not in (ignore_rels or ()) and _get_key(edge) not in edges
            )
            edges |= {_get_key(edge): edge for edge in itertools.islice(new_edges, limit - len(edges))}
            node_ids = [edge[end] for edge in edges.values() for end in ENDS if edge[end] not in visited_ids]
            visited_ids.update(node_ids)
        return self._create_triplets(edges.values())

    def delete(
        self,
        entity_names: list[str] | None = None,
        relation_names: list[str] | None = None,
        properties: dict[str, Any] | None = None,
        ids: list[str] | None = None,
    ) -> None:
        """Deletes the selected nodes with their relations, or with `relation_names` only the selected triplets."""
        node_ids = _intersect_ids(entity_names, ids)
        if relation_names is not None:
            relations = [triplet[1] for triplet in self.get_triplets(entity_names, relation_names, properties, ids)]
            for start in range(0, len(relations), MAX_ID_COUNT):
                transaction = Transaction()
                for relation in relations[start : start + MAX_ID_COUNT]:
                    transaction.delete_edges(source=relation.source_id, label=relation.label, target=relation.target_id)
                self.client.commit(transaction)
        elif properties or node_ids is not None:
            self._rows.delete_rows(_create_filter(properties), node_ids)

    def vector_query(self, query: VectorStoreQuery, **kwargs: Any) -> tuple[list[LabelledNode], list[float]]:
        """Searches the entities. `query.filters` test their properties."""
        reject_arguments(kwargs)
        filters: list[Filter] = [{"node_type": "entity"}]
        if query.filters:
            filters.append(convert_filters(query.filters, "properties"))
        if query.node_ids:
            filters.append({"$id": {"$in": query.node_ids}})
        rows, similarities = self._rows.search_rows(query, filters)
        return [_decode_node(row) for row in rows], similarities

    async def avector_query(self, query: VectorStoreQuery, **kwargs: Any) -> tuple[list[LabelledNode], list[float]]:
        return await asyncio.to_thread(self.vector_query, query, **kwargs)

    def structured_query(self, query: str, param_map: dict[str, Any] | None = None) -> Any:
        raise NotImplementedError("Lantern has no query language; send a traversal with client.query()")

    def _iterate_edges(self, queries: Iterable[EdgesQuery]) -> Iterator[Edge]:
        """Yields each edge of `queries` once."""
        seen_keys = set()
        for edge in (edge for query in queries for page in self.client.query_pages(query) for edge in page["edges"]):
            if _get_key(edge) not in seen_keys:
                seen_keys.add(_get_key(edge))
                yield edge

    def _iterate_labelled_edges(self, labels: list[str]) -> Iterator[Edge]:
        return self._iterate_edges({"type": "edges", "label": label, "limit": MAX_ID_COUNT} for label in labels)

    def _iterate_incident_edges(self, node_ids: list[str], page_size: int = MAX_ID_COUNT) -> Iterator[Edge]:
        queries: list[EdgesQuery] = []
        for batch in split_ids(node_ids):
            queries.append({"type": "edges", "source": batch, "limit": page_size})
            queries.append({"type": "edges", "target": batch, "limit": page_size})
        return self._iterate_edges(queries)

    def _create_triplets(self, edges: Iterable[Edge]) -> list[Triplet]:
        """An end that is no node becomes an entity with that name."""
        edges = list(edges)
        node_ids = [edge[end] for edge in edges for end in ENDS]
        rows = self._rows.read_rows(GRAPH_ROWS, node_ids, select=["node_type", "label", TEXT_FIELD, "properties"])
        nodes = {row["id"]: _decode_node(row) for row in rows}
        return [
            (
                nodes.get(edge["source"]) or EntityNode(name=edge["source"]),
                Relation(
                    label=edge["label"],
                    source_id=edge["source"],
                    target_id=edge["target"],
                    properties=edge["fields"].get("properties", {}),
                ),
                nodes.get(edge["target"]) or EntityNode(name=edge["target"]),
            )
            for edge in edges
        ]


def _get_key(edge: Edge) -> tuple[str, str, str]:
    return edge["source"], edge["label"], edge["target"]


def _intersect_ids(entity_names: list[str] | None, ids: list[str] | None) -> list[str] | None:
    if entity_names is None:
        return ids
    entity_ids = [EntityNode(name=name).id for batch in split_ids(entity_names) for name in batch]
    return entity_ids if ids is None else list(set(entity_ids) & set(ids))


def _create_filter(properties: dict[str, Any] | None) -> Filter:
    return {**GRAPH_ROWS, **{f"properties.{name}": {"$eq": value} for name, value in (properties or {}).items()}}


def _encode_node(node: LabelledNode) -> dict[str, Any]:
    if not isinstance(node, EntityNode | ChunkNode):
        raise TypeError(f"the node {node.id!r} is a {type(node).__name__}, expected an EntityNode or a ChunkNode")
    return {
        "id": node.id,
        "node_type": "entity" if isinstance(node, EntityNode) else "chunk",
        "label": node.label,
        TEXT_FIELD: node.name if isinstance(node, EntityNode) else node.text,
        "properties": node.properties,
        VECTOR_FIELD: node.embedding,
    }


def _decode_node(row: Row) -> LabelledNode:
    fields = row["fields"]
    members = {"label": fields["label"], "properties": fields["properties"], "embedding": fields.get(VECTOR_FIELD)}
    if fields["node_type"] == "entity":
        return EntityNode(name=fields[TEXT_FIELD], **members)
    return ChunkNode(id_=row["id"], text=fields[TEXT_FIELD], **members)
