"""Embeds real text for the recall benchmark and the hybrid relevance test.

    embed.py passages OUTPUT_DIRECTORY CORPUS_DIRECTORY [--count N]
    embed.py cranfield OUTPUT_DIRECTORY DATA_DIRECTORY

Vectors are written as consecutive little-endian f32 values. Needs torch and transformers.
"""

import argparse
import gzip
import json
import random
import re
from pathlib import Path

import torch
from transformers import AutoModel, AutoTokenizer

PASSAGE_WORD_COUNT = 24
BATCH_SIZE = 64


class Embedder:
    """A model from Hugging Face, whose embedding of a text is the normalized mean of its token states."""

    def __init__(self, model_name: str, max_tokens: int, dtype: torch.dtype) -> None:
        self.tokenizer = AutoTokenizer.from_pretrained(model_name)
        self.model = AutoModel.from_pretrained(model_name).to(dtype).eval()
        self.max_tokens = max_tokens

    def embed_batch(self, texts: list[str]) -> torch.Tensor:
        batch = self.tokenizer(texts, padding=True, truncation=True, max_length=self.max_tokens, return_tensors="pt")
        with torch.inference_mode():
            states = self.model(**batch).last_hidden_state.float()
        return torch.nn.functional.normalize((states * batch["attention_mask"].unsqueeze(-1)).sum(dim=1))


def write_embeddings(model_name, texts, max_tokens, dtype, path):
    """Appends the embedding of each text to `path`, batch by batch."""
    embedder = Embedder(model_name, max_tokens, dtype)
    with path.open("wb") as output:
        for start in range(0, len(texts), BATCH_SIZE):
            output.write(embedder.embed_batch(texts[start : start + BATCH_SIZE]).numpy().astype("<f4").tobytes())


def read_passages(corpus_directory):
    """Returns the distinct, disjoint passages of the unpacked Debian packages, shuffled."""
    texts = [
        path.read_text(errors="replace")
        for path in sorted(corpus_directory.rglob("*.rst.txt"))
        if "translations" not in path.parts
    ]
    for path in sorted(corpus_directory.rglob("gcide.dict.dz")):
        texts.append(gzip.decompress(path.read_bytes()).decode(errors="replace"))
    passages = set()
    for text in texts:
        words = [word for word in text.split() if re.fullmatch(r"[A-Za-z]+[.,;:]?", word)]
        for end in range(PASSAGE_WORD_COUNT, len(words) + 1, PASSAGE_WORD_COUNT):
            passages.add(" ".join(words[end - PASSAGE_WORD_COUNT : end]))
    passages = sorted(passages)
    random.Random(1).shuffle(passages)
    return passages


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", choices=["passages", "cranfield"])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("input_directory", type=Path)
    parser.add_argument("--count", type=int, default=101_000)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    output_directory = arguments.output_directory
    if arguments.dataset == "passages":
        passages = read_passages(arguments.input_directory)[: arguments.count]
        model_name = "sentence-transformers/all-mpnet-base-v2"
        path = output_directory / "passages.f32"
        write_embeddings(model_name, passages, 32, torch.bfloat16, path)
        return
    for name, key in [("cranfield_documents", "body"), ("cranfield_queries", "query")]:
        lines = (arguments.input_directory / f"{name}.jsonl").read_text().splitlines()
        texts = [json.loads(line)[key] for line in lines]
        model_name = "sentence-transformers/all-MiniLM-L6-v2"
        write_embeddings(model_name, texts, 256, torch.float32, output_directory / f"{name}.f32")


if __name__ == "__main__":
    main()
