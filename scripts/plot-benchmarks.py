#!/usr/bin/env python3
"""Plots the JSON reports of `lantern bench`. Needs matplotlib.

    plot-benchmarks.py load     OUTPUT [LABEL=]REPORT...   latency against offered load
    plot-benchmarks.py bill     OUTPUT [LABEL=]REPORT...   latency against the bucket bill
    plot-benchmarks.py failure  OUTPUT REPORT              latency and goodput through its faults
    plot-benchmarks.py timeline OUTPUT REPORT              latency, memory, tail and bucket size

Reports with the same label form one series. OUTPUT's extension selects the image format.
"""

import argparse
import json
import math
from pathlib import Path

import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot, ticker

QUANTILES = [("p50_ms", "p50", ":"), ("p99_ms", "p99", "-")]
TARGET_P99_MS = 140
TARGET_DOLLARS_PER_MILLION = 0.25


def get_latency(latencies, key):
    """Returns a percentile in ms. An infinite or missing one is NaN, which leaves a gap."""
    return math.nan if latencies[key] is None else latencies[key]


def read_series(arguments):
    """Groups `[LABEL=]PATH` arguments into a list of reports for each label."""
    series = {}
    for argument in arguments:
        label, _, path = argument.rpartition("=")
        report = json.loads(Path(path).read_text())
        series.setdefault(label or report["settings"]["cluster"], []).append(report)
    return series


def use_log_scale(axis):
    axis.axes.set(**{f"{axis.axis_name}scale": "log"})
    axis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
    axis.set_major_formatter(ticker.FuncFormatter(lambda value, _: f"{value:,g}"))
    axis.set_minor_formatter(ticker.NullFormatter())


def format_latency_axes(axes, label="Commit latency (ms)"):
    use_log_scale(axes.yaxis)
    axes.set_ylabel(label)
    axes.axhline(TARGET_P99_MS, color="gray", linewidth=0.8, linestyle="--", label="p99 target")
    axes.legend(fontsize="small")


def plot_latency_against(series, get_x, x_label):
    figure, axes = pyplot.subplots(figsize=(8, 4.5))
    for index, (label, reports) in enumerate(series.items()):
        reports = sorted(reports, key=get_x)
        color = f"C{index}"
        for key, name, style in QUANTILES:
            latencies = [get_latency(report["summary"]["commits"], key) for report in reports]
            xs = [get_x(report) for report in reports]
            axes.plot(xs, latencies, style, marker="o", color=color, label=f"{label}, {name}")
        for report in reports:
            summary = report["summary"]
            if summary["commits"]["p99_ms"] is None:
                note, y, transform = "over 1% failed", 0.95, axes.get_xaxis_transform()
            elif summary["is_void"]:
                note, y, transform = "generator lagged", summary["commits"]["p99_ms"], axes.transData
            else:
                continue
            axes.plot(get_x(report), y, "x", color=color, markersize=10, transform=transform)
            axes.text(get_x(report), y, f"{note}   ", ha="right", size="x-small", transform=transform)
    axes.set_xlabel(x_label)
    return figure, axes


def plot_load(series):
    def get_rate(report):
        return report["settings"]["commit_rate"] + report["settings"]["hot_tenant_rate"]

    figure, axes = plot_latency_against(series, get_rate, "Offered load (commits/s)")
    axes.set_xlim(left=0)
    format_latency_axes(axes)
    return figure


def plot_bill(series):
    def get_bill(report):
        return report["summary"]["bucket"]["dollars_per_million_commits"]

    figure, axes = plot_latency_against(series, get_bill, "Bucket bill ($ a million commits)")
    use_log_scale(axes.xaxis)
    axes.axvline(TARGET_DOLLARS_PER_MILLION, color="gray", linewidth=0.8, label="bill target")
    format_latency_axes(axes)
    return figure


def plot_latency_by_second(axes, report, key, label, color):
    seconds = [second["latencies"][key] for second in report["load"]["seconds"]]
    if not any(second["success_count"] + second["failed_count"] for second in seconds):
        return
    for quantile, name, style in QUANTILES:
        latencies = [get_latency(second, quantile) for second in seconds]
        axes.plot(get_midpoints(seconds), latencies, style, color=color, label=f"{label}, {name}")
    failures = [index + 0.5 for index, second in enumerate(seconds) if second["failed_count"]]
    if failures:
        transform = axes.get_xaxis_transform()
        heights = [0.97] * len(failures)
        axes.plot(failures, heights, "x", color=color, transform=transform, label=f"{label}, failures")


def get_midpoints(seconds):
    return [index + 0.5 for index in range(len(seconds))]


def plot_failure(report):
    figure, (latency_axes, goodput_axes) = pyplot.subplots(2, sharex=True, figsize=(8, 6))
    seconds = report["load"]["seconds"]
    for prefix, label, color in [("", "other tenants", "C0"), ("affected_", "affected tenants", "C3")]:
        plot_latency_by_second(latency_axes, report, f"{prefix}commits", label, color)
    counts = [[second[f"{prefix}acknowledged_count"] for second in seconds] for prefix in ("", "affected_")]
    labels = ["other tenants (all, before the first fault)", "affected tenants"]
    goodput_axes.stackplot(get_midpoints(seconds), counts, labels=labels, colors=["C0", "C3"], alpha=0.7)
    for fault in report["faults"]:
        start = fault["start_seconds"]
        for axes in (latency_axes, goodput_axes):
            axes.axvspan(start, fault["end_seconds"], color="gray", alpha=0.12)
        latency_axes.text(start, 1.02, fault["kind"], transform=latency_axes.get_xaxis_transform())
    format_latency_axes(latency_axes)
    goodput_axes.set(xlabel="Time (s)", ylabel="Acknowledged commits/s", xlim=(0, len(seconds)))
    goodput_axes.legend(fontsize="small", loc="lower right")
    return figure


def plot_timeline(report):
    samples = report["resources"]
    panels = {
        "Largest node\nmemory (GB)": lambda sample: max(sample["node_memory_bytes"]) / 1e9,
        "Log tails,\nall nodes (GB)": lambda sample: sample["node_metrics"].get("lantern_tail_bytes", math.nan) / 1e9,
        "Bucket size (GB)": lambda sample: (sample["bucket"] or {}).get("stored_bytes", math.nan) / 1e9,
    }
    figure, (latency_axes, *other_axes) = pyplot.subplots(len(panels) + 1, sharex=True, figsize=(8, 8))
    plot_latency_by_second(latency_axes, report, "commits", "commits", "C0")
    plot_latency_by_second(latency_axes, report, "queries", "queries", "C2")
    format_latency_axes(latency_axes, "Latency (ms)")
    for axes, (label, get_value) in zip(other_axes, panels.items()):
        axes.plot([sample["seconds"] for sample in samples], [get_value(sample) for sample in samples])
        axes.set_ylabel(label)
        axes.set_ylim(bottom=0)
    other_axes[-1].set_xlabel("Time (s)")
    return figure


SERIES_PLOTS = {"load": plot_load, "bill": plot_bill}
REPORT_PLOTS = {"failure": plot_failure, "timeline": plot_timeline}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plot", choices=[*SERIES_PLOTS, *REPORT_PLOTS])
    parser.add_argument("output", type=Path)
    parser.add_argument("reports", nargs="+", metavar="[LABEL=]REPORT")
    parser.add_argument("--title")
    arguments = parser.parse_args()
    if arguments.plot in REPORT_PLOTS and len(arguments.reports) > 1:
        parser.error(f"{arguments.plot} takes one report, found {len(arguments.reports)}")
    try:
        series = read_series(arguments.reports)
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"cannot read a report: {error}")

    pyplot.rcParams.update({"axes.grid": True, "grid.alpha": 0.3, "figure.constrained_layout.use": True})
    if arguments.plot in SERIES_PLOTS:
        figure = SERIES_PLOTS[arguments.plot](series)
    else:
        [[report]] = series.values()
        figure = REPORT_PLOTS[arguments.plot](report)
    if arguments.title:
        figure.suptitle(arguments.title)
    figure.savefig(arguments.output, dpi=120)


if __name__ == "__main__":
    main()
