#!/usr/bin/env python3
"""Plots recall against latency from the output of run.sh. Needs matplotlib.

    plot.py IMAGE RESULTS...
"""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot, ticker

ENGINES = {"pgvector": "pgvector, ef_search 10-640", "server": "Lantern, over HTTP"}


def read_points(paths):
    """Returns the repeats of each unfiltered vector case, by data set, engine and case."""
    panels = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for path in paths:
        for line in map(json.loads, Path(path).read_text().splitlines()):
            is_unfiltered = line["case"].startswith(("Vector, ef_search", "Vector, filter None"))
            if line["engine"] in ENGINES and is_unfiltered:
                panels[line["data"], line["rows"]][line["engine"]][line["case"]].append(line)
    return panels


def plot_engine(axes, engine, cases):
    """Draws the median of the repeats of each case, with a bar for their range."""
    points = []
    for repeats in cases.values():
        latencies = [line["p50_ms"] for line in repeats]
        median = statistics.median(latencies)
        recall = min(line["recall"] for line in repeats)
        points.append((median, recall, median - min(latencies), max(latencies) - median))
    medians, recalls, *errors = zip(*points)
    axes.errorbar(medians, recalls, xerr=errors, marker="o", capsize=2, label=ENGINES[engine])


def main():
    image, *paths = sys.argv[1:]
    panels = read_points(paths)
    figure, (all_axes,) = pyplot.subplots(
        1, len(panels), figsize=(3.2 * len(panels), 3.6), sharey=True, squeeze=False
    )
    for axes, ((data, row_count), engines) in zip(all_axes, sorted(panels.items())):
        for engine in ENGINES:
            plot_engine(axes, engine, engines[engine])
        axes.axhline(0.95, color="grey", linestyle=":")
        axes.set(xscale="log", xlabel="Median latency (ms)", title=f"{row_count:,} rows, {data}")
        axes.xaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
        axes.xaxis.set_major_formatter(ticker.FormatStrFormatter("%g"))
        axes.xaxis.set_minor_formatter(ticker.NullFormatter())
        axes.grid(alpha=0.3)
    all_axes[0].set_ylabel("Recall@10")
    all_axes[0].legend(loc="lower left", fontsize="small")
    figure.tight_layout()
    figure.savefig(image, dpi=110)


if __name__ == "__main__":
    main()
