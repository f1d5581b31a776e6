#!/usr/bin/env python3
"""Measures the queries a second that one tenant gets from clusters of different sizes.

Each node is pinned to cores of its own with `taskset`, so this needs Linux. The load generator and
the simulated bucket share the remaining cores. `lantern bench` checks every answer, and reports to
standard error.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

RUN_TIMEOUT_SECONDS = 1800
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "lantern",
    "AWS_SECRET_ACCESS_KEY": "lantern-secret",
    "AWS_REGION": "us-east-1",
}


def send_request(url: str, body: bytes | None = None) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, body, timeout=RUN_TIMEOUT_SECONDS) as response:
        return json.load(response)


def measure_cluster(arguments: argparse.Namespace, node_count: int) -> dict[str, float]:
    """Runs `lantern bench` on a new cluster. Refusals cost CPU time, so the load is per node."""
    cores, width = sorted(os.sched_getaffinity(0)), arguments.cores_per_node
    shared_cores = cores[max(arguments.nodes) * width :]

    def pin_command(core_ids: list[int], *flags: str) -> list[str]:
        return ["taskset", "--cpu-list", ",".join(map(str, core_ids)), arguments.binary, *flags]

    def run_bench(*flags: str) -> None:
        # Refused queries make the exit status nonzero.
        command = pin_command(shared_cores, "bench", *flags)
        subprocess.run(command, env=ENVIRONMENT, timeout=RUN_TIMEOUT_SECONDS, check=False, stdout=2)

    def start_server(core_ids: list[int], *flags: str) -> str:
        command = pin_command(core_ids, *flags, "--listen=127.0.0.1:0")
        process = subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE, text=True)
        stack.enter_context(process)
        stack.callback(process.kill)
        address = process.stdout and re.search(r"127\.0\.0\.1:\d+", process.stdout.readline())
        if not address:
            raise RuntimeError(f"{command} printed no address")
        return f"http://{address[0]}"

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        bucket_url = start_server(shared_cores, "s3sim", "--in-memory", "--profile=standard")
        flags = [f"--bucket-url={bucket_url}", f"--json={directory / 'report.json'}"]
        for index in range(node_count):
            url = start_server(
                cores[index * width : (index + 1) * width],
                "serve",
                "--bucket=s3://lantern/readers",
                f"--endpoint={bucket_url}",
                f"--cache-dir={directory / str(index)}",
                "--cache-limit=2GiB",
                "--memory-limit=4GiB",
                "--log=warn",
            )
            flags.append(f"--url={url}")
        flags += [
            "--tenants=1",
            "--skip-audit",
            "--max-attempts=1",
            f"--preload={arguments.rows}",
            f"--rate={arguments.commit_rate}",
            "--seed=1",
        ]
        run_bench(*flags, "--warm-up=0", "--duration=1")
        # The cost of a query depends on the number of runs, which the preload leaves to chance.
        tenant = send_request(f"{url}/v1/tenants")["tenants"][0]
        send_request(f"{url}/v1/tenants/{tenant}/compact", b"")
        run_bench(
            *flags,
            "--reuse-data",
            f"--query-rate={arguments.query_rate_per_node * node_count}",
            f"--warm-up={arguments.warm_up_seconds}",
            f"--duration={arguments.seconds}",
        )
        summary = json.loads((directory / "report.json").read_text())["summary"]
    return {
        "nodes": node_count,
        "answered_queries_per_second": summary["queries"]["success_count"] / arguments.seconds,
        "failed_queries_per_second": summary["queries"]["failed_count"] / arguments.seconds,
        "commit_p99_ms": summary["commits"]["p99_ms"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/lantern")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4], help="of each run")
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--rows", type=int, default=50_000)
    parser.add_argument("--commit-rate", type=int, default=50)
    parser.add_argument("--query-rate-per-node", type=int, default=1000, help="an overload")
    parser.add_argument("--warm-up-seconds", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=20)
    arguments = parser.parse_args()
    if max(arguments.nodes) * arguments.cores_per_node >= len(os.sched_getaffinity(0)):
        parser.error("--nodes times --cores-per-node leaves no core for the load generator")
    for node_count in arguments.nodes:
        print(json.dumps(measure_cluster(arguments, node_count)), flush=True)


if __name__ == "__main__":
    main()
