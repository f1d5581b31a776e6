"""Short histories of calls, each with one result that the manual allows and one that it forbids."""

import pytest

from .call_checks import check_calls
from .record import Call, Record, Report


def build_read(*row_ids, pin_id="", has_note=True):
    rows = [{"id": row_id, "fields": {"note": 1} if has_note else {}} for row_id in row_ids]
    return {"kind": "read", "reply": {"results": [{"rows": rows}]}, "pin_id": pin_id}


def build_failure(code, outcome="refused"):
    return {"outcomes": [outcome], "reply": {"error": {"code": code, "retryable": code == "transport"}}}


def find_violated_promises(client_kind, steps):
    """Each step runs after the previous one, unless that one has its own `end_time`."""
    defaults = {"tenant": "tenant", "client_kind": client_kind, "arguments": {}, "outcomes": ["succeeded"]}
    calls = [
        Call(**defaults | {"start_time": index, "end_time": index + 0.5} | step) for index, step in enumerate(steps)
    ]
    report = Report()
    check_calls(Record(calls=calls), report)
    return report.get_violated_promises()


CREATE, DELETE, DROP = {"kind": "create"}, {"kind": "delete"}, {"kind": "drop"}
COMMIT = {"kind": "commit", "arguments": {"id": "a", "fields": {}}}
PIN = {"kind": "pin", "pin_id": "pin"}
READ_MISSING = {"kind": "read"} | build_failure("tenant_not_found")
READ_EXPIRED = {"kind": "read", "pin_id": "pin"} | build_failure("snapshot_expired")
READ_ROW, READ_EMPTY, READ_DROPPED = build_read("a"), build_read(), build_read("a", has_note=False)
STILL_RUNNING = {"end_time": 100}
UNKNOWN = build_failure("transport", "unknown")
PAUSED_COPY, RUNNING_COPY = {"abandoned_copies": ["paused"]}, {"abandoned_copies": ["running"]}

# For each history: the calls after the tenant's creation, an allowed last read, and a forbidden one.
SDK_HISTORIES = {
    "late_delete": ([DELETE, CREATE, COMMIT], READ_ROW, READ_MISSING),
    "retried_delete": ([DELETE | STILL_RUNNING, READ_MISSING, CREATE, COMMIT], READ_ROW, READ_MISSING),
    "resent_delete": ([DELETE | RUNNING_COPY, CREATE], READ_EMPTY, READ_MISSING),
    "unknown_delete": ([DELETE | UNKNOWN, READ_EMPTY, READ_MISSING, CREATE], READ_EMPTY, READ_MISSING),
    "outdated_delete": ([DELETE | build_failure("tenant_not_found", "unknown"), CREATE], READ_EMPTY, READ_MISSING),
    "late_creation": ([DELETE], READ_MISSING, READ_EMPTY),
    "late_drop": ([DROP, COMMIT], READ_ROW, READ_DROPPED),
    "lost_drop": ([COMMIT, DROP], READ_DROPPED, READ_ROW),
    "commit_in_two_incarnations": ([COMMIT | STILL_RUNNING, READ_ROW, DELETE, CREATE], READ_EMPTY, READ_ROW),
}
PLAIN_HISTORIES = {
    "refused_commit": ([COMMIT | build_failure("transport")], READ_EMPTY, READ_ROW),
    "paused_delete": ([DELETE | PAUSED_COPY, CREATE, COMMIT], READ_ROW, READ_MISSING),
    "paused_commit": ([COMMIT | PAUSED_COPY, DELETE, CREATE], READ_EMPTY, READ_ROW),
    "three_effects_of_two_copies": ([DELETE | RUNNING_COPY, CREATE, READ_MISSING, CREATE], READ_EMPTY, READ_MISSING),
}
PIN_HISTORIES = {
    "lost_pin": ([PIN, COMMIT], build_read(pin_id="pin"), READ_EXPIRED),
    "changed_snapshot": ([PIN, COMMIT], build_read(pin_id="pin"), build_read("a", pin_id="pin")),
    "pin_of_deleted_tenant": ([COMMIT, PIN, DELETE, CREATE], READ_EXPIRED, build_read("a", pin_id="pin")),
}


@pytest.mark.parametrize(
    ("client_kind", "promise", "history"),
    [
        pytest.param(client_kind, promise, history, id=name)
        for client_kind, promise, histories in [
            ("sdk-balanced", "once-sdk", SDK_HISTORIES),
            ("http-plain", "paused-copy", PLAIN_HISTORIES),
            ("sdk-direct", "pins", PIN_HISTORIES),
        ]
        for name, history in histories.items()
    ],
)
def test_checker_accepts_only_the_allowed_read(client_kind, promise, history):
    steps, allowed_read, forbidden_read = history
    assert find_violated_promises(client_kind, [CREATE, *steps, allowed_read]) == set()
    assert find_violated_promises(client_kind, [CREATE, *steps, forbidden_read]) == {promise}


@pytest.mark.parametrize(("client_kind", "expected"), [("sdk-balanced", {"P5-refused"}), ("http-conditional", set())])
def test_only_a_refusal_of_the_sdk_covers_abandoned_copies(client_kind, expected):
    commit = COMMIT | RUNNING_COPY | STILL_RUNNING | build_failure("tenant_not_found")
    assert find_violated_promises(client_kind, [CREATE, commit, READ_EMPTY, DELETE]) == set()
    assert find_violated_promises(client_kind, [CREATE, commit, READ_ROW, DELETE]) == expected
