"""The record of a run: every HTTP exchange and every fault, on one monotonic clock."""

import dataclasses
import json
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# Values of `Exchange.status` for an exchange without an HTTP reply.
NOT_DELIVERED = -1
NO_REPLY = 0


@dataclass
class Exchange:
    """One HTTP request and its reply. `route` is the path after `/v1/tenants/{tenant}`."""

    tenant: str
    method: str
    route: str
    request: Json
    node_url: str
    start_time: float
    end_time: float
    status: int
    reply: Json
    # Groups the pages of one cursor, or names a step of the tenant lifecycle.
    label: str = ""

    def get_error(self, key: str) -> Any:
        return self.reply.get("error", {}).get(key)

    def is_refused(self) -> bool:
        """Whether this attempt is known to have written nothing."""
        return self.status == NOT_DELIVERED or self.get_error("outcome") == "refused"

    def format_summary(self) -> str:
        return (
            f"[{self.start_time:.2f}-{self.end_time:.2f} s] {self.method} {self.node_url} {self.tenant}{self.route} "
            f"{self.request.get('request_id', self.label)} -> {self.status} {json.dumps(self.reply)[:240]}"
        )


@dataclass
class Call:
    """One call as its client saw it. The SDK or a load balancer may have sent it several times."""

    tenant: str
    client_kind: str
    kind: str
    arguments: Json
    start_time: float
    end_time: float = 0.0
    # "succeeded" or the outcome of the error; one entry for each time that the same transaction was committed.
    outcomes: list[str] = field(default_factory=list)
    reply: Json = field(default_factory=dict)
    # For each copy that the load balancer abandoned, the state of its node: "running" or "paused".
    abandoned_copies: list[str] = field(default_factory=list)
    # The pin that the call creates, reads or removes.
    pin_id: str = ""

    def get_error(self, key: str) -> Any:
        return self.reply.get("error", {}).get(key)

    def has_succeeded(self) -> bool:
        return self.outcomes[-1] == "succeeded"

    def is_tenant_missing(self) -> bool:
        return bool(self.get_error("code") == "tenant_not_found")

    def format_summary(self) -> str:
        return (
            f"[{self.start_time:.2f}-{self.end_time:.2f} s] {self.kind} {self.tenant} "
            f"{self.arguments.get('id', self.pin_id)} -> {self.outcomes} {json.dumps(self.reply)[:240]}"
        )


@dataclass
class Fault:
    kind: str
    start_time: float
    end_time: float
    # Until this time the cluster had no live node or no healthy bucket, so the 10 s bound does not apply.
    outage_end_time: float = 0.0
    # For SIGTERM: the time from the signal to the exit.
    exit_seconds: float = 0.0


@dataclass
class Backup:
    """One run of `lantern backup`, `verify` and `restore`."""

    start_time: float
    end_time: float = 0.0
    # The output of the command that failed.
    error: str = ""
    # The exchanges with a node of the restored database.
    exchanges: list[Exchange] = field(default_factory=list)


@dataclass
class Observation:
    """A result of a sequential client that needs no model: `promise` holds if `actual` is in `allowed`."""

    promise: str
    subject: str
    time: float
    actual: object
    allowed: list[object]


@dataclass
class Record:
    tenants: list[str] = field(default_factory=list)
    # Each has one sequential client, and neither its receipts nor its availability are checked.
    sparse_tenants: list[str] = field(default_factory=list)
    # Like those, but their text and vector fields are indexed in place.
    indexed_tenants: list[str] = field(default_factory=list)
    # Those of `tenants` that start with thousands of passages.
    large_tenants: list[str] = field(default_factory=list)
    # The planned moves that the nodes' metrics showed, by the placement rule that caused them.
    move_counts: dict[str, int] = field(default_factory=dict)
    exchanges: list[Exchange] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    backups: list[Backup] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    # For each wall-clock time in a request, the start and end of an interval of the record's clock that contains it.
    time_intervals: dict[str, list[float]] = field(default_factory=dict)
    # The highest value of each metric that any node reported before a fault.
    peak_metrics: dict[str, float] = field(default_factory=dict)
    load_start_time: float = 0.0
    load_end_time: float = 0.0
    # The files that still held each deleted tenant's marker string at the erasure deadline.
    marker_files: dict[str, list[str]] = field(default_factory=dict)
    unexpected_exits: list[str] = field(default_factory=list)

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))

    @staticmethod
    def load(path: Path) -> "Record":
        record = Record(**json.loads(path.read_text()))
        exchanges: list[Any] = record.exchanges
        calls: list[Any] = record.calls
        faults: list[Any] = record.faults
        backups: list[Any] = record.backups
        observations: list[Any] = record.observations
        for backup in backups:
            backup["exchanges"] = [Exchange(**exchange) for exchange in backup["exchanges"]]
        return dataclasses.replace(
            record,
            exchanges=[Exchange(**exchange) for exchange in exchanges],
            calls=[Call(**call) for call in calls],
            faults=[Fault(**fault) for fault in faults],
            backups=[Backup(**backup) for backup in backups],
            observations=[Observation(**observation) for observation in observations],
        )


@dataclass
class Verdict:
    check_count: int = 0
    violations: list[str] = field(default_factory=list)


PROMISES = {
    "P1": "an acknowledged commit survives every fault and the loss of all caches",
    "P2": "one request at each position, epochs never decrease, and only committed writes are visible",
    "P3": "rows, vectors, postings and edges of a reply all match the model at its position",
    "P4": "a read without min_position sees every earlier acknowledgement and read",
    "P4-lease": "a read with min_position sees that position and every earlier acknowledgement",
    "P5": "all attempts, lookups and resolves of a request id agree on one outcome",
    "P5-refused": "a request whose attempts were all refused is not saved",
    "P5-unknown": "the SDK never reports a transaction as refused after it reported it as unknown",
    "P5-10s": "no tenant is unable to commit for more than 10 s",
    "resolve": "an id never commits after resolve aborted it, and a settled id is never not_seen",
    "reuse": "an id with other content gets request_id_reused",
    "real-time": "a commit gets a higher position than everything acknowledged before it was sent",
    "serializable": "preconditions, patches and _where counts agree with the model at the commit's position",
    "abort-cause": "the reason for an abort held at some position during the request",
    "invariants": "transfers conserve the total, and the counter equals its committed increments",
    "cursor": "the pages of a cursor are one position's rows, each once",
    "search-pages": "the pages of a search at one position have each hit once, and expire only with an epoch",
    "snapshot": "a pinned snapshot stays readable and unchanged across takeovers",
    "schema": "declared and dropped fields take effect, and dropped values never return",
    "indexing": "a declaration over existing rows becomes active, and every search that succeeds covers all rows",
    "deletion": "a deleted tenant is gone at once, and is empty at later positions when recreated",
    "once-sdk": "an SDK call takes effect at most once, through retries, a load balancer and recreation",
    "once-headers": "an HTTP call with the conditional headers takes effect at most once",
    "paused-copy": "a plain HTTP request that was abandoned on a paused node undoes no later change",
    "pins": "a pin keeps its rows readable until its holder removes it or the tenant is deleted",
    "filter-score": "scores under a permission filter are those of a tenant with only the visible rows",
    "past-read": "a read at a position or time within the retention equals the model's state there",
    "restore": "a restore takes effect once, at one position, and later reads continue from its point",
    "undelete": "a deleted tenant comes back once with its last state, and never by a late copy of the request",
    "copy": "a copy is created once, equals one state of its source, and is independent of it",
    "feed": "the change feed reproduces every state, and is interrupted only where the manual says",
    "purge": "a purged tenant cannot be restored",
    "backup": "a restored backup has the data and request ids of one position, at or after the backup's start",
    "backup-owner": "neither another database's backup nor a node writes to a backup",
    "predecessor": "a tenant can neither read nor restore the data of an earlier tenant with its name",
    "lost-reply": "a repeated SDK commit, restore, copy or change of a pin whose reply was lost has one effect",
    "creation": "queries on a name do not make its creation, its undeletion or a copy to it fail",
    "bulk": "bulk patches and deletions commit, and every read, copy and export of 200,000 rows equals the model",
    "erasure": "the bytes of a deleted tenant, and of deleted rows in a copy, leave the bucket and the caches",
    "sigterm": "no commit fails during a drain, and the node exits within 30 s",
    "moves": "no commit fails while tenants move for the sake of the caches",
    "errors": "no crash, internal error or corruption, and every commit error has an outcome",
    "audit-stall": "the audit itself never stops probing a tenant for more than 2 s, which would invalidate P5-10s",
}


class Report:
    """A verdict for each of `PROMISES`."""

    def __init__(self) -> None:
        self.verdicts = {promise: Verdict() for promise in PROMISES}
        self.longest_gaps: dict[str, float] = {}
        self.longest_stall_seconds = 0.0

    def check(self, promise: str, holds: bool, message: str, exchange: Exchange | Call | None = None) -> None:
        verdict = self.verdicts[promise]
        verdict.check_count += 1
        if not holds:
            verdict.violations.append(f"{message}: {exchange.format_summary()}" if exchange else message)

    def merge_report(self, other: "Report") -> None:
        for promise, verdict in other.verdicts.items():
            self.verdicts[promise].check_count += verdict.check_count
            self.verdicts[promise].violations += verdict.violations
        for kind, gap in other.longest_gaps.items():
            self.add_gap(kind, gap)
        self.longest_stall_seconds = max(self.longest_stall_seconds, other.longest_stall_seconds)

    def add_gap(self, fault_kind: str, seconds: float) -> None:
        self.longest_gaps[fault_kind] = max(self.longest_gaps.get(fault_kind, 0.0), round(seconds, 1))

    def get_violated_promises(self) -> set[str]:
        return {promise for promise, verdict in self.verdicts.items() if verdict.violations}

    def format_verdicts(self) -> str:
        lines = []
        for promise, verdict in self.verdicts.items():
            state = "VIOLATED" if verdict.violations else "held" if verdict.check_count else "untested"
            counts = f"{len(verdict.violations)}/{verdict.check_count}"
            lines.append(f"{state:8} {promise:12} {counts:>9}  {PROMISES[promise]}")
            lines += [f"    {violation[:700]}" for violation in verdict.violations[:3]]
        return "\n".join(lines)


Check = Callable[[Report], None]
