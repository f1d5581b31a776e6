#!/usr/bin/env python3
"""Runs named `lantern bench` scenarios, and prints one line of figures for each.

    benchmark-suite.py peak kill kill 'peak --rate 10000' --flags='--duration 60'

A scenario may be followed by more flags. Its JSON report, text report and progress log go to the
output directory. Latencies are p50/p99/p99.9 in ms.
"""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

TAKEOVER = "peak --duration 50 --fault-at 15"
HARD_CASES = "kill,kill-successor,kill-three,kill-all,peer-partition,inbound-partition,bucket-partition,brown-out"
# These also fail if a commit fails, or a tenant exceeds MAX_RUN_COUNT. journal/overload-scenarios.md derives them.
OVERLOAD_SCENARIOS = {
    "read-limit": (
        "--nodes 3 --tenants 30 --traffic uniform --preload 550000 --rate 300 --query-rate 300 --duration 60"
        " --fault kill-all --fault-at 5 --request-timeout 5 --recovery-timeout 20"
        " --node-flags '--cores 4 --cache-limit 2GiB --memory-limit 1GiB'"
        """ --profile-settings '{"max_reads_per_second": 300}'"""
    ),
    "reader-growth": (
        "--nodes 4 --tenants 100 --skew 1.3 --preload 400000 --rate 800 --query-rate 350 --duration 120"
        " --fault query-surge --fault-duration 40 --request-timeout 15 --recovery-timeout 30"
        " --node-cpus 0/1/2/3 --node-flags '--cache-limit 750MiB --memory-limit 768MiB'"
        """ --profile-settings '{"max_reads_per_second": 600}'"""
    ),
    "run-growth": (
        "--nodes 1 --tenants 1 --preload 100000 --rate 1200 --query-rate 40 --duration 130"
        " --fault query-surge,kill-all --repeat-faults --keep-caches --fault-at 0 --fault-duration 20 --fault-gap 1"
        " --node-cpus 0-1 --node-flags '--cache-limit 3GiB --memory-limit 512MiB'"
        """ --profile-settings '{"max_reads_per_second": 400}'"""
    ),
}
MAX_RUN_COUNT = 32
# journal/contended.md derives this model.
CONTENDED = (
    "customer --nodes 6 --zones 3 --node-cpus 0/1/2/3/4/5 --tenants 150 --skew 1 --preload 500000 --rate 5000"
    " --query-rate 150 --warm-up 20 --duration 180 --fault contended --fault-at 5 --skip-audit"
    " --node-flags '--cores 2 --cache-limit 1200MiB --memory-limit 1024MiB'"
    """ --profile-settings '{"max_reads_per_second": 100}'"""
)
SCENARIOS = {
    "peak": "peak",
    "commits-only": "peak --query-rate 0",
    "uniform": "peak --traffic uniform",
    "moving": "peak --traffic moving",
    "correlated": "peak --profile correlated",
    "slow": "peak --profile slow",
    "correlated-latency": """peak --profile-settings '{"latency_correlation": 0.7}'""",
    "tenth": "peak --rate 2500",
    "dedicated": "peak --layout dedicated",
    "secured": "peak",
    "one-node": "peak --nodes 1 --node-cpus 0,1",
    "kill": f"{TAKEOVER} --fault kill",
    "kill-hottest": f"{TAKEOVER} --fault kill --victim hottest",
    "pause": f"{TAKEOVER} --fault pause",
    "partition": f"{TAKEOVER} --fault partition",
    "brown-out": f"{TAKEOVER} --fault brown-out --fault-duration 10",
    "hard-cases": (
        "peak --nodes 5 --tenants 100 --preload 5000 --rate 300 --duration 150 --request-timeout 120 --victim hottest"
        f" --fault {HARD_CASES} --fault-at 2 --fault-duration 10 --fault-gap 5"
    ),
    "hot-tenant": "peak --hot-tenant-rate 20000 --rate 5000 --node-flags '--cores 8'",
    "churn": "churn --settle 120",
    "contended": CONTENDED,
    "corpus": "corpus",
    "corpus-kill": "corpus --fault kill --fault-at 30",
    **{name: f"customer --skip-audit --warm-up 20 {flags}" for name, flags in OVERLOAD_SCENARIOS.items()},
}


def create_security_flags(lantern, directory):
    """Creates a certificate, a signing key and a token, and returns the flags that use them."""
    certificate, key, auth_keys = (directory / name for name in ("cert.pem", "key.pem", "keys.json"))
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=lantern"
    extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    for command in (
        ["openssl", *request.split(), *extensions.split(), "-keyout", key, "-out", certificate],
        [lantern, "token", "add-key", "--auth-keys", auth_keys],
    ):
        subprocess.run(command, check=True, capture_output=True)
    claims = ["--all-tenants", "--scopes", "read,write,admin"]
    token = subprocess.check_output([lantern, "token", "create", "--auth-keys", auth_keys, *claims], text=True)
    node_flags = f"--tls-cert {certificate} --tls-key {key} --tls-ca {certificate} --auth-keys {auth_keys}"
    return ["--node-flags", node_flags, "--tls-ca", str(certificate), "--token", token.strip()]


def format_milliseconds(latencies, keys=("p50_ms", "p99_ms", "p999_ms")):
    values = (latencies[key] for key in keys)
    return "/".join("inf" if value is None else f"{value:.{int(value < 20)}f}" for value in values)


def list_overload_failures(summary: dict[str, Any]) -> list[str]:
    failures = []
    if (run_count := summary["max_tenant_run_count"] or 0) > MAX_RUN_COUNT:
        failures.append(f"a tenant had {run_count:.0f} runs, expected at most {MAX_RUN_COUNT}")
    if failed_count := summary["commits"]["failed_count"]:
        failures.append(f"{failed_count} commits failed")
    return failures


def format_contention(contention: dict[str, Any]) -> str:
    verdicts, seconds = contention["verdicts_on_live_nodes"], contention["seconds_until_normal"]
    return (
        f"slowest commit {contention['slowest_commit_seconds']:.1f} s,"
        f" {contention['failed_query_percent']:.1f}% of queries failed,"
        f" {'unknown' if verdicts is None else len(verdicts)} false verdicts,"
        f" {contention['moved_tenant_count']} moves,"
        f" {'not normal' if seconds is None else f'normal after {seconds:.0f} s'}"
    )


def format_figures(report):
    summary, latencies = report["summary"], report["load"]["latencies"]
    cpu, bucket = summary["cpu"], summary["bucket"]
    figures = [f"{summary['goodput']:.0f}/s", f"commit {format_milliseconds(summary['commits'])}"]
    if report["settings"]["hot_tenant_rate"]:
        figures.append(f"hot {format_milliseconds(latencies['affected_commits'])}")
        figures.append(f"others {format_milliseconds(latencies['commits'])}")
    if report["settings"]["query_rate"]:
        figures.append(f"query {format_milliseconds(summary['queries'])}")
    for fault, during in zip(report["faults"], summary["fault_latencies"]):
        worst = [format_milliseconds(fault[key], ["max_ms"]) for key in ("first_commits", "first_queries")]
        if fault["nodes"]:
            figures.append(f"takeover {'/'.join(worst)} of {fault['first_commits']['success_count']}")
        figures.append(f"others {format_milliseconds(during['commits'])}")
    for recovery in summary["fault_recoveries"]:
        if contention := recovery.get("contention"):
            figures.append(format_contention(contention))
    if report["load"]["overload_refusals"]["success_count"]:
        refusals = report["load"]["overload_refusals"]
        figures.append(f"429s {refusals['success_count']} in {format_milliseconds(refusals)}")
    if bucket and bucket["dollars_per_million_commits"]:
        requests = bucket["requests_per_second"]
        figures.append(f"${bucket['dollars_per_million_commits']:.3f}/M ${bucket['dollars_per_hour']:.1f}/h")
        figures.append(f"put {requests['put']:.0f} read {requests['get'] + requests['head']:.0f}")
    if cpu:
        figures.append(f"{cpu['commits_per_cpu_second'] or 0:.0f}/cpu-s")
        cores = (cpu[f"{name}_cores"] or 0 for name in ("node", "busiest_node", "generator", "simulator"))
        figures.append("cores {:.1f} max {:.1f} gen {:.1f} sim {:.1f}".format(*cores))
        figures.append(f"rss {cpu['max_node_memory_bytes'] / 1e9:.1f}GB")
    if stored := summary["space"]["stored"] or summary["space"]["stored_under_load"]:
        figures.append(f"stored {stored['per_live_byte']:.2f}x")
    if upload := summary["space"]["upload"] or summary["space"]["upload_under_load"]:
        figures.append(f"up {upload['per_committed_byte']:.2f}x")
    if summary["idle_bucket"]:
        figures.append(f"idle ${summary['idle_bucket']['dollars_per_hour']:.3f}/h")
    if summary["recall"]:
        figures.append(f"recall {summary['recall']:.3f} min {summary['worst_tenant_recall']:.3f}")
    figures.append(f"lag {format_milliseconds(report['load']['generator_lag'], ['p99_ms'])}")
    if summary["commits"]["failed_count"]:
        figures.append(f"{summary['commits']['failed_count']} failed")
    if summary["last_failure_seconds"] is not None:
        figures.append(f"last failure at {summary['last_failure_seconds']} s")
    figures.append(f"runs {summary['max_tenant_run_count'] or 0:.0f}")
    if summary["is_void"]:
        figures.append("VOID")
    problems = report["failures"] + [example["message"] for example in report["check"]["examples"]]
    figures.append(f"NOT CLEAN: {problems[0]}" if problems else "clean")
    return ", ".join(figures)


def run_scenario(arguments, scenario):
    """Prints the scenario's figures, and returns whether its run was clean."""
    name, *scenario_flags = shlex.split(scenario)
    run_number = len(list(arguments.output_directory.glob("*.txt")))
    report_path = arguments.output_directory / f"{run_number:02}-{name}.json"
    flags = [*shlex.split(SCENARIOS[name]), *shlex.split(arguments.flags), *scenario_flags]
    text_path, log_path = report_path.with_suffix(".txt"), report_path.with_suffix(".log")
    with tempfile.TemporaryDirectory() as secrets, text_path.open("w") as text, log_path.open("w") as log:
        if name == "secured":
            flags += create_security_flags(arguments.lantern, Path(secrets))
        command = [arguments.lantern, "bench", *flags, "--json", report_path]
        status = subprocess.run(command, stdout=text, stderr=log, check=False).returncode
    if report_path.exists():
        report = json.loads(report_path.read_text())
        if name in OVERLOAD_SCENARIOS and (failures := list_overload_failures(report["summary"])):
            report["failures"] += failures
            status = 1
        figures = format_figures(report)
    else:
        figures = f"exit status {status}: {log_path.read_text()[-300:]}"
    print(f"{scenario}: {figures}", flush=True)
    return status == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--lantern", default="target/release/lantern", help="default: %(default)s")
    parser.add_argument("--output-directory", type=Path, default="target/benchmarks", help="default: %(default)s")
    parser.add_argument("--flags", default="", help="more flags for every scenario")
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        if scenario.split(" ")[0] not in SCENARIOS:
            parser.error(f"unknown scenario {scenario!r}; expected one of {', '.join(SCENARIOS)}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    results = [run_scenario(arguments, scenario) for scenario in arguments.scenarios]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
