"""Checks the exchanges of `history.py`: it computes a tenant's state at every position, and compares each reply."""

import bisect
import math
from collections import defaultdict
from dataclasses import replace
from functools import partial

from .bulk_model import BULK_TENANT, BulkState
from .history import COPY_SEPARATOR, HISTORY_PREFIX, LARGE_FEED_TENANT
from .lifecycle import is_answered
from .model import Abort, State, list_declared_fields
from .outcomes import Watermark, get_outcome
from .record import Check, Exchange, Json, Record, Report

# For each label: its promise and the allowed statuses.
EXPECTED_STATUSES = {
    "history-create": ("undelete", (200, 201)),
    "history-settings": ("schema", (200,)),
    "history-declare": ("schema", (200,)),
    "history-drop": ("schema", (200,)),
    "history-delete": ("undelete", (200,)),
    "history-late-undelete": ("undelete", (404,)),
    "history-read-deleted": ("undelete", (404,)),
    "history-existing-target": ("copy", (409,)),
    "history-predecessor": ("predecessor", (410,)),
    "history-future-restore": ("restore", (400,)),
    "history-purge": ("purge", (200,)),
    "history-restore-purged": ("purge", (404, 410)),
}


def join_feed_pages(page: Exchange, next_page: Exchange) -> Exchange:
    """Returns both pages as one. `next_page` continues the last change of `page`."""
    *changes, part = page.reply["changes"]
    next_changes = list(next_page.reply["changes"])
    if next_changes and next_changes[0]["position"] == part["position"]:
        part = part | {"operations": part["operations"] + next_changes.pop(0)["operations"]}
    return replace(page, reply=next_page.reply | {"changes": [*changes, part, *next_changes]})


class HistoryChecker:
    def __init__(self, record: Record, exchanges: list[Exchange], report: Report) -> None:
        self.record, self.exchanges, self.report = record, exchanges, report
        self.answers = [exchange for exchange in exchanges if is_answered(exchange)]
        # The position in the reply to a copy is the target's.
        self.observed = Watermark([a for a in self.answers if "position" in a.reply and a.route != "/copy"])
        self.affected_counts = {a.reply["position"]: a.reply["affected"] for a in self.answers if "affected" in a.reply}
        # The first attempt of the request that changed the state at each position.
        self.events: dict[int, Exchange] = {}
        self.positions: list[int] = []
        self.states: list[State] = []
        # The positions of a deleted tenant, and those at which a resent change without an id may have taken effect.
        self.undefined_positions: set[int] = set()
        self.time_positions: dict[str, int] = {}
        # For the `position` and `cursor` of a page that ends within a change: all pages so far, joined.
        self.unfinished_pages: dict[tuple[int, str], Exchange] = {}
        for answer in self.answers:
            if "at_time" in answer.request and answer.status == 200:
                self.time_positions.setdefault(answer.request["at_time"], answer.reply["position"])
        self.acknowledged = Watermark(self.collect_requests() + self.collect_sequential_changes())

    def collect_requests(self) -> list[Exchange]:
        """Adds the commits and restores to `events`, and returns their acknowledgements."""
        groups, acknowledgements = defaultdict(list), []
        for exchange in self.exchanges:
            if exchange.route in ("/commit", "/restore", "/resolve") and not exchange.label:
                groups[exchange.request["request_id"]].append(exchange)
        for group in groups.values():
            first = next(exchange for exchange in group if exchange.route != "/resolve")
            answers = [exchange for exchange in group if is_answered(exchange)]
            outcomes = {get_outcome(answer) or answer.format_summary() for answer in answers}
            promise = "P5" if first.route == "/commit" else "restore" if len(first.request) > 1 else "undelete"
            holds = len(outcomes) == 1 and all(map(get_outcome, answers))
            self.report.check(promise, holds, f"the outcomes are {outcomes}", first)
            if first.route == "/restore" and "aborted" in outcomes:
                abort_time = min(answer.end_time for answer in answers)
                is_resolved = any(other.route == "/resolve" and other.start_time < abort_time for other in group)
                self.report.check(promise, is_resolved, "aborted without a resolve", first)
            if first.route == "/commit" and first.tenant.startswith(BULK_TENANT):
                self.report.check("bulk", "aborted" not in outcomes, "aborted within all limits", answers[0])
            for position in outcomes:
                if isinstance(position, int):
                    self.report.check("P2", position not in self.events, f"two requests have {position=}", first)
                    self.events[position] = first
            acknowledgements += [answer for answer in answers if "position" in answer.reply]
        return acknowledgements

    def collect_sequential_changes(self) -> list[Exchange]:
        """Adds the creations and schema changes to `events`, and returns their acknowledgements."""
        acknowledgements, attempts = [], []
        for exchange in self.exchanges:
            if exchange.label in ("history-create", "history-declare", "history-drop"):
                attempts.append(exchange)
                if "position" in exchange.reply:
                    floor = self.observed.get_position(attempts[0].start_time)
                    self.undefined_positions.update(range(floor + 1, exchange.reply["position"]))
                    # A change without an effect reports the position of the previous one.
                    self.events.setdefault(exchange.reply["position"], attempts[0])
                    acknowledgements.append(exchange)
                    attempts = []
        for deletion in self.answers:
            if deletion.label == "history-delete":
                floor = self.observed.get_position(deletion.start_time)
                next_position = min((position for position in self.events if position > floor), default=floor)
                self.undefined_positions.update(range(floor + 1, next_position))
        return acknowledgements

    def get_state(self, position: int) -> State:
        return self.states[bisect.bisect_right(self.positions, position) - 1]

    def get_point(self, request: Json) -> int | None:
        return self.time_positions.get(request["time"]) if "time" in request else request.get("position")

    def get_last_possible_position(self, time: float) -> float:
        """Returns the position before the first change that was sent after `time`."""
        return min((p for p, event in self.events.items() if event.start_time > time), default=math.inf) - 1

    def replay_events(self, initial_state: State) -> None:
        self.positions, self.states = [-1], [initial_state]
        for position, event in sorted(self.events.items()):
            state = (initial_state if event.label == "history-create" else self.states[-1]).copy_state()
            if event.route == "/commit":
                result = state.run_commit(event.request, position)
                holds = not isinstance(result, Abort) and self.affected_counts.get(position, result) == result
                self.report.check("serializable", holds, f"the model gives {result}", event)
            elif event.route == "/restore":
                if (point := self.get_point(event.request)) is not None:
                    state = self.get_state(point)
            elif event.label == "history-drop":
                state.drop_field(event.route.removeprefix("/fields/"), position)
            else:
                state.declared_fields |= list_declared_fields(event.request)
            if not event.label:
                floor = self.observed.get_position(event.start_time)
                self.report.check("real-time", position > floor, f"position {floor} was seen before", event)
            self.positions.append(position)
            self.states.append(state)

    def get_read_promise(self, read: Exchange) -> str:
        if read.tenant.startswith(BULK_TENANT):
            return "bulk"
        if read.request.keys() & {"at_position", "at_time"}:
            return "past-read"
        if COPY_SEPARATOR in read.tenant:
            return "copy"
        event = self.events.get(read.reply.get("position", -1))
        return "undelete" if event and event.request.keys() == {"request_id"} else "restore"

    def check_read(self, read: Exchange) -> None:
        promise, position = self.get_read_promise(read), read.reply.get("position", -1)
        bounds: tuple[float, float] = (self.acknowledged.get_position(read.start_time), math.inf)
        if "at_position" in read.request:
            if read.request["at_position"] in self.undefined_positions:
                return
            bounds = (read.request["at_position"], read.request["at_position"])
        elif timestamp := read.request.get("at_time"):
            start_time, end_time = self.record.time_intervals[timestamp]
            bounds = (self.acknowledged.get_position(start_time), self.get_last_possible_position(end_time))
            first_position = self.time_positions.get(timestamp)
            self.report.check(promise, position == first_position, f"{timestamp} had {first_position=}", read)
        self.report.check(promise, bounds[0] <= position <= bounds[1], f"expected a position in {bounds}", read)
        if read.status == 200:
            difference = self.get_state(position).find_read_difference(read)
            self.report.check(promise, difference is None, f"{difference}", read)

    def check_description(self, description: Exchange) -> None:
        position = int(description.route.removeprefix("/history/"))
        if position not in self.undefined_positions:
            state, reply = self.get_state(position), description.reply
            expected = (state.declared_fields, state.count_rows(state.rows | state.receipts))
            actual = (list_declared_fields(reply.get("schema", {})), reply.get("row_count"))
            self.report.check("past-read", actual == expected, f"expected {expected}", description)

    def check_feed_page(self, page: Exchange) -> None:
        # No consumer meets a purge, and those without a cursor meet no restore of 32 MiB.
        self.report.check("feed", page.status == 200, "an interruption without a cause", page)
        if page.status != 200:
            return
        self.report.check("feed", len(page.reply["changes"]) <= page.request["limit"], "it exceeds the limit", page)
        if cursor := page.request.get("cursor"):
            page = join_feed_pages(self.unfinished_pages[page.request["after"], cursor], page)
        if cursor := page.reply.get("cursor"):
            self.unfinished_pages[page.reply["position"], cursor] = page
            return
        after, end_position, changes = page.request["after"], page.reply["position"], page.reply["changes"]
        positions = [after, *(change["position"] for change in changes), end_position + 1]
        self.report.check("feed", positions == sorted(set(positions)), "the changes are out of order or repeated", page)
        floor = self.acknowledged.get_position(page.start_time)
        self.report.check("feed", end_position > after or after >= floor, f"it ends before position {floor}", page)
        if after in self.undefined_positions:
            return
        replica, changes_by_position = self.get_state(after).copy_state(), {c["position"]: c for c in changes}
        for position in range(after + 1, end_position + 1):
            if position in changes_by_position:
                replica.apply_change(changes_by_position[position])
            if position not in self.undefined_positions:
                actual, expected = replica.get_content(), self.get_state(position).get_content()
                keys = [key for key in actual | expected if actual.get(key) != expected.get(key)]
                self.report.check("feed", not keys, f"at {position=} the replica differs in {keys[:5]}", page)

    def check_copy(self, attempts: list[Exchange], target_exchanges: list[Exchange]) -> None:
        answers = [attempt for attempt in attempts if is_answered(attempt)]
        positions = {answer.reply.get("position", answer.format_summary()) for answer in answers}
        holds = len(positions) == 1 and answers[0].status < 300
        self.report.check("copy", holds, f"the replies are {positions}", answers[0])
        if (point := self.get_point(attempts[0].request)) is not None:
            states = [self.get_state(point)]
        else:
            floor = self.acknowledged.get_position(attempts[0].start_time)
            ceiling = self.get_last_possible_position(min(answer.end_time for answer in answers))
            states = [self.get_state(position) for position in [floor, *self.positions] if floor <= position <= ceiling]
        if export := next((e for e in target_exchanges if e.route == "/query" and e.status == 200), None):
            states = [state for state in states if not state.find_read_difference(export)] or states
        HistoryChecker(self.record, target_exchanges, self.report).check_tenant(states[0] if states else State())

    def check_tenant(self, initial_state: State) -> None:
        self.replay_events(initial_state)
        for answer in self.answers:
            if answer.label == "history-late-undelete" and answer.status == 200:
                event = self.events.get(answer.reply["position"])
                holds = event is not None and event.request == answer.request
                self.report.check("undelete", holds, "expected 404 or the position of the first reply", answer)
            elif answer.label:
                promise, statuses = EXPECTED_STATUSES[answer.label]
                self.report.check(promise, answer.status in statuses, f"{answer.label} expects {statuses}", answer)
            elif answer.route == "/query":
                self.check_read(answer)
            elif answer.route.startswith("/history/"):
                self.check_description(answer)
            elif answer.route.startswith("/changes"):
                self.check_feed_page(answer)


def build_history_checks(record: Record) -> list[Check]:
    """Returns one check for each tenant with a retention, which includes its copies."""
    by_tenant, copies = defaultdict(list), defaultdict(list)
    for exchange in sorted(record.exchanges, key=lambda exchange: exchange.start_time):
        if exchange.tenant.startswith((HISTORY_PREFIX, LARGE_FEED_TENANT)):
            by_tenant[exchange.tenant].append(exchange)
            if exchange.route == "/copy" and not exchange.label:
                copies[exchange.request["target"]].append(exchange)

    def check_history(name: str, report: Report) -> None:
        checker = HistoryChecker(record, by_tenant[name], report)
        checker.check_tenant(BulkState() if name == BULK_TENANT else State())
        for target in targets_by_source[name]:
            checker.check_copy(copies[target], by_tenant[target])

    targets_by_source: dict[str, list[str]] = {name: [] for name in by_tenant if name not in copies}
    for target, attempts in copies.items():
        targets_by_source[attempts[0].tenant].append(target)
    return [partial(check_history, name) for name in targets_by_source]
