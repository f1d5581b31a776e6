"""A TCP proxy at a node's advertised URL that stalls the connections of selected nodes.

It runs as its own process, so that the clients' threads do not delay the probes between nodes.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path


class PeerProxy:
    def __init__(self, port: int) -> None:
        with socket.create_server(("127.0.0.1", port)) as listener:
            self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            command = [sys.executable, "-I", __file__, str(listener.fileno())]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[listener.fileno()], text=True)

    def configure_routing(self, target_port: int, blocked_pids: list[int]) -> None:
        print(json.dumps([target_port, blocked_pids]), file=self.process.stdin, flush=True)

    def close(self) -> None:
        with self.process:
            self.process.kill()


def is_opened_by(connection: socket.socket, pids: list[int]) -> bool:
    """Whether one of `pids` holds the other end of the loopback `connection`."""
    ports = [f"{address[1]:04X}" for address in (connection.getpeername(), connection.getsockname())]
    entries = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    links = {f"socket:[{entry[9]}]" for entry in entries if [entry[1][-4:], entry[2][-4:]] == ports}
    for pid in pids:
        for descriptor_path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(descriptor_path) in links:
                    return True
    return False


class ProxyServer:
    def __init__(self, listener: socket.socket) -> None:
        self.listener = listener
        self.target_port, self.blocked_pids = json.loads(sys.stdin.readline())

    def relay_bytes(self, source: socket.socket, destination: socket.socket, accepted: socket.socket) -> None:
        """Holds blocked data until the partition ends, as TCP's retransmissions do."""
        checked_pids: list[int] = []
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                if (pids := self.blocked_pids) and pids is not checked_pids and is_opened_by(accepted, pids):
                    while self.blocked_pids is pids:
                        time.sleep(0.02)
                checked_pids = pids
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def relay_connection(self, accepted: socket.socket) -> None:
        with accepted, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as node:
            thread = threading.Thread(target=self.relay_bytes, args=(node, accepted, accepted))
            thread.start()
            self.relay_bytes(accepted, node, accepted)
            thread.join()

    def accept_connections(self) -> None:
        while True:
            threading.Thread(target=self.relay_connection, args=(self.listener.accept()[0],)).start()

    def serve_until_end_of_input(self) -> None:
        threading.Thread(target=self.accept_connections, daemon=True).start()
        for line in sys.stdin:
            self.target_port, self.blocked_pids = json.loads(line)


if __name__ == "__main__":
    ProxyServer(socket.socket(fileno=int(sys.argv[1]))).serve_until_end_of_input()
