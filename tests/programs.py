"""Finds the programs that tests need and `scripts/test.sh` cannot install."""

import os
import shutil
import subprocess

import pytest


def find_program(name):
    """Returns the program's path. Without it the test is skipped, or fails if LANTERN_REQUIRE_PROGRAMS is set."""
    path = shutil.which(name)
    if path is None:
        report = pytest.fail if os.environ.get("LANTERN_REQUIRE_PROGRAMS") else pytest.skip
        report(f"{name} is not on PATH; install it to run this test")
    return path


def run_program(name, *arguments, **options):
    """Returns the standard output of a program that must succeed."""
    result = subprocess.run([find_program(name), *map(str, arguments)], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout
