"""Uses the simulator at the endpoint in the first argument through boto3."""

import base64
import hashlib
import sys

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

client = boto3.client(
    "s3",
    endpoint_url=sys.argv[1],
    aws_access_key_id="boto3",
    aws_secret_access_key="lantern-secret",
    region_name="us-east-1",
    config=Config(retries={"total_max_attempts": 1}),
)


def get_error_code(operation, **arguments):
    try:
        operation(Bucket="example", **arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    return None


client.create_bucket(Bucket="example")
key = "directory/résumé + 100% <&>.txt"
etag = client.put_object(Bucket="example", Key=key, Body=b"0123456789", IfNoneMatch="*")["ETag"]
assert get_error_code(client.put_object, Key=key, Body=b"x", IfNoneMatch="*") == "PreconditionFailed"
assert get_error_code(client.put_object, Key=key, Body=b"x", IfMatch='"0"') == "PreconditionFailed"
assert get_error_code(client.put_object, Key="missing", Body=b"x", IfMatch=etag) == "NoSuchKey"
assert get_error_code(client.get_object, Key=key, Range="bytes=10-") == "InvalidRange"
assert client.get_object(Bucket="example", Key=key, Range="bytes=-3")["Body"].read() == b"789"
assert client.head_object(Bucket="example", Key=key)["ETag"] == etag

for algorithm, argument in [("sha256", "ChecksumSHA256"), ("md5", "ContentMD5")]:
    checksum = {argument: base64.b64encode(hashlib.new(algorithm, b"whole").digest()).decode()}
    assert get_error_code(client.put_object, Key=algorithm, Body=b"half", **checksum) == "BadDigest"
    assert get_error_code(client.head_object, Key=algorithm) == "404"
    assert get_error_code(client.put_object, Key=algorithm, Body=b"whole", **checksum) is None

pages = client.get_paginator("list_objects_v2").paginate(Bucket="example", MaxKeys=1)
assert [item["Key"] for page in pages for item in page["Contents"]] == [key, "md5", "sha256"]
client.delete_object(Bucket="example", Key="md5")
client.delete_objects(Bucket="example", Delete={"Objects": [{"Key": key}, {"Key": "sha256"}]})
assert client.list_objects_v2(Bucket="example")["KeyCount"] == 0
