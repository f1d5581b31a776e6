"""Seeded random operations on four stores in one tenant, each compared with its framework's in-memory store.

All stores and some unrelated rows take their ids from one small pool. After each write, every store must have the
content of its reference, and the unrelated rows and edges must be unchanged. An error passes only where the test
predicts it. `LANTERN_STORE_SEED_COUNT` sets the number of seeds.
"""

import os
import random
import zlib

import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.vectorstores import InMemoryVectorStore
from llama_index.core.graph_stores import ChunkNode, EntityNode, Relation, SimplePropertyGraphStore
from llama_index.core.schema import NodeRelationship, RelatedNodeInfo, TextNode
from llama_index.core.vector_stores import MetadataFilter, MetadataFilters, SimpleVectorStore, VectorStoreQuery

from lantern_client import Transaction, langchain
from lantern_client.llama_index import LanternPropertyGraphStore, LanternVectorStore

SEED_COUNT = int(os.environ.get("LANTERN_STORE_SEED_COUNT", "3"))
OPERATION_COUNT = 150
# The strings that begin with a date are spellings of one instant.
STRINGS = ["a", "b", "", "2024-03-04", "2024-03-04T00:00:00", "2024-03-04T00:00:00Z"]
DOCUMENT_IDS = [string for string in STRINGS if string]
IDS = [*DOCUMENT_IDS, *(f"row-{index}" for index in range(13))]
LABELS = ["cites", "ends"]
# Each has some of the fields by which a store recognizes its rows.
UNRELATED_ROWS = {
    "row-0": {"title": "A paper", "ref_doc_id": "a", "metadata": {"name": "a"}},
    "row-1": {"node_type": "entity", "properties": {"name": "a"}},
}
UNRELATED_EDGE = {"source": "row-0", "label": "quotes", "target": "row-1", "fields": {"weight": 2}}


def generate_vector(generator):
    return [generator.uniform(-1, 1) for _ in range(3)]


class SeededEmbeddings(Embeddings):
    def embed_query(self, text):
        return generate_vector(random.Random(zlib.crc32(text.encode())))

    def embed_documents(self, texts):
        return [self.embed_query(text) for text in texts]


class StoreChecker:
    """A subclass has a `store`, a `reference`, and the operations `run_*`."""

    def __init__(self, generator, checkers):
        self.generator = generator
        self.checkers = checkers

    def sample_values(self, values, max_count=3):
        return self.generator.sample(values, self.generator.randint(1, min(max_count, len(values))))

    def generate_text(self):
        return f"word {self.generator.getrandbits(48)}"

    def generate_metadata(self):
        choose = self.generator.choice
        metadata = {
            "name": choose([*STRINGS, None]),
            "rank": choose([0, 1, 2, 2.5, True, False, None]),
            "tags": choose([[], None, self.sample_values([*STRINGS, None]), self.sample_values(STRINGS)]),
        }
        return {key: value for key, value in metadata.items() if self.generator.random() < 0.8}

    def upsert_values(self, ids, upsert):
        """Calls `upsert(store)` on both stores, unless another store or an unrelated row has one of `ids`."""
        foreign_ids = set(UNRELATED_ROWS).union(*(other.list_ids() for other in self.checkers if other is not self))
        if foreign_ids.isdisjoint(ids):
            upsert(self.store)
            upsert(self.reference)
        else:
            with pytest.raises(ValueError, match="belongs to a row that is not this store's"):
                upsert(self.store)


class VectorStoreChecker(StoreChecker):
    def __init__(self, tenant, *arguments):
        super().__init__(*arguments)
        self.store, self.reference = LanternVectorStore(tenant), SimpleVectorStore()
        self.nodes = {}

    def list_ids(self):
        return set(self.reference.data.embedding_dict)

    def check_content(self):
        assert self.store.get_nodes() == [self.nodes[node_id] for node_id in sorted(self.list_ids())]

    def generate_condition(self):
        choose = self.generator.choice
        key, operators, value = choose(
            [
                (choose(["name", "tags"]), ["==", "!="], choose(STRINGS)),
                (choose(["name", "tags"]), ["in", "nin"], self.sample_values(STRINGS)),
                (choose(["ref_doc_id", "doc_id", "document_id"]), ["==", "!="], choose([*STRINGS, "None"])),
                ("ref_doc_id", ["in", "nin"], self.sample_values([*STRINGS, "None"])),
                ("rank", ["==", "!=", "<", "<=", ">", ">="], choose([0, 1, 1.0, 2.5])),
                ("tags", ["any", "all"], choose([[], self.sample_values(STRINGS), self.sample_values(STRINGS, 1)])),
                ("tags", ["contains"], choose(STRINGS)),
                (choose(["name", "rank", "tags"]), ["is_empty"], None),
            ]
        )
        return MetadataFilter(key=key, operator=choose(operators), value=value)

    def generate_filters(self):
        conditions = [self.generate_condition() for _ in range(self.generator.randint(1, 2))]
        return MetadataFilters(filters=conditions, condition=self.generator.choice(["and", "or", "not"]))

    def compare_calls(self, filters, call):
        """Returns the results of `call(store)`, or `None` if a scalar operator names an element of a stored list."""
        values = [
            value
            for condition in (filters.filters if filters else [])
            if condition.key == "tags" and condition.operator in ("==", "!=", "in", "nin")
            for value in (condition.value if isinstance(condition.value, list) else [condition.value])
        ]
        if any(value in (self.nodes[id].metadata.get("tags") or []) for id in self.list_ids() for value in values):
            with pytest.raises(ValueError, match="does not test the elements of a list"):
                call(self.store)
            return None
        return call(self.store), call(self.reference)

    def run_addition(self):
        for node_id in self.sample_values(IDS):
            node = TextNode(id_=node_id, text=self.generate_text(), metadata=self.generate_metadata())
            # These values are exact as f32.
            node.embedding = [round(value * 2**20) / 2**20 for value in generate_vector(self.generator)]
            if document_id := self.generator.choice(STRINGS):
                node.relationships[NodeRelationship.SOURCE] = RelatedNodeInfo(node_id=document_id)
            self.upsert_values([node_id], lambda store, node=node: store.add([node]))
            self.nodes[node_id] = node

    def run_deletion(self):
        document_id, ids, filters = (
            self.generator.choice(DOCUMENT_IDS),
            self.sample_values(IDS),
            self.generate_filters(),
        )
        calls = [
            (None, lambda store: store.delete(document_id)),
            (None, lambda store: store.delete_nodes(ids)),
            (filters, lambda store: store.delete_nodes(filters=filters)),
            (filters, lambda store: store.delete_nodes(ids, filters)),
            (None, lambda store: store.clear()),
        ]
        self.compare_calls(*self.generator.choices(calls, [4, 4, 4, 4, 1])[0])

    def run_searches(self):
        for _ in range(8):
            node_ids = self.generator.choice([None, None, self.sample_values(IDS, 12)])
            query = VectorStoreQuery(
                generate_vector(self.generator), 4, None, node_ids, filters=self.generate_filters()
            )
            if results := self.compare_calls(query.filters, lambda store, query=query: store.query(query)):
                assert results[0].ids == results[1].ids, query
                assert results[0].similarities == pytest.approx(results[1].similarities, abs=1e-5)


def describe_node(node):
    return repr((type(node).__name__, node.id, node.label, sorted(node.properties.items())))


def describe_triplets(triplets):
    return sorted(
        (describe_node(source), relation.label, repr(sorted(relation.properties.items())), describe_node(target))
        for source, relation, target in triplets
    )


class GraphStoreChecker(StoreChecker):
    """The reference only answers reads, from `nodes` and `relations`.

    Its own `delete` also removes the other end of each triplet, and without `ids` or `properties` every node.
    """

    def __init__(self, tenant, *arguments):
        super().__init__(*arguments)
        self.store = LanternPropertyGraphStore(tenant)
        self.nodes = {}
        self.relations = {("row-0", "quotes", "row-1"): Relation(source_id="row-0", label="quotes", target_id="row-1")}

    @property
    def reference(self):
        reference = SimplePropertyGraphStore()
        reference.upsert_nodes(list(self.nodes.values()))
        reference.upsert_relations(list(self.relations.values()))
        return reference

    def list_ids(self):
        return set(self.nodes)

    def remove_relations(self, node_ids):
        self.relations = {key: value for key, value in self.relations.items() if node_ids.isdisjoint(key[::2])}

    def check_content(self):
        assert sorted(map(describe_node, self.store.get())) == sorted(map(describe_node, self.reference.get()))
        actual, expected = (describe_triplets(store.get_triplets(ids=IDS)) for store in (self.store, self.reference))
        assert actual == expected

    def generate_selection(self):
        choose = self.generator.choice
        properties = [{"name": choose(STRINGS)}, {"rank": choose([0, 1, True])}, {"tags": choose([[], ["a"], "a"])}]
        arguments = {
            "entity_names": self.sample_values(IDS),
            "relation_names": self.sample_values(LABELS),
            "properties": choose(properties),
            "ids": self.sample_values(IDS),
        }
        return {name: arguments[name] for name in self.sample_values(list(arguments), 2)}

    def run_addition(self):
        for node_id in self.sample_values(IDS, 2):
            members = {"properties": self.generate_metadata(), "embedding": generate_vector(self.generator)}
            nodes = [EntityNode(name=node_id, **members), ChunkNode(id_=node_id, text="word", **members)]
            node = self.generator.choice(nodes)

            def upsert_node(store, node=node):
                store.upsert_nodes([node])
                self.nodes[node.id] = node

            self.upsert_values([node_id], upsert_node)

    def run_relation_addition(self):
        for _ in range(3):
            key = source, label, target = [self.generator.choice(values) for values in (IDS, LABELS, IDS)]
            relation = Relation(source_id=source, label=label, target_id=target, properties=self.generate_metadata())
            self.store.upsert_relations([relation])
            self.relations[tuple(key)] = relation

    def run_deletion(self):
        selection, reference = self.generate_selection(), self.reference
        self.store.delete(**selection)
        for _, relation, _ in reference.get_triplets(**selection):
            if relation.label != UNRELATED_EDGE["label"]:
                del self.relations[relation.source_id, relation.label, relation.target_id]
        if "relation_names" not in selection:
            node_ids = {node.id for node in reference.get(selection.get("properties"), selection.get("ids"))}
            node_ids &= self.nodes.keys() & set(selection.get("entity_names", IDS))
            self.nodes = {node_id: node for node_id, node in self.nodes.items() if node_id not in node_ids}
            self.remove_relations(node_ids)

    def run_searches(self):
        selection, nodes = self.generate_selection(), [EntityNode(name=name) for name in self.sample_values(IDS)]
        for read in [
            lambda store: describe_triplets(store.get_triplets(**selection)),
            lambda store: sorted(map(describe_node, store.get(selection.get("properties"), selection.get("ids")))),
            lambda store: describe_triplets(store.get_rel_map(nodes, depth=1, limit=1000, ignore_rels=["ends"])),
        ]:
            assert read(self.store) == read(self.reference), selection
        entities = [node for node in self.nodes.values() if isinstance(node, EntityNode)]
        reference, query = SimpleVectorStore(), VectorStoreQuery(generate_vector(self.generator), 3)
        reference.add([TextNode(id_=node.id, embedding=node.embedding) for node in entities])
        assert [node.id for node in self.store.vector_query(query)[0]] == reference.query(query).ids


class LangChainChecker(StoreChecker):
    def __init__(self, tenant, *arguments, **options):
        super().__init__(*arguments)
        self.store = langchain.LanternVectorStore(tenant, SeededEmbeddings(), **options)
        self.reference = InMemoryVectorStore(SeededEmbeddings())
        # The correct and a wrong path of the metadata key `source`.
        self.path, self.wrong_path = ("source", "metadata.source") if options else ("metadata.source", "source")

    def list_ids(self):
        return set(self.reference.store)

    def check_content(self):
        assert self.store.get_by_ids(IDS) == self.reference.get_by_ids(IDS)

    def generate_filter(self):
        """Returns the operators of a Lantern filter on `source`, and the same filter for the reference."""
        source, is_negated = self.generator.choice("ab"), self.generator.choice([False, True])
        operators = {"$ne" if is_negated else "$eq": source}
        return operators, lambda document: (document.metadata["source"] == source) != is_negated

    def run_addition(self):
        documents = [
            Document(self.generate_text(), id=document_id, metadata={"source": self.generator.choice("abc")})
            for document_id in self.sample_values(IDS, 2)
        ]
        self.upsert_values([document.id for document in documents], lambda store: store.add_documents(documents))

    def run_deletion(self):
        (operators, predicate), ids = self.generate_filter(), self.sample_values(IDS, 5)
        matching_ids = [document.id for document in self.reference.get_by_ids(IDS) if predicate(document)]
        if self.list_ids():
            with pytest.raises(ValueError, match=f"that metadata key is {self.path!r}"):
                self.store.delete(filter={self.wrong_path: operators})
        arguments, expected_ids = self.generator.choice(
            [
                ({"ids": ids}, ids),
                ({"filter": {self.path: operators}}, matching_ids),
                ({"ids": ids, "filter": {self.path: operators}}, list(set(ids) & set(matching_ids))),
                ({"delete_all": True}, IDS),
            ]
        )
        self.store.delete(**arguments)
        self.reference.delete(expected_ids)

    def run_searches(self):
        (operators, predicate), text = self.generate_filter(), self.generate_text()
        assert self.store.similarity_search(text, 3) == self.reference.similarity_search(text, 3)
        actual = self.store.similarity_search(text, 3, filter={self.path: operators})
        assert actual == self.reference.similarity_search(text, 3, filter=predicate)
        assert {document.id for document in self.store.similarity_search("word", 50, hybrid=True)} == self.list_ids()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_stores_in_one_tenant_equal_their_references(tenant, seed):
    generator, checkers = random.Random(seed), []
    vector_checker = VectorStoreChecker(tenant, generator, checkers)
    graph_checker = GraphStoreChecker(tenant, generator, checkers)
    checkers += [vector_checker, graph_checker, LangChainChecker(tenant, generator, checkers)]
    checkers.append(LangChainChecker(tenant, generator, checkers, vector_field="second_embedding", metadata_field=None))
    transaction = Transaction().upsert_edge(**UNRELATED_EDGE)
    for row_id, fields in UNRELATED_ROWS.items():
        transaction.upsert(row_id, fields)
    tenant.commit(transaction)

    for _ in range(OPERATION_COUNT):
        [checker] = generator.choices(checkers, [3, 3, 1, 1])
        earlier_ids = checker.list_ids()
        operation_name = generator.choice([name for name in dir(checker) if name.startswith("run_")])
        getattr(checker, operation_name)()
        if operation_name == "run_searches":
            continue
        # The deletion of a row also deletes the edges of its id.
        graph_checker.remove_relations(earlier_ids - checker.list_ids())
        for other_checker in checkers:
            other_checker.check_content()
        unrelated_queries = {"type": "get", "ids": list(UNRELATED_ROWS)}, {"type": "edges", "label": "quotes"}
        rows, edges = tenant.query(*unrelated_queries)["results"]
        assert {row["id"]: row["fields"] for row in rows["rows"]} == UNRELATED_ROWS
        assert edges["edges"] == [UNRELATED_EDGE]
