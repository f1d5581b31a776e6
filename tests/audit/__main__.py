"""Runs LANTERN_EXECUTABLE under load and faults, prints a verdict for each promise, and exits 1 on a violation."""

import argparse
import gc
import os
import re
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .checks import check_record
from .faults import FAULT_KINDS, PARTITION_FAULT_KINDS, SIMULATOR_FAULT_KINDS
from .placement import PLACEMENT_FAULT_KINDS
from .readers import READER_FAULT_KINDS
from .record import Record, Report
from .resending import CLIENT_KINDS, STEP_WEIGHTS
from .scenario import Options, run_scenario

LARGE_FAULT_KINDS = PLACEMENT_FAULT_KINDS + READER_FAULT_KINDS
# The metrics that show whether a run reached the mechanisms that clients cannot observe.
FEATURE_METRICS = "reader|replica|home|peer|pack|standby|moves|releases|overloaded"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="selects the order of the faults and the requests")
    parser.add_argument("--duration", type=float, default=0, help="seconds of load; each fault runs at least once")
    parser.add_argument("--layout", choices=["shared", "dedicated"], default="shared")
    parser.add_argument("--faults", nargs="+", choices=FAULT_KINDS + LARGE_FAULT_KINDS + PARTITION_FAULT_KINDS)
    parser.add_argument(
        "--bulk-tenant", action="store_true", help="add bulk patches of 200,000 rows, and restores of 50 MB"
    )
    parser.add_argument(
        "--peer-partitions",
        action="store_true",
        help="add partitions between nodes, which then connect through proxies",
    )
    parser.add_argument(
        "--large-tenants", action="store_true", help="add tenants that exceed the caches, and faults that move them"
    )
    parser.add_argument(
        "--erasure-timeout", type=float, default=900, help="seconds to wait for deleted bytes to leave; 0 skips this"
    )
    parser.add_argument("--resending-clients", nargs="*", choices=CLIENT_KINDS, default=CLIENT_KINDS)
    parser.add_argument("--resending-steps", nargs="+", choices=list(STEP_WEIGHTS), default=list(STEP_WEIGHTS))
    parser.add_argument(
        "--external-store",
        action="store_true",
        help="use the S3 server of scripts/with-external-s3, without bucket faults and the erasure check",
    )
    parser.add_argument("--keep", action="store_true", help="keep the record, logs and bucket of a clean run too")
    parser.add_argument("--record", type=Path, help="check this record.json instead of starting a cluster")
    parser.add_argument("--check-processes", type=int, default=4, help="processes that check the record")
    arguments = parser.parse_args()
    fault_kinds = FAULT_KINDS + LARGE_FAULT_KINDS if arguments.large_tenants else FAULT_KINDS
    if arguments.peer_partitions:
        fault_kinds = fault_kinds + PARTITION_FAULT_KINDS
    if arguments.external_store:
        if "LANTERN_TEST_S3_ENDPOINT" not in os.environ:
            parser.error("--external-store requires LANTERN_TEST_S3_ENDPOINT, which scripts/with-external-s3 sets")
        if simulator_kinds := SIMULATOR_FAULT_KINDS.intersection(arguments.faults or []):
            parser.error(f"--faults {' '.join(sorted(simulator_kinds))} cannot be used with --external-store")
        fault_kinds = [kind for kind in fault_kinds if kind not in SIMULATOR_FAULT_KINDS]
        arguments.erasure_timeout = 0
    arguments.faults = arguments.faults or fault_kinds
    if unsupported_kinds := set(arguments.faults) - set(fault_kinds):
        parser.error(f"--faults {' '.join(sorted(unsupported_kinds))} requires --large-tenants or --peer-partitions")
    return arguments


def print_summary(record: Record, report: Report) -> None:
    commits = [exchange for exchange in record.exchanges if exchange.route == "/commit" and exchange.label != "reuse"]
    outcomes = Counter(
        "committed" if commit.status == 200 else "refused" if commit.is_refused() else commit.get_error("outcome")
        for commit in commits
    )
    outcomes["unanswered"] = outcomes.pop(None, 0)
    print(f"{len(record.exchanges)} exchanges, {len(record.faults)} faults; commit attempts: {dict(outcomes)}")
    call_outcomes = Counter(call.outcomes[-1] for call in record.calls)
    copy_counts = Counter(node_state for call in record.calls for node_state in call.abandoned_copies)
    print(f"{len(record.calls)} calls: {dict(call_outcomes)}; abandoned copies by node state: {dict(copy_counts)}")
    print(f"Longest time without a commit, in seconds: {report.longest_gaps}")
    print(f"Longest time without a probe: {report.longest_stall_seconds:.1f} s")
    print(f"{len(record.backups)} backups; errors: {[backup.error for backup in record.backups if backup.error]}")
    metrics = {name: value for name, value in record.peak_metrics.items() if re.search(FEATURE_METRICS, name)}
    print(f"Highest values on one node: {metrics}")
    if record.large_tenants:
        print(f"Observed moves, by placement rule: {record.move_counts}")
    print(report.format_verdicts(), flush=True)


def main() -> int:
    arguments = parse_arguments()
    # Unwinding the stack stops the nodes and the simulator.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # A full collection traverses the whole record and stops all clients for seconds, which looks like an outage.
    gc.disable()
    directory = None
    if arguments.record:
        record = Record.load(arguments.record)
    else:
        directory = Path(tempfile.mkdtemp(prefix="lantern-audit-"))
        print(f"Seed {arguments.seed}, layout {arguments.layout}, files in {directory}", flush=True)
        options = Options(
            os.environ.get("LANTERN_EXECUTABLE", "target/release/lantern"),
            directory,
            arguments.seed,
            arguments.duration,
            arguments.layout,
            arguments.faults,
            arguments.erasure_timeout,
            arguments.large_tenants,
            resending_clients=arguments.resending_clients,
            resending_steps=arguments.resending_steps,
            has_full_backups=True,
            has_bulk_tenant=arguments.bulk_tenant,
        )
        if arguments.external_store:
            endpoint = os.environ["LANTERN_TEST_S3_ENDPOINT"]
            options.store_flags = ["--store-endpoint", endpoint, "--store-bucket", f"s3://lantern/{directory.name}"]
        record = run_scenario(options)
        record.save(directory / "record.json")
    report = check_record(record, arguments.check_processes)
    print_summary(record, report)
    if directory and not (arguments.keep or report.get_violated_promises()):
        shutil.rmtree(directory)
    return 1 if report.get_violated_promises() else 0


if __name__ == "__main__":
    sys.exit(main())
