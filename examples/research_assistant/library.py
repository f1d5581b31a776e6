"""Papers in a Lantern tenant.

    chunk:ID:N  --part_of-->  paper:ID  --cites-->  paper:OTHER

Every row has `groups`, the groups that may read it.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from lantern_client import Tenant, Transaction

from .embedding import DIMENSIONS, Embedder
from .papers import Paper, split_text

MAX_ROW_COUNT = 10_000


@dataclass(frozen=True)
class Hit:
    paper_id: str
    title: str
    passage: str
    cited_titles: list[str]


class Library:
    def __init__(self, tenant: Tenant, embedder: Embedder) -> None:
        self._tenant = tenant
        self._embedder = embedder

    def create_schema(self) -> None:
        vectors = {"embedding": {"dimensions": DIMENSIONS, "metric": "cosine"}}
        self._tenant.put_schema({"vectors": vectors, "text": {"body": {"language": "english"}}})

    def replace_paper(self, paper: Paper, groups: Sequence[str]) -> int:
        """Adds or replaces `paper` in one transaction, and returns its chunk count.

        A search sees the old chunks, vectors, permissions and citations or the new ones, never a mixture. Citations of
        this paper by others are kept.
        """
        paper_row_id = f"paper:{paper.id}"
        transaction = (
            Transaction()
            .delete_where({"paper": paper.id}, max_rows=MAX_ROW_COUNT)
            .delete_edges(source=paper_row_id, label="cites")
            .upsert(paper_row_id, {"title": paper.title, "groups": groups})
        )
        for cited_id in paper.cites:
            transaction.upsert_edge(paper_row_id, "cites", f"paper:{cited_id}")
        chunks = split_text(paper.body)
        for index, chunk in enumerate(chunks):
            chunk_id = f"chunk:{paper.id}:{index}"
            embedding = self._embedder.embed_text(f"{paper.title}\n{chunk}")
            transaction.upsert(chunk_id, {"paper": paper.id, "body": chunk, "embedding": embedding, "groups": groups})
            transaction.upsert_edge(chunk_id, "part_of", paper_row_id)
        self._tenant.commit(transaction)
        return len(chunks)

    def search_papers(self, question: str, groups: Sequence[str], limit: int = 5) -> list[Hit]:
        """Returns the best passage of each of the best papers that `groups` may read.

        The four queries read one position, and the top-level filter applies to all of them.
        """
        chunks, papers, citations, cited_papers = self._tenant.query(
            {
                "type": "search",
                "text": {"field": "body", "query": question},
                "vector": {"field": "embedding", "value": self._embedder.embed_text(question)},
                "limit_per": {"field": "paper", "limit": 1},
                "limit": limit,
            },
            {"type": "traverse", "start": {"query": 0}, "steps": [{"label": "part_of"}], "limit": limit},
            {"type": "edges", "source": {"query": 1}, "label": "cites", "limit": MAX_ROW_COUNT},
            {"type": "traverse", "start": {"query": 1}, "steps": [{"label": "cites"}], "limit": MAX_ROW_COUNT},
            filter={"groups": {"$in": groups}},
        )["results"]
        titles = {row["id"]: row["fields"]["title"] for row in papers["rows"] + cited_papers["rows"]}
        hits = []
        for chunk in chunks["rows"]:
            paper_id = chunk["fields"]["paper"]
            targets = (edge["target"] for edge in citations["edges"] if edge["source"] == f"paper:{paper_id}")
            # An edge can point to a paper that has not been ingested.
            cited_titles = [titles[target] for target in targets if target in titles]
            hits.append(Hit(paper_id, titles[f"paper:{paper_id}"], chunk["fields"]["body"], cited_titles))
        return hits
