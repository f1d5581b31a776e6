"""The model of the bulk tenant accepts right answers, and rejects one wrong row among 200,000."""

import pytest

from .bulk_model import (
    BULK_TENANT,
    EXPORT_COMMAND_QUERY,
    ROW_COUNT,
    compute_class_fields,
    format_row_id,
    get_class_sizes,
    summarize_export,
)
from .history_checks import build_history_checks
from .parallel_checks import run_checks
from .record import Exchange, Json, Record

REVOCATION = {"op": "patch_where", "filter": {"batch": {"$in": [0]}}, "max_rows": 100_000, "set": {"readers": []}}
# A revoked row that is not the representative of its class.
REVOKED_INDEX = 5000


def build_row(index: int, is_revoked: bool) -> Json:
    fields = compute_class_fields(index) | {"kind": "bulk", "key": format_row_id(index), "body": "oak"}
    fields["readers"] = [] if is_revoked else ["everyone"]
    return {"id": format_row_id(index), "version": 1 + is_revoked, "fields": fields}


def build_read(query_type: str, is_revoked: bool) -> tuple[Json, Json]:
    """Returns a query and its result after `REVOCATION`, which missed `REVOKED_INDEX` unless `is_revoked`."""
    row = build_row(REVOKED_INDEX, is_revoked)
    if query_type == "get":
        return {"type": "get", "ids": [row["id"]]}, {"rows": [row]}
    if query_type == "count":
        groups = [{"value": "everyone", "count": 190_001 - is_revoked}]
        return {"type": "count", "group_by": "readers"}, {"count": ROW_COUNT, "groups": groups}
    if query_type == "search":
        query = {"type": "search", "text": {"field": "body", "query": "oak"}, "limit": REVOKED_INDEX + 1}
        return query, {"rows": [*(build_row(index, True) for index in range(REVOKED_INDEX)), row]}
    rows = (row if index == REVOKED_INDEX else build_row(index, index < 10_000) for index in range(ROW_COUNT))
    return EXPORT_COMMAND_QUERY, summarize_export(rows)


@pytest.mark.parametrize("is_revoked", [True, False])
@pytest.mark.parametrize("query_type", ["get", "count", "search", "export"])
def test_one_row_that_keeps_a_revoked_permission_is_reported(query_type: str, is_revoked: bool) -> None:
    load = [{"op": "upsert"} | build_row(int(row_id[-6:]), False) for row_id in get_class_sizes()]
    query, result = build_read(query_type, is_revoked)
    steps: list[tuple[str, Json, Json]] = [
        ("/commit", {"request_id": "load", "operations": load}, {"position": 1}),
        ("/commit", {"request_id": "revoke", "operations": [REVOCATION]}, {"position": 2, "affected": [10_000]}),
        ("/query", {"queries": [query]}, {"position": 2, "results": [result]}),
    ]
    exchanges = [
        Exchange(BULK_TENANT, "POST", route, request, "", time, time + 0.5, 200, reply)
        for time, (route, request, reply) in enumerate(steps)
    ]
    report = run_checks(build_history_checks(Record(exchanges=exchanges)))
    assert report.get_violated_promises() == (set() if is_revoked else {"bulk"})
