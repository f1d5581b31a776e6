"""Changes to a record that each break one promise about history or backups, for `test_audit.py`."""

import copy
import dataclasses
from collections.abc import Callable

from .history import COPY_SEPARATOR, HISTORY_PREFIX
from .lifecycle import is_answered
from .model import EXPORT_QUERIES
from .record import Exchange, Json, Observation, Record

EXTRA_EDGE = {"source": "extra", "label": "cites", "target": "extra", "fields": {}}


def edit_first(record: Record, predicate: Callable[[Exchange], object]) -> Exchange:
    """Replaces the first matching answer of a tenant with history by a deep copy, and returns the copy."""
    index = next(
        index
        for index, exchange in enumerate(record.exchanges)
        if exchange.tenant.startswith(HISTORY_PREFIX) and is_answered(exchange) and predicate(exchange)
    )
    record.exchanges[index] = copy.deepcopy(record.exchanges[index])
    return record.exchanges[index]


def edit_backup(record: Record) -> list[Exchange]:
    """Returns the read and the lookups of one restored tenant."""
    record.backups = copy.deepcopy(record.backups)
    exchanges = record.backups[0].exchanges
    return [exchange for exchange in exchanges if exchange.tenant == record.tenants[0] and is_answered(exchange)]


def edit_changes(record: Record) -> list[Json]:
    """Returns the changes of a feed page, without those that have no operations."""
    page = edit_first(record, lambda page: any(change["operations"] for change in page.reply.get("changes", [])))
    changes = page.reply["changes"] = [change for change in page.reply["changes"] if change["operations"]]
    return changes


def repeat_at_next_position(record: Record, predicate: Callable[[Exchange], object]) -> None:
    answer = edit_first(record, lambda exchange: exchange.status < 300 and predicate(exchange))
    record.exchanges.append(dataclasses.replace(answer, reply={"position": answer.reply["position"] + 1}))


def add_edge_to_past_read(record: Record) -> None:
    edit_first(record, lambda read: "at_position" in read.request).reply["results"][1]["edges"].append(EXTRA_EDGE)


def read_at_other_position(record: Record) -> None:
    edit_first(record, lambda read: "at_position" in read.request).request["at_position"] += 1


def select_old_position_by_time(record: Record) -> None:
    edit_first(record, lambda read: "at_position" in read.request).request = {"at_time": "T", "queries": EXPORT_QUERIES}
    record.time_intervals = record.time_intervals | {"T": [record.load_end_time, record.load_end_time]}


def miscount_past_rows(record: Record) -> None:
    edit_first(record, lambda exchange: exchange.route.startswith("/history/")).reply["row_count"] += 1


def restore_twice(record: Record) -> None:
    repeat_at_next_position(record, lambda exchange: exchange.route == "/restore" and len(exchange.request) > 1)


def acknowledge_restore_without_effect(record: Record) -> None:
    """Turns an undeletion, which keeps the last state, into a restore of the first position."""
    undeletion = edit_first(record, lambda exchange: exchange.route == "/restore" and len(exchange.request) == 1)
    request = undeletion.request
    for index, exchange in enumerate(record.exchanges):
        if exchange.route == "/restore" and exchange.request == request:
            record.exchanges[index] = dataclasses.replace(exchange, request=request | {"position": 0})
    read = edit_first(record, lambda exchange: exchange.tenant == undeletion.tenant and is_present_export(exchange))
    # The last state may itself be empty.
    read.reply["results"][1]["edges"] = read.reply["results"][1]["edges"] or [EXTRA_EDGE]


def is_present_export(exchange: Exchange) -> bool:
    return exchange.status == 200 and exchange.request == {"queries": EXPORT_QUERIES}


def undelete_other_state(record: Record) -> None:
    read = edit_first(record, lambda exchange: COPY_SEPARATOR not in exchange.tenant and is_present_export(exchange))
    read.reply["results"][1]["edges"].append(EXTRA_EDGE)


def read_deleted_tenant(record: Record) -> None:
    edit_first(record, lambda exchange: exchange.label == "history-read-deleted").status = 200


def copy_twice(record: Record) -> None:
    repeat_at_next_position(record, lambda exchange: exchange.route == "/copy")


def add_row_to_copy(record: Record) -> None:
    read = edit_first(record, lambda exchange: COPY_SEPARATOR in exchange.tenant and is_present_export(exchange))
    read.reply["results"][0]["rows"].append({"id": "extra", "version": 1, "fields": {}})


def copy_onto_existing_tenant(record: Record) -> None:
    edit_first(record, lambda exchange: exchange.label == "history-existing-target").status = 200


def omit_change(record: Record) -> None:
    edit_changes(record).pop()


def omit_operation(record: Record) -> None:
    edit_changes(record)[0]["operations"].pop()


def interrupt_feed_without_cause(record: Record) -> None:
    page = edit_first(record, lambda exchange: "changes" in exchange.reply)
    page.status, page.reply = 410, {"error": {"resume_position": page.request["after"] + 1}}


def end_feed_early(record: Record) -> None:
    page = edit_first(record, lambda exchange: "changes" in exchange.reply)
    page.reply = {"changes": [], "position": page.request["after"]}


def restore_purged_tenant(record: Record) -> None:
    restore = edit_first(record, lambda exchange: exchange.route == "/restore" and exchange.status == 200)
    record.exchanges.append(dataclasses.replace(restore, label="history-restore-purged"))


def read_predecessor(record: Record) -> None:
    record.exchanges.append(dataclasses.replace(edit_first(record, is_present_export), label="history-predecessor"))


def repeat_late_undeletion(record: Record) -> None:
    repeat_at_next_position(record, lambda exchange: exchange.route == "/restore" and len(exchange.request) == 1)
    record.exchanges[-1].label = "history-late-undelete"


def repeat_unanswered_call(record: Record) -> None:
    record.observations = [Observation("lost-reply", "the pin count", 0, 2, [1])]


def fail_queried_creation(record: Record) -> None:
    record.observations = [Observation("creation", "the status", 0, 503, [200, 201])]


def overwrite_backup(record: Record) -> None:
    record.observations = [Observation("backup-owner", "the start of a node", 0, "successful", ["refused"])]


def add_edge_to_backup(record: Record) -> None:
    edit_backup(record)[0].reply["results"][2]["edges"].append(EXTRA_EDGE)


def omit_acknowledged_commit_from_backup(record: Record) -> None:
    edit_backup(record)
    record.backups[0].start_time = record.load_end_time


def change_outcome_in_backup(record: Record) -> None:
    edit_backup(record)[1].reply = {"outcome": "aborted"}


def reuse_positions_after_restore(record: Record) -> None:
    edit_backup(record)[0].reply["position"] = 1


def fail_backup(record: Record) -> None:
    edit_backup(record)
    record.backups[0].error = "verify exited with 1"


HISTORY_FALSIFICATIONS: dict[Callable[[Record], None], str] = {
    add_edge_to_past_read: "past-read",
    read_at_other_position: "past-read",
    select_old_position_by_time: "past-read",
    miscount_past_rows: "past-read",
    restore_twice: "restore",
    acknowledge_restore_without_effect: "restore",
    undelete_other_state: "undelete",
    read_deleted_tenant: "undelete",
    copy_twice: "copy",
    add_row_to_copy: "copy",
    copy_onto_existing_tenant: "copy",
    omit_change: "feed",
    omit_operation: "feed",
    interrupt_feed_without_cause: "feed",
    end_feed_early: "feed",
    restore_purged_tenant: "purge",
    repeat_late_undeletion: "undelete",
    read_predecessor: "predecessor",
    repeat_unanswered_call: "lost-reply",
    fail_queried_creation: "creation",
    overwrite_backup: "backup-owner",
    add_edge_to_backup: "backup",
    omit_acknowledged_commit_from_backup: "backup",
    change_outcome_in_backup: "backup",
    reuse_positions_after_restore: "backup",
    fail_backup: "backup",
}
