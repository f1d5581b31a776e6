"""The model of a large tenant's passages: thousands of rows with an inverted index, and searches with a limit."""

import math
from collections import Counter, defaultdict

from .record import Json

SCORE_TOLERANCE = 1e-4
PASSAGE_PREFIX = "passage:"
TEXT_FIELD = "passage"
VECTOR_FIELD = "location"
FILTER_FIELDS = ("kind", "topic")


def compute_bm25_score(frequency: int, length: int, average_length: float, match_count: int, row_count: int) -> float:
    idf = math.log(1 + (row_count - match_count + 0.5) / (match_count + 0.5))
    return idf * frequency * 2.2 / (frequency + 1.2 * (0.25 + 0.75 * length / average_length))


def is_corpus_query(query: Json) -> bool:
    return (
        query.get("text", {}).get("field") == TEXT_FIELD
        or query.get("vector", {}).get("field") == VECTOR_FIELD
        or query.get("filter", {}).get("kind") == "passage"
        or query.get("ids", [""])[0].startswith(PASSAGE_PREFIX)
    )


def find_ranking_difference(rows: list[Json], scores: dict[str, float], limit: int) -> str | None:
    """Requires `rows` to be the best `limit` of `scores`, in any order of those that are nearly equal."""
    actual = {row["id"]: row["score"] for row in rows}
    if len(rows) != len(actual) or len(rows) != min(limit, len(scores)):
        return f"search has {len(rows)} rows with {len(actual)} ids, of {len(scores)} matches"
    for row_id, score in actual.items():
        if abs(score - scores.get(row_id, math.inf)) > SCORE_TOLERANCE:
            return f"{row_id} has score {score}, expected {scores.get(row_id)}"
    if list(actual.values()) != sorted(actual.values(), reverse=True):
        return f"the scores {actual} are not in descending order"
    min_score = min(actual.values(), default=0) + SCORE_TOLERANCE
    omitted_ids = [row_id for row_id, score in scores.items() if score > min_score and row_id not in actual]
    return f"search omits {omitted_ids[:3]}" if omitted_ids else None


class Corpus:
    """Every passage has `TEXT_FIELD`, and no operation on one can abort a commit."""

    def __init__(self) -> None:
        self.rows: dict[str, Json] = {}
        # For each term, its frequency in each row that has it.
        self.postings: dict[str, dict[str, int]] = defaultdict(dict)
        self.lengths: dict[str, int] = {}
        self.total_length = 0
        # The rows that have each name and value of `FILTER_FIELDS`.
        self.filter_index: dict[tuple[str, object], set[str]] = defaultdict(set)

    def apply_operation(self, operation: Json, position: int) -> None:
        row_id = operation["id"]
        old_fields = self.rows.pop(row_id, {"fields": {}})["fields"]
        for term in set(old_fields.get(TEXT_FIELD, "").split()):
            del self.postings[term][row_id]
        for name in FILTER_FIELDS:
            self.filter_index[name, old_fields.get(name)].discard(row_id)
        self.total_length -= self.lengths.pop(row_id, 0)
        if operation["op"] == "delete":
            return
        fields = operation["fields"] if operation["op"] == "upsert" else old_fields | operation["set"]
        self.rows[row_id] = {"id": row_id, "version": position, "fields": fields}
        for name in FILTER_FIELDS:
            self.filter_index[name, fields.get(name)].add(row_id)
        terms = fields[TEXT_FIELD].split()
        for term, frequency in Counter(terms).items():
            self.postings[term][row_id] = frequency
        self.lengths[row_id] = len(terms)
        self.total_length += len(terms)

    def find_row_ids(self, row_filter: Json) -> set[str]:
        """Every passage has the same `kind`, so the smallest set is the intersection."""
        return min((self.filter_index[entry] for entry in ({"kind": "passage"} | row_filter).items()), key=len)

    def score_text(self, text: Json, allowed_ids: set[str]) -> dict[str, float]:
        scores: dict[str, float] = defaultdict(float)
        row_count, postings = len(self.rows), [self.postings[term] for term in text["query"].split()]
        for frequencies in postings:
            for row_id in frequencies.keys() & allowed_ids:
                scores[row_id] += compute_bm25_score(
                    frequencies[row_id],
                    self.lengths[row_id],
                    self.total_length / row_count,
                    len(frequencies),
                    row_count,
                )
        if text["match"] == "any":
            return dict(scores)
        row_ids = set(scores).intersection(*postings)
        if text["match"] == "phrase":
            phrase = f" {text['query']} "
            row_ids = {row_id for row_id in row_ids if phrase in f" {self.rows[row_id]['fields'][TEXT_FIELD]} "}
        return {row_id: scores[row_id] for row_id in row_ids}

    def score_vector(self, value: list[float], allowed_ids: set[str]) -> dict[str, float]:
        vectors = ((row_id, self.rows[row_id]["fields"].get(VECTOR_FIELD)) for row_id in allowed_ids)
        return {row_id: -math.dist(vector, value) for row_id, vector in vectors if vector}

    def find_difference(self, query: Json, result: Json) -> str | None:
        """Compares an unpaged `result` with the model. A query that returns rows must select all fields."""
        allowed_ids = self.find_row_ids(query.get("filter", {}))
        if query["type"] == "count":
            is_equal = result["count"] == len(allowed_ids)
            return None if is_equal else f"count is {result['count']}, expected {len(allowed_ids)}"
        rows = result["rows"]
        for row in rows:
            if {key: row[key] for key in ("id", "version", "fields")} != self.rows.get(row["id"]):
                return f"{query['type']} has {row}, expected {self.rows.get(row['id'])}"
        if "text" in query:
            return find_ranking_difference(rows, self.score_text(query["text"], allowed_ids), query["limit"])
        if "vector" in query:
            if not query["vector"]["exact"] and len(rows) == query["limit"]:
                # An approximate search that fills its limit may omit any row.
                allowed_ids = allowed_ids & {row["id"] for row in rows}
            return find_ranking_difference(
                rows, self.score_vector(query["vector"]["value"], allowed_ids), query["limit"]
            )
        expected_ids = [row_id for row_id in query.get("ids") or sorted(allowed_ids) if row_id in self.rows]
        is_equal = [row["id"] for row in rows] == expected_ids
        return (
            None if is_equal else f"{query['type']} has {len(rows)} ids that differ from {len(expected_ids)} expected"
        )
