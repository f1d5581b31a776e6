import pytest
from langchain_core.embeddings import Embeddings
from langchain_tests.integration_tests import VectorStoreIntegrationTests

from lantern_client.langchain import LanternVectorStore

VECTORS = {"log": [1, 0, 0], "sealed log": [1, 0.1, 0], "lease": [0.7, 0.7, 0], "grey seal": [0.1, 0, 1]}


class TestStandardSuite(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, tenant):
        return LanternVectorStore(tenant, self.get_embeddings())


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
