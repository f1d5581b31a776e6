#!/usr/bin/env python3
"""Measures checkpoints and merges on one node: bytes, run counts and CPU time.

`churn` passes its remaining arguments to `lantern bench churn`, and `import` to `lantern import`.
The node is sampled once a second, and the figures cover the time after --skip-seconds.
With --query-tenant, it also sends that tenant the request in --query-file 20 times a second.

    scripts/benchmark-merges.py --executable target/release/lantern churn --tenants 1 --preload 1800000 --rate 2900
"""

import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import math
import os
import pathlib
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator

Sample = dict[str, float]

ENVIRONMENT = {
    **os.environ,
    "AWS_ACCESS_KEY_ID": "lantern",
    "AWS_SECRET_ACCESS_KEY": "lantern-secret",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


@contextlib.contextmanager
def start_process(cpus: str, *command: str) -> Iterator["subprocess.Popen[bytes]"]:
    process = subprocess.Popen(["taskset", "-c", cpus, *command], env=ENVIRONMENT)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def read_sample(url: str) -> Sample:
    """Return each metric by its name with labels, and its total by the name alone."""
    sample: Sample = collections.defaultdict(float, time=time.monotonic())
    with urllib.request.urlopen(f"{url}/metrics", timeout=30) as response:
        for line in response.read().decode().splitlines():
            if not line.startswith("#"):
                name, value = line.removeprefix("lantern_").rsplit(" ", 1)
                for key in {name, name.split("{")[0]}:
                    sample[key] += float(value)
    return sample


def wait_until_ready(url: str) -> None:
    for _ in range(300):
        with contextlib.suppress(OSError):
            read_sample(url)
            return
        time.sleep(0.1)
    raise TimeoutError(f"{url} did not answer within 30 s")


def measure_query(url: str, body: bytes, start_time: float) -> float:
    """Return the seconds from `start_time` to the reply, or infinity if the query fails."""
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=30) as response:
            response.read()
    except OSError:
        return math.inf
    return time.monotonic() - start_time


def send_queries(url: str, body: bytes, client: "subprocess.Popen[bytes]") -> None:
    """Send `body` at a fixed rate until `client` exits, and print the latencies after the first answer."""
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        queries = []
        while client.poll() is None:
            queries.append(executor.submit(measure_query, url, body, time.monotonic()))
            time.sleep(0.05)
    # The first queries may precede the tenant.
    latencies = sorted(itertools.dropwhile(math.isinf, (query.result() for query in queries))) or [math.inf]
    print(
        f"queries: {len(latencies)}, failed {latencies.count(math.inf)},",
        *(f"p{rank} {1000 * latencies[len(latencies) * rank // 100]:.0f} ms" for rank in (50, 90, 99)),
    )


def print_summary(samples: list[Sample]) -> None:
    seconds = samples[-1]["time"] - samples[0]["time"]

    def compute_rate(name: str) -> float:
        return (samples[-1][name] - samples[0][name]) / seconds

    def compute_mean(name: str) -> float:
        return sum(sample[name] for sample in samples) / len(samples)

    cores = {
        name: compute_rate(f'class_cpu_seconds_total{{class="{name}"}}') for name in ("checkpoint", "merge", "query")
    }
    print(
        f"summary: {seconds:.0f} s,"
        f" runs written {compute_rate('run_written_bytes_total') / 1e6:.1f} MB/s,"
        f" uploaded {compute_rate('bucket_uploaded_bytes_total') / 1e6:.1f} MB/s,"
        f" checkpoints {compute_rate('checkpoints_total'):.2f}/s,"
        f" runs {compute_mean('runs'):.1f},"
        f" of one tenant {compute_mean('max_tenant_runs'):.1f}"
        f" (at most {max(sample['max_tenant_runs'] for sample in samples):.0f}),"
        f" stored {compute_mean('run_bytes') / 1e6:.0f} MB,"
        f" headers {compute_mean('index_bytes') / 1e6:.1f} MB,"
        f" refusals {compute_rate('refusals_total') * seconds:.0f},"
        f" cores {compute_rate('process_cpu_seconds_total'):.2f}",
        *(f"{name} {value:.3f}" for name, value in cores.items()),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--executable", required=True)
    parser.add_argument("--port", type=int, default=23700, help="The node's port; the bucket gets the next one")
    parser.add_argument("--node-cpus", default="0-3")
    parser.add_argument("--client-cpus", default="4-7", help="Also runs the bucket")
    parser.add_argument("--node-flags", default="--cores 4 --memory-limit 11GiB --cache-limit 23GiB --log error")
    parser.add_argument("--skip-seconds", type=float, default=0)
    parser.add_argument("--query-tenant")
    parser.add_argument("--query-file", type=pathlib.Path)
    parser.add_argument("workload", choices=["churn", "import"])
    parser.add_argument("workload_flags", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    node_address, bucket_address = (f"127.0.0.1:{arguments.port + offset}" for offset in (0, 1))
    url, bucket_url, executable = f"http://{node_address}", f"http://{bucket_address}", arguments.executable
    bucket_command = f"s3sim --listen {bucket_address} --profile standard --in-memory"
    node_command = f"serve --bucket s3://lantern/data --endpoint {bucket_url} --listen {node_address}"
    client_command = f"bench churn --bucket-url {bucket_url}" if arguments.workload == "churn" else "import"
    with (
        tempfile.TemporaryDirectory() as cache_directory,
        start_process(arguments.client_cpus, executable, *bucket_command.split()),
        start_process(
            arguments.node_cpus,
            executable,
            *f"{node_command} {arguments.node_flags}".split(),
            "--cache-dir",
            cache_directory,
        ),
    ):
        wait_until_ready(url)
        client_flags = [*client_command.split(), "--url", url, *arguments.workload_flags]
        with (
            concurrent.futures.ThreadPoolExecutor(1) as executor,
            start_process(arguments.client_cpus, executable, *client_flags) as client,
        ):
            if arguments.query_tenant:
                query_url = f"{url}/v1/tenants/{arguments.query_tenant}/query"
                executor.submit(send_queries, query_url, arguments.query_file.read_bytes(), client)
            samples = []
            time.sleep(arguments.skip_seconds)
            while client.poll() is None:
                samples.append(read_sample(url))
                time.sleep(1)
        print_summary(samples)


if __name__ == "__main__":
    main()
