"""Plain HTTP requests that wait in the kernel while their node is paused."""

import contextlib
import ctypes
import http.client
import json
import os
import signal
import socket
import struct
import time

import pytest

from lantern_client import Client, Transaction
from local_cluster import TIMEOUT_SECONDS

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 0x06


def test_deletes_in_a_socket_buffer_and_in_the_accept_queue_do_nothing(private_cluster):
    paused_url, *live_urls = private_cluster.urls
    with Client(live_urls, timeout=TIMEOUT_SECONDS) as client, contextlib.ExitStack() as cleanup:
        tenant = client.get_tenant("notes")
        tenant.put_schema()
        connections = [http.client.HTTPConnection(paused_url.removeprefix("http://")) for _ in range(2)]
        connections[0].request("GET", "/v1/tenants/notes")
        connections[0].getresponse().read()

        private_cluster.pause_node(paused_url)
        time.sleep(1.5)
        for connection in connections:
            cleanup.callback(connection.close)
            connection.request("DELETE", "/v1/tenants/notes")
        tenant.delete()
        tenant.put_schema()
        tenant.commit(Transaction().upsert("a", {}))
        os.kill(private_cluster.paused_pids.pop(), signal.SIGCONT)

        errors = [json.load(connection.getresponse()).get("error", {}) for connection in connections]
        assert [(error.get("code"), error.get("outcome")) for error in errors] == [("unavailable", "refused")] * 2
        assert tenant.describe()["row_count"] == 1


@pytest.mark.parametrize(("pause_seconds", "pause_count"), [(21, 1), (7, 3)])
def test_commit_that_is_retransmitted_after_a_host_pause_does_nothing(private_cluster, pause_seconds, pause_count):
    paused_url, *live_urls = private_cluster.urls
    old_commit = json.dumps({"request_id": "old", "operations": [{"op": "upsert", "id": "a", "fields": {"age": 1}}]})
    with (
        Client(live_urls, timeout=TIMEOUT_SECONDS) as client,
        contextlib.closing(http.client.HTTPConnection(paused_url.removeprefix("http://"))) as connection,
    ):
        tenant = client.get_tenant("notes")
        tenant.put_schema()
        connection.request("GET", "/v1/tenants/notes")
        connection.getresponse().read()

        for _ in range(pause_count):
            time.sleep(0.3)
            private_cluster.pause_node(paused_url)
            time.sleep(pause_seconds)
            os.kill(private_cluster.paused_pids.pop(), signal.SIGCONT)
        position = tenant.commit(Transaction().upsert("a", {"age": 0}))["position"]
        # The node cannot tell these bytes from ones that TCP has retransmitted since the start of the pause.
        time.sleep(4)
        with contextlib.suppress(ConnectionError):
            connection.request("POST", "/v1/tenants/notes/commit", old_commit, {"Content-Type": "application/json"})
            assert connection.getresponse().status == 503
        assert tenant.describe()["position"] == position

        connection.close()
        connection.request("POST", "/v1/tenants/notes/commit", old_commit, {"Content-Type": "application/json"})
        assert connection.getresponse().status == 200


def test_commit_whose_handshake_spans_a_host_pause_does_nothing(private_cluster):
    paused_url, *live_urls = private_cluster.urls
    old_commit = json.dumps({"request_id": "old", "operations": [{"op": "upsert", "id": "a", "fields": {}}]})
    connection = http.client.HTTPConnection(paused_url.removeprefix("http://"))
    with Client(live_urls, timeout=TIMEOUT_SECONDS) as client, contextlib.closing(connection):
        tenant = client.get_tenant("notes")
        tenant.put_schema()
        private_cluster.pause_node(paused_url)
        time.sleep(21)
        os.kill(private_cluster.paused_pids.pop(), signal.SIGCONT)

        # This socket filter drops every packet, so the node's kernel has to repeat its SYN-ACK, as after a pause.
        instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
        connection.sock = socket.socket()
        connection.sock.setsockopt(
            socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(instruction))
        )
        connection.sock.setblocking(False)
        connection.sock.connect_ex((connection.host, connection.port))
        time.sleep(0.2)
        connection.sock.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        connection.sock.setblocking(True)
        connection.request("POST", "/v1/tenants/notes/commit", old_commit, {"Content-Type": "application/json"})
        assert connection.getresponse().status == 503
        assert tenant.describe()["row_count"] == 0
