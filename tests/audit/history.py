"""The clients of tenants with a retention: past reads, restores, copies, the change feed, undeletion and purges.

Each tenant alternates between a phase of concurrent clients and a sequential change of its schema or incarnation.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from urllib.parse import urlencode

from .bulk_model import BULK_TENANT, build_class_queries
from .client import LONG_TIMEOUT, MAX_ATTEMPT_COUNT, PADDING_OPERATIONS, SHORT_TIMEOUT, SharedState
from .model import EXPORT_QUERIES
from .record import Exchange, Json
from .workload import SCHEMA, Workload

HISTORY_PREFIX = "history-"
COPY_SEPARATOR = ".copy-"
LARGE_FEED_TENANT = "large-feed"
# Times have a resolution of 1 ms, so the interval that a recorded time lies in has this margin on each side.
TIME_MARGIN_SECONDS = 0.002


@dataclass
class HistoryTenant:
    name: str
    marker: str
    incarnation: int = 0
    earliest_position: int = 0
    feed_position: int = 0
    # None for a consumer that sends no cursor.
    feed_cursor: str | None = None
    # The route and body of each commit and restore of the present incarnation.
    requests: list[tuple[str, Json]] = field(default_factory=list)
    # The incarnation and body of each restore of a deleted tenant.
    undeletions: list[tuple[int, Json]] = field(default_factory=list)
    copy_names: list[str] = field(default_factory=list)


def build_export_request(name: str) -> Json:
    return {"queries": build_class_queries() if name.startswith(BULK_TENANT) else EXPORT_QUERIES}


class HistoryClient(Workload):
    phase_seconds = 3
    client_timeouts: tuple[float, ...] = (SHORT_TIMEOUT, LONG_TIMEOUT)
    # The method that each concurrent client repeats, and its mean interval in seconds.
    step_intervals: tuple[tuple[str, float], ...] = (
        *3 * [("run_writer", 0.05)],
        ("run_resender", 0.1),
        ("run_reader", 0.03),
        ("read_feed_page", 0.1),
        ("run_restore", 0.7),
        ("run_copy", 0.7),
        ("run_maintenance", 0.7),
    )

    def __init__(self, state: SharedState, seed: str, timeout: float, tenant: HistoryTenant) -> None:
        super().__init__(state, seed, timeout)
        self.tenant = tenant

    def send_to_tenant(self, method: str, route: str, body: Json | None = None, label: str = "") -> Exchange:
        headers = {"Lantern-Incarnation": self.tenant.incarnation}
        return self.send_until_answered(self.tenant.name, method, route, body, label, headers)

    def send_duplicates(self, route: str, body: Json, incarnation: int, label: str = "") -> Exchange:
        """Sends one request through up to three nodes at once."""
        arguments = (self.tenant.name, "POST", route, body, label, {"Lantern-Incarnation": incarnation})
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(self.send_until_answered, *arguments) for _ in range(self.random.randint(1, 3))]
        return [future.result() for future in futures][-1]

    def send_change(self, method: str, route: str, body: Json, label: str) -> None:
        headers = self.look_up_conditions(self.tenant.name)
        self.tenant.incarnation = headers["Lantern-Incarnation"]
        self.send_until_answered(self.tenant.name, method, route, body, label, headers)

    def purge_tenant(self, name: str) -> None:
        headers = self.look_up_conditions(name, "retained_incarnation")
        self.send_until_answered(name, "DELETE", "?purge=true", {}, "history-purge", headers)

    def choose_position(self) -> int:
        return self.random.randint(self.tenant.earliest_position, self.state.positions[self.tenant.name])

    def record_time(self) -> str:
        """Returns the wall-clock time, and records an interval of the record's clock that contains it."""
        recorder = self.state.recorder
        start_time = recorder.get_time() - TIME_MARGIN_SECONDS
        timestamp = datetime.now(UTC).isoformat()
        recorder.record.time_intervals[timestamp] = [start_time, recorder.get_time() + TIME_MARGIN_SECONDS]
        time.sleep(TIME_MARGIN_SECONDS)
        return timestamp

    def read_at(self, point: Json) -> None:
        self.send_to_tenant("POST", "/query", point | {"queries": self.generate_query(self.tenant.name)["queries"]})

    def choose_point(self) -> Json:
        """Returns a `position`, or a `time` whose position a recorded read shows."""
        if self.random.random() < 0.7:
            return {"position": self.choose_position()}
        timestamp = self.record_time()
        time.sleep(self.random.choice([0, 0.5]))
        self.read_at({"at_time": timestamp})
        return {"time": timestamp}

    def export_tenant(self, name: str, point: Json, label: str = "") -> None:
        self.send_until_answered(name, "POST", "/query", point | build_export_request(name), label)

    def run_writer(self) -> None:
        is_large = self.random.random() < 0.02
        self.send_commit(self.build_commit(PADDING_OPERATIONS) if is_large else self.generate_commit())

    def send_commit(self, commit: Json) -> None:
        self.send_to_tenant("POST", "/commit", commit)
        self.tenant.requests.append(("/commit", commit))

    def run_resender(self) -> None:
        """Repeats or resolves an earlier request, which a restore may have undone since."""
        route = self.random.choice(["/commit", "/restore"])
        if bodies := [body for other_route, body in self.tenant.requests if other_route == route]:
            body = self.random.choice(bodies)
            route, body = self.random.choice([(route, body), ("/resolve", {"request_id": body["request_id"]})])
            self.send_to_tenant("POST", route, body)

    def run_reader(self) -> None:
        position = self.choose_position()
        points: list[Json] = [{}, {"min_position": 0}, {"at_position": position}, {"at_time": self.record_time()}]
        self.read_at(self.random.choices(points, [1, 1, 4, 1])[0])
        self.send_to_tenant("GET", f"/history/{position}")

    def run_restore(self) -> None:
        body = {"request_id": self.create_request_id()} | self.choose_point()
        with ThreadPoolExecutor() as executor:
            future = executor.submit(self.send_duplicates, "/restore", body, self.tenant.incarnation)
            if self.random.random() < 0.2:
                time.sleep(0.2 * self.random.random())
                self.send_to_tenant("POST", "/resolve", {"request_id": body["request_id"]})
        future.result()
        self.tenant.requests.append(("/restore", body))

    def run_copy(self) -> None:
        """Copies the tenant, commits to the copy under a request id of the source, and repeats the copy."""
        target = f"{self.tenant.name}{COPY_SEPARATOR}{self.random.getrandbits(32):x}"
        point = self.choose_point() if self.random.random() < 0.7 else {}
        body = {"request_id": self.create_request_id(), "target": target} | point
        incarnation = self.look_up_conditions(target)["Lantern-Incarnation"]
        if self.send_duplicates("/copy", body, incarnation).status >= 300:
            return
        self.export_tenant(target, {})
        commit = self.generate_commit() | {"request_id": "first"}
        self.send_until_answered(target, "POST", "/commit", commit)
        self.send_duplicates("/copy", body, incarnation)
        other_body = body | {"request_id": self.create_request_id()}
        self.send_duplicates("/copy", other_body, incarnation, "history-existing-target")
        self.send_until_answered(target, "POST", "/query", self.generate_query(target))
        self.tenant.copy_names.append(target)

    def run_maintenance(self) -> None:
        self.send(self.tenant.name, "POST", self.random.choice(["/checkpoint", "/compact"]))

    def start_feed(self, position: int) -> None:
        self.tenant.feed_position = position
        self.export_tenant(self.tenant.name, {"at_position": position})

    def read_feed_page(self) -> bool:
        """Returns whether the feed advanced."""
        after, cursor = self.tenant.feed_position, self.tenant.feed_cursor
        parameters: Json = {"after": after, "limit": self.random.choice([1, 5, 1000])}
        parameters |= {"wait_ms": self.random.choice([0, 200])} | ({} if cursor is None else {"cursor": cursor})
        # The body of a GET is recorded but not sent.
        page = self.send_to_tenant("GET", f"/changes?{urlencode(parameters)}", parameters)
        if page.status == 200:
            self.tenant.feed_position = page.reply["position"]
            self.tenant.feed_cursor = None if cursor is None else page.reply["cursor"]
        elif position := page.get_error("resume_position"):
            self.tenant.feed_position, self.tenant.feed_cursor = position, cursor and ""
        return (self.tenant.feed_position, self.tenant.feed_cursor) != (after, cursor)

    def repeat_step(self, run_step: Callable[[], object], interval: float) -> None:
        deadline = time.monotonic() + self.phase_seconds
        while time.monotonic() < deadline:
            time.sleep(self.random.uniform(0, 2 * interval))
            run_step()

    def run_concurrent_phase(self) -> None:
        with ThreadPoolExecutor(len(self.step_intervals)) as executor:
            futures = []
            for method_name, interval in self.step_intervals:
                timeout = self.random.choice(self.client_timeouts)
                client = type(self)(self.state, f"{self.random.random()}", timeout, self.tenant)
                futures.append(executor.submit(client.repeat_step, getattr(client, method_name), interval))
        for future in futures:
            future.result()

    def change_schema(self) -> None:
        self.send_change("PUT", "", {"text": {"title": {"language": "none"}}}, "history-declare")
        self.run_writer()
        self.send_change("DELETE", f"/fields/{self.random.choice(['title', 'note0'])}", {}, "history-drop")

    def delete_tenant(self) -> None:
        """Deletes the tenant, and sends late copies of the restores that undid its earlier deletions."""
        self.send_change("DELETE", "", {}, "history-delete")
        for incarnation, body in self.tenant.undeletions:
            self.send_duplicates("/restore", body, incarnation, "history-late-undelete")
        self.export_tenant(self.tenant.name, {}, "history-read-deleted")

    def undelete_tenant(self) -> None:
        self.delete_tenant()
        self.tenant.incarnation = self.look_up_conditions(self.tenant.name)["Lantern-Incarnation"]
        body = {"request_id": self.create_request_id()}
        self.send_duplicates("/restore", body, self.tenant.incarnation)
        self.tenant.requests = [("/restore", body)]
        self.tenant.undeletions.append((self.tenant.incarnation, body))

    def create_incarnation(self) -> None:
        self.send_change("PUT", "", SCHEMA, "history-create")
        self.send_change("PUT", "/settings", {"retention_seconds": 86_400}, "history-settings")
        self.tenant.earliest_position = self.send_to_tenant("GET", "/history").reply["earliest_position"]
        self.tenant.requests = []

    def recreate_tenant(self) -> None:
        """Creates the name again, and requests the predecessor's data on every route of the history."""
        name, position, timestamp = self.tenant.name, self.choose_position(), self.record_time()
        last_position = self.state.positions[name]
        self.delete_tenant()
        self.create_incarnation()
        overlap = max(0, last_position + 1 - self.tenant.earliest_position)
        self.record_observation("predecessor", f"the count of inherited positions of {name}", overlap, [0])
        self.export_tenant(name, {"at_position": position}, "history-predecessor")
        self.export_tenant(name, {"at_time": timestamp}, "history-predecessor")
        self.send_to_tenant("GET", f"/history/{position}", {}, "history-predecessor")
        self.send_to_tenant("GET", f"/changes?after={position}", {"after": position}, "history-predecessor")
        self.send_restore({"position": position}, "history-predecessor")
        self.start_feed(self.tenant.earliest_position)

    def send_restore(self, point: Json, label: str) -> None:
        self.send_to_tenant("POST", "/restore", {"request_id": self.create_request_id()} | point, label)

    def run_tenant(self) -> None:
        name = self.tenant.name
        self.create_incarnation()
        self.send_restore({"time": (datetime.now(UTC) + timedelta(hours=1)).isoformat()}, "history-future-restore")
        self.start_feed(self.tenant.earliest_position)
        marker_row = {"op": "upsert", "id": "marker", "fields": {"kind": "marker", "marker": self.tenant.marker}}
        self.send_to_tenant("POST", "/commit", self.build_commit([marker_row]) | {"request_id": "first"})
        steps = [self.change_schema, self.change_schema, self.undelete_tenant, self.recreate_tenant]
        for run_step in [self.undelete_tenant, *self.random.sample(steps, len(steps))]:
            self.run_concurrent_phase()
            run_step()
            self.export_tenant(name, {})
            if self.state.stop_flag.is_set():
                break
        for _ in range(10 * MAX_ATTEMPT_COUNT):
            if not self.read_feed_page():
                break
        if not self.state.stop_flag.is_set():
            self.purge_source()

    def purge_source(self) -> None:
        """Purges the tenant, live or deleted. If its copies are purged too, its marker must leave the bucket."""
        name = self.tenant.name
        if self.random.random() < 0.5:
            self.delete_tenant()
        self.purge_tenant(name)
        self.send_until_answered(name, "POST", "/restore", {"request_id": "after-purge"}, "history-restore-purged")
        if self.random.random() < 0.5:
            for target in list_live_tenants(self.state.recorder.record.exchanges, name):
                self.purge_tenant(target)
            self.state.deleted_markers.append(self.tenant.marker)


def list_live_tenants(exchanges: list[Exchange], prefix: str) -> list[str]:
    exchanges = [exchange for exchange in exchanges if exchange.tenant.startswith(prefix)]
    purged_names = {exchange.tenant for exchange in exchanges if exchange.label == "history-purge"}
    return sorted({exchange.tenant for exchange in exchanges if exchange.status == 200} - purged_names)


def run_history_tenant(parent: Workload) -> None:
    suffix = f"{parent.random.getrandbits(64):016x}"
    tenant = HistoryTenant(HISTORY_PREFIX + suffix, f"ERASE{suffix}", feed_cursor=parent.random.choice([None, ""]))
    HistoryClient(parent.state, suffix, LONG_TIMEOUT, tenant).run_tenant()


def read_final_history(client: Workload, name: str) -> None:
    """Exports a tenant, and repeats a sample of the past reads and feed pages since its last creation."""
    client.send_until_answered(name, "POST", "/query", build_export_request(name))
    exchanges = [exchange for exchange in client.state.recorder.record.exchanges if exchange.tenant == name]
    start = max((index for index, exchange in enumerate(exchanges) if exchange.label == "history-create"), default=0)
    reads = [read for read in exchanges[start:] if read.method != "CLI"]
    reads = [read for read in reads if read.request.keys() & {"at_position", "at_time", "after"}]
    for read in client.random.sample(reads, min(len(reads), 10)):
        client.send_until_answered(name, read.method, read.route, read.request, read.label)
