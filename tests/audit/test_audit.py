"""A short audit, and for each promise a falsified copy of its record that the checker must reject."""

import copy
import dataclasses
import os
from collections.abc import Callable

import pytest

from .checks import check_record
from .corpus import compute_bm25_score
from .history_falsifications import HISTORY_FALSIFICATIONS
from .record import PROMISES, Call, Exchange, Fault, Json, Observation, Record
from .scenario import Options, run_scenario
from .workload import RECEIPT_SCAN, SEARCH_PAGES_LABEL

# These depend on the speed of the machine, so only `python3 -m tests.audit` enforces them.
# CI checks P5-10s in virtual time, in crates/lantern-node/tests/simulated/failures/audit_faults.rs.
TIMED_PROMISES = {"P5-10s", "sigterm", "audit-stall"}
UNUSED_POSITION = 10**6


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Record:
    executable = os.environ.get("LANTERN_EXECUTABLE", "target/debug/lantern")
    fault_kinds = ["corrupt_cache", "sigterm"]
    return run_scenario(Options(executable, tmp_path_factory.mktemp("audit"), 1, 0, "shared", fault_kinds, 0))


def test_promises_hold_through_a_kill_a_drain_and_the_loss_of_all_nodes(record: Record) -> None:
    report = check_record(record)
    assert not report.get_violated_promises() - TIMED_PROMISES, report.format_verdicts()


def edit_last(record: Record, predicate: Callable[[Exchange], object]) -> Exchange:
    """Replaces the last matching exchange of the busiest tenant with a deep copy, and returns the copy."""
    index = max(
        index
        for index, exchange in enumerate(record.exchanges)
        if exchange.tenant == record.tenants[0] and predicate(exchange)
    )
    record.exchanges[index] = copy.deepcopy(record.exchanges[index])
    return record.exchanges[index]


def edit_commit(record: Record) -> Exchange:
    return edit_last(record, lambda exchange: exchange.reply.get("replayed") is False)


def edit_read(record: Record) -> Exchange:
    """Returns the final read of all four models."""
    return edit_last(record, lambda exchange: len(exchange.reply.get("results", [])) > 1)


def edit_receipts(record: Record) -> list[Json]:
    scan = edit_last(
        record, lambda exchange: exchange.status == 200 and RECEIPT_SCAN in exchange.request.get("queries", [])
    )
    receipts: list[Json] = scan.reply["results"][0]["rows"]
    return receipts


def append_copy(record: Record, exchange: Exchange, changes: Json) -> None:
    record.exchanges.append(Exchange(**vars(exchange) | changes))


def append_failure(record: Record, exchange: Exchange, status: int, error: Json, changes: Json) -> None:
    append_copy(record, exchange, {"status": status, "reply": {"error": error}} | changes)


def lose_commit(record: Record) -> None:
    edit_receipts(record).pop()


def expose_uncommitted_write(record: Record) -> None:
    edit_receipts(record).append({"id": "receipt:never-committed", "version": 1})


def acknowledge_in_old_epoch(record: Record) -> None:
    edit_commit(record).reply["epoch"] = 0


def expose_extra_edge(record: Record) -> None:
    edit_read(record).reply["results"][2]["edges"].append({"source": "a", "label": "b", "target": "c"})


def expose_extra_posting(record: Record) -> None:
    edit_read(record).reply["results"][6]["rows"].append({"id": "a", "score": 0.0})


def expose_extra_vector(record: Record) -> None:
    edit_read(record).reply["results"][7]["rows"].append({"id": "a", "score": -1000.0})


def serve_stale_read(record: Record) -> None:
    read = edit_read(record)
    read.request.pop("min_position", None)
    read.reply["position"] = 0


def serve_stale_lease_read(record: Record) -> None:
    read = edit_read(record)
    read.request["min_position"] = read.reply["position"] = 0


def commit_twice(record: Record) -> None:
    commit = edit_commit(record)
    append_copy(record, commit, {"reply": commit.reply | {"position": commit.reply["position"] + 1}})


def save_refused_commit(record: Record) -> None:
    commit = edit_commit(record)
    request = commit.request | {"request_id": "refused"}
    append_failure(record, commit, 503, {"code": "unavailable", "outcome": "refused"}, {"request": request})
    append_copy(record, commit, {"route": "/resolve", "request": {"request_id": "refused"}})


def extend_outage(record: Record) -> None:
    record.load_end_time += 60
    record.faults = []


def delay_probe(record: Record) -> None:
    probe = edit_last(record, lambda exchange: exchange.label == "probe")
    probe.start_time += 3
    probe.end_time += 3
    record.faults = []


def resolve_committed_id_as_aborted(record: Record) -> None:
    append_copy(record, edit_commit(record), {"route": "/resolve", "reply": {"outcome": "aborted"}})


def accept_reused_id(record: Record) -> None:
    append_copy(record, edit_commit(record), {"label": "reuse"})


def commit_in_the_past(record: Record) -> None:
    commit = edit_commit(record)
    record.exchanges = [exchange for exchange in record.exchanges if exchange.request != commit.request]
    append_copy(record, commit, {"start_time": 1e6, "end_time": 1e6})


def ignore_precondition(record: Record) -> None:
    commit = edit_commit(record)
    for index, exchange in enumerate(record.exchanges):
        if exchange.request == commit.request:
            request = commit.request | {"preconditions": [{"id": "counter", "version": UNUSED_POSITION}]}
            record.exchanges[index] = dataclasses.replace(exchange, request=request)


def abort_without_cause(record: Record) -> None:
    commit = edit_commit(record)
    error = {"code": "precondition_failed", "outcome": "aborted", "id": "counter", "current_version": UNUSED_POSITION}
    request = commit.request | {"request_id": "aborted", "preconditions": []}
    append_failure(record, commit, 412, error, {"request": request})


def create_money(record: Record) -> None:
    edit_read(record).reply["results"][1]["rows"][0]["fields"]["balance"] += 1


def mix_page_positions(record: Record) -> None:
    page = edit_last(record, lambda exchange: exchange.status == 200 and exchange.label.startswith("pages-"))
    append_copy(record, page, {"reply": page.reply | {"position": 0}})


def edit_totals(record: Record) -> Json:
    fields: Json = edit_read(record).reply["results"][1]["rows"][-1]["fields"]
    return fields


def repeat_increment(record: Record) -> None:
    edit_totals(record)["views"] += 1


def lose_added_element(record: Record) -> None:
    edit_totals(record)["tags"].pop()


def edit_search_page(record: Record) -> Exchange:
    """Returns a page that has hits, of a search that was read to its end."""
    expired_labels = {exchange.label for exchange in record.exchanges if exchange.status == 410}
    index = next(
        index
        for index, page in enumerate(record.exchanges)
        if page.label.startswith(SEARCH_PAGES_LABEL) and page.label not in expired_labels
        if page.status == 200 and page.reply["results"][0]["rows"]
    )
    record.exchanges[index] = copy.deepcopy(record.exchanges[index])
    return record.exchanges[index]


def skip_search_hit(record: Record) -> None:
    edit_search_page(record).reply["results"][0]["rows"].pop()


def repeat_search_page(record: Record) -> None:
    append_copy(record, edit_search_page(record), {})


def expire_search_within_epoch(record: Record) -> None:
    record.observations = [Observation("search-pages", "a change of the epoch", 0, False, [True])]


def expire_pinned_snapshot(record: Record) -> None:
    request = {"at_position": UNUSED_POSITION}
    append_failure(record, edit_read(record), 410, {"code": "snapshot_expired"}, {"request": request})


def append_lifecycle_read(record: Record, label: str) -> None:
    reply = {"results": [{"rows": [{"id": "a", "fields": {"shape": [1, 2]}}]}]}
    append_copy(record, edit_read(record), {"tenant": "lifecycle", "label": label, "reply": reply})


def restore_dropped_field(record: Record) -> None:
    append_lifecycle_read(record, "read-dropped")


def restore_deleted_rows(record: Record) -> None:
    append_lifecycle_read(record, "read-created")


def retain_deleted_bytes(record: Record) -> None:
    record.marker_files = {"marker": ["bucket/objects/1"]}


def fail_commit_during_drain(record: Record) -> None:
    drain = next(fault for fault in record.faults if fault.kind == "sigterm")
    error = {"code": "unavailable", "outcome": "refused"}
    append_failure(record, edit_commit(record), 503, error, {"start_time": drain.start_time})


def fail_commit_during_moves(record: Record) -> None:
    commit = edit_commit(record)
    record.faults = [*record.faults, Fault("kill_and_settle", commit.start_time - 11, commit.end_time)]
    append_failure(record, commit, 503, {"code": "unavailable", "outcome": "refused"}, {})


def fail_internally(record: Record) -> None:
    append_failure(record, edit_read(record), 500, {"code": "internal"}, {})


def edit_call(record: Record, predicate: Callable[[Call], object]) -> Call:
    """Replaces the last successful call that matches with a deep copy, and returns the copy."""
    index = max(index for index, call in enumerate(record.calls) if call.has_succeeded() and predicate(call))
    record.calls = [*record.calls[:index], copy.deepcopy(record.calls[index]), *record.calls[index + 1 :]]
    return record.calls[index]


def append_repeated_deletion(record: Record, client_kind: str) -> None:
    """Appends the calls on a tenant that is missing after it was deleted and created again."""
    calls = [
        Call("recreated", client_kind, kind, {}, index, index + 0.5, ["succeeded"], abandoned_copies=["paused"])
        for index, kind in enumerate(["create", "delete", "create", "read"])
    ]
    calls[-1].outcomes, calls[-1].reply = ["refused"], {"error": {"code": "tenant_not_found", "retryable": False}}
    record.calls = record.calls + calls


def repeat_sdk_deletion(record: Record) -> None:
    append_repeated_deletion(record, "sdk-direct")


def repeat_conditional_deletion(record: Record) -> None:
    append_repeated_deletion(record, "http-conditional")


def run_deletion_after_pause(record: Record) -> None:
    append_repeated_deletion(record, "http-plain")


def refuse_unknown_commit(record: Record) -> None:
    edit_call(record, lambda call: call.kind == "commit").outcomes = ["unknown", "refused"]


def add_row_to_pinned_snapshot(record: Record) -> None:
    read = edit_call(record, lambda call: "at_position" in call.arguments)
    read.reply["results"][0]["rows"].append({"id": "later", "fields": {}})


def count_hidden_row_in_score(record: Record) -> None:
    read = edit_call(record, lambda call: "filter" in call.arguments)
    row = {"id": "visible", "fields": {"body": read.arguments["queries"][1]["text"]["query"].split()[0]}}
    score = compute_bm25_score(frequency=1, length=1, average_length=1, match_count=2, row_count=2)
    read.reply["results"] = [{"rows": [row]}, {"rows": [row | {"score": score}]}]


FALSIFICATIONS: dict[Callable[[Record], None], str] = {
    lose_commit: "P1",
    expose_uncommitted_write: "P2",
    acknowledge_in_old_epoch: "P2",
    expose_extra_edge: "P3",
    expose_extra_posting: "P3",
    expose_extra_vector: "P3",
    serve_stale_read: "P4",
    serve_stale_lease_read: "P4-lease",
    commit_twice: "P5",
    save_refused_commit: "P5-refused",
    extend_outage: "P5-10s",
    delay_probe: "audit-stall",
    resolve_committed_id_as_aborted: "resolve",
    accept_reused_id: "reuse",
    commit_in_the_past: "real-time",
    ignore_precondition: "serializable",
    abort_without_cause: "abort-cause",
    create_money: "invariants",
    mix_page_positions: "cursor",
    repeat_increment: "P3",
    lose_added_element: "P3",
    skip_search_hit: "search-pages",
    repeat_search_page: "search-pages",
    expire_search_within_epoch: "search-pages",
    expire_pinned_snapshot: "snapshot",
    restore_dropped_field: "schema",
    restore_deleted_rows: "deletion",
    retain_deleted_bytes: "erasure",
    fail_commit_during_drain: "sigterm",
    fail_commit_during_moves: "moves",
    fail_internally: "errors",
    repeat_sdk_deletion: "once-sdk",
    repeat_conditional_deletion: "once-headers",
    run_deletion_after_pause: "paused-copy",
    refuse_unknown_commit: "P5-unknown",
    add_row_to_pinned_snapshot: "pins",
    count_hidden_row_in_score: "filter-score",
}


def test_parallel_check_gives_the_same_report(record: Record) -> None:
    falsified = dataclasses.replace(record, exchanges=list(record.exchanges))
    for falsify in (lose_commit, extend_outage, delay_probe, fail_internally):
        falsify(falsified)
    assert vars(check_record(falsified, process_count=3)) == vars(check_record(falsified))


def test_every_promise_has_a_falsification() -> None:
    """`test_bulk_model.py` falsifies `bulk`, and `test_sequential_clients.py` falsifies `indexing`."""
    assert {*FALSIFICATIONS.values(), *HISTORY_FALSIFICATIONS.values(), "bulk", "indexing"} == set(PROMISES)


@pytest.mark.parametrize("falsify", FALSIFICATIONS, ids=lambda function: function.__name__)
def test_checker_rejects_falsified_record(record: Record, falsify: Callable[[Record], None]) -> None:
    falsified = dataclasses.replace(record, exchanges=list(record.exchanges))
    falsify(falsified)
    assert FALSIFICATIONS[falsify] in check_record(falsified).get_violated_promises()


@pytest.mark.parametrize("falsify", HISTORY_FALSIFICATIONS, ids=lambda function: function.__name__)
def test_checker_rejects_falsified_history(record: Record, falsify: Callable[[Record], None]) -> None:
    promise = HISTORY_FALSIFICATIONS[falsify]
    # Replaying the long-lived tenants takes most of a check's time.
    tenants = record.tenants[-1:] if promise == "backup" else []
    falsified = dataclasses.replace(
        record, exchanges=list(record.exchanges), tenants=tenants, sparse_tenants=[], indexed_tenants=[], calls=[]
    )
    assert promise not in check_record(falsified).get_violated_promises()
    falsify(falsified)
    assert promise in check_record(falsified).get_violated_promises()
