"""The LlamaIndex stores on a tenant that those of release 0.4.0 have written.

The fixture has the schema, rows and edges after `write_content` with that release's SDK. It must never change.
"""

import json
from pathlib import Path

import pytest
from llama_index.core.graph_stores import ChunkNode, EntityNode, Relation
from llama_index.core.schema import ImageNode, IndexNode, NodeRelationship, RelatedNodeInfo, TextNode
from llama_index.core.vector_stores import MetadataFilter, MetadataFilters, VectorStoreQuery

from lantern_client.llama_index import LanternPropertyGraphStore, LanternVectorStore

FIXTURE_PATH = Path(__file__).parent / "fixtures/llama_index_0_4_0.json"


def create_source(document_id):
    return {NodeRelationship.SOURCE: RelatedNodeInfo(node_id=document_id)}


VECTOR_NODES = [
    ImageNode(id_="image", text="A diagram", image_path="log.png", embedding=[0, 1]),
    IndexNode(id_="index", text="A summary", index_id="text", embedding=[1, 1]),
    TextNode(id_="no-vector", text="Leases", metadata={"doc_id": "own"}, relationships=create_source("manual")),
    TextNode(id_="text", text="Seals", embedding=[1, 0], metadata={"tags": ["a"]}, relationships=create_source("book")),
]
SOURCE_NODE = TextNode(id_="source", text="A seal ends a lease", embedding=[1, 0], relationships=create_source("book"))
CHUNK = ChunkNode(id_="chunk", text="An epoch")
LEASE = EntityNode(name='the "lease"', properties={"triplet_source_id": "source"})
SEAL = EntityNode(name="seal", label="term", embedding=[2, 1], properties={"rank": 1})
# Triplets and search results have no embeddings. The last target has no row.
SEAL_WITHOUT_EMBEDDING = SEAL.model_copy(update={"embedding": None})
TRIPLETS = [
    (source, Relation(source_id=source.id, label=label, target_id=target.id, properties=properties), target)
    for source, label, target, properties in [
        (CHUNK, "mentions", SEAL_WITHOUT_EMBEDDING, {}),
        (SEAL_WITHOUT_EMBEDDING, "ends", LEASE, {"triplet_source_id": "source"}),
        (SEAL_WITHOUT_EMBEDDING, "fences", EntityNode(name="writer"), {}),
    ]
]


def write_content(tenant):
    LanternVectorStore(tenant, language="german").add(VECTOR_NODES)
    graph_store = LanternPropertyGraphStore(tenant)
    graph_store.upsert_llama_nodes([SOURCE_NODE])
    graph_store.upsert_nodes([CHUNK, LEASE, SEAL])
    graph_store.upsert_relations([relation for _, relation, _ in TRIPLETS])


def read_content(tenant):
    rows, edges = tenant.query({"type": "scan", "select": ["*"]}, {"type": "edges"})["results"]
    return {
        "schema": tenant.describe()["schema"],
        "rows": [{"id": row["id"], **row["fields"]} for row in rows["rows"]],
        "edges": [edge.pop("fields") | edge for edge in edges["edges"]],
    }


@pytest.fixture
def old_content(tenant):
    content = json.loads(FIXTURE_PATH.read_text())
    tenant.put_schema(content["schema"])
    tenant.load(content["rows"], edges=content["edges"])
    return content


def test_stores_read_every_node_and_relation(tenant, old_content):
    vector_store, graph_store = LanternVectorStore(tenant), LanternPropertyGraphStore(tenant)
    assert vector_store.get_nodes() == VECTOR_NODES
    assert vector_store.query(VectorStoreQuery([1, 0], 10)).ids == ["text", "index", "image"]
    tag_filter = MetadataFilters(filters=[MetadataFilter(key="tags", operator="contains", value="a")])
    assert vector_store.get_nodes(filters=tag_filter) == VECTOR_NODES[3:]
    assert graph_store.get(ids=[CHUNK.id, SEAL.id, LEASE.id, "text"]) == [CHUNK, SEAL, LEASE]
    [node] = graph_store.get_llama_nodes(["source"])
    assert (node.text, node.ref_doc_id) == (SOURCE_NODE.text, "book")
    assert sorted(graph_store.get_triplets(entity_names=["seal"]), key=str) == TRIPLETS
    with pytest.raises(ValueError, match="mark_entities"):
        graph_store.vector_query(VectorStoreQuery([1, 0], 10))
    assert read_content(tenant) == old_content
    assert [graph_store.mark_entities() for _ in range(2)] == [1, 0]
    assert graph_store.vector_query(VectorStoreQuery([1, 0], 10))[0] == [SEAL_WITHOUT_EMBEDDING]
    assert graph_store.get(ids=[LEASE.id]) == [LEASE]


def test_stores_update_every_row_and_edge_in_place(tenant, old_content):
    tenant.load(
        [row | {"text": "outdated"} for row in old_content["rows"]],
        edges=[edge | {"properties": {"is_outdated": True}} for edge in old_content["edges"]],
    )
    write_content(tenant)
    content = read_content(tenant)
    assert all(isinstance(row.pop("_list_keys"), list) for row in content["rows"])
    assert [row["id"] for row in content["rows"] if row.pop("_omits_embedding", False)] == [LEASE.id]
    assert content == old_content


def test_stores_delete_every_row_and_edge(tenant, old_content):
    vector_store, graph_store = LanternVectorStore(tenant), LanternPropertyGraphStore(tenant)
    vector_store.delete("book")
    assert vector_store.get_nodes() == VECTOR_NODES[:3]
    vector_store.clear()
    graph_store.delete_llama_nodes(node_ids=["source"])
    assert [row["id"] for row in read_content(tenant)["rows"]] == ["chunk", "seal"]
    graph_store.delete(ids=["chunk", "seal"])
    assert read_content(tenant) == old_content | {"rows": [], "edges": []}
