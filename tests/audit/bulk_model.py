"""The model of a tenant with 200,000 rows.

Rows with the same `batch` and `shard` form an equivalence class, which every filter of the workload matches entirely
or not at all. The model stores one representative row for each class. A row that is patched by id is its own class.
"""

import functools
import heapq
import itertools
import json
import zlib
from collections import Counter
from collections.abc import Iterable

from .model import State, list_values, match_filter
from .record import Exchange, Json

BULK_TENANT = "history-bulk"
ROW_COUNT = 200_000
BATCH_SIZE = 10_000
SHARD_COUNT = 10
SINGLETON_INDEXES = range(0, ROW_COUNT, 997)
# Stands for a run of `lantern export` in the record.
EXPORT_COMMAND_QUERY = {"type": "export"}


def format_row_id(index: int) -> str:
    return f"bulk:{index:06}"


def compute_class_fields(index: int) -> Json:
    return {"batch": index // BATCH_SIZE, "shard": zlib.crc32(str(index).encode()) % SHARD_COUNT}


@functools.cache
def get_representative_ids() -> dict[str, str]:
    """Maps each row id to the smallest id of its class."""
    first_ids: dict[object, str] = {}
    representative_ids = {}
    for index in range(ROW_COUNT):
        class_key = index if index in SINGLETON_INDEXES else tuple(compute_class_fields(index).values())
        row_id = format_row_id(index)
        representative_ids[row_id] = first_ids.setdefault(class_key, row_id)
    return representative_ids


@functools.cache
def get_class_members() -> dict[str, list[str]]:
    """Maps each representative's id to the sorted ids of its class."""
    members: dict[str, list[str]] = {}
    for row_id, representative_id in get_representative_ids().items():
        members.setdefault(representative_id, []).append(row_id)
    return members


@functools.cache
def get_class_sizes() -> Counter[str]:
    return Counter(get_representative_ids().values())


def normalize_row(row: Json) -> Json:
    """Replaces the id of `row` by that of its representative, also in the field `key` if that equals the id."""
    representative_id = get_representative_ids().get(row["id"], row["id"])
    key = {"key": representative_id} if row["fields"].get("key") == row["id"] else {}
    return row | {"id": representative_id, "fields": row["fields"] | key}


def encode_row(row: Json) -> str:
    return json.dumps([row["id"], row["fields"]], sort_keys=True)


def summarize_export(rows: Iterable[Json]) -> Json:
    """Counts the rows by their normalized content. A repeated id gets its own entry, which no model has."""
    counts: Counter[str] = Counter()
    seen_ids = set()
    for row in rows:
        counts[f"duplicate {row['id']}" if row["id"] in seen_ids else encode_row(normalize_row(row))] += 1
        seen_ids.add(row["id"])
    return dict(counts)


def build_class_queries() -> list[Json]:
    """Returns queries that read the representative of each class and count all rows."""
    return [{"type": "get", "ids": list(get_class_sizes())}, {"type": "count", "group_by": "kind"}]


def filter_rows(rows: dict[str, Json], row_filter: Json) -> dict[str, Json]:
    return {row_id: row for row_id, row in rows.items() if match_filter(row["fields"], row_filter)}


class BulkState(State):
    def count_rows(self, row_ids: Iterable[str]) -> int:
        return sum(get_class_sizes().get(row_id, 1) for row_id in row_ids)

    def find_read_difference(self, read: Exchange) -> str | None:
        visible_rows = filter_rows(self.rows | self.receipts, read.request.get("filter", {}))
        for query, result in zip(read.request["queries"], read.reply["results"], strict=True):
            rows = filter_rows(visible_rows, query.get("filter", {})) if query["type"] == "count" else visible_rows
            actual, expected = self.build_comparison(query, result, rows)
            for key in actual | expected:
                if actual.get(key) != expected.get(key):
                    return f"{query['type']} has {actual.get(key)} for {key}, expected {expected.get(key)}"
        return None

    def build_comparison(self, query: Json, result: Json, rows: dict[str, Json]) -> tuple[Json, Json]:
        """Returns the actual and the expected entries of `result`. `rows` are the visible representatives."""
        if query == EXPORT_COMMAND_QUERY:
            return result, {encode_row(row): self.count_rows([row_id]) for row_id, row in rows.items()}
        if query["type"] == "count":
            counts = Counter({"count": self.count_rows(rows)})
            for row_id, row in rows.items():
                for value in list_values(row["fields"], query["group_by"]):
                    counts[f"group {value}"] += self.count_rows([row_id])
            groups = {f"group {group['value']}": group["count"] for group in result["groups"]}
            return {"count": result["count"]} | groups, dict(counts)
        representative_ids, actual_ids = get_representative_ids(), [row["id"] for row in result["rows"]]
        if query["type"] == "search":
            # Each `body` is one term, so all scores are equal, and the smallest ids are returned.
            rows = {key: row for key, row in rows.items() if row["fields"].get("body") == query["text"]["query"]}
            candidate_ids: Iterable[str] = heapq.merge(*(get_class_members()[row_id] for row_id in rows))
        elif query["type"] == "scan":
            candidate_ids = [f"{query['filter']['$id']['$prefix']}{suffix:02}" for suffix in range(100)]
        else:
            candidate_ids = query["ids"]
        matching_ids = (row_id for row_id in candidate_ids if representative_ids[row_id] in rows)
        expected_ids = list(itertools.islice(matching_ids, query.get("limit")))
        keys = ("id", "version", "fields")
        actual = {row["id"]: normalize_row({key: row[key] for key in keys}) for row in result["rows"]}
        expected = {row_id: rows[representative_ids[row_id]] for row_id in expected_ids}
        return {**actual, "order": actual_ids}, {**expected, "order": expected_ids}
