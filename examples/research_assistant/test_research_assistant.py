import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lantern_client import Client
from local_cluster import REPOSITORY
from research_assistant.__main__ import parse_arguments, run_command
from research_assistant.embedding import Embedder
from research_assistant.library import Library
from research_assistant.papers import Paper, read_papers

BREAD = Paper("bread", "Sourdough", "Yeast and lactobacilli ferment flour and water into dough.")
WINGS = Paper("wings", "Lift", "Air flowing over a wing produces lift.", ("bread", "stealth", "missing"))
STEALTH = Paper("stealth", "Radar", "A faceted aircraft fuselage scatters radar away from the receiver.")


@pytest.fixture(scope="module")
def embedder():
    return Embedder()


@pytest.fixture
def library(tenant, embedder):
    library = Library(tenant, embedder)
    library.create_schema()
    return library


def test_search_matches_meaning_and_hides_forbidden_papers(library):
    for paper, group in [(BREAD, "public"), (WINGS, "public"), (STEALTH, "staff")]:
        library.replace_paper(paper, [group])
    assert library.search_papers("baking loaves", ["public"])[0].paper_id == "bread"
    hits = library.search_papers("why do planes fly", ["public"])
    assert [(hit.paper_id, hit.cited_titles) for hit in hits] == [("wings", ["Sourdough"]), ("bread", [])]
    hits = library.search_papers("why do planes fly", ["public", "staff"])
    assert {hit.paper_id: hit.cited_titles for hit in hits} == {
        "wings": ["Sourdough", "Radar"],
        "stealth": [],
        "bread": [],
    }


def test_counts_pages_authors_recency_and_related_papers(library):
    library.replace_paper(Paper("old", "Lift", "Wing lift.", ("bread", "bread", "new"), ("Ann", "Bo"), 1950), ["lab"])
    library.replace_paper(Paper("new", "Drag", "A wing has drag and lift.", (), ("Bo", "Ann"), 2024), ["lab"])
    library.replace_paper(BREAD, ["lab"])
    library.replace_paper(WINGS, ["staff"])

    def find_ids(**options):
        return [hit.paper_id for hit in library.search_papers("wing lift", ["lab"], 2, **options)]

    assert library.count_passages("lifting wings", ["lab"]) == (2, {"new": 1, "old": 1})
    assert (find_ids(), find_ids(offset=2)) == (["old", "new"], ["bread"])
    assert (find_ids(prefers_recent=True), find_ids(first_author="Bo")) == (["new", "old"], ["new"])
    assert library.find_related_papers("old", ["lab"]) == ["bread", "new"]
    assert [library.suggest_titles(text, ["lab"]) for text in ("ann dr", "suordo")] == [["Drag"], ["Sourdough"]]
    library.share_paper("old", ["staff"], ["lab"])
    assert library.count_passages("wing", ["lab"]) == (1, {"new": 1})
    assert library.count_passages("wing", ["staff"]) == (2, {"old": 1, "wings": 1})


def test_replacement_is_atomic_and_keeps_incoming_citations(library, tenant):
    revisions = [
        Paper("wings", "first", "# A\nfirst wing\n# B\nfirst lift\n# C\nfirst drag", ("bread",)),
        Paper("wings", "second", "second wing", ("stealth",)),
    ]
    for paper in [BREAD, Paper("stealth", "Radar", STEALTH.body, ("wings",)), revisions[1]]:
        library.replace_paper(paper, ["public"])
    with ThreadPoolExecutor(1) as executor:
        replacements = [executor.submit(library.replace_paper, paper, ["public"]) for paper in revisions * 20]
        for replacement in replacements:
            [hit] = library.search_papers("wing", ["public"], limit=1)
            assert hit.title in hit.passage
            assert hit.cited_titles == {"first": ["Sourdough"], "second": ["Radar"]}[hit.title]
            replacement.result()
    assert tenant.query({"type": "count", "filter": {"paper": "wings"}})["results"][0]["count"] == 1
    assert library.search_papers("radar", ["public"])[0].cited_titles == ["second"]


def test_ingestion_fails_if_a_restore_undoes_a_paper(cluster, library, tenant, tmp_path, monkeypatch):
    library.replace_paper(BREAD, ["public"])
    position, replace_paper = tenant.create_pin()["position"], Library.replace_paper

    def replace_and_restore(*arguments):
        chunk_count = replace_paper(*arguments)
        tenant.restore(position=position)
        return chunk_count

    (tmp_path / "bread.md").write_text("# Rye")
    monkeypatch.setattr(Library, "replace_paper", replace_and_restore)
    monkeypatch.setenv("LANTERN_URL", cluster.urls[0])
    monkeypatch.setattr(sys, "argv", ["", "--tenant", tenant.name, "ingest", str(tmp_path / "bread.md")])
    with pytest.raises(ValueError, match="paper:bread"):
        run_command(parse_arguments())


def test_papers_whose_ids_spell_one_timestamp_keep_their_chunks(library):
    for paper_id in ("2024-03-04", "2024-03-04T00"):
        library.replace_paper(Paper(paper_id, "Lift", "Wing lift."), ["lab"])
    library.share_paper("2024-03-04", ["public"], [])
    assert [library.count_passages("wing", [group])[0] for group in ("lab", "public")] == [2, 1]


def test_authors_must_be_a_list(tmp_path):
    (tmp_path / "a.jsonl").write_text('{"id": "a", "body": "", "authors": "Ada"}')
    with pytest.raises(ValueError, match="expected a list"):
        list(read_papers(tmp_path / "a.jsonl"))


def test_markdown_with_byte_order_mark_and_crlf(tmp_path):
    (tmp_path / "a.md").write_bytes(b"\xef\xbb\xbf# Title\r\nSee [B](../b.md#part) and [C](https://c.example/c.md).")
    assert list(read_papers(tmp_path / "a.md")) == [Paper("a", "Title", "# Title\nSee B and C.", ("b",))]


def test_commands_of_the_readme(cluster):
    [script] = re.findall(r"^```sh\n(.*?)^```", Path(__file__).with_name("README.md").read_text(), re.S | re.M)
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = {**os.environ, "LANTERN_URL": cluster.urls[0], "PATH": path}
    output = subprocess.check_output(["bash", "-ec", script], cwd=REPOSITORY, env=environment, text=True)
    paper_ids = re.findall(r"^\S.* \[(.*)\]$", output, re.M)
    assert len(paper_ids) == 6
    assert "access" in paper_ids[:3]
    assert all((REPOSITORY / f"docs/{paper_id}.md").exists() for paper_id in paper_ids[:3])
    page_ids = [f"paper:{page.stem}" for page in REPOSITORY.glob("docs/*.md")]
    with Client(cluster.urls) as client:
        reply = client.get_tenant("research").query({"type": "get", "ids": page_ids}, filter={"groups": "public"})
    assert [row["id"] for row in reply["results"][0]["rows"]] == page_ids


@pytest.mark.skipif("LANTERN_TEST_DATA" not in os.environ, reason="LANTERN_TEST_DATA does not name the Cranfield data")
def test_cranfield_questions_find_relevant_abstracts(library):
    directory = Path(os.environ["LANTERN_TEST_DATA"])
    papers = [paper for paper in read_papers(directory / "cranfield_documents.jsonl") if int(paper.id) <= 200]
    for paper in papers:
        library.replace_paper(paper, ["public"])
    outcomes = []
    for question in map(json.loads, (directory / "cranfield_queries.jsonl").read_text().splitlines()):
        if relevant_ids := {paper.id for paper in papers} & set(question["relevant"]):
            hits = library.search_papers(question["query"], ["public"])
            outcomes.append(any(hit.paper_id in relevant_ids for hit in hits))
    print(f"{sum(outcomes)} of {len(outcomes)} questions have a relevant abstract in the top 5")
    assert sum(outcomes) >= 0.7 * len(outcomes) > 0
