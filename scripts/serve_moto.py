"""Serves moto's S3 on a free loopback port, creates the bucket `lantern` and prints the endpoint."""

import logging
import threading

import boto3
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

application = DomainDispatcherApplication(create_backend_app)
request_lock = threading.Lock()


def handle_request(environment, start_response):
    """Runs one request at a time, so that a conditional write is atomic as it is on S3."""
    with request_lock:
        return application(environment, start_response)


logging.getLogger("werkzeug").setLevel(logging.ERROR)
server = make_server("127.0.0.1", 0, handle_request, threaded=True)
threading.Thread(target=server.serve_forever).start()
endpoint = f"http://127.0.0.1:{server.server_port}"
boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1").create_bucket(Bucket="lantern")
print(endpoint, flush=True)
