"""Checks a record against the promises.

Positions give the commits of a tenant a total order, so no search for a linearization is needed: the model
replays the commits in that order, and every read is compared with the model at the position that it reports.
"""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, replace
from functools import partial

from .bulk_model import BULK_TENANT
from .call_checks import check_calls
from .client import SHORT_TIMEOUT
from .history_checks import build_history_checks
from .indexing import INDEXED_PREFIX
from .lifecycle import check_lifecycles, is_answered
from .model import Abort, Model
from .outcomes import Watermark, get_outcome
from .parallel_checks import run_checks
from .record import NOT_DELIVERED, Backup, Exchange, Json, Record, Report
from .workload import ACCOUNT_IDS, BALANCE_QUERY, INITIAL_BALANCE, SEARCH_PAGES_LABEL, UNPINNED_PAGES_LABEL

MAX_UNAVAILABLE_SECONDS = 10
MAX_DRAIN_SECONDS = 30
# Includes the interval of up to 0.4 s between a tenant's probes.
MAX_STALL_SECONDS = 2


@dataclass
class Request:
    """What all exchanges about one request id say together."""

    body: Json
    attempts: list[Exchange]
    # None if the id did not commit.
    position: int | None


def check_request_id(exchanges: list[Exchange], report: Report) -> Request:
    attempts = [exchange for exchange in exchanges if exchange.route == "/commit" and exchange.label != "reuse"]
    lookups = [exchange for exchange in exchanges if exchange.route != "/commit"]
    decisions = [exchange for exchange in attempts + lookups if get_outcome(exchange) is not None]
    outcomes = {get_outcome(exchange) for exchange in decisions}
    report.check("P5", len(outcomes) == 1, f"the outcomes are {outcomes}", attempts[0])
    first_replies = [attempt for attempt in attempts if attempt.reply.get("replayed") is False]
    report.check("P5", len(first_replies) <= 1, "several replies have replayed=false", attempts[0])
    aborts = [attempt for attempt in attempts if get_outcome(attempt) == "aborted"]
    errors = {tuple(abort.get_error(key) for key in ("code", "id", "current_version")) for abort in aborts}
    report.check("P5", len(errors) <= 1, f"the retries got different errors {errors}", attempts[0])
    position = min((outcome for outcome in outcomes if isinstance(outcome, int)), default=None)
    if all(attempt.is_refused() for attempt in attempts):
        report.check("P5-refused", position is None, f"committed at position {position}", attempts[0])
    decision_time = min((decision.end_time for decision in decisions), default=math.inf)
    for lookup in lookups:
        if lookup.status == 200 and (lookup.route == "/resolve" or lookup.start_time > decision_time):
            report.check("resolve", get_outcome(lookup) == (position or "aborted"), f"expected {outcomes}", lookup)
    if any(abort.get_error("code") == "request_aborted" for abort in aborts):
        report.check("resolve", any(lookup.route == "/resolve" for lookup in lookups), "never resolved", aborts[0])
    for exchange in exchanges:
        if exchange.label == "reuse" and 0 < exchange.status < 429:
            codes = {"request_id_reused"} if position else {"request_id_reused", "request_aborted"}
            report.check("reuse", exchange.get_error("code") in codes, f"expected one of {codes}", exchange)
    return Request(attempts[0].request, attempts, position)


def get_read_promise(read: Exchange) -> str:
    if read.tenant.startswith(INDEXED_PREFIX):
        return "indexing"
    if read.label.startswith(SEARCH_PAGES_LABEL):
        return "search-pages"
    return "snapshot" if "at_position" in read.request else "cursor" if read.label else "P3"


def merge_pages(pages: list[Exchange], report: Report) -> Exchange | None:
    """Returns the pages of one cursor or search as a single reply, or None if it expired before its end."""
    positions = {page.reply["position"] for page in pages if page.status == 200}
    report.check(get_read_promise(pages[0]), len(positions) <= 1, f"the pages have the positions {positions}", pages[0])
    if any(page.status != 200 for page in pages):
        return None
    results = [page.reply["results"][0] for page in pages]
    key = "rows" if "rows" in results[0] else "edges"
    reply = pages[0].reply | {"results": [{key: [item for result in results for item in result[key]]}]}
    return replace(pages[0], reply=reply)


class TenantChecker:
    def __init__(self, exchanges: list[Exchange], report: Report) -> None:
        self.exchanges = exchanges
        self.report = report
        by_request_id = defaultdict(list)
        for exchange in exchanges:
            if exchange.route.startswith("/requests/"):
                by_request_id[exchange.route.removeprefix("/requests/")].append(exchange)
            elif "request_id" in exchange.request:
                by_request_id[exchange.request["request_id"]].append(exchange)
        self.requests = [check_request_id(group, report) for group in by_request_id.values()]
        self.request_positions = {request.body["request_id"]: request.position for request in self.requests}
        self.replies = [exchange for exchange in exchanges if exchange.status == 200 and "position" in exchange.reply]
        self.observed = Watermark(self.replies)
        self.acknowledged = Watermark([reply for reply in self.replies if reply.route in ("/commit", "/resolve")])
        drops = [exchange for exchange in exchanges if exchange.route.startswith("/fields/")]
        self.drops = [drop for drop in drops if drop.status == 200]
        self.ignored_fields = {
            drop.route.removeprefix("/fields/") for drop in drops if drop.status != 200 and not drop.is_refused()
        }

    def check_commit_order(self) -> None:
        committed = sorted((request for request in self.requests if request.position), key=lambda r: r.position or 0)
        last_position, last_epoch = 0, 0
        for request in committed:
            position, first_attempt = request.position or 0, request.attempts[0]
            self.report.check("P2", position > last_position, f"two commits have position {position}", first_attempt)
            last_position = position
            floor = self.observed.get_position(min(attempt.start_time for attempt in request.attempts))
            self.report.check("real-time", position > floor, f"position {floor} was seen before", first_attempt)
            for attempt in request.attempts:
                if attempt.reply.get("replayed") is False:
                    epoch = attempt.reply["epoch"]
                    self.report.check("P2", epoch >= last_epoch, f"epoch {last_epoch} wrote earlier", attempt)
                    last_epoch = epoch

    def check_read_positions(self) -> None:
        unpins = [exchange for exchange in self.exchanges if exchange.route.startswith("/snapshots/")]
        for read in self.exchanges:
            if read.route != "/query" and (read.method, read.route) != ("GET", ""):
                continue
            if (pinned_position := read.request.get("at_position")) is not None:
                route = f"/snapshots/{pinned_position}"
                is_unpinned = any(unpin.route == route and unpin.start_time < read.end_time for unpin in unpins)
                is_unpinned |= read.label.startswith(UNPINNED_PAGES_LABEL) and read.status == 410
                if 0 < read.status < 429 and not is_unpinned:
                    holds = read.reply.get("position") == pinned_position
                    self.report.check(get_read_promise(read), holds, f"position {pinned_position} is pinned", read)
            elif "cursor" in read.request.get("queries", [{}])[0] or not 0 < read.status < 429:
                continue
            elif "min_position" in read.request:
                floor = max(read.request["min_position"], self.acknowledged.get_position(read.start_time))
                self.report.check("P4-lease", read.reply.get("position", -1) >= floor, f"expected {floor}", read)
            else:
                floor = self.observed.get_position(read.start_time)
                self.report.check("P4", read.reply.get("position", -1) >= floor, f"expected {floor}", read)

    def collect_reads(self) -> dict[int, list[Exchange]]:
        reads = [reply for reply in self.replies if reply.route == "/query" and not reply.label]
        cursors = defaultdict(list)
        for page in self.exchanges:
            if page.label.startswith("pages-") and is_answered(page):
                cursors[page.label].append(page)
        reads += [read for pages in cursors.values() if (read := merge_pages(pages, self.report))]
        by_position = defaultdict(list)
        for read in reads:
            by_position[read.reply["position"]].append(read)
        return by_position

    def collect_aborts(self) -> list[tuple[int, float, Exchange]]:
        """Returns each abort with the range of positions whose state could have caused it, last range first."""
        commits = sorted((r.attempts[0].start_time, r.position) for r in self.requests if r.position)
        later_minimums = [*itertools.accumulate((position for _, position in reversed(commits)), min)][::-1]
        aborts = []
        for request in self.requests:
            for attempt in request.attempts:
                if attempt.get_error("code") in ("precondition_failed", "limit_exceeded"):
                    index = bisect.bisect_left(commits, (attempt.end_time, 0))
                    last_position = later_minimums[index] - 1 if index < len(commits) else math.inf
                    aborts.append((self.observed.get_position(request.attempts[0].start_time), last_position, attempt))
                    break
        return sorted(aborts, key=lambda abort: -abort[0])

    def is_abort_justified(self, model: Model, abort: Exchange) -> bool:
        if self.ignored_fields and any("position" in condition for condition in abort.request["preconditions"]):
            return True
        cause = Abort(abort.get_error("code"), abort.get_error("id"), abort.get_error("current_version"))
        return model.run_commit(abort.request, 0, dry_run=True) == cause

    def check_read(self, model: Model, read: Exchange, increment_count: int) -> None:
        promise = get_read_promise(read)
        for query, result in zip(read.request["queries"], read.reply["results"], strict=True):
            if query["type"] == "scan" and query["filter"] == {"kind": "receipt"}:
                self.check_receipts(model, result["rows"])
                continue
            difference = model.find_difference(query, result, self.ignored_fields)
            self.report.check(promise, difference is None, f"{difference}", read)
            if query == BALANCE_QUERY:
                total = sum(row["fields"].get("balance", 0) for row in result["rows"])
                counter = sum(row["fields"].get("value", 0) for row in result["rows"])
                expected = (INITIAL_BALANCE * len(ACCOUNT_IDS), increment_count)
                message = f"total and counter are {(total, counter)}, expected {expected}"
                self.report.check("invariants", (total, counter) == expected, message, read)

    def check_receipts(self, model: Model, rows: list[Json]) -> None:
        """Compares the receipts that were read from empty caches at the end with the committed requests."""
        versions = {row["id"]: row["version"] for row in rows}
        for request in self.requests:
            version = versions.get(f"receipt:{request.body['request_id']}")
            message = f"the receipt has version {version}, expected {request.position}"
            self.report.check(
                "P1" if request.position else "P2", version == request.position, message, request.attempts[0]
            )
        unexpected = versions.keys() - model.receipts.keys()
        self.report.check("P2", not unexpected, f"receipts without a commit: {sorted(unexpected)[:5]}")

    def is_backup_of(self, model: Model, position: int, exchanges: list[Exchange]) -> bool:
        """Whether the replies of a restored tenant show the data and the request ids of `position`."""
        read, *lookups = exchanges
        if any(exchange.status != 200 for exchange in exchanges):
            return False
        for lookup in lookups:
            commit_position = self.request_positions[lookup.route.removeprefix("/requests/")] or math.inf
            if get_outcome(lookup) != (commit_position if commit_position <= position else None):
                return False
        results = zip(read.request["queries"], read.reply["results"], strict=True)
        return not any(model.find_difference(query, result, self.ignored_fields) for query, result in results)

    def collect_backups(self, backups: list[Backup]) -> list[tuple[int, list[Exchange]]]:
        """Returns the lowest position that each backup may hold, with the replies of its restored tenant."""
        tenant = self.exchanges[0].tenant
        return [
            (self.acknowledged.get_position(backup.start_time), exchanges)
            for backup in backups
            if (exchanges := [e for e in backup.exchanges if e.tenant == tenant and is_answered(e)])
        ]

    def replay_log(self, backups: list[Backup]) -> None:
        unmatched_backups = self.collect_backups(backups)
        commits = {request.position: request for request in self.requests if request.position}
        drops = {drop.reply["position"]: drop.route.removeprefix("/fields/") for drop in self.drops}
        reads, future_aborts = self.collect_reads(), self.collect_aborts()
        open_aborts: list[tuple[int, float, Exchange]] = []
        model, increment_count = Model(), 0
        for position in range(max(reply.reply["position"] for reply in self.replies) + 1):
            if request := commits.get(position):
                result = model.run_commit(request.body, position)
                counts = [attempt.reply["affected"] for attempt in request.attempts if attempt.status == 200]
                holds = not isinstance(result, Abort) and all(count == result for count in counts)
                self.report.check("serializable", holds, f"the model gives {result}", request.attempts[0])
                first_operation = request.body["operations"][0]
                increment_count += first_operation.get("id") == "counter"
            if position in drops:
                model.drop_field(drops[position], position)
            for read in reads.get(position, []):
                self.check_read(model, read, increment_count)
            for floor, exchanges in list(unmatched_backups):
                if position >= floor and self.is_backup_of(model, position, exchanges):
                    unmatched_backups.remove((floor, exchanges))
                    holds = exchanges[0].reply["position"] > self.observed.get_position(math.inf)
                    self.report.check("backup", holds, "the position is not above the source's", exchanges[0])
            while future_aborts and future_aborts[-1][0] <= position:
                open_aborts.append(future_aborts.pop())
            for abort in list(open_aborts):
                if (is_justified := self.is_abort_justified(model, abort[2])) or position >= abort[1]:
                    self.report.check("abort-cause", is_justified, f"no cause at positions {abort[:2]}", abort[2])
                    open_aborts.remove(abort)
        for floor, exchanges in unmatched_backups:
            self.report.check("backup", False, f"it equals no state from position {floor}", exchanges[0])
        for abort in open_aborts:
            self.report.check("abort-cause", False, f"no cause from position {abort[0]}", abort[2])


def compute_gap(record: Record, start_time: float, end_time: float) -> float:
    """Returns the length of the part of an interval that follows the last outage of all nodes or of the bucket."""
    outage_end_times = (fault.outage_end_time for fault in record.faults if fault.start_time < end_time)
    return end_time - max([start_time, *outage_end_times])


def check_probe_intervals(record: Record, exchanges: list[Exchange], report: Report) -> None:
    """Bounds the time from the reply or timeout of a tenant's probe to the start of its next one."""
    for probe, next_probe in itertools.pairwise(exchange for exchange in exchanges if exchange.label == "probe"):
        start_time, end_time = min(probe.end_time, probe.start_time + SHORT_TIMEOUT), next_probe.start_time
        stall_seconds = compute_gap(record, start_time, end_time)
        message = f"the audit sent {probe.tenant} no probe from {start_time:.1f} to {end_time:.1f} s"
        report.check("audit-stall", stall_seconds <= MAX_STALL_SECONDS, message)
        report.longest_stall_seconds = max(report.longest_stall_seconds, stall_seconds)


def check_availability(record: Record, exchanges: list[Exchange], report: Report) -> None:
    """Bounds the time between a tenant's consecutive acknowledgements of new commits."""
    times = [exchange.end_time for exchange in exchanges if exchange.reply.get("replayed") is False]
    times = [time for time in times if record.load_start_time < time < record.load_end_time]
    for start_time, end_time in itertools.pairwise([record.load_start_time, *sorted(times), record.load_end_time]):
        faults = [fault for fault in record.faults if fault.start_time < end_time]
        gap = compute_gap(record, start_time, end_time)
        message = f"{exchanges[0].tenant} acknowledged no commit from {start_time:.1f} to {end_time:.1f} s"
        report.check("P5-10s", gap <= MAX_UNAVAILABLE_SECONDS, message)
        kind = faults[-1].kind if faults else "none"
        gap = end_time - start_time if kind == "hostile" else gap
        report.add_gap(kind, gap)


def check_errors(record: Record, report: Report) -> None:
    drains = [fault for fault in record.faults if fault.kind in ("sigterm", "sigterm_in_overload")]
    settlings = [fault for fault in record.faults if fault.kind == "kill_and_settle"]
    for drain in drains:
        report.check("sigterm", drain.exit_seconds <= MAX_DRAIN_SECONDS, f"the exit took {drain.exit_seconds} s")
    report.check("errors", not record.unexpected_exits, f"{record.unexpected_exits}")
    for exchange in record.exchanges:
        unexpected_statuses = (500,) if exchange.label == "history-future-restore" else (400, 500)
        report.check("errors", exchange.status not in unexpected_statuses, "unexpected status", exchange)
        if exchange.route != "/commit":
            continue
        if exchange.status >= 400:
            outcomes = ("unknown",) if exchange.status == 504 else ("refused", "aborted", "unknown")
            report.check("errors", exchange.get_error("outcome") in outcomes, f"expected one of {outcomes}", exchange)
        for drain in drains:
            if drain.start_time - 0.5 < exchange.start_time < drain.end_time:
                may_be_overloaded = drain.kind == "sigterm_in_overload" or exchange.tenant.startswith(BULK_TENANT)
                holds = exchange.status == NOT_DELIVERED or 200 <= exchange.status < 429
                holds |= may_be_overloaded and exchange.status == 429
                report.check("sigterm", holds, "a commit failed", exchange)
        if any(
            fault.start_time + MAX_UNAVAILABLE_SECONDS < exchange.start_time < fault.end_time for fault in settlings
        ):
            report.check("moves", 200 <= exchange.status < 429, "a commit failed", exchange)


def check_backup_commands(record: Record, report: Report) -> None:
    outages = [fault for fault in record.faults if fault.kind in ("bucket_outage", "kill_in_outage", "hostile")]
    for backup in record.backups:
        if not any(fault.start_time < backup.end_time and backup.start_time < fault.end_time for fault in outages):
            report.check("backup", not backup.error, f"at {backup.end_time:.1f} s, {backup.error}")


def check_observations(record: Record, report: Report) -> None:
    for observation in record.observations:
        message = "at {time:.1f} s, {subject} is {actual}, expected one of {allowed}".format_map(vars(observation))
        report.check(observation.promise, observation.actual in observation.allowed, message)


def check_tenant(record: Record, exchanges: list[Exchange], report: Report) -> None:
    checker = TenantChecker(exchanges, report)
    checker.check_commit_order()
    checker.check_read_positions()
    checker.replay_log(record.backups)
    if exchanges[0].tenant in record.tenants:
        check_availability(record, exchanges, report)
        check_probe_intervals(record, exchanges, report)


def check_record(record: Record, process_count: int = 1) -> Report:
    by_tenant = defaultdict(list)
    for exchange in sorted(record.exchanges, key=lambda exchange: exchange.start_time):
        by_tenant[exchange.tenant].append(exchange)
    record_checks = (check_lifecycles, check_calls, check_backup_commands, check_errors, check_observations)
    tenants = record.tenants + record.sparse_tenants + record.indexed_tenants
    checks = [
        *(partial(check_tenant, record, by_tenant[tenant]) for tenant in tenants),
        *build_history_checks(record),
        *(partial(check, record) for check in record_checks),
    ]
    return run_checks(checks, process_count)
