"""Runs `azurite-blob` on a free loopback port, creates the container `lantern` and prints the endpoint."""

import base64
import email.utils
import hmac
import http.client
import os
import signal
import subprocess
import sys
import tempfile

ACCOUNT_NAME, ACCOUNT_KEY = os.environ["AZURE_STORAGE_ACCOUNT_NAME"], os.environ["AZURE_STORAGE_ACCOUNT_KEY"]


def create_container(address: str) -> None:
    """Sends `Create Container` with a Shared Key signature."""
    path = f"/{ACCOUNT_NAME}/lantern"
    headers = {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
    # The eleven standard headers of the signature are all absent.
    lines = ["PUT", *[""] * 11, *map(":".join, headers.items()), f"/{ACCOUNT_NAME}{path}", "restype:container"]
    signature = hmac.digest(base64.b64decode(ACCOUNT_KEY), "\n".join(lines).encode(), "sha256")
    headers["authorization"] = f"SharedKey {ACCOUNT_NAME}:{base64.b64encode(signature).decode()}"
    connection = http.client.HTTPConnection(address, timeout=60)
    connection.request("PUT", f"{path}?restype=container", headers=headers)
    if (response := connection.getresponse()).status != 201:
        sys.exit(f"Create Container returned status {response.status}: {response.read()!r}")


signal.signal(signal.SIGTERM, lambda *_: sys.exit())
command = ["azurite-blob", "--disableTelemetry", "--blobHost=127.0.0.1", "--blobPort=0", "--silent"]
environment = os.environ | {"AZURITE_ACCOUNTS": f"{ACCOUNT_NAME}:{ACCOUNT_KEY}"}
with (
    tempfile.TemporaryDirectory() as directory,
    subprocess.Popen(
        [*command, "--inMemoryPersistence"], cwd=directory, env=environment, stdout=subprocess.PIPE, text=True
    ) as server,
):
    try:
        assert server.stdout is not None
        address = next(line for line in server.stdout if "listens on" in line).split("http://")[1].strip()
        create_container(address)
        print(f"http://{address}/{ACCOUNT_NAME}", flush=True)
        sys.stderr.writelines(server.stdout)
    finally:
        server.kill()
