"""Runs independent checks in forked processes, which inherit the record instead of deserializing it."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from .record import Check, Report

# Empty except in a worker process.
worker_checks: list[Check] = []


def run_worker_check(index: int) -> Report:
    return run_checks([worker_checks[index]])


def run_checks(checks: list[Check], process_count: int = 1) -> Report:
    """Returns the same report for every `process_count`."""
    report = Report()
    if process_count == 1:
        for run_check in checks:
            run_check(report)
        return report
    with ProcessPoolExecutor(
        process_count, multiprocessing.get_context("fork"), worker_checks.extend, (checks,)
    ) as pool:
        for partial_report in pool.map(run_worker_check, range(len(checks))):
            report.merge_report(partial_report)
    return report
