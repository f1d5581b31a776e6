"""A node starts whatever state its cache disk is in."""

import contextlib
import fcntl
import signal
from pathlib import Path

from local_cluster import EXECUTABLE
from test_upgrades import Deployment, wait_until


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
        wait_until(node.is_ready)
        node.call_route("PUT", "tenants/notes", {})
        # A node that had waited for the end of the lease would not have this warning.
        assert "the disk cache is unusable" in node.log_path.read_text()
