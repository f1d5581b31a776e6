import asyncio
import contextlib
import functools
import time
import urllib.request

import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding, Embeddings
from langchain_tests.integration_tests import VectorStoreIntegrationTests

from commit_proxy import start_commit_proxy
from lantern_client import Client, RefusedError, Transaction, UnknownOutcomeError
from lantern_client.langchain import LanternVectorStore
from local_cluster import TIMEOUT_SECONDS

VECTORS = {"log": [1, 0, 0], "sealed log": [1, 0.1, 0], "lease": [0.7, 0.7, 0], "grey seal": [0.1, 0, 1]}
CUSTOM_FIELDS = {"text_field": "body", "vector_field": "meaning", "metadata_field": None}


class TestStandardSuite(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, tenant):
        return LanternVectorStore(tenant, self.get_embeddings())


class TestStandardSuiteWithCustomFields(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, tenant):
        return LanternVectorStore(tenant, self.get_embeddings(), **CUSTOM_FIELDS)


class TableEmbeddings(Embeddings):
    def embed_query(self, text):
        return VECTORS.get(text, [1, 0, 0])

    def embed_documents(self, texts):
        return [VECTORS[text] for text in texts]


def test_filters_scores_and_search_variants(tenant):
    metadatas = [{"year": 2020 + index} for index in range(4)]
    store = LanternVectorStore.from_texts(list(VECTORS), TableEmbeddings(), metadatas, tenant=tenant)

    def get_texts(documents):
        return [document.page_content for document in documents]

    assert get_texts(store.similarity_search("log", 1, filter={"metadata.year": {"$gt": 2021}})) == ["lease"]
    assert get_texts(store.similarity_search("grey", 1, hybrid=True)) == ["grey seal"]
    assert get_texts(store.max_marginal_relevance_search("log", 2, lambda_mult=0.1)) == ["log", "grey seal"]
    scores = [score for _, score in store.similarity_search_with_relevance_scores("lease", 2)]
    assert scores == pytest.approx([1, 0.774], abs=1e-3)


def create_store(tenant, **options):
    metadatas = [{"year": 2020 + index} for index in range(4)]
    texts = list(VECTORS)
    return LanternVectorStore.from_texts(texts, TableEmbeddings(), metadatas, ids=texts, tenant=tenant, **options)


def get_ids(documents):
    return [document.id for document in documents]


@pytest.mark.parametrize("search_type", ["similarity", "similarity_score_threshold", "mmr"])
def test_every_search_type_applies_every_option(tenant, search_type):
    options = {"k": 1, "score_threshold": 0.0} | ({"fetch_k": 1} if search_type == "mmr" else {})
    retriever = create_store(tenant).as_retriever(search_type=search_type, search_kwargs=options)
    for arguments, expected in [
        ({}, ["log"]),
        ({"hybrid": True}, ["grey seal"]),
        ({"filter": {"metadata.year": 2022}}, ["lease"]),
        ({"filter": {"metadata.year": 2022}, "score_threshold": 0.9}, []),
        ({"k": 0}, []),
    ]:
        assert get_ids(retriever.invoke("grey", **arguments)) == expected
        assert get_ids(asyncio.run(retriever.ainvoke("grey", **arguments))) == expected
    with pytest.raises(TypeError, match="where"):
        retriever.invoke("grey", where={"metadata.year": 2022})


def test_hybrid_search_returns_fused_scores(tenant):
    store = create_store(tenant)
    [(document, score)] = store.similarity_search_with_score("grey", 1, hybrid=True)
    assert (document.id, score) == ("grey seal", pytest.approx(1 / 61 + 1 / 64))
    assert store.similarity_search_with_relevance_scores("lease", 1, hybrid=True)[0][1] == pytest.approx(1)


def test_hybrid_relevance_of_a_distant_document_is_low(tenant):
    store = LanternVectorStore(tenant, TableEmbeddings())
    # The only row is first on both sides, whatever its distance.
    tenant.commit(Transaction().upsert("distant", {"text": "log", "embedding": [0.1, 0, 1]}))
    [(_, relevance)] = store.similarity_search_with_relevance_scores("log", hybrid=True)
    assert relevance == pytest.approx(0.0995, abs=1e-3)
    assert store.similarity_search("log", hybrid=True, score_threshold=0.5) == []


def test_unsupported_arguments_are_rejected(tenant):
    store = create_store(tenant, batch_size=3)
    with pytest.raises(ValueError, match="hybrid"):
        store.similarity_search_by_vector([1, 0, 0], hybrid=True)
    with pytest.raises(TypeError, match="namespace"):
        store.add_texts(["log"], namespace="a")
    with pytest.raises(TypeError, match="where"):
        store.delete(where={"metadata.year": 2020})
    with pytest.raises(ValueError, match="metric"):
        LanternVectorStore(tenant, TableEmbeddings(), metric="dot", create_schema=False).similarity_search("log")
    assert len(store.similarity_search("log", 10)) == 4


@pytest.mark.parametrize(("metric", "second_score"), [("cosine", 0.995), ("dot", 1), ("euclidean", 0.929)])
def test_relevance_scores_follow_the_declared_metric_and_stay_in_range(tenant, metric, second_score):
    create_store(tenant, metric=metric)
    tenant.commit(Transaction().upsert("opposite", {"text": "", "embedding": [-3, 0, 0]}))
    store = LanternVectorStore(tenant, TableEmbeddings(), create_schema=False)
    scores = [score for _, score in store.similarity_search_with_relevance_scores("log", 5)]
    assert scores == sorted(scores, reverse=True)
    assert [*scores[:2], scores[4]] == pytest.approx([1, second_score, 0], abs=1e-3)


def test_field_names_are_options(tenant):
    tenant.put_schema({"vectors": {"meaning": {"dimensions": 3}}, "text": {"body": {}}})
    tenant.commit(Transaction().upsert("a", {"body": "grey seal", "meaning": [0, 0, 1], "year": 2020}))
    store = LanternVectorStore(tenant, TableEmbeddings(), **CUSTOM_FIELDS)
    expected = [Document(id="a", page_content="grey seal", metadata={"year": 2020})]
    assert store.similarity_search("grey", hybrid=True) == expected
    assert store.max_marginal_relevance_search("grey") == expected
    with pytest.raises(ValueError, match="body"):
        store.add_texts(["log"], [{"body": "other"}])


def test_wrong_text_field_is_an_error(tenant):
    create_store(tenant, text_field="body")
    with pytest.raises(ValueError, match=r"text_field.*body"):
        LanternVectorStore(tenant, TableEmbeddings()).similarity_search("log")


def test_delete_selects_documents_by_ids_and_filter(tenant):
    store = create_store(tenant)
    tenant.commit(Transaction().upsert("author", {"name": "not a document"}))
    store.delete([])
    store.delete(["log", "lease"], filter={"metadata.year": {"$gt": 2020}})
    store.delete(filter={"metadata.year": 2023})
    assert get_ids(store.get_by_ids(list(VECTORS))) == ["log", "sealed log"]
    store.delete(delete_all=True)
    assert [row["id"] for row in tenant.query({"type": "scan"})["results"][0]["rows"]] == ["author"]


@pytest.mark.parametrize(
    "arguments",
    [{}, {"ids": None}, {"filter": {}}, {"delete_all": "no"}, {"ids": ["log"], "delete_all": True}],
    ids=str,
)
def test_delete_without_a_clear_selection_is_an_error(tenant, arguments):
    store = create_store(tenant)
    with pytest.raises(ValueError, match="delete_all=True"):
        store.delete(**arguments)
    with pytest.raises(ValueError, match="delete_all=True"):
        asyncio.run(store.adelete(**arguments))
    assert tenant.describe()["row_count"] == len(VECTORS)


def test_filter_of_none_is_an_error(tenant):
    store = create_store(tenant)
    for search_type in ("similarity", "mmr"):
        with pytest.raises(ValueError, match="filter is None"):
            store.as_retriever(search_type=search_type, search_kwargs={"filter": None}).invoke("log")
    with pytest.raises(ValueError, match="filter is None"):
        store.delete(filter=None)
    assert len(store.similarity_search("log")) == 4


@pytest.mark.parametrize("method_name", ["add_documents", "aadd_documents", "from_documents", "afrom_documents"])
def test_documents_can_be_a_generator(tenant, method_name):
    store = LanternVectorStore(tenant, TableEmbeddings())
    documents = [Document(id=text, page_content=text, metadata={"length": len(text)}) for text in VECTORS]
    arguments = {"embedding": TableEmbeddings(), "tenant": tenant} if "from" in method_name else {}
    result = getattr(store, method_name)((document for document in documents), **arguments)
    if asyncio.iscoroutine(result):
        asyncio.run(result)
    assert store.get_by_ids(list(VECTORS)) == documents


def test_lists_can_be_iterators_but_not_strings(tenant):
    store = LanternVectorStore(tenant, TableEmbeddings())
    store.add_texts(iter(["log", "lease"]), iter([{}, {"year": 2020}]), ids=iter(["a", "b"]))
    store.delete(iter(["a"]))
    assert store.get_by_ids(iter(["a", "b"])) == [Document(id="b", page_content="lease", metadata={"year": 2020})]
    for method in (store.add_texts, store.get_by_ids, store.delete):
        with pytest.raises(TypeError, match="is a string"):
            method("log")


def test_invalid_document_is_named_before_any_is_stored(tenant):
    store = LanternVectorStore(tenant, TableEmbeddings())
    with pytest.raises(TypeError, match=r"index 1 .*text: .*unpaired surrogate.*row 'b'"):
        store.add_texts(["log", "\ud83d"], ids=["a", "b"], batch_size=1)
    assert tenant.describe()["row_count"] == 0


def test_late_commit_does_not_overwrite_documents_that_were_added_after_it(cluster, tenant):
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        store = LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings())
        proxy.is_delayed = lambda body: b'"log"' in body
        with pytest.raises(UnknownOutcomeError):
            store.add_texts(["log"], ids=["a"])
        store.add_texts(["lease"], ids=["a"])
        proxy.deliver_commits()
        assert store.get_by_ids(["a"])[0].page_content == "lease"


def test_add_texts_fails_if_a_restore_removes_an_earlier_batch(tenant):
    class RestoringEmbeddings(TableEmbeddings):
        def embed_documents(self, texts):
            if texts == ["lease"]:
                tenant.restore(position=position)
            return super().embed_documents(texts)

    store = LanternVectorStore(tenant, RestoringEmbeddings())
    position = tenant.create_pin()["position"]
    with pytest.raises(RefusedError, match="may have been removed"):
        store.add_texts(["log", "lease"], batch_size=1)


def test_omitted_language_and_metric_are_the_declared_ones(tenant):
    tenant.put_schema({"text": {"text": {"language": "french"}}})
    LanternVectorStore(tenant, TableEmbeddings(), metric="dot")
    assert tenant.describe()["schema"]["text"] == {"text": {"language": "french"}}
    LanternVectorStore(tenant, TableEmbeddings())
    assert tenant.describe()["schema"]["vectors"]["embedding"]["metric"] == "dot"


def test_documents_without_ids_are_stored_once_if_they_are_added_again_after_an_unknown_outcome(cluster, tenant):
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        store, texts = LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings()), list(VECTORS)
        proxy.is_delayed = lambda body: b'"lease"' in body
        for start in (0, 2):
            with pytest.raises(UnknownOutcomeError, match=f"at index {2 - start}"):
                store.add_texts(texts[start:], batch_size=2)
            proxy.deliver_commits()
        proxy.is_delayed = lambda body: False
        row_ids = store.add_texts(texts[2:])
        assert [document.page_content for document in store.get_by_ids(row_ids)] == texts[2:]
        assert tenant.describe()["row_count"] == 4
        store.add_texts(texts[2:])
        assert tenant.describe()["row_count"] == 6


def add_texts_without_reply(cluster, tenant):
    """Saves the texts of `VECTORS` through a store object whose call fails, and returns its error."""
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        proxy.is_delayed = lambda body: True
        with pytest.raises(UnknownOutcomeError) as failure:
            LanternVectorStore.from_texts(list(VECTORS), TableEmbeddings(), tenant=client.get_tenant(tenant.name))
        proxy.deliver_commits()
    return failure.value


def test_new_store_object_saves_a_batch_with_an_unknown_outcome_once(cluster, private_cluster, tenant):
    add_texts_without_reply(cluster, tenant)
    # The first of these has the same tenant name in another database.
    for urls, copy_count in [(private_cluster.urls, 1), (cluster.urls, 1), (cluster.urls, 2)]:
        with Client(urls, timeout=TIMEOUT_SECONDS) as client:
            handle = client.get_tenant(tenant.name)
            LanternVectorStore.from_texts(list(VECTORS), TableEmbeddings(), tenant=handle)
            assert handle.describe()["row_count"] == copy_count * len(VECTORS)


def test_error_lists_the_generated_ids_for_another_process(cluster, tenant):
    ids = add_texts_without_reply(cluster, tenant).details["ids"]
    documents = LanternVectorStore(tenant, TableEmbeddings()).get_by_ids(ids)
    assert [document.page_content for document in documents] == list(VECTORS)


def test_omitted_metric_is_that_of_a_pending_declaration(tenant):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("invalid", {"embedding": [1]}))
    tenant.put_schema({"vectors": {"embedding": {"dimensions": 2, "metric": "dot"}}})
    LanternVectorStore(tenant, TableEmbeddings(), dimensions=2)
    assert tenant.describe()["indexing"]["embedding"]["vector"]["metric"] == "dot"


@pytest.mark.parametrize(("first_count", "batch_size", "failed_index"), [(2, 4, 0), (4, 2, 0), (4, 1, 1)])
def test_documents_are_stored_once_if_the_repetition_fails_too(cluster, tenant, first_count, batch_size, failed_index):
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        store, texts = LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings()), list(VECTORS)
        failing_text = texts[0]

        def commit_without_reply(body):
            if b'"operations"' not in body or f'"{failing_text}"'.encode() not in body:
                return False
            urllib.request.urlopen(f"{cluster.urls[0]}/v1/tenants/{tenant.name}/commit", body).close()
            return True

        proxy.is_delayed = commit_without_reply
        with pytest.raises(UnknownOutcomeError):
            store.add_texts(texts[:first_count])
        failing_text = texts[failed_index]
        with pytest.raises(UnknownOutcomeError, match=f"at index {failed_index}"):
            store.add_texts(texts, batch_size=batch_size)
        proxy.is_delayed = lambda body: False
        store.add_texts(texts[failed_index:])
        assert tenant.describe()["row_count"] == len(texts)


def test_documents_are_stored_once_if_the_retry_is_shorter_than_the_failed_batch(cluster, tenant):
    texts = [f"text {index}" for index in range(10)]

    def commit_without_reply(body):
        if b'"text 0"' not in body:
            return False
        urllib.request.urlopen(f"{cluster.urls[0]}/v1/tenants/{tenant.name}/commit", body).close()
        return True

    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        store = LanternVectorStore(client.get_tenant(tenant.name), DeterministicFakeEmbedding(size=2))
        proxy.is_delayed = commit_without_reply
        for text_count in (5, 10):
            try:
                store.add_texts(texts[:text_count])
            except UnknownOutcomeError:
                continue
            raise AssertionError(f"add_texts of {text_count} texts did not raise UnknownOutcomeError")
        proxy.is_delayed = lambda body: False
        store.add_texts(texts[:5])
        store.add_texts(texts[5:])
    assert tenant.query({"type": "count"}, linearizable=True)["results"][0]["count"] == len(texts)


def test_equal_documents_keep_their_count_if_the_retry_has_another_order(cluster, tenant):
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        store = LanternVectorStore(client.get_tenant(tenant.name), DeterministicFakeEmbedding(size=2))
        proxy.is_delayed = lambda body: True
        with pytest.raises(UnknownOutcomeError):
            store.add_texts(["a", "a", "b"])
        proxy.deliver_commits()
        proxy.is_delayed = lambda body: False
        row_ids = store.add_texts(["b", "a"]) + store.add_texts(["c", "a"])
    assert len(set(row_ids)) == tenant.describe()["row_count"] == 4


@pytest.mark.parametrize("deletes_last", [False, True])
def test_late_commit_does_not_undo_a_later_addition_or_deletion(cluster, tenant, deletes_last):
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        store = LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings())
        calls = [lambda: store.delete(["a"]), lambda: store.add_texts(["log"], ids=["a"])]
        first_call, second_call = reversed(calls) if deletes_last else calls
        proxy.is_delayed = lambda body: True
        with pytest.raises(UnknownOutcomeError):
            first_call()
        proxy.is_delayed = lambda body: False
        second_call()
        proxy.deliver_commits()
    assert tenant.describe()["row_count"] == (0 if deletes_last else 1)


@pytest.mark.parametrize("ids", [["a"], None], ids=["empty_match", "generated_ids"])
def test_late_commit_of_another_process_does_not_undo_a_deletion_by_filter(cluster, tenant, monkeypatch, ids):
    store = LanternVectorStore(tenant, TableEmbeddings())
    if ids is None:
        store.add_texts(["log"])
    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        proxy.is_delayed = lambda body: True
        with monkeypatch.context() as patch:
            # Another process has its own record of unresolved commits.
            patch.setattr("lantern_client._load_commits._unresolved_commits", {})
            with pytest.raises(UnknownOutcomeError):
                LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings()).add_texts(["log"], ids=ids)
        store.delete(filter={"text": {"$exists": True}})
        assert tenant.describe()["row_count"] == 0
        proxy.deliver_commits()
    if tenant.describe()["row_count"]:
        pytest.fail("the late commit stored its document after the deletion")


@pytest.mark.parametrize(
    "filter",
    [
        {"metadata.source": "other"},
        {"text": {"$match": "lease"}},
        {"$reachable": {"start": {"ids": ["other"]}, "steps": [{"direction": "out"}]}},
    ],
    ids=["metadata", "words", "reachability"],
)
def test_call_completes_although_deletions_of_other_documents_overtake_it(cluster, tenant, filter):
    store = LanternVectorStore(tenant, TableEmbeddings())
    with (
        start_commit_proxy(cluster.urls[0]) as proxy,
        Client(proxy.url, timeout=TIMEOUT_SECONDS) as client,
        proxy.overtake_commits(lambda: store.delete(filter=filter)),
    ):
        LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings()).add_texts(["log"], [{"source": "own"}])
    assert tenant.describe()["row_count"] == 1


def test_late_commit_of_a_repeatedly_overtaken_call_does_not_undo_a_deletion_by_filter(cluster, tenant, monkeypatch):
    store, attempt_bodies = LanternVectorStore(tenant, TableEmbeddings()), []

    def run_other_call(body):
        attempt_bodies.append(body)
        store.add_texts(["lease"], ids=["b"])
        # The fourth confirmation stays in the proxy. A hedge repeats the body of its attempt.
        return list(dict.fromkeys(attempt_bodies)).index(body) == 4

    with start_commit_proxy(cluster.urls[0]) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as client:
        proxy.is_delayed = run_other_call
        with monkeypatch.context() as patch:
            patch.setattr("lantern_client._load_commits._unresolved_commits", {})
            with pytest.raises(UnknownOutcomeError):
                LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings()).add_texts(["log"], ids=["a"])
        store.delete(filter={"text": {"$exists": True}})
        proxy.deliver_commits()
    if tenant.describe()["row_count"]:
        pytest.fail("the late commit stored its document after the deletion")


def test_store_that_declares_the_field_of_stored_rows_searches_them_once_they_are_indexed(tenant):
    tenant.put_schema()
    tenant.load(
        [{"id": "a", "text": "log", "embedding": TableEmbeddings().embed_query("log")}, {"id": "b", "embedding": 1}]
    )
    store = LanternVectorStore(tenant, TableEmbeddings())
    with pytest.raises(ValueError, match="still being indexed"):
        store.similarity_search("log")
    tenant.commit(Transaction().delete("b"))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while tenant.describe()["indexing"]:
        assert time.monotonic() < deadline
        time.sleep(0.02)
    assert [document.id for document in store.similarity_search("log")] == ["a"]


@contextlib.contextmanager
def open_overtaken_store(cluster, tenant, run_other_load):
    """Yields a store with the documents `a` and `b`, each of whose commits follows `run_other_load()`."""
    LanternVectorStore(tenant, TableEmbeddings()).add_texts(["log", "log"], ids=["a", "b"])
    tenant.load([], edges=[{"source": "a", "label": "cites", "target": "old"}])
    with (
        start_commit_proxy(cluster.urls[0]) as proxy,
        Client(proxy.url, timeout=TIMEOUT_SECONDS) as client,
        proxy.overtake_commits(run_other_load),
    ):
        yield LanternVectorStore(client.get_tenant(tenant.name), TableEmbeddings())


@pytest.mark.parametrize("arguments", [{"ids": ["a", "b"]}, {"filter": {"text": "log"}}], ids=["ids", "filter"])
@pytest.mark.parametrize("writes_row", [False, True])
def test_deletion_completes_although_other_loads_overtake_it(cluster, tenant, arguments, writes_row):
    def run_other_load():
        rows = [{"id": "a", "text": "log", "_langchain_store": "embedding"}] * writes_row
        return tenant.load(rows, edges=[{"source": "c", "label": "cites", "target": "d"}])

    with open_overtaken_store(cluster, tenant, run_other_load) as store:
        store.delete(**arguments)
    rows, edges = tenant.query({"type": "scan"}, {"type": "edges"}, linearizable=True)["results"]
    assert [row["id"] for row in rows["rows"]] == ["a"] * writes_row
    assert [edge["target"] for edge in edges["edges"]] == ["d"]


def test_deletion_completes_while_other_loads_keep_adding_edges_of_its_row(cluster, tenant):
    def run_other_load():
        return tenant.load([], edges=[{"source": "a", "label": "cites", "target": "d"}])

    with open_overtaken_store(cluster, tenant, run_other_load) as store:
        store.delete(["a"])
    rows, edges = tenant.query({"type": "scan"}, {"type": "edges"}, linearizable=True)["results"]
    assert [row["id"] for row in rows["rows"]] == ["b"]
    assert [edge["target"] for edge in edges["edges"]] == ["d"]


def test_delete_with_a_filter_removes_documents_without_a_vector(tenant):
    store = create_store(tenant)
    LanternVectorStore(tenant, TableEmbeddings(), vector_field="second_embedding")
    tenant.load({"id": text, "text": text} for text in VECTORS)
    store.delete(delete_all=True)
    assert tenant.describe()["row_count"] == len(VECTORS)
    with pytest.raises(ValueError, match="mark_documents"):
        store.delete(filter={"$id": "log"})
    assert (store.mark_documents(), store.mark_documents({})) == (0, len(VECTORS))
    store.delete(filter={"$id": "log"})
    assert get_ids(store.similarity_search("log", hybrid=True)) == ["sealed log"]


def test_delete_with_a_filter_keeps_the_documents_of_another_store(tenant):
    first_store = create_store(tenant)
    store = LanternVectorStore(tenant, TableEmbeddings(), vector_field="second_embedding")
    store.add_texts(["log"], ids=["second"])
    store.delete(filter={"text": "log"})
    assert get_ids(first_store.get_by_ids(["log", "second"])) == ["log"]
    assert tenant.describe()["row_count"] == len(VECTORS)


def test_error_of_the_embedding_names_the_first_unsaved_document(tenant):
    with pytest.raises(KeyError, match="at index 2; those before it are saved"):
        LanternVectorStore(tenant, StrictEmbeddings()).add_texts(["log", "lease", "unknown"], batch_size=2)
    assert tenant.describe()["row_count"] == 2


class StrictEmbeddings(TableEmbeddings):
    def embed_documents(self, texts):
        return [VECTORS[text] for text in texts]


def test_filter_of_a_retriever_is_applied(tenant):
    assert get_ids(create_store(tenant).as_retriever(filter={"$id": "lease"}).invoke("log")) == ["lease"]


def test_search_kwargs_override_an_argument_of_a_retriever_other_than_its_filter(tenant):
    store = create_store(tenant)
    assert len(store.as_retriever(k=2, search_kwargs={"k": 3}).invoke("log")) == 3
    with pytest.raises(TypeError, match="filter"):
        store.as_retriever(filter={"$id": "lease"}, search_kwargs={"filter": {"$id": "log"}})


def test_ids_of_none_keep_those_of_the_documents(tenant):
    store = LanternVectorStore.from_documents([Document("log", id="a")], TableEmbeddings(), tenant=tenant, ids=None)
    assert store.add_documents([Document("lease", id="a")], ids=None) == ["a"]
    assert tenant.describe()["row_count"] == 1


@pytest.mark.parametrize("arguments", [{"metadatas": {"user": "ada"}}, {"ids": [0]}])
def test_metadata_or_id_of_a_wrong_type_is_an_error(tenant, arguments):
    with pytest.raises(TypeError, match=next(iter(arguments))):
        LanternVectorStore(tenant, TableEmbeddings()).add_texts(["log"], **arguments)


def test_deletion_fails_at_the_refusal_limit(cluster, tenant, monkeypatch):
    monkeypatch.setattr("lantern_client._load_commits.MAX_CALL_COUNT", 1)

    def run_other_load():
        return tenant.load([], edges=[{"source": "a", "label": "cites", "target": "d"}])

    with open_overtaken_store(cluster, tenant, run_other_load) as store, pytest.raises(RefusedError, match="ticket"):
        store.delete(["a"])
    assert tenant.describe()["row_count"] == 2


@pytest.mark.parametrize(
    "filter", [{"year": {"$ne": 2020}}, {"$not": {"$or": [{"year": 2020}]}}, {"$and": [{"year": {"$exists": False}}]}]
)
def test_filter_on_a_metadata_key_without_its_prefix_is_an_error(tenant, filter):
    store = create_store(tenant)
    for call in [
        store.delete,
        functools.partial(store.delete, ["log"]),
        functools.partial(store.similarity_search, ""),
    ]:
        with pytest.raises(ValueError, match=r"that metadata key is 'metadata\.year'"):
            call(filter=filter)
    assert tenant.describe()["row_count"] == len(VECTORS)


@pytest.mark.parametrize("metadata_field", ["metadata", None])
@pytest.mark.parametrize(("name", "path"), [("id", r"\$id"), ("page_content", "text")])
def test_filter_on_an_attribute_of_a_document_is_an_error(tenant, metadata_field, name, path):
    store = create_store(tenant, metadata_field=metadata_field)
    with pytest.raises(ValueError, match=f"a document's {name} is '{path}'"):
        store.delete(filter={name: {"$nin": ["log"]}})
    assert tenant.describe()["row_count"] == len(VECTORS)


def test_filter_can_test_a_top_level_field(tenant):
    store = create_store(tenant)
    store.delete(filter={"is_archived": True})
    tenant.commit(Transaction().patch("log", {"is_archived": True}))
    store.delete(filter={"is_archived": {"$ne": True}})
    assert get_ids(store.get_by_ids(list(VECTORS))) == ["log"]


def test_metadata_that_would_give_the_row_to_another_store_are_an_error(tenant):
    store = LanternVectorStore(tenant, TableEmbeddings(), metadata_field=None)
    for metadata in [{"node": {"_node_type": "TextNode"}}, {"node_type": "chunk", "label": "a", "properties": {}}]:
        with pytest.raises(ValueError, match="LlamaIndex"):
            store.add_texts(["log"], [metadata])


def test_documents_of_a_store_whose_vector_field_is_pending_are_kept(tenant):
    store = LanternVectorStore(tenant, TableEmbeddings())
    tenant.commit(Transaction().upsert("invalid", {"second_embedding": [1]}))
    LanternVectorStore(tenant, TableEmbeddings(), vector_field="second_embedding").add_texts(["log"], ids=["a"])
    with pytest.raises(ValueError, match="the id 'a' belongs to a row that is not this store's"):
        store.add_texts(["lease"], ids=["a"])
    store.delete(["a"])
    assert store.get_by_ids(["a"]) == store.similarity_search("log", hybrid=True) == []
    assert tenant.describe()["row_count"] == 2
