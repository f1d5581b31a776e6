"""Sentence embeddings from all-MiniLM-L6-v2, on the CPU."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from tokenizers import Tokenizer

MODEL_REPOSITORY = "Xenova/all-MiniLM-L6-v2"
DIMENSIONS = 384
MAX_TOKEN_COUNT = 256


class Embedder:
    def __init__(self, model_directory: Path | None = None) -> None:
        """Loads `tokenizer.json` and `onnx/model.onnx` from `model_directory`, or else from Hugging Face."""
        tokenizer_path, model_path = (
            str(model_directory / name) if model_directory else hf_hub_download(MODEL_REPOSITORY, name)
            for name in ("tokenizer.json", "onnx/model.onnx")
        )
        tokenizer = Tokenizer.from_file(tokenizer_path)
        tokenizer.padding = tokenizer.truncation = None
        self._tokenizer = tokenizer.compile()
        options = onnxruntime.SessionOptions()
        # One short text at a time gains little from more threads.
        options.intra_op_num_threads = 2
        self._session = onnxruntime.InferenceSession(model_path, options, providers=["CPUExecutionProvider"])

    def embed_text(self, text: str) -> NDArray[np.float32]:
        """Returns the mean of the token states. The cosine metric needs no normalization."""
        token_ids: Sequence[int] = self._tokenizer.encode(text).ids
        # Truncation keeps the closing [SEP] token.
        input_ids = np.array([[*token_ids[:-1][: MAX_TOKEN_COUNT - 1], token_ids[-1]]], dtype=np.int64)
        inputs = {
            "input_ids": input_ids,
            "attention_mask": np.ones_like(input_ids),
            "token_type_ids": np.zeros_like(input_ids),
        }
        return self._session.run(["last_hidden_state"], inputs)[0][0].mean(axis=0)
