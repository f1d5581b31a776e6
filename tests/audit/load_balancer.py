"""An HTTP load balancer that abandons and resends requests. It serves one sequential client."""

import contextlib
import http.client
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .cluster import Cluster, Node

# Above the 1 s that the guarantees require of a proxy's timeout, and of a pause that a node must detect.
NODE_TIMEOUT = 1.5
ABANDONED_CONNECTION_TIMEOUT = 45.0
MAX_DUPLICATE_DELAY = 4.0


@dataclass
class Request:
    method: str
    path: str
    body: bytes
    headers: dict[str, str]


@dataclass
class Response:
    status: int
    headers: list[tuple[str, str]]
    body: bytes


GATEWAY_TIMEOUT = Response(504, [("Content-Length", "0")], b"")


def forward_request(node: Node, request: Request, timeout: float = NODE_TIMEOUT) -> Response | None:
    """Returns None if `node` does not reply within `timeout`."""
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=timeout)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request(request.method, request.path, request.body, request.headers)
        response = connection.getresponse()
        return Response(response.status, response.getheaders(), response.read())
    return None


class RequestHandler(BaseHTTPRequestHandler):
    server: "LoadBalancer"

    def relay_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        response = self.server.route_request(Request(self.command, self.path, body, dict(self.headers)))
        with contextlib.suppress(ConnectionError):
            self.send_response_only(response.status)
            for name, value in [*response.headers, ("Connection", "close")]:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.body)

    do_GET = do_PUT = do_POST = do_DELETE = relay_request


class LoadBalancer(ThreadingHTTPServer):
    """Resends a request after `NODE_TIMEOUT`. With `duplicates_requests`, it also repeats answered requests."""

    def __init__(self, cluster: Cluster, seed: str, duplicates_requests: bool) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.cluster = cluster
        self.random = random.Random(seed)
        self.duplicates_requests = duplicates_requests
        # The `Call.abandoned_copies` of the client's current call.
        self.abandoned_copies: list[str] = []
        threading.Thread(target=self.serve_forever, args=(0.1,), daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def route_request(self, request: Request) -> Response:
        abandoned_copies = self.abandoned_copies
        response = self.forward_with_retries(request, abandoned_copies)
        if not self.duplicates_requests or request.method == "GET" or request.path.endswith("/query"):
            return response
        delay = self.random.uniform(NODE_TIMEOUT, MAX_DUPLICATE_DELAY)
        match self.random.choices(["none", "late_copy", "resend", "lost_reply"], [55, 25, 10, 10])[0]:
            # A copy of a refused request may rightly take effect, and the record would not explain that.
            case "late_copy" if response.status < 300:
                threading.Timer(delay, self.send_late_copy, [request]).start()
            case "resend":
                abandoned_copies.append("running")
                time.sleep(delay)
                return self.forward_with_retries(request, abandoned_copies)
            case "lost_reply":
                time.sleep(delay)
                return GATEWAY_TIMEOUT
        return response

    def send_late_copy(self, request: Request) -> None:
        if nodes := self.get_routable_nodes():
            forward_request(self.random.choice(nodes), request)

    def get_routable_nodes(self) -> list[Node]:
        return [node for node in self.cluster.nodes if node.is_routable]

    def forward_with_retries(self, request: Request, abandoned_copies: list[str]) -> Response:
        nodes = self.get_routable_nodes()
        for node in self.random.sample(nodes, len(nodes)):
            if not node.is_routable:
                continue
            was_paused = node.is_paused()
            # A node may skip a request whose connection is closed, so most abandoned connections stay open.
            connection_timeout = ABANDONED_CONNECTION_TIMEOUT if self.random.random() < 0.8 else NODE_TIMEOUT
            executor = ThreadPoolExecutor(1)
            future = executor.submit(forward_request, node, request, connection_timeout)
            executor.shutdown(wait=False)
            with contextlib.suppress(TimeoutError):
                if response := future.result(NODE_TIMEOUT):
                    return response
            if request.method != "GET":
                abandoned_copies.append("paused" if was_paused and node.is_paused() else "running")
        return GATEWAY_TIMEOUT
