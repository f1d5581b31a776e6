"""Open bugs of a node's start. Each test asserts the promised behavior, and is expected to fail."""

import contextlib
import fcntl
import signal
import time
import urllib.request
from pathlib import Path

import pytest

from local_cluster import EXECUTABLE
from test_upgrades import Deployment, wait_until

# Twice the timeout of a running node's disk operations.
DISK_WAIT_SECONDS = 10


class BlockedStartError(Exception):
    """The node still waits for its cache disk."""


@pytest.mark.xfail(strict=True, raises=BlockedStartError, reason="the adoption of cached files has no timeout")
def test_node_starts_although_its_cache_disk_hangs(tmp_path: Path) -> None:
    cached_path = tmp_path / "cache/objects/run.1.object"
    cached_path.parent.mkdir(parents=True)
    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(tmp_path, cleanup)
        # A lease blocks another process's `open` for 45 s. SIGURG reports that call, and is ignored by default.
        cached_file = cleanup.enter_context(cached_path.open("wb"))
        fcntl.fcntl(cached_file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(cached_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        flags = [f"--cache-dir={tmp_path / 'cache'}", "--cache-limit=64MiB", "--memory-limit=1GiB", "--cores=2"]
        node = deployment.start_server([EXECUTABLE, "serve", *deployment.bucket_flags, *flags])
        wait_until(lambda: fcntl.fcntl(cached_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        time.sleep(DISK_WAIT_SECONDS)
        assert node.process.poll() is None, node.log_path.read_text()
        try:
            urllib.request.urlopen(f"http://{node.address}/healthz", timeout=1).close()
        except OSError as error:
            raise BlockedStartError from error
        wait_until(node.is_ready)
