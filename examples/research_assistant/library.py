"""Papers in a Lantern tenant.

    chunk:ID:N  --part_of-->  paper:ID  --cites-->  paper:OTHER

Every row has `groups`, the groups that may read it.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import date

from lantern_client import Tenant, Transaction
from lantern_client.types import Explanation, Filter, SearchQuery

from .embedding import DIMENSIONS, Embedder
from .papers import Paper, split_text

MAX_ROW_COUNT = 10_000
HALF_LIFE_YEARS = 10
SNIPPET_LENGTH = 320


@dataclass(frozen=True)
class Hit:
    paper_id: str
    title: str
    passage: str
    cited_titles: list[str]


def create_chunk_filter(paper_id: str) -> Filter:
    """A filter on the field `paper` would also match an id that spells the same timestamp."""
    return {"$reachable": {"start": f"paper:{paper_id}", "steps": [{"direction": "in", "label": "part_of"}]}}


class Library:
    def __init__(self, tenant: Tenant, embedder: Embedder) -> None:
        self._tenant = tenant
        self._embedder = embedder

    def create_schema(self) -> int:
        """Declares the fields, and returns the position. Those that an existing library lacks are indexed in place."""
        vectors = {"embedding": {"dimensions": DIMENSIONS, "metric": "cosine"}}
        text = {"body": {"language": "english"}, "title": {"language": "english"}, "authors.name": {"language": "none"}}
        return self._tenant.put_schema({"vectors": vectors, "text": text})["position"]

    def replace_paper(self, paper: Paper, groups: Sequence[str]) -> int:
        """Adds or replaces `paper` in one transaction, and returns its chunk count.

        A search sees the old chunks, vectors, permissions and citations or the new ones, never a mixture. Citations of
        this paper by others are kept.
        """
        paper_row_id = f"paper:{paper.id}"
        authors = [{"name": name, "rank": rank} for rank, name in enumerate(paper.authors, 1)]
        shared_fields = {"paper": paper.id, "authors": authors, "year": paper.year, "groups": groups}
        transaction = (
            Transaction()
            .delete_where(create_chunk_filter(paper.id), max_rows=MAX_ROW_COUNT)
            .delete_edges(source=paper_row_id, label="cites")
            .upsert(paper_row_id, {"title": paper.title, "authors": authors, "groups": groups})
        )
        for cited_id, mention_count in Counter(paper.cites).items():
            transaction.upsert_edge(paper_row_id, "cites", f"paper:{cited_id}", {"mention_count": mention_count})
        chunks = split_text(paper.body)
        for index, chunk in enumerate(chunks):
            chunk_id = f"chunk:{paper.id}:{index}"
            embedding = self._embedder.embed_text(f"{paper.title}\n{chunk}")
            transaction.upsert(chunk_id, {**shared_fields, "body": chunk, "embedding": embedding})
            transaction.upsert_edge(chunk_id, "part_of", paper_row_id)
        self._tenant.commit(transaction)
        return len(chunks)

    def check_papers_stored(self, paper_ids: Sequence[str], start_position: int) -> None:
        """Fails unless each paper was written after `start_position`. A restore or a deletion may have undone that."""
        for start in range(0, len(paper_ids), MAX_ROW_COUNT):
            row_ids = [f"paper:{paper_id}" for paper_id in paper_ids[start : start + MAX_ROW_COUNT]]
            rows = self._tenant.query({"type": "get", "ids": row_ids, "select": []})["results"][0]["rows"]
            if missing_ids := set(row_ids) - {row["id"] for row in rows if row["version"] > start_position}:
                raise ValueError(f"row {min(missing_ids)!r} was deleted or restored during the ingestion; repeat it")

    def share_paper(self, paper_id: str, added_groups: Sequence[str], removed_groups: Sequence[str]) -> None:
        """Changes who may read a paper. Concurrent changes of other groups are kept."""
        self._tenant.commit(
            Transaction()
            .patch(f"paper:{paper_id}", increment={"access_revision": 1})
            .patch_where(
                {"$or": [create_chunk_filter(paper_id), {"$id": f"paper:{paper_id}"}]},
                add={"groups": added_groups},
                remove={"groups": removed_groups},
                max_rows=MAX_ROW_COUNT,
            )
        )

    def suggest_titles(self, typed_text: str, groups: Sequence[str]) -> list[str]:
        """Returns the papers whose title and authors have the words of `typed_text`, mistyped or incomplete."""
        fields = {"title": 2, "authors.name": 1}
        [result] = self._tenant.query(
            {
                "type": "search",
                "text": {"fields": fields, "query": typed_text, "match": "all", "prefix": True, "fuzzy": True},
                "filter": {"title": {"$exists": True}},
                "select": ["title"],
            },
            filter={"groups": {"$in": groups}},
        )["results"]
        return [row["fields"]["title"] for row in result["rows"]]

    def count_passages(self, words: str, groups: Sequence[str]) -> tuple[int, dict[str, int]]:
        """Returns how many passages have all `words`: in total, and in each of the ten papers that have most."""
        [result] = self._tenant.query(
            {"type": "count", "filter": {"body": {"$match": words}}, "group_by": "paper", "limit": 10},
            filter={"groups": {"$in": groups}},
        )["results"]
        return result["count"], {group["value"]: group["count"] for group in result["groups"]}

    def find_related_papers(self, paper_id: str, groups: Sequence[str], limit: int = 5) -> list[str]:
        """Returns the papers that `paper_id` cites repeatedly, and then those that resemble its first passage."""
        cited, similar = self._tenant.query(
            {"type": "edges", "source": f"paper:{paper_id}", "edge_filter": {"mention_count": {"$gt": 1}}},
            {
                "type": "search",
                "vector": {"field": "embedding", "id": f"chunk:{paper_id}:0"},
                "filter": {"paper": {"$ne": paper_id}},
                "limit_per": {"field": "paper", "limit": 1},
                "limit": limit,
            },
            filter={"groups": {"$in": groups}},
        )["results"]
        paper_ids = [edge["target"].removeprefix("paper:") for edge in cited["edges"]]
        return list(dict.fromkeys(paper_ids + [row["fields"]["paper"] for row in similar["rows"]]))[:limit]

    def search_papers(
        self,
        question: str,
        groups: Sequence[str],
        limit: int = 5,
        *,
        offset: int = 0,
        first_author: str | None = None,
        prefers_recent: bool = False,
        report_costs: Callable[[Explanation], None] | None = None,
    ) -> list[Hit]:
        """Returns the best passage of each of the best papers that `groups` may read.

        The four queries read one position, and the top-level filter applies to all of them.
        """
        search: SearchQuery = {
            "type": "search",
            "text": {"field": "body", "query": question},
            "vector": {"field": "embedding", "value": self._embedder.embed_text(question)},
            "limit_per": {"field": "paper", "limit": 1},
            "snippets": {"fields": ["body"], "length": SNIPPET_LENGTH},
            "select": ["paper"],
            "offset": offset,
            "limit": limit,
        }
        if first_author is not None:
            search["filter"] = {"authors": {"$elemMatch": {"name": first_author, "rank": 1}}}
        if prefers_recent:
            search["boost"] = {"field": "year", "origin": date.today().year, "half_life": HALF_LIFE_YEARS}
        reply = self._tenant.query(
            search,
            {"type": "traverse", "start": {"query": 0}, "steps": [{"label": "part_of"}], "limit": limit},
            {"type": "edges", "source": {"query": 1}, "label": "cites", "limit": MAX_ROW_COUNT},
            {"type": "traverse", "start": {"query": 1}, "steps": [{"label": "cites"}], "limit": MAX_ROW_COUNT},
            filter={"groups": {"$in": groups}},
            explain=report_costs is not None,
        )
        if report_costs is not None:
            report_costs(reply["explain"])
        chunks, papers, citations, cited_papers = reply["results"]
        titles = {row["id"]: row["fields"]["title"] for row in papers["rows"] + cited_papers["rows"]}
        hits = []
        for chunk in chunks["rows"]:
            paper_id = chunk["fields"]["paper"]
            targets = (edge["target"] for edge in citations["edges"] if edge["source"] == f"paper:{paper_id}")
            # An edge can point to a paper that has not been ingested.
            cited_titles = [titles[target] for target in targets if target in titles]
            hits.append(Hit(paper_id, titles[f"paper:{paper_id}"], chunk["snippets"]["body"]["text"], cited_titles))
        return hits
