"""The processes under test, and an HTTP client that records every exchange."""

import contextlib
import http.client
import json
import os
import re
import select
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .peer_proxy import PeerProxy
from .record import NO_REPLY, NOT_DELIVERED, Exchange, Json, Record

STARTUP_TIMEOUT = 120.0


def wait_until(condition: Callable[[], bool], timeout: float, description: str) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within {timeout} s")
        time.sleep(0.02)


def wait_until_readable(descriptor: int, timeout: float) -> bool:
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    return bool(poller.poll(timeout * 1000))


def parse_port(url: str) -> int:
    return int(url.rpartition(":")[2])


def send_request(
    connection: http.client.HTTPConnection,
    method: str,
    path: str,
    body: Json,
    timeout: float,
    headers: Json | None = None,
) -> tuple[int, Json]:
    """Returns the status and body of the reply, and closes `connection` if there is none."""
    try:
        if connection.sock is None:
            connection.timeout = timeout
            connection.connect()
    except OSError as error:
        return NOT_DELIVERED, {"transport": repr(error)}
    try:
        assert connection.sock is not None
        connection.sock.settimeout(timeout)
        payload = json.dumps(body).encode() if method in ("POST", "PUT") else None
        connection.request(method, path, payload, {"Content-Type": "application/json"} | (headers or {}))
        response = connection.getresponse()
        content = response.read()
    except (OSError, http.client.HTTPException) as error:
        connection.close()
        return NO_REPLY, {"transport": repr(error)}
    return response.status, json.loads(content) if content.startswith(b"{") else {}


def send_single_request(
    url: str, method: str, path: str, body: Json, timeout: float = 30, headers: Json | None = None
) -> tuple[int, Json]:
    with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
        return send_request(connection, method, path, body, timeout, headers)


@dataclass
class Node:
    url: str
    pid: int
    cache_directory: Path
    access_key: str
    # None for the node that `lantern dev` started.
    process: subprocess.Popen[str] | None = None
    # Whether clients may send to it at all; false from before a kill, and once a drain fails /readyz.
    is_routable: bool = True
    # Whether it is paused or cut off. Clients send it only a small share of their requests.
    is_impaired: bool = False
    proxy: PeerProxy | None = None

    def get_advertised_url(self) -> str:
        return self.proxy.url if self.proxy else self.url

    def block_peers(self, peers: list["Node"]) -> None:
        """Stalls the connections from `peers` to this node, and resumes all others."""
        assert self.proxy is not None
        self.proxy.configure_routing(parse_port(self.url), [peer.pid for peer in peers])

    def is_ready(self) -> bool:
        return send_single_request(self.url, "GET", "/readyz", {})[0] == 200

    def has_exited(self) -> bool:
        if self.process:
            return self.process.poll() is not None
        return self.read_process_state() in ("Z", None)

    def is_paused(self) -> bool:
        return self.read_process_state() == "T"

    def read_process_state(self) -> str | None:
        try:
            return Path(f"/proc/{self.pid}/stat").read_text().rpartition(") ")[2][:1]
        except (FileNotFoundError, ProcessLookupError):
            return None

    def read_metrics(self) -> dict[str, float]:
        with contextlib.closing(http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=30)) as connection:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        return {name: float(value) for name, value in re.findall(r"^lantern_(\w+) (\S+)$", text, re.MULTILINE)}

    def send_signal(self, signal_number: int) -> None:
        if not self.has_exited():
            os.kill(self.pid, signal_number)


class Cluster:
    """`lantern dev` with one node, and more nodes from `lantern serve`.

    On the simulator, each node has its own access key. `store_flags` select another S3 server.
    """

    def __init__(
        self, executable: str, directory: Path, layout: str, cache_limit: int | None, store_flags: list[str]
    ) -> None:
        self.has_external_store = bool(store_flags)
        self.executable = executable
        self.directory = directory
        self.serve_flags = ["--layout", layout, "--cores", "2", "--memory-limit", "1GiB"]
        if cache_limit:
            self.serve_flags += ["--cache-limit", str(cache_limit)]
        self.nodes: list[Node] = []
        self.has_peer_proxies = False
        self.bucket: Json = {}
        self.resources = contextlib.ExitStack()
        arguments = ["dev", "--nodes", "1", "--port", "0", "--data-dir", str(directory), *store_flags]
        arguments += ["--", *self.serve_flags]
        self.dev_process = subprocess.Popen([executable, *arguments], stdout=subprocess.DEVNULL)

    def start_nodes(self, node_count: int) -> None:
        description_path = self.directory / "cluster.json"
        wait_until(description_path.exists, STARTUP_TIMEOUT, f"the creation of {description_path}")
        description = json.loads(description_path.read_text())
        self.bucket, node = description["bucket"], description["nodes"][0]
        self.nodes.append(Node(node["url"], node["pid"], Path(node["cache_dir"]), self.bucket["access_key_id"]))
        for index in range(1, node_count):
            self.nodes.append(self.start_node(index))

    def enable_peer_proxies(self) -> None:
        """Replaces each node by one that advertises a `PeerProxy`, as all later nodes will."""
        self.has_peer_proxies = True
        for index, node in enumerate(self.nodes):
            self.kill_nodes([node])
            self.restart_node(index, keep_address=False)

    def get_access_key(self, name: str) -> str:
        return str(self.bucket["access_key_id"]) if self.has_external_store else f"audit-{name}"

    def build_environment(self, access_key: str) -> dict[str, str]:
        return {
            "AWS_ACCESS_KEY_ID": access_key,
            "AWS_SECRET_ACCESS_KEY": self.bucket["secret_access_key"],
            "AWS_REGION": "us-east-1",
        }

    def start_node(self, index: int, port: int = 0, proxy_port: int = 0) -> Node:
        address = f"127.0.0.1:{port}"
        cache_directory = self.nodes[index].cache_directory if index < len(self.nodes) else None
        cache_directory = cache_directory or self.directory / f"audit-node-{index}"
        access_key = self.get_access_key(str(index))
        environment = self.build_environment(access_key)
        command = [self.executable, "serve", "--bucket", self.bucket["uri"], "--endpoint", self.bucket["url"]]
        command += ["--listen", address, "--cache-dir", str(cache_directory), *self.serve_flags]
        proxy = PeerProxy(proxy_port) if self.has_peer_proxies else None
        if proxy:
            self.resources.callback(proxy.close)
            command += ["--advertise", proxy.url]
        log_path = self.directory / f"audit-node-{index}.log"
        with log_path.open("a") as log:
            process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=log, text=True)
        assert process.stdout is not None
        with process.stdout as output:
            line = output.readline() if wait_until_readable(output.fileno(), STARTUP_TIMEOUT) else ""
        if not line.startswith("listening on "):
            process.kill()
            process.wait()
            raise ChildProcessError(f"node {index} did not start on {address}; see {log_path}")
        node = Node(line.split()[-1], process.pid, cache_directory, access_key, process, proxy=proxy)
        if proxy:
            node.block_peers([])
        return node

    def reserve_ports(self, node: Node) -> None:
        """Keeps the OS from giving an exited node's ports to another process, since clients still send to them."""
        if node.proxy:
            node.proxy.close()
        for url in {node.url, node.get_advertised_url()}:
            reservation = self.resources.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            with contextlib.suppress(OSError):
                reservation.bind(("127.0.0.1", parse_port(url)))

    def restart_node(self, index: int, keep_address: bool) -> None:
        node = self.nodes[index]
        self.reserve_ports(node)
        if keep_address:
            # Another process may have been given a port meanwhile.
            with contextlib.suppress(OSError):
                self.nodes[index] = self.start_node(index, parse_port(node.url), parse_port(node.get_advertised_url()))
                return
        self.nodes[index] = self.start_node(index)

    def kill_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.is_routable = False
            node.send_signal(signal.SIGKILL)
        wait_until(lambda: all(node.has_exited() for node in nodes), 60, "the exit of the killed nodes")
        for node in nodes:
            self.reserve_ports(node)

    def change_profile(self, settings: Json) -> None:
        status, reply = send_single_request(self.bucket["url"], "PUT", "/_admin/profile", settings)
        if status != 200:
            raise RuntimeError(f"the simulator answered {settings} with {status} {reply}")

    def close(self) -> None:
        self.kill_nodes(self.nodes)
        self.dev_process.terminate()
        self.dev_process.wait()
        self.resources.close()


class Recorder:
    """Sends requests on one keep-alive connection for each thread and node, and appends them to `record`."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.origin_time = time.monotonic()
        self.thread_state = threading.local()

    def get_time(self) -> float:
        return time.monotonic() - self.origin_time

    def send(
        self,
        node: Node,
        tenant: str,
        method: str,
        route: str,
        body: Json,
        timeout: float,
        label: str = "",
        headers: Json | None = None,
    ) -> Exchange:
        connections = vars(self.thread_state).setdefault("connections", {})
        if node.pid not in connections:
            connections[node.pid] = http.client.HTTPConnection(node.url.removeprefix("http://"))
        connection = connections[node.pid]
        # An idle connection is readable only if the server has closed it.
        for other in connections.values():
            if other.sock is not None and wait_until_readable(other.sock.fileno(), 0):
                other.close()
        start_time = self.get_time()
        status, reply = send_request(connection, method, f"/v1/tenants/{tenant}{route}", body, timeout, headers)
        exchange = Exchange(tenant, method, route, body, node.url, start_time, self.get_time(), status, reply, label)
        self.record.exchanges.append(exchange)
        return exchange
