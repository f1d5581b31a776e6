"""A reader's own notes, which LlamaIndex splits, embeds and retrieves from a tenant of their own."""

from collections.abc import Sequence

from llama_index.core import Document, VectorStoreIndex
from llama_index.core.embeddings import BaseEmbedding
from llama_index.core.vector_stores import FilterOperator, MetadataFilter, MetadataFilters
from pydantic import PrivateAttr

from lantern_client import Tenant
from lantern_client.llama_index import LanternVectorStore

from .embedding import Embedder


class LocalEmbedding(BaseEmbedding):
    """Adapts `Embedder` to LlamaIndex."""

    _embedder: Embedder = PrivateAttr()

    def __init__(self, embedder: Embedder) -> None:
        super().__init__()
        self._embedder = embedder

    def _get_text_embedding(self, text: str) -> list[float]:
        return self._embedder.embed_text(text).tolist()

    def _get_query_embedding(self, query: str) -> list[float]:
        return self._get_text_embedding(query)

    async def _aget_query_embedding(self, query: str) -> list[float]:
        return self._get_text_embedding(query)


class Notebook:
    def __init__(self, tenant: Tenant, embedder: Embedder) -> None:
        store = LanternVectorStore(tenant)
        self._index = VectorStoreIndex.from_vector_store(store, embed_model=LocalEmbedding(embedder))

    def add_note(self, text: str, groups: Sequence[str]) -> None:
        metadata = {"groups": list(groups)}
        self._index.insert(Document(text=text, metadata=metadata, excluded_embed_metadata_keys=["groups"]))

    def search_notes(self, question: str, groups: Sequence[str], limit: int = 3) -> list[str]:
        """Returns the best notes that `groups` may read, by a hybrid search."""
        groups_filter = MetadataFilter(key="groups", operator=FilterOperator.ANY, value=list(groups))
        retriever = self._index.as_retriever(
            similarity_top_k=limit, vector_store_query_mode="hybrid", filters=MetadataFilters(filters=[groups_filter])
        )
        return [result.text for result in retriever.retrieve(question)]
