"""One run: start a cluster, apply load and faults, settle every request, and read the state from empty caches."""

import contextlib
import functools
import random
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from .backup import BACKUP_DIRECTORY, BackupClient
from .bulk_workload import create_bulk_tenant
from .client import LONG_TIMEOUT, SHORT_TIMEOUT, SharedState
from .cluster import Cluster, Recorder
from .faults import PARTITION_FAULT_KINDS, Injector
from .history import HISTORY_PREFIX, list_live_tenants, read_final_history, run_history_tenant
from .indexing import IndexingClient
from .large_history import LargeRowClient, create_large_feed_tenant
from .large_workload import PASSAGE_SCAN, PASSAGE_SCHEMA, LargeWorkload
from .lifecycle import MARKER_PATTERN, Lifecycle
from .lost_replies import LostReplyClient
from .outcomes import get_outcome
from .placement import CACHE_LIMIT_BYTES
from .readers import ReaderInjector
from .record import Record
from .resending import CLIENT_KINDS, STEP_WEIGHTS, read_final_rows, run_tenant_clients
from .workload import RECEIPT_SCAN, Workload

INITIAL_NODE_COUNT = 4
TENANT_COUNT = 6
LARGE_TENANT_COUNT = 24
MAX_ITERATION_COUNT = 1_000_000
SETTLE_SECONDS = 4
FINAL_LOOKUP_COUNT = 500


@dataclass
class Options:
    executable: str
    directory: Path
    seed: int
    # The faults repeat, in a new order each time, until this many seconds have passed; each runs at least once.
    duration: float
    layout: str
    fault_kinds: list[str]
    # 0 skips the erasure check.
    erasure_timeout: float
    # Adds tenants that together exceed the caches, which are then limited to `CACHE_LIMIT_BYTES`.
    has_large_tenants: bool = False
    # The flags of `lantern dev` that select an S3 server; none for the simulator.
    store_flags: list[str] = field(default_factory=list)
    resending_clients: list[str] = field(default_factory=lambda: list(CLIENT_KINDS))
    resending_steps: list[str] = field(default_factory=lambda: list(STEP_WEIGHTS))
    # A full backup takes at least 30 s. Otherwise only the long-lived tenants are backed up.
    has_full_backups: bool = False
    has_bulk_tenant: bool = False


def build_client_loops(
    state: SharedState, backup_cluster: Cluster, options: Options
) -> list[tuple[Callable[[], None], float]]:
    """Returns each client's iteration and the mean interval between iterations in seconds."""
    loops: list[tuple[Callable[[], None], float]] = []
    seed = options.seed
    for method, client_count, interval in [
        (Workload.run_writer, 16, 0.04),
        (Workload.run_bulk_writer, 1, 1.0),
        (Workload.run_transaction, 6, 0.04),
        (Workload.run_reader, 6, 0.08),
        (Workload.run_cursor, 2, 0.1),
        (Workload.run_search_pages, 2, 0.1),
        (Workload.run_snapshot, 3, 0.1),
        (Workload.run_maintenance, 2, 0.5),
    ]:
        for index in range(client_count):
            client = Workload(state, f"{seed}-{method.__name__}-{index}", [LONG_TIMEOUT, SHORT_TIMEOUT][index % 2])
            loops.append((functools.partial(method, client), interval))
    for index in range(4):
        loops.append((Lifecycle(state, f"{seed}-lifecycle-{index}").run_lifecycle, 0.1))
    for index, kind in enumerate(2 * options.resending_clients):
        generator = random.Random(f"{seed}-resending-{index}")
        loops.append((functools.partial(run_tenant_clients, state, kind, options.resending_steps, generator), 0.1))
    for index in range(3):
        loops.append((functools.partial(run_history_tenant, Workload(state, f"{seed}-history-{index}", 0)), 0.1))
    loops.append((LostReplyClient(state, f"{seed}-lost-replies").run_repetitions, 0.1))
    loops.append((IndexingClient(state, f"{seed}-indexing", LONG_TIMEOUT).run_indexing, 1))
    if options.has_bulk_tenant:
        bulk_client = create_bulk_tenant(state, seed)
        loops += [(bulk_client.run_tenant, 0), (bulk_client.run_copy_checks, 0)]
        loops.append((create_large_feed_tenant(state, seed).run_restore_and_feed, 0))
    record = state.recorder.record
    for tenant in record.tenants:
        client = Workload(state, f"{seed}-{tenant}", SHORT_TIMEOUT)
        loops.append((functools.partial(client.send_probe, tenant), 0.2))
    for tenant in record.sparse_tenants:
        client = Workload(state, f"{seed}-{tenant}", LONG_TIMEOUT)
        loops.append((functools.partial(client.run_sparse_step, tenant), 0))
    for index in range(len(record.large_tenants) // 3):
        for method in (LargeWorkload.run_writer, LargeWorkload.run_reader):
            client = LargeWorkload(state, f"{seed}-large-{method.__name__}-{index}", LONG_TIMEOUT)
            loops.append((functools.partial(method, client), 0.2))
    client = (LargeWorkload if options.has_large_tenants else Workload)(state, f"{seed}-backup", LONG_TIMEOUT)
    loops.append((BackupClient(client, backup_cluster, options.has_full_backups).run_backup, 5))
    return loops


def run_client_loop(state: SharedState, run_iteration: Callable[[], None], interval: float) -> None:
    for _ in range(MAX_ITERATION_COUNT):
        run_iteration()
        if state.stop_flag.wait(random.uniform(0, 2 * interval)):
            return


def apply_load_and_faults(state: SharedState, injector: Injector, backup_cluster: Cluster, options: Options) -> None:
    recorder, loops = state.recorder, build_client_loops(state, backup_cluster, options)
    schedule_random = random.Random(options.seed)
    recorder.record.load_start_time = recorder.get_time()
    with ThreadPoolExecutor(len(loops)) as executor:
        futures = [executor.submit(run_client_loop, state, *loop) for loop in loops]
        try:
            pending_kinds = schedule_random.sample(options.fault_kinds, len(options.fault_kinds))
            time.sleep(SETTLE_SECONDS)
            while pending_kinds:
                kind = pending_kinds.pop()
                print(f"{recorder.get_time():6.1f} s  {kind}", flush=True)
                injector.inject_fault(kind)
                time.sleep(SETTLE_SECONDS)
                if not pending_kinds and recorder.get_time() < options.duration:
                    pending_kinds = [schedule_random.choice(options.fault_kinds)]
        finally:
            recorder.record.load_end_time = recorder.get_time()
            state.stop_flag.set()
    for future in futures:
        future.result()


def find_markers(directory: Path, markers: list[str]) -> dict[str, list[str]]:
    marker_files: dict[str, list[str]] = {marker: [] for marker in markers}
    for path in directory.rglob("*"):
        if path.is_relative_to(directory / BACKUP_DIRECTORY):
            continue
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            for marker in set(re.findall(MARKER_PATTERN, path.read_bytes())):
                marker_files.get(marker.decode(), []).append(str(path.relative_to(directory)))
    return marker_files


def wait_for_erasure(state: SharedState, client: Workload, options: Options) -> None:
    """Searches the files of the bucket and the caches. The marker of a live tenant shows that the search works."""
    control_marker = "ERASE" + "0" * 16
    operation = {"op": "upsert", "id": "a", "fields": {"marker": control_marker}}
    client.send_until_answered("control", "PUT", "")
    client.send_until_answered("control", "POST", "/commit", client.build_commit([operation]))
    client.send_until_answered("control", "POST", "/checkpoint")
    if not find_markers(options.directory, [control_marker])[control_marker]:
        raise RuntimeError(f"the search does not find a live tenant's marker in {options.directory}")
    start_time = time.monotonic()
    while True:
        marker_files = state.recorder.record.marker_files = find_markers(options.directory, state.deleted_markers)
        elapsed_seconds = time.monotonic() - start_time
        if not any(marker_files.values()) or elapsed_seconds > options.erasure_timeout:
            print(f"The erasure check ended {elapsed_seconds:.0f} s after the load.", flush=True)
            return
        time.sleep(10)


def read_final_state(state: SharedState, client: Workload) -> None:
    """Resolves every id without an outcome, looks up a sample of the others, and reads all data."""
    record = state.recorder.record
    attempts = [exchange for exchange in record.exchanges if exchange.route == "/commit"]
    attempts = [attempt for attempt in attempts if attempt.tenant in record.tenants and attempt.label != "reuse"]
    all_ids = {(attempt.tenant, attempt.request["request_id"]) for attempt in attempts}
    settled_ids = {(attempt.tenant, attempt.request["request_id"]) for attempt in attempts if get_outcome(attempt)}
    sample = client.random.sample(sorted(settled_ids), min(len(settled_ids), FINAL_LOOKUP_COUNT))
    with ThreadPoolExecutor(32) as executor:
        futures = [
            executor.submit(client.send_until_answered, tenant, "POST", "/resolve", {"request_id": request_id})
            for tenant, request_id in [*(all_ids - settled_ids), *sample]
        ]
        client_kinds = {call.tenant: call.client_kind for call in record.calls}
        futures += [executor.submit(read_final_rows, state, tenant, kind) for tenant, kind in client_kinds.items()]
        history_tenants = list_live_tenants(record.exchanges, HISTORY_PREFIX)
        futures += [executor.submit(read_final_history, client, tenant) for tenant in history_tenants]
        futures += [
            executor.submit(
                client.send_until_answered, tenant, "POST", "/query", Workload.generate_query(client, tenant)
            )
            for tenant in record.indexed_tenants
        ]
        futures.append(executor.submit(LargeRowClient(state, "final").read_unused_copies))
    for future in futures:
        future.result()
    for tenant in record.tenants + record.sparse_tenants:
        client.send_until_answered(tenant, "POST", "/query", client.generate_query(tenant))
    for tenant in record.tenants:
        if not any(client.read_pages(tenant, RECEIPT_SCAN, {}, 0) for _ in range(3)):
            raise RuntimeError(f"the final scan of {tenant} failed: {record.exchanges[-1].format_summary()}")
    for tenant in record.large_tenants:
        if not client.read_pages(tenant, PASSAGE_SCAN, {}, 0):
            raise RuntimeError(f"the passage scan of {tenant} failed: {record.exchanges[-1].format_summary()}")


def create_large_tenants(state: SharedState, seed: int) -> None:
    record = state.recorder.record
    record.large_tenants = [f"large-{index}" for index in range(LARGE_TENANT_COUNT)]
    record.tenants += record.large_tenants
    with ThreadPoolExecutor(4) as executor:
        futures = [
            executor.submit(LargeWorkload(state, f"{seed}-load-{tenant}", LONG_TIMEOUT).create_tenant, tenant)
            for tenant in record.large_tenants
        ]
    for future in futures:
        future.result()


def run_scenario(options: Options) -> Record:
    record = Record(tenants=[f"tenant-{index}" for index in range(TENANT_COUNT)])
    record.sparse_tenants = [f"sparse-{index}" for index in range(TENANT_COUNT)]
    cache_limit = CACHE_LIMIT_BYTES if options.has_large_tenants else None
    cluster = Cluster(options.executable, options.directory, options.layout, cache_limit, options.store_flags)
    with contextlib.closing(cluster):
        cluster.start_nodes(INITIAL_NODE_COUNT)
        if set(options.fault_kinds) & set(PARTITION_FAULT_KINDS):
            cluster.enable_peer_proxies()
        state = SharedState(cluster, Recorder(record))
        injector = Injector(state, f"{options.seed}-injector", LONG_TIMEOUT)
        for tenant in record.tenants + record.sparse_tenants:
            injector.create_tenant(tenant)
        if options.has_large_tenants:
            # The injector's bursts write and search passages in every tenant.
            for tenant in record.tenants + record.sparse_tenants:
                injector.send_until_answered(tenant, "PUT", "", PASSAGE_SCHEMA)
            create_large_tenants(state, options.seed)
            injector = ReaderInjector(state, f"{options.seed}-placement", LONG_TIMEOUT)
        backup_cluster = Cluster(options.executable, options.directory / BACKUP_DIRECTORY, options.layout, None, [])
        with contextlib.closing(backup_cluster):
            backup_cluster.start_nodes(1)
            apply_load_and_faults(state, injector, backup_cluster, options)
        if options.erasure_timeout:
            wait_for_erasure(state, injector, options)
        injector.inject_fault("kill_all")
        read_final_state(state, injector)
    return record
