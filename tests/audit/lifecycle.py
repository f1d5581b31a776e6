"""A sequential client that creates, alters, deletes and recreates tenants, and the check of its steps."""

from collections import defaultdict
from typing import Any

from .client import MAX_ATTEMPT_COUNT, PADDING_OPERATIONS, Client
from .record import Exchange, Json, Record, Report

MARKER_PATTERN = rb"ERASE[0-9a-f]{16}"
TEXT_SCHEMA = {"text": {"body": {"language": "none"}}}
SCAN = {"queries": [{"type": "scan", "select": ["*"]}]}


def build_vector_schema(dimension_count: int) -> Json:
    return {"vectors": {"shape": {"dimensions": dimension_count, "metric": "dot"}}}


def build_upsert(request_id: str, row_id: str, fields: Json) -> Json:
    return {"request_id": request_id, "operations": [{"op": "upsert", "id": row_id, "fields": fields}]}


def build_steps(marker: str) -> list[tuple[str, str, str, Json]]:
    """Returns the label, method, route and body of each step. Request ids repeat in each incarnation."""
    bulk_commit = build_upsert("bulk", "a", {"marker": marker})
    bulk_commit["operations"] += PADDING_OPERATIONS
    return [
        ("create", "PUT", "", TEXT_SCHEMA),
        ("read-created", "POST", "/query", SCAN),
        ("declare", "PUT", "", build_vector_schema(2)),
        ("write", "POST", "/commit", build_upsert("first", "a", {"body": "x", "shape": [1, 2], "marker": marker})),
        ("checkpoint", "POST", "/checkpoint", {}),
        ("redeclare", "PUT", "", build_vector_schema(3)),
        ("write", "POST", "/commit", build_upsert("second", "b", {"shape": [3, 4], "marker": marker})),
        ("read-written", "POST", "/query", SCAN),
        ("drop", "DELETE", "/fields/shape", {}),
        ("declare", "PUT", "", build_vector_schema(3)),
        ("write", "POST", "/commit", build_upsert("third", "c", {"shape": [5, 6, 7], "marker": marker})),
        ("read-dropped", "POST", "/query", SCAN),
        ("write", "POST", "/commit", bulk_commit),
        ("delete", "DELETE", "", {}),
        ("read-deleted", "POST", "/query", SCAN | {"min_position": 0}),
    ]


# For each label: its promise, the expected status, and the expected `shape` of each row.
EXPECTATIONS: dict[str, tuple[str, int, dict[str, Any] | None]] = {
    "create": ("deletion", 201, None),
    "read-created": ("deletion", 200, {}),
    "declare": ("schema", 200, None),
    "write": ("schema", 200, None),
    "checkpoint": ("schema", 200, None),
    "redeclare": ("schema", 409, None),
    "read-written": ("schema", 200, {"a": [1, 2], "b": [3, 4]}),
    "drop": ("schema", 200, None),
    "read-dropped": ("schema", 200, {"a": None, "b": None, "c": [5, 6, 7]}),
    "delete": ("deletion", 200, None),
    "read-deleted": ("deletion", 404, None),
}


def is_answered(exchange: Exchange) -> bool:
    return exchange.status > 0 and not exchange.get_error("retryable")


class Lifecycle(Client):
    def run_lifecycle(self) -> None:
        """Takes one name through three incarnations.

        It abandons the name after a write without an outcome, which may still take effect at any later step.
        """
        tenant = f"lifecycle-{self.random.getrandbits(48):x}"
        for _ in range(3):
            marker = f"ERASE{self.random.getrandbits(64):016x}"
            for label, method, route, body in build_steps(marker):
                for _ in range(MAX_ATTEMPT_COUNT):
                    exchange = self.send(tenant, method, route, body, label)
                    self.state.stop_flag.wait(0.3 * self.random.random())
                    if is_answered(exchange) or not (route == "/query" or exchange.is_refused()):
                        break
                if not is_answered(exchange):
                    return
            self.state.deleted_markers.append(marker)
            if self.state.stop_flag.is_set():
                return


def check_lifecycles(record: Record, report: Report) -> None:
    last_positions: dict[str, int] = defaultdict(int)
    for exchange in record.exchanges:
        if exchange.label not in EXPECTATIONS or not is_answered(exchange):
            continue
        promise, status, shapes = EXPECTATIONS[exchange.label]
        # A forwarded creation that was resent finds the tenant that its first copy created.
        holds = exchange.status == status or (exchange.label == "create" and exchange.status == 200)
        report.check(promise, holds, f"step {exchange.label} expects status {status}", exchange)
        if exchange.status == 200 and shapes is not None:
            actual = {row["id"]: row["fields"].get("shape") for row in exchange.reply["results"][0]["rows"]}
            report.check(promise, actual == shapes, f"step {exchange.label} expects {shapes}", exchange)
        if exchange.status == 200 and exchange.label == "write":
            position, last_position = exchange.reply["position"], last_positions[exchange.tenant]
            report.check("deletion", position > last_position, f"position is not above {last_position}", exchange)
            last_positions[exchange.tenant] = position
    for marker, paths in record.marker_files.items():
        report.check("erasure", not paths, f"{marker} is still in {paths}")
