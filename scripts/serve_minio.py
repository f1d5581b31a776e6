"""Runs `minio` on a free loopback port, creates the bucket `lantern` and prints the endpoint."""

import os
import signal
import socket
import subprocess
import sys
import tempfile

import boto3
import botocore.config

with socket.create_server(("127.0.0.1", 0)) as reservation:
    address = f"127.0.0.1:{reservation.getsockname()[1]}"
environment = os.environ | {
    "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
    "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
    "MINIO_BROWSER": "off",
    "MINIO_UPDATE": "off",
}
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
with tempfile.TemporaryDirectory() as directory:
    command = ["minio", "server", "--quiet", "--address", address, directory]
    with subprocess.Popen(command, env=environment, stdout=sys.stderr) as server:
        try:
            # The retries wait for the server to start.
            config = botocore.config.Config(retries={"max_attempts": 10})
            boto3.client("s3", endpoint_url=f"http://{address}", config=config).create_bucket(Bucket="lantern")
            print(f"http://{address}", flush=True)
            server.wait()
        finally:
            server.kill()
