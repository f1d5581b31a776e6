#!/usr/bin/env python3
"""Builds the data set `prose`: short passages from Debian 12's dictionaries and manuals, with real embeddings.

The packages yield over a million distinct passages. They are shuffled, so each prefix of the rows is a uniform sample.
Each of these names has a `.npy` file of float16 unit vectors, and a `.jsonl` file with the `text` of each:

    rows
    queries_passage     passages that are not among the rows
    queries_keywords    the three longest words of such a passage
    queries_foreign     quotations from the package `fortunes`, which contributes no row

Needs apt-get, dpkg-deb, numpy, torch and transformers.
"""

import argparse
import gzip
import html
import json
import multiprocessing
import random
import re
import subprocess
import tarfile
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np
import torch
from embed import BATCH_SIZE, Embedder
from numpy.typing import NDArray

MIN_PASSAGE_WORD_COUNT = 12
MAX_PASSAGE_WORD_COUNT = 24
MAX_TOKEN_COUNT = 48
QUERY_COUNT = 1000
KEYWORD_COUNT = 3
TASK_TEXT_COUNT = 64 * BATCH_SIZE
# Excludes identifiers, numbers and markup.
WORD_PATTERN = re.compile(r"(?:[A-Za-z][a-z'-]*[a-z]|[aAI])[.,;:?]?")


@dataclass(frozen=True)
class Package:
    name: str
    file_pattern: str


ROW_PACKAGES = [
    Package("linux-source-6.1", "*.tar.xz"),
    Package("linux-doc-6.1", "*.rst.gz"),
    Package("postgresql-doc-15", "*.html"),
    Package("python3.11-doc", "*.rst.txt"),
    Package("perl-doc", "*.pod"),
    *(Package(f"dict-{name}", "*.dict.dz") for name in ["gcide", "wn", "foldoc", "jargon"]),
]
FOREIGN_PACKAGE = Package("fortunes", "*")


@dataclass(frozen=True)
class Model:
    name: str
    # The model was trained with these before each text.
    row_prefix: str = ""
    query_prefix: str = ""


MODELS = {
    "minilm": Model("sentence-transformers/all-MiniLM-L6-v2"),
    "e5": Model("intfloat/e5-small-v2", row_prefix="passage: ", query_prefix="query: "),
}


def read_source_comments(archive_path: Path) -> Iterator[str]:
    """Yields the block comments of each C file, except licenses and generated register tables."""
    with tarfile.open(archive_path, "r|xz") as archive:
        for member in archive:
            is_source = member.isfile() and member.name.endswith((".c", ".h")) and "/asic_reg/" not in member.name
            if is_source and (file := archive.extractfile(member)):
                comments = re.findall(r"/\*(.*?)\*/", file.read().decode("latin-1"), re.DOTALL)
                yield " ".join(comment for comment in comments if "copyright" not in comment.lower())


def read_documents(path: Path) -> Iterator[str]:
    if path.name.endswith(".tar.xz"):
        yield from read_source_comments(path)
    elif path.suffix == ".html":
        yield html.unescape(re.sub(r"<[^>]*>", " ", path.read_text("latin-1")))
    elif path.suffix in (".gz", ".dz"):
        # GCIDE names its source after nearly every definition.
        yield gzip.decompress(path.read_bytes()).decode("latin-1").replace("[1913 Webster]", " ")
    else:
        yield path.read_text("latin-1")


def split_passages(document: str) -> Iterator[str]:
    """Yields consecutive passages, each of which ends with a sentence unless it has the maximum length."""
    words: list[str] = []
    for word in filter(WORD_PATTERN.fullmatch, re.split(r'[\s(){}\[\]"]+', document)):
        words.append(word)
        is_sentence_end = len(words) >= MIN_PASSAGE_WORD_COUNT and word.endswith((".", "?", ";"))
        if is_sentence_end or len(words) == MAX_PASSAGE_WORD_COUNT:
            yield " ".join(words)
            words.clear()


def download_passages(package: Package) -> set[str]:
    passages: set[str] = set()
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["apt-get", "--quiet=2", "download", package.name], cwd=directory, check=True)
        [archive_path] = Path(directory).iterdir()
        subprocess.run(["dpkg-deb", "--extract", archive_path, directory], check=True)
        for path in Path(directory, "usr").rglob(package.file_pattern):
            if path.is_file() and not path.is_symlink() and "translations" not in path.parts:
                for document in read_documents(path):
                    passages.update(split_passages(document))
    return passages


def select_keywords(passage: str) -> str:
    words = sorted(set(re.findall(r"[a-z]+", passage.lower())), key=lambda word: (-len(word), word))
    return " ".join(words[:KEYWORD_COUNT])


@cache
def load_embedder(model_name: str) -> Embedder:
    torch.set_num_threads(1)
    return Embedder(model_name, MAX_TOKEN_COUNT, torch.bfloat16)


def embed_texts(model_name: str, texts: list[str]) -> NDArray[np.float16]:
    """Puts texts of similar length into one batch, which then has little padding."""
    order = np.argsort([len(text) for text in texts])
    batches = np.split(order, range(BATCH_SIZE, len(order), BATCH_SIZE))
    vectors = torch.cat([load_embedder(model_name).embed_batch([texts[i] for i in batch]) for batch in batches])
    return vectors.numpy()[np.argsort(order)].astype(np.float16)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--model", choices=MODELS, default="minilm")
    parser.add_argument("--rows", type=int, help="the maximum row count; by default, all passages")
    parser.add_argument("--seed", type=int, default=1, help="selects the order of the rows, and the queries")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    model = MODELS[arguments.model]
    generator = random.Random(arguments.seed)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with multiprocessing.Pool(arguments.processes) as pool:
        *row_passages, quotations = pool.map(download_passages, [*ROW_PACKAGES, FOREIGN_PACKAGE], chunksize=1)
        passages = sorted(set().union(*row_passages))
        generator.shuffle(passages)
        print(f"{len(passages)} distinct passages", flush=True)
        texts_by_name = {
            "queries_passage": passages[:QUERY_COUNT],
            "queries_keywords": [select_keywords(passage) for passage in passages[QUERY_COUNT : 2 * QUERY_COUNT]],
            "queries_foreign": generator.sample(sorted(quotations), QUERY_COUNT),
            "rows": passages[2 * QUERY_COUNT :][: arguments.rows],
        }
        for name, texts in texts_by_name.items():
            prefix = model.row_prefix if name == "rows" else model.query_prefix
            starts = range(0, len(texts), TASK_TEXT_COUNT)
            tasks = [(model.name, [prefix + text for text in texts[i : i + TASK_TEXT_COUNT]]) for i in starts]
            path = arguments.output_directory / name
            np.save(path.with_suffix(".npy"), np.concatenate(pool.starmap(embed_texts, tasks, chunksize=1)))
            path.with_suffix(".jsonl").write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
            print(f"{path}: {len(texts)} vectors", flush=True)


if __name__ == "__main__":
    main()
