import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mcp import ClientSession, StdioServerParameters
from mcp.client.stdio import stdio_client

from lantern_client import Client, Transaction
from local_cluster import EXECUTABLE, REPOSITORY, TIMEOUT_SECONDS, create_credentials, run_lantern, start_cluster
from research_assistant.__main__ import parse_arguments, run_command
from research_assistant.embedding import Embedder
from research_assistant.library import Library, search_libraries
from research_assistant.notes import Notebook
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


def test_replacement_keeps_the_incoming_edges_of_a_paper_and_its_chunks(library, tenant):
    library.replace_paper(BREAD, ["lab"])
    targets = ["chunk:bread:0", "paper:bread"]
    tenant.commit(Transaction().upsert_edge("review", "cites", targets[0]).upsert_edge("review", "cites", targets[1]))
    library.replace_paper(BREAD, ["lab"])
    assert [
        edge["target"] for edge in tenant.query({"type": "edges", "label": "cites"})["results"][0]["edges"]
    ] == targets


def test_ranking_controls(library):
    for paper_id, body, citation_count in [
        ("first", "Wing lift.", 0),
        ("second", "Wing lift.", 0),
        ("cited", "A wing has drag and lift.", 900),
    ]:
        library.replace_paper(Paper(paper_id, "Lift", body, citation_count=citation_count), ["lab"])
    library.replace_paper(BREAD, ["lab"])

    def find_ids(question="wing lift", **options):
        return [hit.paper_id for hit in library.search_papers(question, ["lab"], **options)]

    assert find_ids() == ["first", "second", "cited", "bread"]
    assert find_ids(prefers_cited=True)[0] == "cited"
    assert find_ids(min_similarity=0.3) == ["first", "second", "cited"]
    assert find_ids("who won the world cup with a wing back", min_similarity=0.4) == []
    assert find_ids("wing lift and yeast dough", is_diverse=True)[-1] == "second"


def test_years_citation_paths_and_influence(library):
    for paper_id, cites, year in [("a", ("base", "b"), 2020), ("b", ("base",), 2020), ("c", ("b",), 2021)]:
        library.replace_paper(Paper(paper_id, "Lift", "# One\nWing lift.\n# Two\nDrag.", cites, year=year), ["lab"])
    library.replace_paper(Paper("base", "Fluids", "Equations of motion."), ["lab"])
    library.replace_paper(Paper("hidden", "Survey", "Wing lift.", ("c", "base"), year=2021), ["staff"])
    assert library.summarize_years(["lab"]) == [(None, 1, 1), (2020, 2, 4), (2021, 1, 2)]
    assert library.find_citation_path("base", "c", ["lab"]) == [("b", "base"), ("c", "b")]
    assert library.find_citation_path("base", "hidden", ["lab"]) == []
    assert library.find_influential_papers("wing lift", ["lab"]) == ["base", "b", "a", "c"]


async def test_token_confines_a_reader_of_several_libraries_and_an_agent(tmp_path, embedder):
    key_path, admin_token = create_credentials(tmp_path)
    flags = ["--auth-keys", key_path, "--all-tenants", "--scopes=query", '--filter={"groups": "public"}']
    token, groups = run_lantern("token", "create", *flags), ["public", "staff"]
    with (
        start_cluster(tmp_path / "cluster", 2, ["--auth-keys", key_path]) as cluster,
        Client(cluster.urls, token=admin_token, timeout=TIMEOUT_SECONDS) as admin,
        Client(cluster.urls, token=token, timeout=TIMEOUT_SECONDS) as reader,
    ):
        for name, paper, group in [("food", BREAD, "public"), ("air", WINGS, "public"), ("air", STEALTH, "staff")]:
            library = Library(admin.get_tenant(name), embedder)
            library.create_schema()
            library.replace_paper(paper, [group])
        arguments = embedder, ["food", "air"], "aircraft radar", groups, 5
        assert search_libraries(admin, *arguments) == [("air", "stealth"), ("air", "wings"), ("food", "bread")]
        assert search_libraries(reader, *arguments) == [("air", "wings"), ("food", "bread")]
        [hit] = Library(reader.get_tenant("air"), embedder).search_papers("aircraft radar", groups)
        assert (hit.paper_id, hit.cited_titles) == ("wings", [])

        command = ["mcp", "--url", cluster.urls[0], "--tenant", "air", "--text", "body"]
        server = StdioServerParameters(command=EXECUTABLE, args=command, env={"LANTERN_TOKEN": token})
        async with stdio_client(server) as streams, ClientSession(*streams) as session:
            await session.initialize()
            result = await session.call_tool("search", {"text": "wing radar"})
        assert [row["id"] for row in json.loads(result.content[0].text)["rows"]] == ["chunk:wings:0"]


def test_notes_match_meaning_and_hide_other_groups(tenant, embedder):
    for paper, groups in [(BREAD, ["public"]), (WINGS, ["lab", "public"]), (STEALTH, ["staff"])]:
        Notebook(tenant, embedder).add_note(paper.body, groups)
    notebook = Notebook(tenant, embedder)
    assert notebook.search_notes("baking loaves", ["public"]) == [BREAD.body, WINGS.body]
    assert notebook.search_notes("aircraft radar", ["public"]) == [WINGS.body, BREAD.body]
    assert notebook.search_notes("aircraft radar", ["lab", "staff"]) == [STEALTH.body, WINGS.body]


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
    assert "CONTRIBUTING in contributors" in output
    assert output.endswith("Rotate the signing keys in March.\n")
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
