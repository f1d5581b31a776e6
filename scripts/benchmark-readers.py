#!/usr/bin/env python3
"""Measures the queries a second that one tenant gets from clusters of different sizes.

Each node is pinned to cores of its own with `taskset`, so this needs Linux. The load generator and
the simulated bucket share the remaining cores. `lantern bench` checks every answer.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

RUN_TIMEOUT_SECONDS = 1800
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "lantern",
    "AWS_SECRET_ACCESS_KEY": "lantern-secret",
    "AWS_REGION": "us-east-1",
}


def measure_cluster(arguments: argparse.Namespace, node_count: int) -> Any:
    """Returns the summary of one `lantern bench` run on a new cluster."""
    cores, width = sorted(os.sched_getaffinity(0)), arguments.cores_per_node
    shared_cores = cores[max(arguments.nodes) * width :]

    def pin_command(core_ids: list[int], *flags: str) -> list[str]:
        return ["taskset", "--cpu-list", ",".join(map(str, core_ids)), arguments.binary, *flags]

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
        flags += ["--tenants=1", "--skip-audit", *arguments.bench_flags]
        command = pin_command(shared_cores, "bench", *flags)
        subprocess.run(command, env=ENVIRONMENT, timeout=RUN_TIMEOUT_SECONDS, check=False, stdout=2)
        return json.loads((directory / "report.json").read_text())["summary"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/lantern")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4], help="one size for each run")
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("bench_flags", nargs="*", help="flags of `lantern bench`, after `--`")
    arguments = parser.parse_args()
    if max(arguments.nodes) * arguments.cores_per_node >= len(os.sched_getaffinity(0)):
        parser.error("--nodes times --cores-per-node leaves no core for the load generator")
    for node_count in arguments.nodes:
        print(json.dumps({"nodes": node_count, **measure_cluster(arguments, node_count)}), flush=True)


if __name__ == "__main__":
    main()
