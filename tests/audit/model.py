"""One tenant as two dictionaries, written from the API reference. It covers only what the workload sends."""

import copy
import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from .corpus import PASSAGE_PREFIX, SCORE_TOLERANCE, Corpus, compute_bm25_score, is_corpus_query
from .record import Exchange, Json

EXPORT_QUERIES: list[Json] = [{"type": "scan", "select": ["*"], "limit": 10_000}, {"type": "edges"}]


@dataclass(frozen=True)
class Abort:
    code: str
    row_id: str | None = None
    current_version: int | None = None


def list_values(fields: Json, name: str) -> list[Any]:
    value = fields.get(name, [])
    return value if isinstance(value, list) else [value]


def match_filter(fields: Json, row_filter: Json) -> bool:
    """Tests a conjunction of equalities and `$in` conditions."""
    for name, operand in row_filter.items():
        allowed_values = operand["$in"] if isinstance(operand, dict) else (operand,)
        for value in list_values(fields, name):
            if value in allowed_values:
                break
        else:
            return False
    return True


def apply_updates(fields: Json, patch: Json) -> None:
    """Applies the `increment`, `remove` and `add` of `patch`. It replaces arrays, which other states share."""
    for name, amount in patch.get("increment", {}).items():
        fields[name] = fields.get(name, 0) + amount
    for name, values in patch.get("remove", {}).items():
        if name in fields:
            fields[name] = [value for value in fields[name] if value not in values]
    for name, values in patch.get("add", {}).items():
        elements = fields.get(name, [])
        fields[name] = elements + [value for value in dict.fromkeys(values) if value not in elements]


class Model:
    def __init__(self) -> None:
        # Each row is replaced, never changed in place, so that a shallow copy is a snapshot.
        self.rows: dict[str, Json] = {}
        self.edges: dict[tuple[str, str, str], Json] = {}
        # Each commit writes one receipt row. They are kept apart so that no query has to scan them.
        self.receipts: dict[str, Json] = {}
        self.corpus = Corpus()
        self.last_write_position = 0

    def get_version(self, row_id: str) -> int | None:
        return self.rows[row_id]["version"] if row_id in self.rows else None

    def count_rows(self, row_ids: Iterable[str]) -> int:
        return len(list(row_ids))

    def run_commit(self, request: Json, position: int, dry_run: bool = False) -> Abort | list[int]:
        """Returns the reason to abort `request`, or the match counts of its `_where` operations."""
        for precondition in request.get("preconditions", []):
            if "position" in precondition:
                if self.last_write_position > precondition["position"]:
                    return Abort("precondition_failed")
            elif self.get_version(precondition["id"]) != precondition["version"]:
                return Abort("precondition_failed", precondition["id"], self.get_version(precondition["id"]))
        draft = Model()
        draft.rows, draft.edges = dict(self.rows), dict(self.edges)
        affected, passage_operations = [], []
        for operation in request["operations"]:
            row_ids = [operation.get("id", "")]
            if row_ids[0].startswith(PASSAGE_PREFIX):
                passage_operations.append(operation)
                continue
            if "filter" in operation:
                row_ids = [row["id"] for row in draft.find_rows(operation["filter"])]
                if self.count_rows(row_ids) > operation.get("max_rows", 1000):
                    return Abort("limit_exceeded")
                affected.append(self.count_rows(row_ids))
            elif operation["op"] == "patch" and row_ids[0] not in draft.rows and not operation.get("create"):
                return Abort("precondition_failed", row_ids[0])
            for row_id in row_ids:
                draft.apply_operation(operation, row_id, position)
        if not dry_run:
            self.rows, self.edges, self.last_write_position = draft.rows, draft.edges, position
            self.receipts.update(draft.receipts)
            for operation in passage_operations:
                self.corpus.apply_operation(operation, position)
        return affected

    def apply_operation(self, operation: Json, row_id: str, position: int) -> None:
        match operation["op"].removesuffix("_where"):
            case "upsert":
                rows = self.receipts if operation["fields"]["kind"] == "receipt" else self.rows
                rows[row_id] = {"id": row_id, "version": position, "fields": operation["fields"]}
            case "patch":
                fields = self.rows.get(row_id, {"fields": {}})["fields"] | operation.get("set", {})
                fields = {name: value for name, value in fields.items() if name not in operation.get("unset", [])}
                apply_updates(fields, operation)
                self.rows[row_id] = {"id": row_id, "version": position, "fields": fields}
            case "delete":
                self.rows.pop(row_id, None)
                self.receipts.pop(row_id, None)
                mode = operation.get("edges", "all")
                if mode != "none":
                    self.delete_edges({"source": row_id})
                if mode == "all":
                    self.delete_edges({"target": row_id})
            case "upsert_edge":
                edge = {key: operation[key] for key in ("source", "label", "target", "fields")}
                self.edges[edge["source"], edge["label"], edge["target"]] = edge
            case "delete_edges":
                self.delete_edges({key: value for key, value in operation.items() if key != "op"})

    def delete_edges(self, pattern: Json) -> None:
        self.edges = {key: edge for key, edge in self.edges.items() if not match_filter(edge, pattern)}

    def drop_field(self, name: str, position: int) -> None:
        self.last_write_position = position
        for row_id, row in self.rows.items():
            self.rows[row_id] = row | {"fields": {key: value for key, value in row["fields"].items() if key != name}}

    def find_rows(self, row_filter: Json) -> list[Json]:
        rows = self.receipts if row_filter.get("kind") == "receipt" else self.rows
        return [row for _, row in sorted(rows.items()) if match_filter(row["fields"], row_filter)]

    def score_text(self, terms: list[str]) -> dict[str, float]:
        documents = {key: row["fields"]["body"].split() for key, row in self.rows.items() if "body" in row["fields"]}
        average_length = sum(map(len, documents.values())) / max(len(documents), 1)
        scores: dict[str, float] = {}
        for term in terms:
            matches = {row_id: words for row_id, words in documents.items() if term in words}
            for row_id, words in matches.items():
                score = compute_bm25_score(words.count(term), len(words), average_length, len(matches), len(documents))
                scores[row_id] = scores.get(row_id, 0.0) + score
        return scores

    def score_vector(self, value: list[float]) -> dict[str, float]:
        vectors = {key: row["fields"].get("embedding") for key, row in self.rows.items()}
        return {row_id: -math.dist(vector, value) for row_id, vector in vectors.items() if vector}

    def find_difference(self, query: Json, result: Json, ignored_fields: set[str]) -> str | None:
        """Compares an unpaged `result` with the model. Searches must have a limit above the row count."""
        if is_corpus_query(query):
            return self.corpus.find_difference(query, result)
        expected: Any
        actual: Any
        match query["type"]:
            case "search":
                if "text" in query:
                    expected = self.score_text(query["text"]["query"].split())
                else:
                    expected = self.score_vector(query["vector"]["value"])
                scores = [row["score"] for row in result["rows"]]
                actual = {row["id"]: row["score"] for row in result["rows"]}
                if (
                    sorted(row["id"] for row in result["rows"]) == sorted(expected)
                    and scores == sorted(scores, reverse=True)
                    and all(abs(score - expected[row_id]) < SCORE_TOLERANCE for row_id, score in actual.items())
                ):
                    return None
                return f"scores are {actual}, expected {expected}"
            case "count" if "group_by" in query:
                values = [row["fields"].get(query["group_by"]) for row in self.find_rows(query["filter"])]
                expected = sorted(Counter(value for value in values if value is not None).items())
                actual = sorted((group["value"], group["count"]) for group in result["groups"])
            case "count":
                expected, actual = [len(self.receipts)], [result["count"]]
            case "edges":
                expected, actual = [edge for _, edge in sorted(self.edges.items())], result["edges"]
            case "traverse":
                sources = {source for source, _, target in self.edges if target in query["start"]["ids"]}
                expected, actual = sorted(sources & self.rows.keys()), [row["id"] for row in result["rows"]]
            case _:
                if query["type"] == "get":
                    expected = [self.rows[row_id] for row_id in query["ids"] if row_id in self.rows]
                else:
                    expected = self.find_rows(query["filter"])
                expected, actual = (remove_fields(rows, ignored_fields) for rows in (expected, result["rows"]))
        if actual == expected:
            return None
        unexpected = [item for item in actual if item not in expected][:2]
        missing = [item for item in expected if item not in actual][:2]
        return f"{query['type']} has unexpected {unexpected} and lacks {missing}"


def list_declared_fields(schema: Json) -> frozenset[str]:
    return frozenset([*schema.get("text", {}), *schema.get("vectors", {})])


class State(Model):
    declared_fields: frozenset[str] = frozenset()

    def copy_state(self) -> "State":
        state = copy.copy(self)
        state.rows, state.edges, state.receipts = dict(self.rows), dict(self.edges), dict(self.receipts)
        return state

    def drop_field(self, name: str, position: int) -> None:
        super().drop_field(name, position)
        self.declared_fields -= {name}

    def apply_change(self, change: Json) -> None:
        for operation in change["operations"]:
            if operation["op"] == "put_schema":
                self.declared_fields = list_declared_fields(operation["schema"])
            elif operation["op"] == "drop_field":
                self.drop_field(operation["name"], change["position"])
            else:
                self.apply_operation(operation, operation.get("id", ""), change["position"])

    def get_content(self) -> dict[object, object]:
        """Returns what the change feed reproduces, which is everything but the versions."""
        rows = {row_id: row["fields"] for row_id, row in (self.rows | self.receipts).items()}
        return dict([*rows.items(), *self.edges.items(), ("$schema", self.declared_fields)])

    def find_read_difference(self, read: Exchange) -> str | None:
        for query, result in zip(read.request["queries"], read.reply["results"], strict=True):
            if query == EXPORT_QUERIES[0]:
                expected = [row for _, row in sorted((self.rows | self.receipts).items())]
                if (actual := result["rows"]) != expected:
                    row_ids = {row["id"] for row in expected + actual if row not in expected or row not in actual}
                    return f"the export differs in {sorted(row_ids)[:5]}"
            elif difference := self.find_difference(query, result, set()):
                return difference
        return None


def remove_fields(rows: list[Json], names: set[str]) -> list[Json]:
    if not names:
        return rows
    return [row | {"fields": {key: value for key, value in row["fields"].items() if key not in names}} for row in rows]
