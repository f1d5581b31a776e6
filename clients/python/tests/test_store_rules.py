"""The rules for ids, schemas and deletions that the LangChain and LlamaIndex stores share."""

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from llama_index.core.graph_stores import ChunkNode, EntityNode
from llama_index.core.schema import TextNode
from llama_index.core.vector_stores import VectorStoreQuery

from commit_proxy import start_commit_proxy
from lantern_client import Client, LoadError, Transaction, UnknownOutcomeError, langchain
from lantern_client.llama_index import LanternPropertyGraphStore, LanternVectorStore
from local_cluster import TIMEOUT_SECONDS, create_credentials, run_lantern, start_cluster

EMBEDDINGS = DeterministicFakeEmbedding(size=2)


class LangChainStore:
    def __init__(self, tenant):
        self.store = langchain.LanternVectorStore(tenant, EMBEDDINGS)

    def add_ids(self, ids):
        self.store.add_texts(ids, ids=ids)

    def delete_id(self, row_id):
        self.store.delete(filter={"$id": row_id})


class VectorStore:
    def __init__(self, tenant):
        self.store = LanternVectorStore(tenant)

    def add_ids(self, ids):
        self.store.add([TextNode(id_=row_id, text=row_id, embedding=[1, 0]) for row_id in ids])

    def delete_id(self, row_id):
        self.store.delete_nodes([row_id])


class GraphStore:
    def __init__(self, tenant):
        self.store = LanternPropertyGraphStore(tenant)

    def add_ids(self, ids):
        self.store.upsert_nodes([EntityNode(name=row_id, embedding=[1, 0]) for row_id in ids])

    def delete_id(self, row_id):
        self.store.delete(ids=[row_id])


@pytest.fixture(params=[LangChainStore, VectorStore, GraphStore])
def store_class(request):
    return request.param


@pytest.fixture
def proxy(cluster):
    with start_commit_proxy(cluster.urls[0]) as proxy:
        yield proxy


@pytest.fixture
def proxied_tenant(proxy, tenant):
    with Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        yield client.get_tenant(tenant.name)


def read_fields(tenant):
    return {row["id"]: row["fields"] for row in tenant.query({"type": "scan"}, linearizable=True)["results"][0]["rows"]}


def test_row_that_is_written_right_before_the_commit_is_not_replaced(tenant, proxy, proxied_tenant, store_class):
    store = store_class(proxied_tenant)

    def write_unrelated_row(body):
        tenant.commit(Transaction().upsert("b", {"title": "A paper"}))
        return False

    proxy.is_delayed = write_unrelated_row
    with pytest.raises(ValueError, match="the id 'b' belongs to a row that is not this store's"):
        store.add_ids(["a", "b"])
    assert read_fields(tenant) == {"b": {"title": "A paper"}}


def test_late_commit_of_another_process_does_not_undo_a_deletion(
    tenant, proxy, proxied_tenant, store_class, monkeypatch
):
    proxy.is_delayed = lambda body: True
    with monkeypatch.context() as patch:
        # Another process has its own record of unresolved commits.
        patch.setattr("lantern_client._load_commits._unresolved_commits", {})
        with pytest.raises(UnknownOutcomeError if store_class is LangChainStore else LoadError):
            store_class(proxied_tenant).add_ids(["a"])
    store_class(tenant).delete_id("a")
    proxy.deliver_commits()
    assert read_fields(tenant) == {}


def test_late_deletion_does_not_undo_an_addition(tenant, proxy, proxied_tenant, store_class):
    store = store_class(proxied_tenant)
    store.add_ids(["a"])
    proxy.is_delayed = lambda body: b'"$in":["a"]' in body
    with pytest.raises(UnknownOutcomeError):
        store.delete_id("a")
    store_class(tenant).add_ids(["a"])
    proxy.deliver_commits()
    assert list(read_fields(tenant)) == ["a"]


@pytest.mark.parametrize("is_pending", [False, True])
def test_store_keeps_the_declarations_of_the_tenant(tenant, store_class, is_pending):
    tenant.put_schema()
    if is_pending:
        tenant.commit(Transaction().upsert("invalid", {"text": 5, "embedding": [1]}))
    vector = {"dimensions": 2, "metric": "dot", "type": "f16"}
    tenant.put_schema({"vectors": {"embedding": vector}, "text": {"text": {"language": "german"}}})
    store_class(tenant).add_ids(["a"])
    description = tenant.describe()
    if is_pending:
        declarations = description["indexing"]["embedding"]["vector"], description["indexing"]["text"]["text"]
    else:
        declarations = description["schema"]["vectors"]["embedding"], description["schema"]["text"]["text"]
    assert declarations == (vector, {"language": "german"})


def test_other_dimensions_do_not_replace_a_pending_declaration(tenant, store_class):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("invalid", {"embedding": [1]}))
    tenant.put_schema({"vectors": {"embedding": {"dimensions": 3}}})
    with pytest.raises(ValueError, match="'embedding' is declared as"):
        store_class(tenant).add_ids(["a"])
    assert tenant.describe()["indexing"]["embedding"]["vector"]["dimensions"] == 3


def test_vectors_are_not_stored_as_json_after_a_drop_of_their_field(tenant, store_class):
    store = store_class(tenant)
    store.add_ids(["a"])
    tenant.drop_field("embedding")
    if store_class is LangChainStore:
        with pytest.raises(ValueError, match="vector_field is 'embedding'"):
            store.add_ids(["b"])
        assert list(read_fields(tenant)) == ["a"]
    else:
        store.add_ids(["b"])
        result = tenant.query({"type": "search", "vector": {"field": "embedding", "value": [1, 0]}})["results"][0]
        assert [row["id"] for row in result["rows"]] == ["b"]


def test_scores_follow_a_field_that_was_declared_again(tenant):
    document_store, node_store = langchain.LanternVectorStore(tenant, EMBEDDINGS), LanternVectorStore(tenant)
    vector = EMBEDDINGS.embed_query("a")
    for metric, factor in [("cosine", 1), ("dot", 0.5)]:
        tenant.drop_field("embedding")
        tenant.put_schema({"vectors": {"embedding": {"dimensions": 2, "metric": metric}}})
        # The similarity of this vector with the query is `factor` under `metric`.
        embedding = [value * factor / (vector[0] ** 2 + vector[1] ** 2) for value in vector]
        tenant.load([{"id": "document", "text": "a", "embedding": embedding}])
        LanternVectorStore(tenant).add([TextNode(id_="node", embedding=embedding)])
        assert document_store.similarity_search_with_relevance_scores("a")[0][1] == pytest.approx(factor, abs=1e-5)
        assert node_store.query(VectorStoreQuery(vector)).similarities == pytest.approx([factor], abs=1e-5)


def test_addition_has_more_rows_than_one_commit_takes(tenant):
    LanternPropertyGraphStore(tenant).upsert_nodes([EntityNode(name=str(index)) for index in range(10_000)])
    assert tenant.describe()["row_count"] == 10_000


def test_langchain_store_writes_without_the_read_scope(tmp_path):
    key_path, admin_token = create_credentials(tmp_path)
    token = run_lantern("token", "create", "--auth-keys", key_path, "--all-tenants", "--scopes=write,admin")
    with (
        start_cluster(tmp_path / "cluster", 1, ["--auth-keys", key_path]) as cluster,
        Client(cluster.urls, token=token, timeout=TIMEOUT_SECONDS) as client,
        Client(cluster.urls, token=admin_token, timeout=TIMEOUT_SECONDS) as admin_client,
    ):
        tenant = client.get_tenant("notes")
        store = langchain.LanternVectorStore(tenant, EMBEDDINGS, metric="dot", language="none")
        tenant.commit(Transaction().upsert("unrelated", {}))
        store.add_texts(["a", "b"], ids=["a", "b"])
        with pytest.raises(ValueError, match="an id belongs to a row that is not this store's"):
            store.add_texts(["c"], ids=["unrelated"])
        store.delete(["a", "unrelated"])
        assert list(read_fields(admin_client.get_tenant("notes"))) == ["b", "unrelated"]


@pytest.mark.parametrize("is_from_old_release", [False, True])
def test_langchain_store_keeps_its_documents_after_a_drop_of_its_vector_field(tenant, is_from_old_release):
    tenant.put_schema({"vectors": {"image": {"dimensions": 2}}})
    LangChainStore(tenant).add_ids(["a", "b"])
    if is_from_old_release:
        tenant.load({"id": row_id, "text": row_id, "embedding": [1, 0]} for row_id in "ab")
    tenant.commit(Transaction().patch_where({"text": {"$exists": True}}, {"image": [1, 0]}))
    tenant.drop_field("embedding")
    store = langchain.LanternVectorStore(tenant, DeterministicFakeEmbedding(size=3))
    assert len(store.get_by_ids(["a", "b"])) == 2
    store.delete(["a"])
    store.add_texts(["new"], ids=["b"])
    assert {row_id: fields["text"] for row_id, fields in read_fields(tenant).items()} == {"b": "new"}


@pytest.mark.parametrize(("is_from_old_release", "is_dropped"), [(False, True), (True, False), (True, True)])
def test_langchain_deletion_keeps_the_documents_of_another_store(tenant, is_from_old_release, is_dropped):
    first_store, second_store = (langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field=name) for name in "ab")
    first_store.add_texts(["log"], ids=["first"])
    second_store.add_texts(["log"], ids=["second"])
    if is_from_old_release:
        tenant.load([{"id": "second", "text": "log", "b": [1, 0]}])
    if is_dropped:
        tenant.drop_field("b")
    if is_from_old_release:
        with pytest.raises(ValueError, match="filter matches the row 'second'"):
            first_store.delete(filter={"text": "log"})
        assert list(read_fields(tenant)) == ["first", "second"]
        assert first_store.mark_documents() == 0
        assert second_store.mark_documents({"$id": "second"} if is_dropped else None) == 1
    first_store.delete(filter={"text": "log"})
    assert list(read_fields(tenant)) == ["second"]


def test_langchain_store_searches_the_documents_that_were_given_its_vector(tenant):
    LangChainStore(tenant).add_ids(["a", "b"])
    store = langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="image")
    tenant.commit(Transaction().patch("a", {"image": [1, 0]}))
    assert [document.id for document in store.similarity_search("b", hybrid=True)] == ["a"]


def test_langchain_store_with_a_new_vector_field_takes_over_documents_by_id(tenant):
    LangChainStore(tenant).add_ids(["a", "b", "c"])
    langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="image").add_texts(["d"], ids=["d"])
    tenant.commit(Transaction().patch("c", {"image": [1, 0]}))
    tenant.drop_field("embedding")
    store = langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="embedding_2")
    store.add_texts(["new"], ids=["a"])
    store.delete(["b", "c", "d"])
    for row_id in "cd":
        with pytest.raises(ValueError, match="belongs to a row that is not this store's"):
            store.add_texts(["new"], ids=[row_id])
    texts = {row_id: fields["text"] for row_id, fields in read_fields(tenant).items()}
    assert texts == {"a": "new", "c": "c", "d": "d"}


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("is_negated", [False, True])
def test_deletion_in_several_commits_does_not_change_its_own_traversal(tenant, monkeypatch, has_ids, is_negated):
    monkeypatch.setattr("lantern_client._store_rows.MAX_ID_COUNT", 2)
    ids, store = ["book", "chapter", "page:1", "page:2", "unrelated"], LangChainStore(tenant)
    store.add_ids(ids)
    edges = [("project", "book"), ("book", "chapter"), ("chapter", "page:1"), ("chapter", "page:2")]
    tenant.load([{"id": "project"}], edges=[{"source": start, "label": "has", "target": end} for start, end in edges])
    filter = {"$reachable": {"start": ["project"], "steps": [{"label": "has", "max_depth": 3}]}}
    if is_negated:
        filter = {"$or": [{"$id": "book"}, {"$not": filter}]}
    store.store.delete(ids if has_ids else None, filter=filter)
    expected_ids = ["chapter", "page:1", "page:2", "project"] if is_negated else ["project", "unrelated"]
    assert list(read_fields(tenant)) == expected_ids


def test_entity_search_fails_until_every_dropped_vector_is_replaced(tenant):
    store, query = LanternPropertyGraphStore(tenant), VectorStoreQuery([1, 0, 0], 10)
    store.upsert_nodes([EntityNode(name="old", embedding=[1, 0]), EntityNode(name="without a vector")])
    tenant.drop_field("embedding")
    store.upsert_nodes([EntityNode(name="new", embedding=[1, 1, 0])])
    with pytest.raises(ValueError, match="the entity 'old' has no vector"):
        store.vector_query(query)
    store.upsert_nodes([EntityNode(name="old", embedding=[1, 0, 0])])
    assert [node.id for node in store.vector_query(query)[0]] == ["old", "new"]


def test_entity_search_fails_if_only_chunks_have_vectors(tenant):
    store, query = LanternPropertyGraphStore(tenant), VectorStoreQuery([1, 0], 10)
    store.upsert_nodes([ChunkNode(text="chunk", embedding=[1, 0])])
    assert store.vector_query(query) == ([], [])
    store.upsert_nodes([EntityNode(name="entity")])
    with pytest.raises(ValueError, match="supports_vector_queries"):
        store.vector_query(query)


@pytest.mark.parametrize("other_field", ["image", "dropped"])
@pytest.mark.parametrize("is_deletion", [False, True])
def test_langchain_store_keeps_a_document_whose_field_is_declared_during_the_call(
    tenant, monkeypatch, other_field, is_deletion
):
    langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="dropped").add_texts(["old"], ids=["shared"])
    tenant.drop_field("dropped")
    store, commit = langchain.LanternVectorStore(tenant, EMBEDDINGS), tenant.commit

    def commit_after_other_store(transaction):
        monkeypatch.setattr(tenant, "commit", commit)
        other_store = langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field=other_field)
        other_store.add_texts(["other"], ids=["shared"])
        return commit(transaction)

    monkeypatch.setattr(tenant, "commit", commit_after_other_store)
    if is_deletion:
        store.delete(["shared"])
    else:
        with pytest.raises(ValueError, match="belongs to a row that is not this store's"):
            store.add_texts(["own"], ids=["shared"])
    assert {row_id: fields["text"] for row_id, fields in read_fields(tenant).items()} == {"shared": "other"}


@pytest.fixture
def import_tenant(cluster, tmp_path, monkeypatch):
    """A function that exports a tenant and returns its import, which has the same rows but has dropped no field."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:

        def import_tenant(tenant):
            path, name = tmp_path / "export.jsonl", f"{tenant.name}-imported"
            run_lantern("export", "--url", cluster.urls[0], "--tenant", tenant.name, path)
            run_lantern("import", "--url", cluster.urls[0], "--tenant", name, path)
            return client.get_tenant(name)

        yield import_tenant


def test_langchain_store_takes_over_documents_by_id_after_an_import(tenant, import_tenant):
    LangChainStore(tenant).add_ids(["a", "b", "c"])
    tenant.drop_field("embedding")
    tenant = import_tenant(tenant)
    store = langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="embedding_2")
    store.delete(["a"])
    assert list(read_fields(tenant)) == ["b", "c"]
    ids = store.add_texts(["first", "second", "third"], ids=[None, "b", None], batch_size=2)
    texts = {row_id: fields["text"] for row_id, fields in read_fields(tenant).items()}
    assert texts == {ids[0]: "first", "b": "second", ids[2]: "third", "c": "c"}


def test_langchain_takeover_keeps_a_document_that_is_written_after_the_schema_was_read(tenant, monkeypatch):
    langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="dropped").add_texts(["old"], ids=["shared"])
    tenant.drop_field("dropped")
    store, describe = langchain.LanternVectorStore(tenant, EMBEDDINGS), tenant.describe

    def describe_before_other_store():
        monkeypatch.setattr(tenant, "describe", describe)
        description = describe()
        langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="dropped").add_texts(["other"], ids=["shared"])
        return description

    monkeypatch.setattr(tenant, "describe", describe_before_other_store)
    with pytest.raises(ValueError, match="belongs to a row that is not this store's"):
        store.add_texts(["own"], ids=["shared"])
    assert read_fields(tenant)["shared"]["text"] == "other"


def test_langchain_takeover_with_an_unknown_outcome_saves_each_document_once(tenant, proxy, proxied_tenant):
    LangChainStore(tenant).add_ids(["a"])
    tenant.drop_field("embedding")
    store = langchain.LanternVectorStore(proxied_tenant, EMBEDDINGS, vector_field="embedding_2")
    proxy.is_delayed = lambda body: b'"$version"' in body
    with pytest.raises(UnknownOutcomeError):
        store.add_texts(["replaced", "new"], ids=["a", None])
    proxy.is_delayed = lambda body: False
    proxy.deliver_commits()
    assert len(read_fields(tenant)) == 2
    store.add_texts(["replaced", "new"], ids=["a", None])
    assert sorted(fields["text"] for fields in read_fields(tenant).values()) == ["new", "replaced"]


@pytest.mark.parametrize(
    ("metadata_field", "other_fields"),
    [
        ("metadata", {"metadata": {}}),
        (None, {"year": 2020}),
        ("metadata", {"year": 2020}),
    ],
)
def test_langchain_deletion_keeps_a_document_of_release_0_4_0_after_an_import(
    tenant, import_tenant, metadata_field, other_fields
):
    tenant.put_schema({"vectors": {"dropped": {"dimensions": 2}}, "text": {"text": {}}})
    tenant.load([{"id": "other", "text": "log", "dropped": [1, 0], **other_fields}])
    langchain.LanternVectorStore(tenant, EMBEDDINGS).add_texts(["log"], ids=["own"])
    tenant.drop_field("dropped")
    tenant = import_tenant(tenant)
    store = langchain.LanternVectorStore(tenant, EMBEDDINGS, metadata_field=metadata_field)
    with pytest.raises(ValueError, match="filter matches the row 'other'"):
        store.delete(filter={"text": "log"})
    assert list(read_fields(tenant)) == ["other", "own"]
    store.delete(["own"], filter={"text": "log"})
    assert list(read_fields(tenant)) == ["other"]


def test_langchain_store_deletes_its_documents_of_release_0_4_0_after_an_import(tenant, import_tenant):
    tenant.put_schema({"vectors": {"embedding": {"dimensions": 2}}, "text": {"text": {}}})
    tenant.load({"id": row_id, "text": row_id, "metadata": {}, "embedding": [1, 0]} for row_id in "abc")
    tenant = import_tenant(tenant)
    store = langchain.LanternVectorStore(tenant, EMBEDDINGS)
    store.delete(filter={"text": "a"})
    store.delete(["b"])
    assert list(read_fields(tenant)) == ["c"]


@pytest.mark.parametrize(
    ("is_from_old_release", "is_imported"),
    [
        (False, True),
        (True, False),
        (True, True),
    ],
)
def test_entity_search_reports_a_dropped_vector(tenant, import_tenant, is_from_old_release, is_imported):
    store = LanternPropertyGraphStore(tenant)
    store.upsert_nodes([EntityNode(name="old", embedding=[1, 0]), EntityNode(name="bare")])
    if is_from_old_release:
        fields = {"node_type": "entity", "label": "entity", "text": "old", "properties": {}, "embedding": [1, 0]}
        tenant.load([{"id": "old", **fields}])
    tenant.drop_field("embedding")
    store.upsert_nodes([EntityNode(name="new", embedding=[1, 1, 0])])
    if is_imported:
        store = LanternPropertyGraphStore(import_tenant(tenant))
    query = VectorStoreQuery([1, 0, 0], 10)
    with pytest.raises(ValueError, match="the entity 'old' has no vector"):
        store.vector_query(query)
    store.upsert_nodes([EntityNode(name="old", embedding=[1, 0, 0])])
    assert [node.id for node in store.vector_query(query)[0]] == ["old", "new"]


def test_langchain_deletion_keeps_a_document_of_release_0_4_0_that_is_imported_during_the_call(tenant, monkeypatch):
    store, read_rows = LangChainStore(tenant), langchain.read_rows
    store.add_ids(["own"])

    def read_rows_after_import(*arguments):
        tenant.load([{"id": "other", "text": "own", "metadata": {}}])
        return read_rows(*arguments)

    monkeypatch.setattr(langchain, "read_rows", read_rows_after_import)
    store.store.delete(filter={"text": "own"})
    assert list(read_fields(tenant)) == ["other"]


@pytest.mark.parametrize(("row_count", "text_bytes"), [(10_001, 1), (70, 1_000_000)])
def test_marking_exceeds_the_limits_of_one_commit_and_keeps_other_rows(tenant, row_count, text_bytes):
    store = LangChainStore(tenant).store
    VectorStore(tenant).add_ids(["node"])
    langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field="image").add_texts(["other"], ids=["other"])
    other_rows = read_fields(tenant)
    tenant.load({"id": index, "text": "a" + " " * text_bytes, "embedding": [1, 0]} for index in range(row_count))
    assert [store.mark_documents({}) for _ in range(2)] == [row_count, 0]
    tenant.drop_field("embedding")
    store.delete(filter={"text": {"$exists": True}})
    assert read_fields(tenant) == other_rows


def test_adding_a_document_again_keeps_its_edges(tenant, store_class):
    store = store_class(tenant)
    store.add_ids(["a"])
    tenant.commit(Transaction().upsert_edge("review", "cites", "a"))
    store.add_ids(["a"])
    assert [edge["source"] for edge in tenant.query({"type": "edges"})["results"][0]["edges"]] == ["review"]


@pytest.mark.parametrize("filter", [{}, {"text": "log"}])
def test_marking_takes_no_document_that_has_only_the_vector_of_another_store(tenant, filter):
    first_store, second_store = (langchain.LanternVectorStore(tenant, EMBEDDINGS, vector_field=name) for name in "ab")
    vectors = {"first": {"a": [1, 0]}, "second": {"b": [1, 0]}, "no vector": {}}
    tenant.load({"id": row_id, "text": "log", **fields} for row_id, fields in vectors.items())
    marked_counts = first_store.mark_documents(filter), second_store.mark_documents()
    first_store.delete(delete_all=True)
    assert list(read_fields(tenant)) == ["second"]
    assert marked_counts == (2, 1)
