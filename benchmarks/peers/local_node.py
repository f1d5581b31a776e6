"""One Lantern node on a simulated bucket without latency, as child processes on loopback ports."""

import ctypes
import http.client
import json
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

STARTUP_TIMEOUT_SECONDS = 90
MERGE_TIMEOUT_SECONDS = 600


class LocalNode:
    """`resources` ends the processes. The bucket is in memory, unless it gets a `bucket_directory`."""

    def __init__(
        self,
        executable: str,
        cache_directory: Path,
        resources: ExitStack,
        bucket_directory: Path | None = None,
        node_flags: Sequence[str] = (),
    ) -> None:
        self.executable = executable
        self.cache_directory = cache_directory
        self.resources = resources
        storage_flags = ["--no-fsync", "--data-dir", str(bucket_directory)] if bucket_directory else ["--in-memory"]
        simulator = self.start_process("s3sim", "--listen", "127.0.0.1:0", *storage_flags)
        assert simulator.stdout is not None
        endpoint = simulator.stdout.readline().split()[-1]
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.flags = ["--listen", self.address, "--bucket", "s3://lantern/data", "--endpoint", endpoint]
        self.flags += ["--cache-dir", str(cache_directory), "--cache-limit", "8GiB", "--shutdown-grace", "0s"]
        self.flags += ["--log", "warn", *node_flags]
        self.start_node()

    def start_process(self, *arguments: str) -> subprocess.Popen[str]:
        environment = {"AWS_ACCESS_KEY_ID": "lantern", "AWS_SECRET_ACCESS_KEY": "lantern-secret"}
        process = subprocess.Popen([self.executable, *arguments], env=environment, stdout=subprocess.PIPE, text=True)
        self.resources.enter_context(process)
        self.resources.callback(process.kill)
        return process

    def start_node(self) -> None:
        self.process = self.start_process("serve", *self.flags)
        self.cpu_clock_id = ctypes.c_int()
        ctypes.CDLL(None).clock_getcpuclockid(self.process.pid, ctypes.byref(self.cpu_clock_id))
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while True:
            try:
                self.send_request("GET", "/readyz")
                return
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def stop_node(self) -> None:
        """Lets the node release its tenants, and deletes its cache."""
        self.process.terminate()
        self.process.wait(STARTUP_TIMEOUT_SECONDS)
        shutil.rmtree(self.cache_directory)

    def send_request(self, method: str, path: str, body: Any = None) -> bytes:
        """Uses a connection of its own, and repeats the request while the node is overloaded."""
        deadline = time.monotonic() + MERGE_TIMEOUT_SECONDS
        while True:
            with closing(http.client.HTTPConnection(self.address, timeout=MERGE_TIMEOUT_SECONDS)) as connection:
                connection.request(method, path, None if body is None else json.dumps(body))
                response = connection.getresponse()
                content = response.read()
            if response.status < 300:
                return content
            if response.status not in (429, 503) or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {path} returned status {response.status}: {content[:300]!r}")
            time.sleep(0.2)

    def read_metric(self, name: str) -> float:
        """`name` includes the labels."""
        metrics = self.send_request("GET", "/metrics").decode()
        [value] = re.findall(rf"^lantern_{re.escape(name)} (\S+)$", metrics, re.MULTILINE)
        return float(value)

    def wait_for_merges(self) -> None:
        for _ in range(MERGE_TIMEOUT_SECONDS):
            start_seconds = self.get_cpu_seconds()
            time.sleep(1)
            if self.read_metric("pending_merges") == 0 and self.get_cpu_seconds() - start_seconds < 0.05:
                return
        raise TimeoutError(f"lantern_pending_merges did not reach 0 within {MERGE_TIMEOUT_SECONDS} s")

    def get_cpu_seconds(self) -> float:
        return time.clock_gettime(self.cpu_clock_id.value)
