"""The command line: `python -m research_assistant COMMAND`."""

import argparse
import os
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lantern_client import Client, LanternError

from .embedding import Embedder
from .library import Library, search_libraries
from .papers import read_papers

# One paper is embedded while others wait for their commits.
THREAD_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="research_assistant")
    parser.add_argument("--url", default=os.environ.get("LANTERN_URL", "http://127.0.0.1:7700"), help="node URLs, A,B")
    parser.add_argument("--tenant", default="research")
    parser.add_argument("--model-directory", type=Path, help="a local copy of the embedding model")
    commands = parser.add_subparsers(dest="command", required=True)
    ingest = commands.add_parser("ingest", help="add papers, or replace those with the same ids")
    ingest.add_argument("paths", type=Path, nargs="+", help="Markdown, text or JSONL files")
    ingest.add_argument("--groups", default="public", help="the groups that may read them, A,B")
    search = commands.add_parser("search", help="print the best passages and the papers that they cite")
    search.add_argument("question")
    search.add_argument("--limit", type=int, default=3)
    search.add_argument("--offset", type=int, default=0, help="the papers to skip")
    search.add_argument("--first-author")
    search.add_argument("--recent", action="store_true", help="prefer recent papers")
    search.add_argument("--cited", action="store_true", help="prefer papers with many citations")
    search.add_argument("--diverse", action="store_true", help="move papers down that resemble a better one")
    search.add_argument("--min-similarity", type=float, help="omit less similar passages, unless they have all words")
    search.add_argument("--explain", action="store_true", help="print where the time went")
    search_all = commands.add_parser("search-all", help="rank the papers of several libraries together")
    search_all.add_argument("tenants", help="A,B")
    search_all.add_argument("question")
    search_all.add_argument("--limit", type=int, default=5)
    influential = commands.add_parser("influential", help="list the papers on which the best answers build")
    influential.add_argument("question")
    connect = commands.add_parser("connect", help="print a shortest chain of citations between two papers")
    connect.add_argument("paper_ids", nargs=2)
    years = commands.add_parser("years", help="count the papers and passages of each year")
    count = commands.add_parser("count", help="count the passages that have all the words, by paper")
    count.add_argument("words")
    related = commands.add_parser("related", help="list the papers that are related to one")
    related.add_argument("paper_id")
    suggest = commands.add_parser("suggest", help="complete a title or an author, despite typing errors")
    suggest.add_argument("text")
    add_note = commands.add_parser("add-note", help="save a note through LlamaIndex")
    add_note.add_argument("text")
    add_note.add_argument("--groups", default="public", help="the groups that may read it, A,B")
    search_notes = commands.add_parser("search-notes", help="print the best notes")
    search_notes.add_argument("question")
    for command in (search, search_all, influential, connect, years, count, related, suggest, search_notes):
        command.add_argument("--groups", default="public", help="the reader's groups, A,B")
    share = commands.add_parser("share", help="let more groups read a paper")
    share.add_argument("paper_id")
    share.add_argument("groups", help="A,B")
    share.add_argument("--revoke", action="store_true", help="remove the groups instead")
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> None:
    client = Client(arguments.url.split(","), token=os.environ.get("LANTERN_TOKEN"))
    embedder = Embedder(arguments.model_directory)
    library = Library(client.get_tenant(arguments.tenant), embedder)
    groups = arguments.groups.split(",")
    if arguments.command == "ingest":
        papers = {}
        for path in arguments.paths:
            for paper in read_papers(path):
                if papers.setdefault(paper.id, paper) != paper:
                    raise ValueError(f"{path}: two different papers have the id {paper.id!r}")
        start_position = library.create_schema()
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            chunk_count = sum(executor.map(lambda paper: library.replace_paper(paper, groups), papers.values()))
        library.check_papers_stored(list(papers), start_position)
        print(f"ingested {len(papers)} papers as {chunk_count} chunks")
    elif arguments.command == "share":
        library.share_paper(arguments.paper_id, *(([], groups) if arguments.revoke else (groups, [])))
    elif arguments.command == "count":
        total_count, paper_counts = library.count_passages(arguments.words, groups)
        print(f"{total_count} passages", *(f"{count:5} in {name}" for name, count in paper_counts.items()), sep="\n")
    elif arguments.command == "suggest":
        print(*library.suggest_titles(arguments.text, groups), sep="\n")
    elif arguments.command == "related":
        print(*library.find_related_papers(arguments.paper_id, groups), sep="\n")
    elif arguments.command == "influential":
        print(*library.find_influential_papers(arguments.question, groups), sep="\n")
    elif arguments.command == "connect":
        citations = library.find_citation_path(arguments.paper_ids[0], arguments.paper_ids[1], groups)
        print("\n".join(f"{source} cites {target}" for source, target in citations) or "no chain of citations")
    elif arguments.command == "years":
        for year, paper_count, passage_count in library.summarize_years(groups):
            print(f"{year or 'no year'}: {paper_count} papers, {passage_count} passages")
    elif arguments.command == "search-all":
        names = arguments.tenants.split(",")
        for name, paper_id in search_libraries(client, embedder, names, arguments.question, groups, arguments.limit):
            print(f"{paper_id} in {name}")
    elif arguments.command in ("add-note", "search-notes"):
        # Importing LlamaIndex takes seconds, so the other commands avoid it.
        from .notes import Notebook

        notebook = Notebook(client.get_tenant(f"{arguments.tenant}-notes"), embedder)
        if arguments.command == "add-note":
            notebook.add_note(arguments.text, groups)
        else:
            print(*notebook.search_notes(arguments.question, groups), sep="\n")
    else:
        run_search(library, groups, arguments)


def run_search(library: Library, groups: list[str], arguments: argparse.Namespace) -> None:
    for hit in library.search_papers(
        arguments.question,
        groups,
        arguments.limit,
        offset=arguments.offset,
        first_author=arguments.first_author,
        prefers_recent=arguments.recent,
        prefers_cited=arguments.cited,
        is_diverse=arguments.diverse,
        min_similarity=arguments.min_similarity,
        report_costs=print if arguments.explain else None,
    ):
        print(f"{hit.title} [{hit.paper_id}]")
        print(textwrap.fill(hit.passage, 110, initial_indent="    ", subsequent_indent="    ", max_lines=4))
        if hit.cited_titles:
            print("    cites:", "; ".join(hit.cited_titles))


if __name__ == "__main__":
    try:
        run_command(parse_arguments())
    except (LanternError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
