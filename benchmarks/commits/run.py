#!/usr/bin/env python3
"""Sends one node's share of `lantern bench peak`, without queries, to Lantern and its peers in turn.

    run.py --lantern target/release/lantern
    run.py --repeats 1 'slatedb --flush-interval-ms 500' 'postgres --connection-count 16'

It builds the adapter, and installs PostgreSQL with micromamba on first use. A case may be followed
by more flags of `commit-benchmark`. Each cell of the final table is the median of the runs, with the
worst run in parentheses. The reports and logs go to the output directory. Needs Linux.
"""

import argparse
import contextlib
import fcntl
import json
import math
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
# The worker threads of the adapter, and the `--cores` of the Lantern node.
THREAD_COUNT = 4
# One node of 15 gets a fifteenth of the bucket's request rates.
THROTTLED = "--in-memory --shard-count 15"
UNTHROTTLED = "--in-memory --set max_writes_per_second=0 --set max_reads_per_second=0"
# No checkpoint falls into a run, and no table is scanned because it was empty at planning time.
POSTGRES_SETTINGS = (
    "fsync=on synchronous_commit=on shared_buffers=4GB max_wal_size=8GB wal_buffers=64MB "
    "enable_seqscan=off plan_cache_mode=force_generic_plan"
)
# The adapter's arguments, and the simulator's flags. journal/peers.md has the tuning.
CASES = {
    "lantern": (None, THROTTLED),
    "postgres-hnsw": ("postgres --tables-per-tenant --vector-index hnsw-half", None),
    "postgres": ("postgres", None),
    "postgres-per-tenant": ("postgres --tables-per-tenant", None),
    "slatedb": ("slatedb --flush-interval-ms 800 --poll-interval-seconds 60", THROTTLED),
    "slatedb-unthrottled": ("slatedb --flush-interval-ms 10 --poll-interval-seconds 60", UNTHROTTLED),
    "adapter": ("discard", None),
}
# Each column's format, and the function that selects its worst value.
COLUMNS = {
    "p50 ms": (",.0f", max),
    "p99 ms": (",.0f", max),
    "Commits/s": (",.0f", min),
    "Commits a CPU-second": (",.0f", min),
    "Adapter cores": (".2f", max),
    "PUT/s": (",.0f", max),
    "Other requests/s": (",.0f", max),
    "$ a million": (".2f", max),
    "Generator lag p99 ms": (".1f", max),
}


@contextlib.contextmanager
def start_simulator(lantern, flags, log):
    """Yields the URL of a new simulator with the `standard` profile."""
    command = [lantern, "s3sim", "--listen", "127.0.0.1:0", *flags.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as process:
        try:
            yield process.stdout.readline().removeprefix("listening on ").strip()
        finally:
            process.kill()


def run_case(arguments, case, seed, report_path):
    """Runs the generator against a new, empty database, and returns whether the run was clean."""
    name, *case_flags = shlex.split(case)
    adapter_flags, simulator_flags = CASES[name]
    command = [arguments.lantern, "bench", "peak", "--query-rate", "0", "--skip-audit"]
    command += ["--warm-up", "5", "--duration", arguments.duration, "--seed", str(seed), "--json", report_path]
    command += shlex.split(arguments.flags)
    environment = dict(os.environ)
    with contextlib.ExitStack() as stack:
        log = stack.enter_context(report_path.with_suffix(".log").open("w"))
        if adapter_flags is None:
            command += ["--nodes", "1", f"--node-flags=--cores {THREAD_COUNT}"]
            command += [f"--simulator-flags={simulator_flags}", *case_flags]
        else:
            adapter = [arguments.adapter, *adapter_flags.split(), *case_flags]
            environment["TOKIO_WORKER_THREADS"] = str(THREAD_COUNT)
            if simulator_flags:
                bucket_url = stack.enter_context(start_simulator(arguments.lantern, simulator_flags, log))
                adapter += ["--bucket-url", bucket_url]
                command += ["--bucket-url", bucket_url]
            if adapter[1] == "postgres":
                environment["POSTGRES_DATA"] = stack.enter_context(tempfile.TemporaryDirectory())
                environment["POSTGRES_SETTINGS"] = f"{POSTGRES_SETTINGS} {os.environ.get('POSTGRES_SETTINGS', '')}"
                adapter.insert(0, DIRECTORY.parent / "with-postgres")
            command = [*adapter, "--", *command, "--max-attempts", "1"]
        return subprocess.run(command, env=environment, stdout=log, stderr=log, check=False).returncode == 0


def read_figures(report_path):
    """Returns the figures in the order of COLUMNS, with None for those that do not apply."""
    report = json.loads(report_path.read_text())
    summary, (first, *_, last) = report["summary"], report["resources"]
    # A quantile that falls on a failed request is null.
    figures = [summary["commits"][key] or math.inf for key in ("p50_ms", "p99_ms")]
    figures += [summary["goodput"], summary["cpu"]["commits_per_cpu_second"]]
    start, end = (sample["node_metrics"].get("adapter_cpu_seconds_total") for sample in (first, last))
    figures.append(end and (end - start) / (last["seconds"] - first["seconds"]))
    if bucket := summary["bucket"]:
        rates = bucket["requests_per_second"]
        figures += [rates["put"], sum(rates.values()) - rates["put"], bucket["dollars_per_million_commits"]]
    else:
        figures += [None] * 3
    return [*figures, report["load"]["generator_lag"]["p99_ms"]]


def print_row(case, runs):
    cells = [case]
    for (number_format, select_worst), values in zip(COLUMNS.values(), zip(*runs)):
        cell = ""
        if None not in values:
            cell = format(statistics.median(values), number_format)
            cell += f" ({select_worst(values):{number_format}})" if len(values) > 1 else ""
        cells.append(cell)
    print(f"| {' | '.join(cells)} |", flush=True)


def print_header():
    print(f"\n| Case | {' | '.join(COLUMNS)} |\n|{'---|' * (len(COLUMNS) + 1)}", flush=True)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--lantern", default="target/release/lantern", help="default: %(default)s")
    parser.add_argument("--adapter", help="a `commit-benchmark` executable to use instead of building one")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--duration", default="20", help="measured seconds; default: %(default)s")
    parser.add_argument("--flags", default="", help="more flags of `lantern bench`, such as --rate or --preload")
    parser.add_argument("--lock-file", type=Path, help="locked during each run, on a shared machine")
    parser.add_argument("--output-directory", type=Path, default="target/peers", help="default: %(default)s")
    arguments = parser.parse_args()
    for case in arguments.cases:
        if case.split(" ")[0] not in CASES:
            parser.error(f"unknown case {case!r}; expected one of {', '.join(CASES)}")
    return arguments


def main():
    arguments = parse_arguments()
    if not arguments.adapter:
        subprocess.run(["cargo", "build", "--release", "--target-dir", "target"], cwd=DIRECTORY, check=True)
        arguments.adapter = DIRECTORY / "target/release/commit-benchmark"
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    runs = {case: [] for case in arguments.cases}
    failure_count = 0
    print_header()
    for _ in range(arguments.repeats):
        seed = int.from_bytes(os.urandom(4), "little")
        for index, case in enumerate(arguments.cases):
            report_path = arguments.output_directory / f"{seed}-{index}-{case.split(' ')[0]}.json"
            with contextlib.ExitStack() as stack:
                if arguments.lock_file:
                    fcntl.flock(stack.enter_context(arguments.lock_file.open("a")), fcntl.LOCK_EX)
                is_clean = run_case(arguments, case, seed, report_path)
            if not is_clean:
                failure_count += 1
                print(f"{case} was not clean; see {report_path.with_suffix('.log')}", file=sys.stderr)
            if report_path.exists():
                runs[case].append(read_figures(report_path))
                print_row(case, runs[case][-1:])
    if arguments.repeats > 1:
        print_header()
        for case, figures in runs.items():
            print_row(case, figures)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
