"""A vector store and a property graph store for LlamaIndex. They need the extra `lantern-client[llama-index]`."""

from ._graph_store import LanternPropertyGraphStore
from ._vector_store import LanternVectorStore

__all__ = ["LanternPropertyGraphStore", "LanternVectorStore"]
