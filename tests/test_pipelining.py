"""HTTP/1.1 requests that wait on their connection behind another request."""

import json
import re
import socket
import ssl
import subprocess

from lantern_client import Client
from local_cluster import TIMEOUT_SECONDS, start_cluster


def test_commit_behind_a_long_poll_expires_under_tls(tmp_path):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=lantern -keyout key.pem "
    command += "-out cert.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    flags = ["--tls-cert", tmp_path / "cert.pem", "--tls-key", tmp_path / "key.pem"]
    with (
        start_cluster(tmp_path / "cluster", 1, flags) as cluster,
        Client(cluster.urls, ca_file=tmp_path / "cert.pem", timeout=TIMEOUT_SECONDS) as client,
    ):
        tenant = client.get_tenant("notes")
        tenant.put_schema()
        position = tenant.describe()["position"]
        body = json.dumps({"request_id": "old", "operations": [{"op": "upsert", "id": "a", "fields": {}}]})
        requests = f"GET /v1/tenants/notes/changes?after={position}&wait_ms=21000 HTTP/1.1\r\nHost: localhost\r\n\r\n"
        requests += "POST /v1/tenants/notes/commit HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        requests += f"Connection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        context = ssl.create_default_context(cafile=tmp_path / "cert.pem")
        address = "127.0.0.1", int(cluster.urls[0].rsplit(":", 1)[1])
        with context.wrap_socket(socket.create_connection(address), server_hostname=address[0]) as connection:
            connection.sendall(requests.encode())
            replies = b"".join(iter(connection.recv, b""))
        assert re.findall(rb"HTTP/1.1 (\d+)", replies)[1:] in ([b"503"], [])
        assert tenant.describe()["position"] == position
