"""Checks the relative links of every Markdown file."""

import re
import subprocess

import pytest
from markdown_it import MarkdownIt

from local_cluster import REPOSITORY

PARSER = MarkdownIt().enable("table")


def list_anchors(path):
    """Returns the anchors that GitHub derives from the headings of the file at `path`."""
    tokens = PARSER.parse(path.read_text())
    headings = [tokens[index + 1] for index, token in enumerate(tokens) if token.type == "heading_open"]
    titles = ["".join(child.content for child in heading.children) for heading in headings]
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


def list_broken_links(path):
    children = [child for token in PARSER.parse(path.read_text()) for child in token.children or []]
    broken_links = []
    for link in filter(None, (child.attrGet("href") or child.attrGet("src") for child in children)):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if ":" not in name and (not target.exists() or (anchor and anchor not in list_anchors(target))):
            broken_links.append(link)
    return broken_links


@pytest.mark.parametrize("link", ["missing.md", "#missing", "page.md#missing"])
def test_broken_link_is_found(tmp_path, link):
    path = tmp_path / "page.md"
    path.write_text(f"# A `title`\n\n[valid](page.md#a-title) [broken]({link})")
    assert list_broken_links(path) == [link]


def test_all_links_have_a_target():
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=REPOSITORY, text=True).split()
    assert "README.md" in names
    assert [(name, link) for name in names for link in list_broken_links(REPOSITORY / name)] == []
