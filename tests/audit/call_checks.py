"""Checks that the calls on each tenant are linearizable, with each call taking effect at most once.

A second effect of a call has no reply and so no known position. This check therefore searches for an order.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, replace

from .model import Model, match_filter
from .record import Call, Json, Record, Report

CLIENT_PROMISES = {
    "sdk-direct": "once-sdk",
    "sdk-balanced": "once-sdk",
    "http-conditional": "once-headers",
    "http-plain": "paused-copy",
}
CHANGE_KINDS = ("create", "delete", "drop", "commit")
# The id of each row, and whether it has the field `note`.
Rows = frozenset[tuple[str, bool]]


@dataclass(frozen=True)
class TenantState:
    exists: bool = False
    rows: Rows = frozenset()
    pins: frozenset[tuple[str, Rows]] = frozenset()


@dataclass
class Operation:
    """One effect or observation of `call`, between the start of `call` and `end_time`."""

    call: Call
    end_time: float
    is_optional: bool = False


def get_rows(read: Call) -> Rows:
    return frozenset((row["id"], "note" in row["fields"]) for row in read.reply["results"][0]["rows"])


def collect_read_ids(calls: list[Call]) -> set[str]:
    return {row[0] for call in calls if call.kind == "read" and call.has_succeeded() for row in get_rows(call)}


def build_operations(call: Call) -> list[Operation]:
    """Returns what the manual requires and allows `call` to have done."""
    if call.kind not in CHANGE_KINDS:
        is_final_error = call.kind == "read" and call.get_error("retryable") is False
        is_answered = call.has_succeeded() or (is_final_error and call.get_error("code") != "timeout")
        return [Operation(call, call.end_time)] if is_answered and call.kind != "unpin" else []
    operations = [Operation(call, call.end_time)] if call.has_succeeded() else []
    is_unknown = call.outcomes[-1] == "unknown"
    if call.client_kind == "http-plain":
        # Each copy on a running node may take effect. One that waited through a pause may only as a first commit.
        has_first_commit = call.kind == "commit" and "paused" in call.abandoned_copies and not operations
        copy_count = call.abandoned_copies.count("running") + (is_unknown or has_first_commit)
        return operations + [Operation(call, math.inf, is_optional=True)] * copy_count
    # `check_calls` reports an SDK's wrong refusal. Here, a copy that the load balancer abandoned may take effect.
    if not operations and (is_unknown or call.abandoned_copies):
        # After `tenant_not_found`, the incarnation that the call named is gone.
        return [Operation(call, call.end_time if call.is_tenant_missing() else math.inf, is_optional=True)]
    return operations


def apply_call(state: TenantState, call: Call, fields_by_id: dict[str, Json]) -> TenantState | None:
    """Returns the state after `call`, or None if `call` cannot take effect or get its reply in `state`."""
    match call.kind:
        case "create":
            return replace(state, exists=True)
        case "delete":
            return TenantState()
        case "read" if call.pin_id:
            rows = get_rows(call) if call.has_succeeded() else None
            holds = dict(state.pins).get(call.pin_id) == rows
            return replace(state, pins=state.pins - {(call.pin_id, rows)}) if holds else None
        case "read" if not call.has_succeeded():
            return state if call.is_tenant_missing() and not state.exists else None
        case _ if not state.exists:
            return None
        case "drop":
            return replace(state, rows=frozenset((row_id, False) for row_id, _ in state.rows))
        case "commit":
            row_id = call.arguments["id"]
            return state if (row_id, False) in state.rows else replace(state, rows=state.rows | {(row_id, True)})
        case "pin":
            return replace(state, pins=state.pins | {(call.pin_id, state.rows)})
    row_filter = call.arguments.get("filter", {})
    visible_rows = {row for row in state.rows if match_filter(fields_by_id[row[0]], row_filter)}
    return state if get_rows(call) == visible_rows else None


def find_unexplained_call(calls: list[Call]) -> Call | None:
    """Returns None if `calls` are linearizable, and otherwise the first call to end that no order explains."""
    fields_by_id = {call.arguments["id"]: call.arguments["fields"] for call in calls if call.kind == "commit"}
    unread_ids = fields_by_id.keys() - collect_read_ids(calls)
    operations = [
        operation
        for call in calls
        for operation in build_operations(call)
        if not (operation.is_optional and call.arguments.get("id") in unread_ids)
    ]
    operations.sort(key=lambda operation: operation.end_time)
    stack = [(tuple(range(len(operations))), TenantState())]
    visited, max_blocked_index = set(stack), 0
    while stack:
        pending_indexes, state = stack.pop()
        required_index = next((index for index in pending_indexes if not operations[index].is_optional), None)
        if required_index is None:
            return None
        max_blocked_index = max(max_blocked_index, required_index)
        optional_states = {state}
        for index in pending_indexes:
            call = operations[index].call
            if call.start_time > operations[required_index].end_time:
                continue
            if (next_state := apply_call(state, call, fields_by_id)) is None:
                continue
            if operations[index].is_optional:
                # Of several optional operations with one effect, it suffices to try the first to end.
                if next_state in optional_states:
                    continue
                optional_states.add(next_state)
            remaining_indexes = tuple(
                other for other in pending_indexes if other != index and operations[other].end_time >= call.start_time
            )
            if (remaining_indexes, next_state) not in visited:
                visited.add((remaining_indexes, next_state))
                stack.append((remaining_indexes, next_state))
    return operations[max_blocked_index].call


def check_filtered_scores(read: Call, report: Report) -> None:
    """Compares the search of `read` with that of a tenant which has only the rows of its scan."""
    scan_result, search_result = read.reply["results"]
    model = Model()
    model.rows = {row["id"]: row for row in scan_result["rows"]}
    if model.rows or search_result["rows"]:
        difference = model.find_difference(read.arguments["queries"][1], search_result, set())
        report.check("filter-score", difference is None, f"{difference}", read)


def check_calls(record: Record, report: Report) -> None:
    calls_by_tenant = defaultdict(list)
    read_ids = collect_read_ids(record.calls)
    for call in record.calls:
        calls_by_tenant[call.tenant].append(call)
        is_defect = call.get_error("code") in ("invalid_request", "not_found", "internal", "corruption")
        report.check("errors", not is_defect, "unexpected error code", call)
        if call.client_kind.startswith("sdk") and call.kind == "commit" and call.outcomes[-1] == "refused":
            report.check("P5-refused", call.arguments["id"] not in read_ids, "a read returned the row of", call)
        if "unknown" in call.outcomes[:-1]:
            report.check("P5-unknown", call.outcomes[-1] != "refused", "refused after an unknown outcome", call)
        if "filter" in call.arguments and call.has_succeeded():
            check_filtered_scores(call, report)
    for calls in calls_by_tenant.values():
        message = "no order of the tenant's calls explains"
        unexplained_call = find_unexplained_call([call for call in calls if not call.pin_id])
        report.check(CLIENT_PROMISES[calls[0].client_kind], not unexplained_call, message, unexplained_call)
        if not unexplained_call and any(call.pin_id and call.kind == "read" for call in calls):
            unexplained_call = find_unexplained_call(calls)
            report.check("pins", not unexplained_call, message, unexplained_call)
