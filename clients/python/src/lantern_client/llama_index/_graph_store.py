"""Stores the nodes of a LlamaIndex property graph as rows, and its relations as edges."""

import asyncio
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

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
from .._store_rows import (
    GRAPH_NODE_ROWS,
    MAX_ID_COUNT,
    StoreWriter,
    collect_ids,
    read_rows,
    reject_arguments,
    sample_rows,
    split_ids,
)
from ..types import Edge, EdgesQuery, Filter, Row
from ._filters import create_property_filter
from ._row_store import TEXT_FIELD, TEXT_MODES, VECTOR_FIELD, NewRow, RowStore

# An entity that is written without a vector has this field, which tells it from one whose vector was dropped.
OMITTED_VECTOR_FIELD = "_omits_embedding"
UNMARKED_ENTITY_ROWS: Filter = {
    "node_type": "entity",
    **{name: {"$exists": False} for name in (VECTOR_FIELD, OMITTED_VECTOR_FIELD)},
}


class LanternPropertyGraphStore(PropertyGraphStore):
    """A row has the fields `node_type`, `label`, `text` (the name of an entity), `properties` and `embedding`.

    Every edge of the tenant is a relation, and an end that is no node is an entity with that name. Arguments that
    select nodes or triplets must all hold, and an empty list selects none.
    """

    supports_structured_queries = False
    supports_vector_queries = True

    def __init__(self, tenant: Tenant, *, language: str = "english") -> None:
        """`language` is that of the text field, if the tenant does not declare one yet."""
        self._rows = RowStore(tenant, GRAPH_NODE_ROWS, "properties", language)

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
        ids = None if ids is None else collect_ids(ids)
        nodes = {row["id"]: _decode_node(row) for row in self._rows.read_rows(_create_filter(properties), ids)}
        if not properties:
            missing_ids = None if ids is None else {node_id for node_id in ids if node_id not in nodes}
            for edge in self._iterate_incident_edges(missing_ids):
                for node_id in _get_ends(edge):
                    if node_id not in nodes and (missing_ids is None or node_id in missing_ids):
                        nodes[node_id] = EntityNode(name=node_id)
        return list(nodes.values())

    def get_triplets(
        self,
        entity_names: list[str] | None = None,
        relation_names: list[str] | None = None,
        properties: dict[str, Any] | None = None,
        ids: list[str] | None = None,
    ) -> list[Triplet]:
        """`entity_names` and `ids` select either end, and `properties` also the relation. No argument selects none."""
        return self._create_triplets(self._select_edges(entity_names, relation_names, properties, ids))

    def get_rel_map(
        self, graph_nodes: list[LabelledNode], depth: int = 2, limit: int = 30, ignore_rels: list[str] | None = None
    ) -> list[Triplet]:
        """Returns the triplets within `depth` hops in either direction, by hop count and then as in `graph_nodes`."""
        node_ids = [node.id for node in graph_nodes]
        visited_ids = set(node_ids)
        edges: dict[tuple[str, str, str], Edge] = {}
        for _ in range(depth):
            page_size = min(max(2 * limit, 100), MAX_ID_COUNT)
            incident_edges = (
                edge for batch in split_ids(node_ids) for edge in self._iterate_edges_by_node(batch, page_size)
            )
            new_edges = (
                edge
                for edge in _skip_repeated_edges(incident_edges)
                if edge["label"] not in (ignore_rels or ()) and _get_key(edge) not in edges
            )
            edges |= {_get_key(edge): edge for edge in itertools.islice(new_edges, limit - len(edges))}
            node_ids = [end for edge in edges.values() for end in _get_ends(edge) if end not in visited_ids]
            visited_ids.update(node_ids)
        return self._create_triplets(edges.values())

    def delete(
        self,
        entity_names: list[str] | None = None,
        relation_names: list[str] | None = None,
        properties: dict[str, Any] | None = None,
        ids: list[str] | None = None,
    ) -> None:
        """Deletes the selected triplets and, without `relation_names`, the selected nodes with all their relations."""
        filter, node_ids = _create_filter(properties), _intersect_ids(_convert_names(entity_names), ids)
        writer = self._rows.start_deletion(filter)
        edges = self._select_edges(entity_names, relation_names, properties, ids)
        if relation_names is None:
            # An edge that this store has not written stays with a row that is not this store's.
            end_ids = [node_id for edge in edges if "properties" not in edge["fields"] for node_id in _get_ends(edge)]
            foreign_ids = {row["id"] for row in read_rows(self.client, {"$not": GRAPH_NODE_ROWS}, end_ids, [])}
            edges = [
                edge for edge in edges if "properties" in edge["fields"] or foreign_ids.isdisjoint(_get_ends(edge))
            ]
        writer.delete_edges([_get_key(edge) for edge in edges])
        if relation_names is None and (properties or node_ids is not None):
            rows = self._rows.read_rows(filter, node_ids, select=[])
            writer.delete_rows(self._rows.create_filter(filter), [row["id"] for row in rows])

    def vector_query(self, query: VectorStoreQuery, **kwargs: Any) -> tuple[list[LabelledNode], list[float]]:
        """Searches the entities. `query.filters` test their properties."""
        reject_arguments(kwargs)
        if query.doc_ids is not None:
            raise ValueError("doc_ids is not supported, because an entity has no document; use filters")
        conversion = self._rows.convert_filters(query.filters, {})
        filters: list[Filter] = [{"node_type": "entity"}]
        if query.node_ids is not None:
            filters.append({"$id": {"$in": query.node_ids}})
        rows, similarities = self._rows.search_rows(query, conversion, filters)
        if query.mode not in TEXT_MODES:
            self._check_entity_vectors([conversion.filter, *filters], has_results=bool(rows))
        return [_decode_node(row) for row in rows], similarities

    async def avector_query(self, query: VectorStoreQuery, **kwargs: Any) -> tuple[list[LabelledNode], list[float]]:
        return await asyncio.to_thread(self.vector_query, query, **kwargs)

    def mark_entities(self) -> int:
        """Lets a vector search skip the entities that have no vector now. Returns the count of those it has marked."""
        entities = self._rows.create_filter(UNMARKED_ENTITY_ROWS)
        return StoreWriter(self.client).mark_rows(entities, {OMITTED_VECTOR_FIELD: True})

    def structured_query(self, query: str, param_map: dict[str, Any] | None = None) -> Any:
        raise NotImplementedError("Lantern has no query language; send a traversal with client.query()")

    def _check_entity_vectors(self, filters: list[Filter], has_results: bool) -> None:
        """Raises an error if a vector search has skipped entities that match `filters`, and that should have a vector.

        `PropertyGraphIndex` embeds no entity that the store already has, so it never replaces a dropped vector. With a
        `vector_store` it writes every entity without a vector, but its retriever still searches this store.
        """

        def find_id(*members: Filter) -> str | None:
            return next((row["id"] for row in sample_rows(self.client, self._rows.create_filter(*members), 1)), None)

        if (node_id := find_id(*filters, UNMARKED_ENTITY_ROWS)) is not None:
            raise ValueError(
                f"the entity {node_id!r} has no vector, which a drop of the field or a write may have removed; "
                "pass the entities with their embeddings to upsert_nodes(), build the index in a new tenant, or call "
                "mark_entities() if release 0.4.0 wrote them without one"
            )
        has_vector: Filter = {"node_type": "entity", VECTOR_FIELD: {"$exists": True}}
        if not has_results and find_id(*filters) is not None and find_id(has_vector) is None:
            raise ValueError(
                "no entity has a vector; if the index has a vector_store, set supports_vector_queries of this store "
                "to False before you build it"
            )

    def _select_edges(
        self,
        entity_names: list[str] | None,
        relation_names: list[str] | None,
        properties: dict[str, Any] | None,
        ids: list[str] | None,
    ) -> list[Edge]:
        """Returns the edges of the triplets that the arguments of `get_triplets` select."""
        filter = _create_filter(properties)
        id_sets = [set(collect_ids(values)) for values in (_convert_names(entity_names), ids) if values is not None]
        labels = None if relation_names is None else collect_ids(relation_names)
        if id_sets:
            queries = _create_incident_queries(min(id_sets, key=len))
        elif labels is not None:
            queries = [{"type": "edges", "label": label, "limit": MAX_ID_COUNT} for label in labels]
        else:
            queries = _create_incident_queries(None) if filter else []
        if filter:
            edges = self._iterate_edges({**query, "edge_filter": filter} for query in queries)
            node_ids = [row["id"] for row in self._rows.read_rows(filter, None, select=[])]
            edges = _skip_repeated_edges(itertools.chain(edges, self._iterate_incident_edges(node_ids)))
        else:
            edges = self._iterate_edges(queries)
        return [
            edge
            for edge in edges
            if (labels is None or edge["label"] in labels)
            and not any(id_set.isdisjoint(_get_ends(edge)) for id_set in id_sets)
        ]

    def _iterate_edges(self, queries: Iterable[EdgesQuery]) -> Iterator[Edge]:
        """Yields each edge of `queries` once."""
        pages = (page for query in queries for page in self.client.query_pages(query))
        return _skip_repeated_edges(edge for page in pages for edge in page["edges"])

    def _iterate_incident_edges(self, node_ids: Iterable[str] | None) -> Iterator[Edge]:
        return self._iterate_edges(_create_incident_queries(node_ids))

    def _iterate_edges_by_node(self, node_ids: list[str], page_size: int) -> Iterator[Edge]:
        """Yields the edges of each of `node_ids` before those of the next. An edge between two of them may repeat."""
        queries = _create_incident_queries(node_ids, page_size)
        if len(node_ids) == 1:
            yield from self._iterate_edges(queries)
            return
        results = self.client.query(*queries)["results"]
        if any(result.get("next_cursor") for result in results):
            # The pages are in id order, so they may lack edges of the first nodes.
            for half in (node_ids[: len(node_ids) // 2], node_ids[len(node_ids) // 2 :]):
                yield from self._iterate_edges_by_node(half, page_size)
            return
        indexes = {node_id: index for index, node_id in enumerate(node_ids)}
        edges = [edge for result in results for edge in result["edges"]]
        yield from sorted(edges, key=lambda edge: min(indexes[end] for end in _get_ends(edge) if end in indexes))

    def _create_triplets(self, edges: Iterable[Edge]) -> list[Triplet]:
        edges = list(edges)
        node_ids = [end for edge in edges for end in _get_ends(edge)]
        rows = self._rows.read_rows({}, node_ids, select=["node_type", "label", TEXT_FIELD, "properties"])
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


def _get_ends(edge: Edge) -> tuple[str, str]:
    return edge["source"], edge["target"]


def _skip_repeated_edges(edges: Iterable[Edge]) -> Iterator[Edge]:
    seen_keys = set()
    for edge in edges:
        if _get_key(edge) not in seen_keys:
            seen_keys.add(_get_key(edge))
            yield edge


def _create_incident_queries(node_ids: Iterable[str] | None, page_size: int = MAX_ID_COUNT) -> list[EdgesQuery]:
    """Returns the queries for the outgoing and the incoming edges of `node_ids`, or for all edges if it is `None`."""
    if node_ids is None:
        return [{"type": "edges", "limit": page_size}]
    queries: list[EdgesQuery] = []
    for batch in split_ids(node_ids):
        queries.append({"type": "edges", "source": batch, "limit": page_size})
        queries.append({"type": "edges", "target": batch, "limit": page_size})
    return queries


def _convert_names(entity_names: list[str] | None) -> list[str] | None:
    return None if entity_names is None else [EntityNode(name=name).id for name in collect_ids(entity_names)]


def _intersect_ids(first_ids: list[str] | None, second_ids: list[str] | None) -> list[str] | None:
    if first_ids is None or second_ids is None:
        return second_ids if first_ids is None else first_ids
    return list(set(first_ids) & set(second_ids))


def _create_filter(properties: dict[str, Any] | None) -> Filter:
    """Returns the filter of the rows or edges with `properties`."""
    if not properties:
        return {}
    if len(properties) > 1:
        # `SimplePropertyGraphStore` needs one key to match, whereas a caller may expect that all must.
        raise ValueError(f"properties has the keys {sorted(properties)}, expected one")
    [(name, value)] = properties.items()
    if value is None:
        raise ValueError(f"the value of {name!r} in properties is None, which would match all that lack the key")
    return create_property_filter(f"properties.{name}", value)


def _encode_node(node: LabelledNode) -> NewRow:
    if not isinstance(node, EntityNode | ChunkNode):
        raise TypeError(f"the node {node.id!r} is a {type(node).__name__}, expected an EntityNode or a ChunkNode")
    return node.id, {
        "node_type": "entity" if isinstance(node, EntityNode) else "chunk",
        "label": node.label,
        TEXT_FIELD: node.name if isinstance(node, EntityNode) else node.text,
        "properties": node.properties,
        VECTOR_FIELD: node.embedding,
        **({OMITTED_VECTOR_FIELD: True} if isinstance(node, EntityNode) and node.embedding is None else {}),
    }


def _decode_node(row: Row) -> LabelledNode:
    fields = row["fields"]
    members = {"label": fields["label"], "properties": fields["properties"], "embedding": fields.get(VECTOR_FIELD)}
    if fields["node_type"] == "entity":
        return EntityNode(name=fields[TEXT_FIELD], **members)
    return ChunkNode(id_=row["id"], text=fields[TEXT_FIELD], **members)
