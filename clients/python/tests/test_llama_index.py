"""The LlamaIndex stores, through LlamaIndex's indexes and against its in-memory stores."""

import asyncio
import itertools

import pytest
from llama_index.core import PropertyGraphIndex, StorageContext, VectorStoreIndex, load_index_from_storage
from llama_index.core.embeddings import MockEmbedding
from llama_index.core.graph_stores import ChunkNode, EntityNode, Relation, SimplePropertyGraphStore
from llama_index.core.graph_stores.types import KG_NODES_KEY, KG_RELATIONS_KEY
from llama_index.core.indices.property_graph import VectorContextRetriever
from llama_index.core.llms import MockLLM
from llama_index.core.retrievers import VectorIndexRetriever
from llama_index.core.schema import (
    ImageNode,
    IndexNode,
    NodeRelationship,
    RelatedNodeInfo,
    TextNode,
    TransformComponent,
)
from llama_index.core.vector_stores import MetadataFilter, MetadataFilters, SimpleVectorStore, VectorStoreQuery

from lantern_client import Transaction
from lantern_client.llama_index import LanternPropertyGraphStore, LanternVectorStore

WORDS = ["seal", "lease", "epoch", "merge"]


class WordEmbedding(MockEmbedding):
    def _get_text_embedding(self, text):
        return [text.lower().count(word) + 0.01 for word in WORDS]

    _get_query_embedding = _get_text_embedding

    async def _aget_text_embedding(self, text):
        return self._get_text_embedding(text)

    _aget_query_embedding = _aget_text_embedding


EMBEDDING = WordEmbedding(len(WORDS))


def create_nodes():
    return [
        TextNode(
            id_=f"n{index:02}",
            text=f"{WORDS[index % 4]} number{index}",
            embedding=[1.0, index, 0.5, -1.0],
            metadata={"year": 2000 + index, "tags": WORDS[: index % 4]} | ({"doc_id": "own"} if index % 5 == 0 else {}),
            relationships={NodeRelationship.SOURCE: RelatedNodeInfo(node_id=f"d{index % 3}")},
        )
        for index in range(12)
    ]


CONDITIONS = [
    *(MetadataFilter(key="year", operator=operator, value=2004) for operator in ["==", "!=", ">", ">=", "<", "<="]),
    *(MetadataFilter(key="year", operator=operator, value=[2001, 2007]) for operator in ["in", "nin"]),
    *(MetadataFilter(key="tags", operator=operator, value=["seal", "epoch"]) for operator in ["any", "all"]),
    MetadataFilter(key="tags", operator="contains", value="lease"),
    MetadataFilter(key="tags", operator="is_empty", value=None),
    MetadataFilter(key="absent", operator="!=", value="x"),
]


def test_filtered_searches_equal_those_of_the_simple_store(tenant):
    stores = [LanternVectorStore(tenant), SimpleVectorStore()]
    for store in stores:
        store.add(create_nodes())
    combinations = itertools.product(["and", "or", "not"], CONDITIONS, [[], CONDITIONS[2:3]])
    for condition, first, others in combinations:
        filters = MetadataFilters(filters=[first, *others], condition=condition)
        actual, expected = (store.query(VectorStoreQuery([1, 2.2, 0, 0], 5, filters=filters)) for store in stores)
        assert actual.ids == expected.ids, filters
        assert actual.similarities == pytest.approx(expected.similarities, abs=1e-6)


def test_nodes_are_returned_as_they_were_added(tenant):
    store = LanternVectorStore(tenant)
    assert store.query(VectorStoreQuery([1, 0, 0, 0])).ids == []
    LanternVectorStore(tenant).add(create_nodes())
    assert store.get_nodes() == create_nodes()
    own_filter = MetadataFilters(filters=[MetadataFilter(key="doc_id", value="own")])
    assert [node.node_id for node in store.get_nodes(["n00", "n01", "n05"], own_filter)] == ["n00", "n05"]
    assert store.query(VectorStoreQuery([1, 0, 0, 0], 20, doc_ids=["d1"], node_ids=["n01", "n02"])).ids == ["n01"]


def test_deletions_keep_other_nodes_and_other_rows(tenant):
    store = LanternVectorStore(tenant)
    store.add(create_nodes())
    tenant.commit(Transaction().upsert("foreign", {"ref_doc_id": "d0"}))
    store.delete("d0")
    store.delete_nodes([])
    store.delete_nodes(["n01", "n10"], MetadataFilters(filters=CONDITIONS[2:3]))
    with pytest.raises(ValueError, match="needs node_ids or filters"):
        store.delete_nodes(filters=MetadataFilters(filters=[]))
    assert [node.node_id for node in store.get_nodes()] == ["n01", "n02", "n04", "n05", "n07", "n08", "n11"]
    store.clear()
    assert tenant.describe()["row_count"] == 1


@pytest.mark.parametrize(
    ("mode", "alpha", "expected_id"),
    [("default", None, "a"), ("text_search", None, "b"), ("hybrid", 1, "a"), ("hybrid", 0, "b")],
)
def test_index_retrieves_in_each_mode(tenant, mode, alpha, expected_id):
    nodes = [TextNode(id_="a", text="seal"), TextNode(id_="b", text="seal lease lease fencing")]
    context = StorageContext.from_defaults(vector_store=LanternVectorStore(tenant))
    VectorStoreIndex(nodes, storage_context=context, embed_model=EMBEDDING)
    index = VectorStoreIndex.from_vector_store(LanternVectorStore(tenant), embed_model=EMBEDDING)
    retriever = index.as_retriever(similarity_top_k=1, vector_store_query_mode=mode, alpha=alpha)
    for results in [retriever.retrieve("seal fencing"), asyncio.run(retriever.aretrieve("seal fencing"))]:
        assert [result.node_id for result in results] == [expected_id]


def test_unsupported_search_is_refused(tenant):
    store = LanternVectorStore(tenant)
    text_filter = MetadataFilters(filters=[MetadataFilter(key="a", operator="text_match", value="b")])
    for query, cause in [
        (VectorStoreQuery([1], mode="svm"), "mode"),
        (VectorStoreQuery([1], filters=text_filter), "text"),
    ]:
        with pytest.raises(ValueError, match=cause):
            store.query(query)


def fill_graph(store):
    """The entities form the chain seal, lease, epoch, merge."""
    store.upsert_nodes([EntityNode(name=word, label="term", properties={"odd": i % 2}) for i, word in enumerate(WORDS)])
    store.upsert_nodes([ChunkNode(id_="chunk", text="A seal ends a lease")])
    relations = [("seal", "ends", "lease"), ("lease", "needs", "epoch"), ("epoch", "ends", "merge")]
    store.upsert_relations(
        [
            Relation(source_id=source, label=label, target_id=target, properties={"source": "book"})
            for source, label, target in [*relations, ("chunk", "mentions", "seal")]
        ]
    )
    return store


@pytest.mark.parametrize(
    "selection",
    [
        {},
        {"entity_names": ["lease"]},
        {"relation_names": ["ends"]},
        {"ids": ["seal", "lease"], "relation_names": ["needs", "mentions"]},
        {"properties": {"odd": 1}},
    ],
)
def test_triplets_equal_those_of_the_simple_store(tenant, selection):
    stores = [fill_graph(LanternPropertyGraphStore(tenant)), fill_graph(SimplePropertyGraphStore())]
    actual, expected = (sorted(store.get_triplets(**selection), key=str) for store in stores)
    assert actual == expected


def test_relation_map_has_the_nearest_triplets(tenant):
    store = fill_graph(LanternPropertyGraphStore(tenant))

    def list_sources(**options):
        return [triplet[0].id for triplet in store.get_rel_map([EntityNode(name="seal")], **options)]

    assert list_sources(depth=1) == ["seal", "chunk"]
    assert list_sources(depth=3, ignore_rels=["mentions"]) == ["seal", "lease", "epoch"]
    assert list_sources(depth=3, limit=3) == ["seal", "chunk", "lease"]


def test_graph_deletions_remove_only_what_they_select(tenant):
    store = fill_graph(LanternPropertyGraphStore(tenant))
    store.delete()
    store.delete_llama_nodes(node_ids=["missing"])
    store.delete(entity_names=["seal"], relation_names=["ends"])
    store.delete(ids=["chunk"])
    assert [node.id for node in store.get()] == sorted(WORDS)
    assert [triplet[0].id for triplet in store.get_triplets(ids=WORDS)] == ["epoch", "lease"]


class PairExtractor(TransformComponent):
    """Takes a text of three words for one triplet."""

    def __call__(self, nodes, **kwargs):
        for node in nodes:
            source, label, target = node.text.split()
            node.metadata[KG_NODES_KEY] = [EntityNode(name=source), EntityNode(name=target)]
            node.metadata[KG_RELATIONS_KEY] = [Relation(source_id=source, label=label, target_id=target)]
        return nodes


def test_property_graph_index_retrieves_a_triplet_with_its_text(tenant):
    store = LanternPropertyGraphStore(tenant)
    nodes = [TextNode(text="seal ends lease"), TextNode(text="epoch precedes merge")]
    options = {"kg_extractors": [PairExtractor()], "embed_model": EMBEDDING, "llm": MockLLM(), "use_async": False}
    index = PropertyGraphIndex(nodes, property_graph_store=store, **options)
    retriever = VectorContextRetriever(store, embed_model=EMBEDDING, similarity_top_k=1)
    [result] = index.as_retriever(sub_retrievers=[retriever], use_async=False).retrieve("merge")
    assert "epoch -> precedes -> merge" in result.text
    assert result.node_id == nodes[1].node_id


def create_filters(key, operator, value=None):
    return MetadataFilters(filters=[MetadataFilter(key=key, operator=operator, value=value)])


def list_node_ids(store):
    return [node.node_id for node in store.get_nodes()]


@pytest.mark.parametrize("key", ["ref_doc_id", "doc_id", "document_id"])
def test_deletion_keeps_the_document_that_its_filter_excludes(tenant, key):
    store = LanternVectorStore(tenant)
    store.add(create_nodes()[1:5])
    store.delete_nodes(filters=create_filters(key, "!=", "d1"))
    assert list_node_ids(store) == ["n01", "n04"]


def test_list_with_an_empty_element_is_not_empty(tenant):
    store, values = LanternVectorStore(tenant), [["a", ""], [None], [[]], [], "", None]
    store.add([TextNode(id_=str(index), metadata={"tags": value}) for index, value in enumerate(values)])
    store.delete_nodes(filters=create_filters("tags", "is_empty"))
    assert list_node_ids(store) == ["0", "1", "2"]


@pytest.mark.parametrize("condition", ["and", "not"])
@pytest.mark.parametrize(
    ("operator", "value"),
    [("is_empty", None), ("==", "None"), ("==", ""), (">", "A"), ("<", "A"), ("all", ["None"]), ("all", [])],
)
def test_missing_document_id_is_filtered_as_in_the_simple_store(tenant, operator, value, condition):
    store, reference = LanternVectorStore(tenant), SimpleVectorStore()
    nodes = [TextNode(id_=node_id, embedding=[1, 0]) for node_id in ("empty", "missing", "present")]
    for node, document_id in [(nodes[0], ""), (nodes[2], "book")]:
        node.relationships[NodeRelationship.SOURCE] = RelatedNodeInfo(node_id=document_id)
    filters = MetadataFilters(filters=create_filters("ref_doc_id", operator, value).filters, condition=condition)
    for target in (store, reference):
        target.add(nodes)
        target.delete_nodes(filters=filters)
    assert list_node_ids(store) == sorted(reference.data.embedding_dict)


@pytest.mark.parametrize("operator", ["==", "!="])
@pytest.mark.parametrize(
    ("key", "metadata"),
    [
        ("tags", {"tags": [["a"], "b"]}),
        ("source.tags", {"source.tags": ["a", "b"]}),
        ("source.tags", {"source": {"tags": ["a", "b"]}}),
        ("source.tags", {"source": [{"tags": ["a", "b"]}]}),
    ],
)
def test_scalar_operator_detects_a_nested_list(tenant, key, metadata, operator):
    store, filters = LanternVectorStore(tenant), create_filters(key, operator, "a")
    store.add([TextNode(id_="list", metadata=metadata, embedding=[1, 0])])
    for call in (
        store.get_nodes,
        store.delete_nodes,
        lambda filters: store.query(VectorStoreQuery([1, 0], filters=filters)),
    ):
        with pytest.raises(ValueError, match="is one in the node 'list'"):
            call(filters=filters)
    assert list_node_ids(store) == ["list"]


@pytest.mark.parametrize("condition", ["and", "not"])
@pytest.mark.parametrize(("operator", "value"), [("contains", "a"), ("any", ["a"]), ("all", ["a", "b"])])
def test_list_operator_detects_a_match_in_an_inner_list(tenant, operator, value, condition):
    store = LanternVectorStore(tenant)
    filters = MetadataFilters(filters=create_filters("tags", operator, value).filters, condition=condition)
    store.add([TextNode(id_="outer", metadata={"tags": [["a"], "a", "b"]})])
    assert len(store.get_nodes(filters=filters)) == (condition == "and")
    store.add([TextNode(id_="inner", metadata={"tags": [["a"], "b"]})])
    with pytest.raises(ValueError, match="only in an inner list of 'tags' in the node 'inner'"):
        store.delete_nodes(filters=filters)
    assert list_node_ids(store) == ["inner", "outer"]


@pytest.mark.parametrize(("tags", "operand"), [(["a"], ["a"]), ([], []), ([[["a"]]], "a"), ([[True]], 1)])
def test_negated_contains_does_not_omit_a_node_silently(tenant, tags, operand):
    store, condition = LanternVectorStore(tenant), MetadataFilter(key="tags", operator="contains", value=operand)
    store.add([TextNode(id_="node", metadata={"tags": tags}, embedding=[1, 0])])
    with pytest.raises(ValueError, match="of 'tags' in the node 'node'"):
        store.query(VectorStoreQuery([1, 0], filters=MetadataFilters(filters=[condition], condition="not")))


def test_list_operand_of_contains_does_not_delete_a_node_that_equals_it(tenant):
    store, filters = LanternVectorStore(tenant), create_filters("tags", "contains", ["a"])
    store.add(
        [TextNode(id_="inner", metadata={"tags": [["a"], "b"]}), TextNode(id_="b", metadata={"tags": ["a", "b"]})]
    )
    assert [node.node_id for node in store.get_nodes(filters=filters)] == ["inner"]
    store.add([TextNode(id_="equal", metadata={"tags": ["a"]})])
    with pytest.raises(ValueError, match="whole value of 'tags' in the node 'equal'"):
        store.delete_nodes(filters=filters)
    assert list_node_ids(store) == ["b", "equal", "inner"]


def test_document_id_is_not_compared_as_an_instant(tenant):
    times = ["", "T00", "t00", " 00", "T00:00", "T00:00Z", "T00:00z", "T00:00 UTC", "T00:00UTC", "T00:00-00"]
    times += ["T00:00+00", "T00:00+0000", "T00:00+00:00", "T00:00:00", "T00:00:00.0", "T00:00:00,0", "T00:00:00.00"]
    document_ids = [f"2024-03-04{time}" for time in times]
    store = LanternVectorStore(tenant)
    sources = {name: {NodeRelationship.SOURCE: RelatedNodeInfo(node_id=name)} for name in document_ids}
    store.add([TextNode(id_=name, embedding=[1, 0], relationships=source) for name, source in sources.items()])
    for name in document_ids:
        assert store.query(VectorStoreQuery([1, 0], 100, doc_ids=[name])).ids == [name]
    store.delete(document_ids[0])
    assert list_node_ids(store) == sorted(document_ids[1:])


def test_deletion_checks_each_match_for_a_list(tenant):
    store = LanternVectorStore(tenant)
    nodes = [TextNode(id_=f"{index:02}", metadata={"tags": "a"}) for index in range(20)]
    store.add([*nodes, TextNode(id_="list", metadata={"tags": ["a", "b"]})])
    with pytest.raises(ValueError, match="'tags' is one in the node 'list'"):
        store.delete_nodes(filters=create_filters("tags", "==", "a"))
    assert len(store.get_nodes()) == 21


@pytest.mark.parametrize("is_from_old_release", [False, True])
@pytest.mark.parametrize("tags", [["a"], ["a", "b"]])
def test_inequality_omits_no_node_with_a_list_among_scalars(tenant, tags, is_from_old_release):
    store = LanternVectorStore(tenant)
    nodes = [TextNode(id_=f"{index:03}", metadata={"tags": "a"}) for index in range(200)]
    store.add([*nodes, TextNode(id_="list", metadata={"tags": tags}), TextNode(id_="other", metadata={"tags": ["c"]})])
    if is_from_old_release:
        tenant.commit(Transaction().patch_where({"text": {"$exists": True}}, unset=["_list_keys"]))
    negation = MetadataFilters(filters=create_filters("tags", "==", "a").filters, condition="not")
    for filters in [create_filters("tags", "!=", "a"), create_filters("tags", "nin", ["a"]), negation]:
        with pytest.raises(ValueError, match="'tags' is one in the node 'list'"):
            store.get_nodes(filters=filters)
    store.delete_nodes(["list"])
    assert [node.node_id for node in store.get_nodes(filters=negation)] == ["other"]


def test_dates_need_no_further_conditions_unless_a_result_has_another_spelling(tenant, monkeypatch):
    store, requests, run_query = LanternVectorStore(tenant), [], tenant.query
    days = {"a": "2024-03-04", "b": "2024-03-05T00:00:00"}
    store.add([TextNode(id_=name, embedding=[1, 0], metadata={"day": day}) for name, day in days.items()])
    monkeypatch.setattr(tenant, "query", lambda *queries: requests.append(queries) or run_query(*queries))
    for dates, has_other_spelling in [(["2024-03-03", "2024-03-04"], False), (["2024-03-04", "2024-03-05"], True)]:
        assert store.query(VectorStoreQuery([1, 0], 10, filters=create_filters("day", "in", dates))).ids == ["a"]
        assert ("$prefix" in str(requests)) == has_other_spelling


def test_ambiguous_selection_is_an_error(tenant):
    with pytest.raises(ValueError, match="is None"):
        LanternVectorStore(tenant).delete_nodes(filters=create_filters("year", "!="))
    graph_store = fill_graph(LanternPropertyGraphStore(tenant))
    for properties, cause in [({"odd": None}, "is None"), ({"odd": 1, "source": "book"}, "expected one")]:
        with pytest.raises(ValueError, match=cause):
            graph_store.delete(properties=properties)


@pytest.mark.parametrize("mode", ["default", "hybrid"])
def test_search_without_the_vector_field_is_an_error(tenant, mode):
    LanternVectorStore(tenant).add(create_nodes())
    tenant.drop_field("embedding")
    with pytest.raises(ValueError, match="no vector field 'embedding'"):
        LanternVectorStore(tenant).query(VectorStoreQuery([1, 0, 0, 0], query_str="seal", mode=mode))


class TableNode(IndexNode):
    @classmethod
    def class_name(cls):
        return "TableNode"


@pytest.mark.parametrize(("is_id_reused", "is_reopened"), [(False, True), (True, False), (True, True)])
def test_subclass_or_reused_id_does_not_hide_text_nodes_silently(tenant, is_id_reused, is_reopened):
    index = VectorStoreIndex.from_vector_store(LanternVectorStore(tenant), embed_model=EMBEDDING)
    index.insert_nodes([TextNode(id_="a", text="seal"), TableNode(id_="b", text="lease", index_id="c")])
    if is_id_reused:
        index.insert_nodes([TextNode(id_="b", text="lease")])
    if is_reopened:
        storage = StorageContext.from_defaults(vector_store=LanternVectorStore(tenant), docstore=index.docstore)
        index = VectorStoreIndex(index_struct=index.index_struct, storage_context=storage, embed_model=EMBEDDING)
    with pytest.raises(ValueError, match="VectorIndexRetriever"):
        index.as_retriever().retrieve("seal")


@pytest.mark.parametrize("is_async", [False, True])
def test_reused_id_of_a_deleted_image_does_not_hide_text_nodes_silently(tenant, tmp_path, is_async):
    def retrieve_ids(retriever):
        results = asyncio.run(retriever.aretrieve("seal")) if is_async else retriever.retrieve("seal")
        return [result.node_id for result in results]

    index = VectorStoreIndex.from_vector_store(LanternVectorStore(tenant), embed_model=EMBEDDING)
    index.insert_nodes([TextNode(id_="a", text="seal"), ImageNode(id_="b", text="lease")])
    index.delete_nodes(["b"])
    index.storage_context.persist(tmp_path)
    storage = StorageContext.from_defaults(vector_store=LanternVectorStore(tenant), persist_dir=tmp_path)
    index = load_index_from_storage(storage, embed_model=EMBEDDING)
    index.insert_nodes([TextNode(id_="b", text="lease")])
    with pytest.raises(ValueError, match="VectorIndexRetriever"):
        retrieve_ids(index.as_retriever())
    assert retrieve_ids(VectorIndexRetriever(index)) == ["a", "b"]
    assert retrieve_ids(VectorIndexRetriever(index, node_ids=["a"])) == ["a"]


def test_loaded_index_that_records_its_text_nodes_returns_them_beside_another_index(tenant, tmp_path):
    storage = StorageContext.from_defaults(vector_store=LanternVectorStore(tenant))
    options = {"storage_context": storage, "embed_model": EMBEDDING, "store_nodes_override": True}
    first, _ = (VectorStoreIndex([TextNode(id_=node_id, text="seal")], **options) for node_id in "ab")
    storage.persist(tmp_path)
    storage = StorageContext.from_defaults(vector_store=LanternVectorStore(tenant), persist_dir=tmp_path)
    # Without the argument, the index would not record its new nodes, and its retriever would omit them.
    with pytest.raises(ValueError, match="store_nodes_override"):
        load_index_from_storage(storage, first.index_id, embed_model=EMBEDDING).as_retriever().retrieve("seal")
    index = load_index_from_storage(storage, first.index_id, embed_model=EMBEDDING, store_nodes_override=True)
    assert [result.node_id for result in index.as_retriever().retrieve("seal")] == ["a"]


def test_retriever_from_before_a_further_image_does_not_hide_text_nodes_silently(tenant):
    index = VectorStoreIndex.from_vector_store(LanternVectorStore(tenant), embed_model=EMBEDDING)
    index.insert_nodes([ImageNode(id_="b", text="lease")])
    index.insert_nodes([TextNode(id_="a", text="seal"), TextNode(id_="b", text="lease")])
    retriever = index.as_retriever()
    index.insert_nodes([ImageNode(id_="c", text="lease")])
    with pytest.raises(ValueError, match="VectorIndexRetriever"):
        retriever.retrieve("seal")


def test_reused_id_in_the_document_store_does_not_hide_text_nodes_silently(tenant):
    index = VectorStoreIndex.from_vector_store(LanternVectorStore(tenant), embed_model=EMBEDDING)
    nodes = [TextNode(id_="a", text="seal"), TextNode(id_="b", text="lease")]
    index.insert_nodes([ImageNode(id_="b", text="lease")])
    index.insert_nodes(nodes)
    index.docstore.add_documents(nodes)
    with pytest.raises(ValueError, match="VectorIndexRetriever"):
        assert [result.node_id for result in index.as_retriever().retrieve("seal")] == ["b"]


def test_subclass_without_keyword_arguments_answers_an_async_retriever(tenant):
    class LoggingStore(LanternVectorStore):
        def query(self, query):
            return super().query(query)

    index = VectorStoreIndex.from_vector_store(LoggingStore(tenant), embed_model=EMBEDDING)
    index.insert_nodes([TextNode(id_="a", text="lease"), TextNode(id_="b", text="seal")])
    results = asyncio.run(VectorIndexRetriever(index, node_ids=["a"]).aretrieve("seal"))
    assert [result.node_id for result in results] == ["a"]


def test_restricted_query_does_not_read_the_variables_of_its_caller(tenant):
    store = LanternVectorStore(tenant)
    VectorStoreIndex.from_vector_store(store, embed_model=EMBEDDING).insert_nodes([TextNode(id_="a", text="seal")])
    query = VectorStoreQuery(query_embedding=EMBEDDING.get_query_embedding("seal"), query_str="seal", node_ids=["a"])
    # Before Python 3.13, reading this frame's variables would add the loop variable to the dictionary.
    for _ in locals():
        assert store.query(query).ids == ["a"]


def test_index_that_records_its_text_nodes_can_be_restricted_to_one(tenant):
    store = LanternVectorStore(tenant)
    index = VectorStoreIndex.from_vector_store(store, embed_model=EMBEDDING, store_nodes_override=True)
    index.insert_nodes([TextNode(id_="a", text="lease"), TextNode(id_="b", text="seal")])
    assert [result.node_id for result in VectorIndexRetriever(index, node_ids=["a"]).retrieve("seal")] == ["a"]


@pytest.mark.parametrize("node", [ImageNode(id_="b", text="lease"), IndexNode(id_="b", text="lease", index_id="c")])
def test_image_or_index_node_does_not_hide_text_nodes_silently(tenant, node):
    index = VectorStoreIndex.from_vector_store(LanternVectorStore(tenant), embed_model=EMBEDDING)

    def retrieve_ids(retriever):
        return [result.node_id for result in retriever.retrieve("seal")]

    index.insert_nodes([node])
    assert retrieve_ids(index.as_retriever()) == ["b"]
    index.insert_nodes([TextNode(id_="a", text="seal")])
    assert retrieve_ids(VectorIndexRetriever(index)) == ["a", "b"]
    assert retrieve_ids(VectorIndexRetriever(index, node_ids=["a"])) == ["a"]
    assert retrieve_ids(index.as_retriever(filters=create_filters("_node_type", "==", node.class_name()))) == ["b"]
    for deleted_ids in ([], ["b"]):
        index.delete_nodes(deleted_ids)
        with pytest.raises(ValueError, match="VectorIndexRetriever"):
            retrieve_ids(index.as_retriever())


@pytest.mark.parametrize("relation_count", [40, 400])
def test_relation_map_prefers_the_first_nodes(tenant, relation_count):
    store = LanternPropertyGraphStore(tenant)
    relations = [Relation(source_id="air", label="has", target_id=str(index)) for index in range(relation_count)]
    relations += [Relation(source_id=source, label="has", target_id=target) for source, target in ["wx", "yw"]]
    store.upsert_relations(relations)
    triplets = store.get_rel_map([EntityNode(name="w"), EntityNode(name="air")], depth=1, limit=30)
    assert [source.id for source, _, _ in triplets] == ["w", "y", *["air"] * 28]


@pytest.mark.parametrize("selection", [{"ids": ["a"]}, {"entity_names": ["a"]}, {"properties": {"chunk": "c"}}])
def test_deletion_removes_a_relation_whose_ends_have_no_rows(tenant, selection):
    store = LanternPropertyGraphStore(tenant)
    store.upsert_relations([Relation(source_id="a", label="has", target_id="b", properties={"chunk": "c"})])
    assert len(store.get_triplets(**selection)) == 1
    store.delete(**selection)
    assert store.get_triplets(relation_names=["has"]) == []


@pytest.mark.parametrize("scalar_count", [9, 10])
def test_inequality_detects_a_list_that_a_patch_has_written(tenant, scalar_count):
    store = LanternVectorStore(tenant)
    store.add(
        [TextNode(id_=node_id, metadata={"tags": "a"}) for node_id in [*map(str, range(scalar_count)), "patched"]]
    )
    tenant.commit(Transaction().patch("patched", {"metadata": {"tags": ["a", "z"]}}))
    with pytest.raises(ValueError, match="'tags' is one in the node 'patched'"):
        store.get_nodes(filters=create_filters("tags", "!=", "a"))


def test_inequality_detects_a_list_that_a_restore_has_brought_back(tenant):
    store, filters = LanternVectorStore(tenant), create_filters("tags", "!=", "a")
    nodes = [TextNode(id_=f"{index:02}", metadata={"tags": "a"}) for index in range(20)]
    store.add([*nodes, TextNode(id_="list", metadata={"tags": ["a", "z"]})])
    tenant.put_settings({"retention_seconds": 3600})
    position = tenant.commit(Transaction().patch_where({"text": {"$exists": True}}, unset=["_list_keys"]))["position"]
    store.delete_nodes(["list"])
    assert store.get_nodes(filters=filters) == []
    tenant.restore(position=position)
    with pytest.raises(ValueError, match="'tags' is one in the node 'list'"):
        store.get_nodes(filters=filters)


@pytest.mark.parametrize("is_compacted", [False, True])
def test_inequality_reads_no_excluded_row_with_a_scalar(tenant, monkeypatch, is_compacted):
    store, filters = LanternVectorStore(tenant), create_filters("status", "!=", "archived")
    nodes = [TextNode(id_=str(index), metadata={"status": "archived"}) for index in range(500)]
    store.add([*nodes, TextNode(id_="live", metadata={"status": "live"})])
    if is_compacted:
        tenant.compact()
    row_counts, query_pages = [], tenant.query_pages

    def count_rows_of_pages(query):
        row_counts.append(tenant.query(query, explain=True)["explain"]["counts"]["rows_read"])
        return query_pages(query)

    monkeypatch.setattr(tenant, "query_pages", count_rows_of_pages)
    assert [node.node_id for node in store.get_nodes(filters=filters)] == ["live"]
    assert 1 <= sum(row_counts) < 10


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("is_bulk_patch", [False, True])
def test_inequality_detects_a_patched_list_of_one_element(tenant, is_compacted, is_bulk_patch):
    store = LanternVectorStore(tenant)
    store.add([TextNode(id_=f"{index:03}", metadata={"tags": "a", "index": index}) for index in range(500)])
    tenant.compact()
    fields = {"metadata": {"tags": ["a"]}}
    if is_bulk_patch:
        tenant.commit(Transaction().patch_where({"metadata.index": {"$gte": 100}}, fields))
    else:
        tenant.commit(Transaction().patch("100", fields))
    if is_compacted:
        tenant.compact()
    with pytest.raises(ValueError, match="'tags' is one in the node '100'"):
        store.get_nodes(filters=create_filters("tags", "!=", "a"))
