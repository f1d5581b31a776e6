"""The model of the passages accepts a correct result and rejects each kind of wrong one."""

import math

import pytest

from .corpus import Corpus
from .record import Json

PASSAGES = [("oak elm", [0, 0]), ("elm oak", [3, 4]), ("fir ash", [6, 8])]
VECTOR_SEARCH: Json = {"type": "search", "limit": 2, "vector": {"field": "location", "value": [0, 0], "exact": True}}
PHRASE_SEARCH: Json = {"type": "search", "limit": 2, "text": {"query": "oak elm", "match": "phrase"}}
# Both terms are in two of three live rows, and every row has the mean length.
PHRASE_SCORE = 2 * math.log(1 + 1.5 / 2.5)


def find_difference(query: Json, scores: dict[int, float], version: int = 1) -> str | None:
    corpus, rows = Corpus(), []
    for index, (text, vector) in enumerate([*PASSAGES, ("oak", [0, 1])]):
        rows.append({"id": f"passage:{index}", "fields": {"kind": "passage", "passage": text, "location": vector}})
        corpus.apply_operation(rows[-1] | {"op": "upsert"}, 1)
    corpus.apply_operation({"op": "delete", "id": "passage:3"}, 2)
    result = [rows[index] | {"version": version, "score": score} for index, score in scores.items()]
    return corpus.find_difference(query, {"rows": result})


def test_correct_results_are_accepted() -> None:
    assert find_difference(VECTOR_SEARCH, {0: 0, 1: -5}) is None
    assert find_difference(PHRASE_SEARCH, {0: PHRASE_SCORE}) is None


@pytest.mark.parametrize(
    ("query", "scores"),
    [
        pytest.param(VECTOR_SEARCH, {0: 0}, id="too_few_rows"),
        pytest.param(VECTOR_SEARCH, {0: 0, 2: -10}, id="omitted_row"),
        pytest.param(VECTOR_SEARCH, {0: 0, 3: -1}, id="deleted_row"),
        pytest.param(VECTOR_SEARCH, {1: -5, 0: 0}, id="wrong_order"),
        pytest.param(PHRASE_SEARCH, {0: PHRASE_SCORE + 0.01}, id="wrong_score"),
        pytest.param(PHRASE_SEARCH, {1: PHRASE_SCORE}, id="row_without_the_phrase"),
    ],
)
def test_wrong_result_is_rejected(query: Json, scores: dict[int, float]) -> None:
    assert find_difference(query, scores)


def test_wrong_version_is_rejected() -> None:
    assert find_difference(VECTOR_SEARCH, {0: 0, 1: -5}, version=2)
