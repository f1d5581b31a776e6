"""The clients of a tenant whose commits patch and delete tens of thousands of its 200,000 rows."""

import json
import subprocess
import tempfile
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .bulk_model import (
    BATCH_SIZE,
    BULK_TENANT,
    EXPORT_COMMAND_QUERY,
    ROW_COUNT,
    SHARD_COUNT,
    SINGLETON_INDEXES,
    compute_class_fields,
    format_row_id,
    get_class_sizes,
    summarize_export,
)
from .client import LONG_TIMEOUT, SharedState
from .history import HistoryClient, HistoryTenant
from .record import Exchange, Json
from .workload import WORDS

READER_LISTS = [["everyone"], ["staff"], ["legal", "staff"], []]
# A tenant is released after 2 minutes without requests.
RELEASE_SECONDS = 135
MAX_IDLE_COPY_COUNT = 4
EXPORT_TIMEOUT = 600


class BulkClient(HistoryClient):
    phase_seconds = 10
    client_timeouts = (LONG_TIMEOUT,)
    step_intervals = (
        *2 * [("run_writer", 0.7)],
        ("run_resender", 1),
        ("run_reader", 0.5),
        ("run_present_reader", 0.2),
        ("run_restore", 4),
        ("run_copy", 4),
        ("run_maintenance", 2),
    )

    def load_rows(self) -> None:
        for start in range(0, ROW_COUNT, BATCH_SIZE):
            operations = []
            for index in range(start, start + BATCH_SIZE):
                row_id, fields = format_row_id(index), compute_class_fields(index)
                fields |= {"kind": "bulk", "key": row_id, "readers": ["everyone"], "body": WORDS[fields["shard"] // 2]}
                operations.append({"op": "upsert", "id": row_id, "fields": fields})
            commit: Json = {"request_id": self.create_request_id(), "operations": operations}
            self.send_to_tenant("POST", "/commit", commit)
            # The record references `commit`, and the model needs only the representatives.
            commit["operations"] = [operation for operation in operations if operation["id"] in get_class_sizes()]
        self.tenant.earliest_position = self.state.positions[BULK_TENANT]

    def generate_selection(self, max_shard_count: int) -> Json:
        """Returns the `filter` and `max_rows` for up to `max_shard_count` shards, or as many rows in whole batches."""
        name, value_count = self.random.choice([("shard", SHARD_COUNT), ("batch", ROW_COUNT // BATCH_SIZE)])
        sample_size = self.random.randint(1, max_shard_count) * value_count // SHARD_COUNT
        row_filter: Json = {name: {"$in": self.random.sample(range(value_count), sample_size)}}
        return {"filter": row_filter | self.random.choice([{}, {}, {"readers": "everyone"}]), "max_rows": 100_000}

    def generate_operations(self) -> list[Json]:
        patch, revision = {"op": "patch_where"} | self.generate_selection(4), {"revision": self.random.randrange(50)}
        row_ids = map(format_row_id, self.random.sample(SINGLETON_INDEXES, 10))
        alternatives: list[list[Json]] = [
            [patch | {"set": {"readers": self.random.choice(READER_LISTS)}}],
            [patch | {"set": revision}],
            [patch | {"increment": {"edit_count": 1}}],
            [patch | {key: {"readers": [self.random.choice(["everyone", "staff"])]} for key in ("add", "remove")}],
            [patch | {"unset": [self.random.choice(["readers", "revision"])]}],
            # A patch of a text field, like a patch by id, reads and rewrites whole rows.
            [patch | self.generate_selection(1) | {"set": {"body": self.random.choice(WORDS)}}],
            [{"op": "patch", "id": row_id, "set": revision, "create": True} for row_id in row_ids],
            [{"op": "delete_where"} | self.generate_selection(1)],
        ]
        return self.random.choices(alternatives, [8, 4, 2, 2, 2, 1, 4, 1])[0]

    def generate_query(self, tenant: str) -> Json:
        row_ids = [format_row_id(index) for index in self.random.sample(range(ROW_COUNT), 50)]
        permission_filter = {"readers": self.random.choice(["everyone", "staff"])}
        queries = [
            {"type": "get", "ids": row_ids},
            {"type": "get", "ids": [format_row_id(index) for index in self.random.sample(SINGLETON_INDEXES, 20)]},
            # It fits one page, since a cursor would prevent the tenant's release.
            {"type": "scan", "filter": {"$id": {"$prefix": row_ids[0][:-2]}}},
            {"type": "count", "filter": permission_filter, "group_by": "revision"},
            {"type": "count", "group_by": "readers"},
            {"type": "search", "text": {"field": "body", "query": self.random.choice(WORDS)}, "limit": 10},
        ]
        options: list[Json] = [{}, {"filter": permission_filter}]
        return self.random.choice(options) | {"queries": queries}

    def read_at(self, point: Json) -> None:
        self.send_to_tenant("POST", "/query", point | self.generate_query(BULK_TENANT))

    def run_export_command(self, name: str, position: int) -> Json:
        """Makes several attempts, since one fails if all its nodes are replaced or an outage exceeds its retries."""
        with tempfile.TemporaryDirectory() as output_directory:
            path = Path(output_directory, "export.jsonl")
            command = [self.state.cluster.executable, "export", f"--tenant={name}", f"--position={position}", str(path)]
            for _ in range(5):
                urls = ",".join(self.choose_node(0).url for _ in range(3))
                result = subprocess.run([*command, f"--url={urls}"], capture_output=True, timeout=EXPORT_TIMEOUT)
                if not result.returncode:
                    lines = map(json.loads, path.read_bytes().splitlines())
                    return summarize_export(line for line in lines if line.get("op") == "upsert")
        return {"error": result.stderr.decode()[-300:]}

    def export_pinned_position(self, name: str) -> None:
        """Pins a position, commits, and records the output of `lantern export` as a read of that position."""
        route, recorder = f"/pins/{self.random.getrandbits(48):x}", self.state.recorder
        position = self.send_until_answered(name, "PUT", route).reply["position"]
        self.send_until_answered(name, "POST", "/commit", self.generate_commit())
        request, start_time = {"at_position": position, "queries": [EXPORT_COMMAND_QUERY]}, recorder.get_time()
        reply = {"position": position, "results": [self.run_export_command(name, position)]}
        export = Exchange(name, "CLI", "/query", request, "", start_time, recorder.get_time(), 200, reply)
        recorder.record.exchanges.append(export)
        self.send_until_answered(name, "DELETE", route)

    def run_writer(self) -> None:
        self.send_commit(self.generate_commit())

    def run_present_reader(self) -> None:
        self.read_at(self.random.choice([{}, {"min_position": 0}]))

    def run_maintenance(self) -> None:
        """Compacts rarely, because a merge replaces the stored bulk patches by rewritten rows."""
        self.send(BULK_TENANT, "POST", self.random.choices(["/checkpoint", "/compact"], [9, 1])[0])

    def run_copy_checks(self) -> None:
        """Leaves a few copies idle until their release, then reads, patches and exports them. Purges all copies."""
        idle_copies: deque[tuple[float, str]] = deque()
        while not self.state.stop_flag.wait(1):
            while self.tenant.copy_names:
                name = self.tenant.copy_names.pop()
                if len(idle_copies) < MAX_IDLE_COPY_COUNT:
                    idle_copies.append((time.monotonic() + RELEASE_SECONDS, name))
                else:
                    self.purge_tenant(name)
            if idle_copies and idle_copies[0][0] < time.monotonic():
                name = idle_copies.popleft()[1]
                self.send_until_answered(name, "POST", "/query", self.generate_query(name))
                # A copy has no retention, so only the pin holds the exported position.
                self.export_pinned_position(name)
                self.export_tenant(name, {})
                self.purge_tenant(name)

    def run_tenant(self) -> None:
        """Runs concurrent phases during one export. A deletion, which ends pins, can only follow it."""
        with ThreadPoolExecutor(1) as executor:
            export = executor.submit(self.export_pinned_position, BULK_TENANT)
            while not export.done():
                self.run_concurrent_phase()
        export.result()
        if self.random.random() < 0.3:
            self.undelete_tenant()
        self.export_tenant(BULK_TENANT, {})


def create_bulk_tenant(state: SharedState, seed: int) -> BulkClient:
    client = BulkClient(state, f"{seed}-bulk", LONG_TIMEOUT, HistoryTenant(BULK_TENANT, marker=""))
    client.create_incarnation()
    client.load_rows()
    return client
