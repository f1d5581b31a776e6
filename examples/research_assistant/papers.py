"""Reads papers from files, and splits their text into chunks."""

import json
import math
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# About 200 tokens of English, which fits the model's 256 together with a title.
MAX_CHUNK_WORD_COUNT = 150
LINK_PATTERN = re.compile(r"\[([^\[\]]*)\]\(([^()#\s]*)[^()\s]*\)")


@dataclass(frozen=True)
class Paper:
    id: str
    title: str
    body: str
    cites: tuple[str, ...] = ()
    authors: tuple[str, ...] = ()
    year: int | None = None
    citation_count: int = 0


def read_papers(path: Path) -> Iterator[Paper]:
    """Reads a JSONL file of the fields of `Paper`, or a Markdown or text file as one paper."""
    with path.open(encoding="utf-8-sig") as file:
        if path.suffix.lower() != ".jsonl":
            yield parse_markdown(path.stem, file.read())
            return
        for line_number, line in enumerate(file, 1):
            if not line.strip():
                continue
            try:
                record = json.loads(line)
                cites = read_strings(record, "cites")
                authors, year = read_strings(record, "authors"), record.get("year")
                title, citation_count = record.get("title", ""), record.get("citation_count", 0)
                yield Paper(str(record["id"]), title, record["body"], cites, authors, year, citation_count)
            except (ValueError, KeyError, AttributeError) as error:
                raise ValueError(f"{path}:{line_number}: expected an object with id and body: {error!r}") from error


def read_strings(record: dict[str, Any], key: str) -> tuple[str, ...]:
    value = record.get(key, [])
    if not isinstance(value, list):
        raise ValueError(f"{key} is {value!r}, expected a list")
    return tuple(map(str, value))


def parse_markdown(paper_id: str, text: str) -> Paper:
    """The first heading is the title, and a link to another Markdown file is a citation of it."""
    heading = re.search(r"^# +(.+)", text, re.MULTILINE)
    targets = (target for _, target in LINK_PATTERN.findall(text) if target.endswith(".md") and "://" not in target)
    cites = [Path(target).stem for target in targets if Path(target).stem != paper_id]
    return Paper(paper_id, heading[1] if heading else paper_id, LINK_PATTERN.sub(r"\1", text), tuple(sorted(cites)))


def split_text(text: str) -> list[str]:
    """Splits `text` at Markdown headings, and then into equal parts of at most `MAX_CHUNK_WORD_COUNT` words."""
    chunks = []
    for section in re.split(r"^#+ ", text, flags=re.MULTILINE):
        if words := section.split():
            word_count = math.ceil(len(words) / math.ceil(len(words) / MAX_CHUNK_WORD_COUNT))
            chunks += [" ".join(words[start : start + word_count]) for start in range(0, len(words), word_count)]
    return chunks
