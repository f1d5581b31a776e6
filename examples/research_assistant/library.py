"""Papers in a Lantern tenant.

    chunk:ID:N  --part_of-->  paper:ID  --cites-->  paper:OTHER

Every row has `groups`, the groups that may read it.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import date

from lantern_client import Client, Tenant, Transaction
from lantern_client.types import Boost, Explanation, Filter, FunctionBoost, SearchedTenant, SearchQuery

from .embedding import DIMENSIONS, Embedder
from .papers import Paper, split_text

MAX_ROW_COUNT = 10_000
HALF_LIFE_YEARS = 10
CITATION_WEIGHT = 0.05
SNIPPET_LENGTH = 320
MAX_CITATION_DEPTH = 8
# The passages from which the walks of `find_influential_papers` start.
START_PASSAGE_COUNT = 10


@dataclass(frozen=True)
class Hit:
    paper_id: str
    title: str
    passage: str
    cited_titles: list[str]


def create_chunk_filter(paper_id: str) -> Filter:
    """A filter on the field `paper` would also match an id that spells the same timestamp."""
    return {"$reachable": {"start": f"paper:{paper_id}", "steps": [{"direction": "in", "label": "part_of"}]}}


def create_search(question: str, embedder: Embedder, limit: int) -> SearchQuery:
    """Returns a hybrid search for the best passage of each paper."""
    return {
        "type": "search",
        "text": {"field": "body", "query": question},
        "vector": {"field": "embedding", "value": embedder.embed_text(question)},
        "limit_per": {"field": "paper", "limit": 1},
        "select": ["paper"],
        "limit": limit,
    }


def search_libraries(
    client: Client, embedder: Embedder, tenant_names: Sequence[str], question: str, groups: Sequence[str], limit: int
) -> list[tuple[str, str]]:
    """Returns the tenant and the id of the best papers of several libraries, in one ranking."""
    tenants: list[SearchedTenant] = [{"name": name, "filter": {"groups": {"$in": groups}}} for name in tenant_names]
    [result] = client.query_tenants(tenants, create_search(question, embedder, limit))["results"]
    return [(row["tenant"], row["fields"]["paper"]) for row in result["rows"]]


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
        this paper and of its chunks by others are kept.
        """
        paper_row_id = f"paper:{paper.id}"
        authors = [{"name": name, "rank": rank} for rank, name in enumerate(paper.authors, 1)]
        shared_fields = {
            "paper": paper.id,
            "authors": authors,
            "year": paper.year,
            "citation_count": paper.citation_count,
            "groups": groups,
        }
        transaction = (
            Transaction()
            .delete_where(create_chunk_filter(paper.id), edges="out", max_rows=MAX_ROW_COUNT)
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

    def summarize_years(self, groups: Sequence[str]) -> list[tuple[int | None, int, int]]:
        """Returns each year with the number of its papers and of its passages."""
        pages = self._tenant.query_pages(
            {
                "type": "aggregate",
                "filter": {"body": {"$exists": True}},
                "group_by": ["year"],
                "metrics": {"paper_count": {"distinct": "paper"}},
            },
            filter={"groups": {"$in": groups}},
        )
        years = (year for page in pages for year in page["groups"])
        return [(year["key"][0], year["metrics"]["paper_count"], year["count"]) for year in years]

    def find_citation_path(self, start_id: str, target_id: str, groups: Sequence[str]) -> list[tuple[str, str]]:
        """Returns a shortest chain of citations between two papers, as pairs of the citing and the cited one."""
        [result] = self._tenant.query(
            {
                "type": "traverse",
                "start": f"paper:{start_id}",
                "steps": [{"direction": "both", "label": "cites", "max_depth": MAX_CITATION_DEPTH}],
                "target": f"paper:{target_id}",
                "edges": True,
                "select": [],
            },
            filter={"groups": {"$in": groups}},
        )["results"]
        path = [row_id for row in result["rows"] for row_id in row["path"]]
        citations = [(edge["source"], edge["target"]) for edge in result["edges"]]
        citations.sort(key=lambda ends: min(map(path.index, ends)))
        return [(source.removeprefix("paper:"), target.removeprefix("paper:")) for source, target in citations]

    def find_influential_papers(self, question: str, groups: Sequence[str], limit: int = 5) -> list[str]:
        """Returns the papers to which the citations of the best answers to `question` lead, and those answers."""
        _, _, ranking = self._tenant.query(
            create_search(question, self._embedder, START_PASSAGE_COUNT),
            {"type": "traverse", "start": {"query": 0}, "steps": [{"label": "part_of"}], "select": []},
            {"type": "pagerank", "start": {"query": 1}, "label": "cites", "weight": "mention_count", "limit": limit},
            filter={"groups": {"$in": groups}},
        )["results"]
        return [row["id"].removeprefix("paper:") for row in ranking["rows"]]

    def find_related_papers(self, paper_id: str, groups: Sequence[str], limit: int = 5) -> list[str]:
        """Returns the papers that `paper_id` cites most often, and then those that resemble its first passage."""
        cited, similar = self._tenant.query(
            {
                "type": "edges",
                "source": f"paper:{paper_id}",
                "edge_filter": {"mention_count": {"$gt": 1}},
                "order_by": {"field": "mention_count", "direction": "desc"},
                "limit": limit,
            },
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
        prefers_cited: bool = False,
        is_diverse: bool = False,
        min_similarity: float | None = None,
        report_costs: Callable[[Explanation], None] | None = None,
    ) -> list[Hit]:
        """Returns the best passage of each of the best papers that `groups` may read.

        The four queries read one position, and the top-level filter applies to all of them.
        """
        search = create_search(question, self._embedder, limit)
        search["snippets"], search["offset"] = {"fields": ["body"], "length": SNIPPET_LENGTH}, offset
        if first_author is not None:
            search["filter"] = {"authors": {"$elemMatch": {"name": first_author, "rank": 1}}}
        boosts: list[Boost | FunctionBoost] = []
        if prefers_recent:
            boosts.append({"field": "year", "origin": date.today().year, "half_life": HALF_LIFE_YEARS})
        if prefers_cited:
            boosts.append({"field": "citation_count", "function": "log1p", "weight": CITATION_WEIGHT})
        search["boost"] = boosts
        if is_diverse:
            search["diversify"] = {"field": "embedding"}
        if min_similarity is not None:
            # One common word would let any passage through the text side.
            search["vector"]["max_distance"], search["text"]["match"] = 1 - min_similarity, "all"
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
