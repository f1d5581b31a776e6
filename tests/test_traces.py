"""`serve --otlp-endpoint` on real processes, with a mock collector on a loopback port."""

import collections
import contextlib
import http.server
import json
import socket
import subprocess
import threading
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest

from local_cluster import EXECUTABLE, TIMEOUT_SECONDS, start_cluster

CALLER_SPAN_ID = "00f067aa0ba902b7"
STATUS_KEY = "http.response.status_code"


def decode_message(data):
    """Returns the values of each field number of a protobuf message. Nested messages stay bytes."""
    fields, stream = collections.defaultdict(list), iter(data)

    def read_varint():
        byte = next(stream, 0)
        return byte if byte < 128 else byte - 128 + (read_varint() << 7)

    while key := read_varint():
        length = {1: 8, 5: 4}.get(key & 7) or read_varint()
        fields[key >> 3].append(length if key & 7 == 0 else bytes(next(stream) for _ in range(length)))
    return fields


def decode_attributes(messages):
    """Decodes `KeyValue` messages that hold a string or an integer."""
    values = {pair[1][0].decode(): decode_message(pair[2][0]) for pair in map(decode_message, messages)}
    return {key: value[1][0].decode() if value[1] else value[3][0] for key, value in values.items()}


@dataclass
class Span:
    trace_id: str
    span_id: str
    parent_id: str
    name: str
    attributes: dict


def decode_spans(body):
    """Yields the spans of an `ExportTraceServiceRequest`, each with the attributes of its resource too."""
    for resource_spans in map(decode_message, decode_message(body)[1]):
        resource = decode_attributes(decode_message(resource_spans[1][0])[1])
        for scope_spans in map(decode_message, resource_spans[2]):
            for span in map(decode_message, scope_spans[2]):
                ids = (b"".join(span[number]).hex() for number in (1, 2, 4))
                yield Span(*ids, span[5][0].decode(), resource | decode_attributes(span[9]))


class CollectorHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        assert (self.path, self.headers["Content-Type"]) == ("/v1/traces", "application/x-protobuf")
        with self.server.condition:
            self.server.spans.extend(decode_spans(body))
            self.server.condition.notify_all()
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_request(self, *_):
        pass


class Collector(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), CollectorHandler)
        self.spans, self.condition = [], threading.Condition()
        self.flag = f"--otlp-endpoint=http://127.0.0.1:{self.server_port}"

    def list_spans(self, trace_id):
        """Returns the spans of a trace that have a status, with that of the receiving node first.

        A node that does not know a tenant's incarnation first sends an attempt that only returns it.
        """
        spans = [span for span in self.spans if span.trace_id == trace_id and STATUS_KEY in span.attributes]
        return sorted(spans, key=lambda span: span.name == "serve_forwarded")

    def wait_for_spans(self, trace_id, span_count):
        with self.condition:
            assert self.condition.wait_for(lambda: len(self.list_spans(trace_id)) >= span_count, TIMEOUT_SECONDS)
            return self.list_spans(trace_id)


@contextlib.contextmanager
def start_collector():
    with Collector() as collector:
        threading.Thread(target=collector.serve_forever, daemon=True).start()
        try:
            yield collector
        finally:
            collector.shutdown()


@pytest.fixture(scope="module")
def collector():
    with start_collector() as collector:
        yield collector


@pytest.fixture(scope="module")
def cluster(collector, tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
        patch.setenv("OTEL_RESOURCE_ATTRIBUTES", "region=test")
        with start_cluster(tmp_path_factory.mktemp("cluster"), 2, [collector.flag]) as cluster:
            yield cluster


def send_request(url, method, path, body=None, traceparent=None):
    """Returns the status and the headers of the reply."""
    headers = {"Content-Type": "application/json"} | ({"traceparent": traceparent} if traceparent else {})
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"{url}/v1/{path}", data, headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return response.status, response.headers
    except urllib.error.HTTPError as error:
        return error.code, error.headers


def create_tenant(cluster):
    """Returns the name of a new tenant, the URL of its owner, and that of the other node."""
    name = uuid.uuid4().hex
    owner_url = send_request(cluster.urls[0], "PUT", f"tenants/{name}", {})[1]["Lantern-Owner"]
    return name, owner_url, next(url for url in cluster.urls if url != owner_url)


def create_commit():
    return {"request_id": uuid.uuid4().hex, "operations": [{"op": "upsert", "id": "a", "fields": {}}]}


def send_traced_request(url, path, body, flags="01"):
    """Sends a POST in a new trace of the caller, and returns the trace's id."""
    trace_id = uuid.uuid4().hex
    status, headers = send_request(url, "POST", path, body, f"00-{trace_id}-{CALLER_SPAN_ID}-{flags}")
    assert (status, headers["Lantern-Trace-Id"]) == (200, trace_id)
    return trace_id


def test_concurrent_forwarded_requests_each_continue_their_own_trace(cluster, collector):
    name, owner_url, other_url = create_tenant(cluster)
    requests = [("commit", create_commit()) for _ in range(150)] + [("query", {"queries": [{"type": "count"}]})] * 50

    def send_call(request):
        return send_traced_request(other_url, f"tenants/{name}/{request[0]}", request[1])

    with ThreadPoolExecutor(32) as executor:
        trace_ids = list(executor.map(send_call, requests))
    for (route, _), trace_id in zip(requests, trace_ids, strict=True):
        first_span, owner_span = collector.wait_for_spans(trace_id, 2)
        assert (first_span.name, first_span.parent_id) == (route, CALLER_SPAN_ID)
        assert first_span.attributes["http.route"] == f"/v1/tenants/{{tenant}}/{route}"
        assert (owner_span.name, owner_span.parent_id) == ("serve_forwarded", first_span.span_id)
        for span, url in ((first_span, other_url), (owner_span, owner_url)):
            expected = {"service.name": "lantern", "service.instance.id": url, "region": "test"}
            expected |= {"lantern.tenant": name, "lantern.owner": owner_url, STATUS_KEY: 200}
            assert expected.items() <= span.attributes.items()


def test_each_forwarded_commit_of_a_batch_has_a_span(cluster, collector):
    name, _, other_url = create_tenant(cluster)
    commits = [create_commit() | {"tenant": name} for _ in range(20)]
    batch_span, *spans = collector.wait_for_spans(send_traced_request(other_url, "commits", {"commits": commits}), 21)
    assert (batch_span.name, batch_span.parent_id) == ("commit_batch", CALLER_SPAN_ID)
    assert [(span.parent_id, span.attributes["lantern.tenant"]) for span in spans] == [(batch_span.span_id, name)] * 20


def test_unsampled_trace_has_no_span_on_any_node(cluster, collector):
    name, _, other_url = create_tenant(cluster)
    path = f"tenants/{name}/commit"
    unsampled_id = send_traced_request(other_url, path, create_commit(), flags="00")
    # Each node exports its spans in order.
    collector.wait_for_spans(send_traced_request(other_url, path, create_commit()), 2)
    assert [span for span in collector.spans if span.trace_id == unsampled_id] == []


@pytest.mark.parametrize(
    "traceparent",
    [
        None,
        "text",
        f"00-{'0' * 32}-{CALLER_SPAN_ID}-01",
        "00-\xe9-1-01",
        f"0-{'1' * 32}-{CALLER_SPAN_ID}-01",
        f"00-abc-{CALLER_SPAN_ID}-01",
        f"00-+{'2' * 31}-{CALLER_SPAN_ID}-01",
        f"00-{'3' * 32}-def-01",
        f"00-{'4' * 32}-{CALLER_SPAN_ID}-1",
        f"00-{'5' * 32}-{CALLER_SPAN_ID}-01-",
    ],
)
def test_request_without_a_valid_traceparent_starts_a_trace(cluster, collector, traceparent):
    status, headers = send_request(cluster.urls[0], "GET", "no-such-route/secret", None, traceparent)
    [span] = collector.wait_for_spans(headers["Lantern-Trace-Id"], 1)
    assert (status, span.attributes[STATUS_KEY], span.parent_id) == (404, 404, "")
    assert int(span.trace_id, 16) != 0
    assert "secret" not in repr(span)


def test_traceparent_of_a_later_version_is_continued(cluster):
    trace_id = uuid.uuid4().hex
    _, headers = send_request(cluster.urls[0], "GET", "tenants", None, f"01-{trace_id}-{CALLER_SPAN_ID}-01-field")
    assert headers["Lantern-Trace-Id"] == trace_id


def test_request_that_waits_for_a_takeover_has_one_answered_span_on_each_node(collector, tmp_path, monkeypatch):
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
    with start_cluster(tmp_path, 3, [collector.flag]) as cluster:
        name, owner_url, _ = create_tenant(cluster)
        cluster.kill_node(owner_url)
        urls = [url for url in cluster.urls if url != owner_url]
        with ThreadPoolExecutor() as executor:
            path = f"tenants/{name}/commit"
            trace_ids = list(executor.map(lambda url: send_traced_request(url, path, create_commit()), urls))
        new_owner_url = send_request(urls[0], "GET", f"tenants/{name}")[1]["Lantern-Owner"]
        for url, trace_id in zip(urls, trace_ids, strict=True):
            expected_urls = list(dict.fromkeys([url, new_owner_url]))
            spans = collector.wait_for_spans(trace_id, len(expected_urls))
            assert [span.attributes["service.instance.id"] for span in spans] == expected_urls
            assert [span.parent_id for span in spans] == [CALLER_SPAN_ID, spans[0].span_id][: len(spans)]


def test_stopping_node_exports_its_last_spans(tmp_path, monkeypatch):
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "3600000")
    with start_collector() as collector:
        with start_cluster(tmp_path, 1, [f"{collector.flag}/v1/traces"]) as cluster:
            trace_id = send_request(cluster.urls[0], "PUT", "tenants/a", {})[1]["Lantern-Trace-Id"]
        assert [span.name for span in collector.wait_for_spans(trace_id, 1)] == ["put_tenant"]


def test_collector_that_never_answers_fails_no_request(tmp_path, monkeypatch):
    monkeypatch.setenv("OTEL_BSP_MAX_QUEUE_SIZE", "8")
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TIMEOUT", "3600000")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        flag = f"--otlp-endpoint=http://127.0.0.1:{listener.getsockname()[1]}"
        with start_cluster(tmp_path, 2, [flag]) as cluster:
            name, _, other_url = create_tenant(cluster)
            for _ in range(50):
                send_traced_request(other_url, f"tenants/{name}/commit", create_commit())


def test_endpoint_without_a_scheme_is_refused(cluster, tmp_path):
    command = [EXECUTABLE, "serve", "--bucket=s3://lantern/unused", f"--endpoint={cluster.bucket_url}"]
    command += ["--listen=127.0.0.1:0", f"--cache-dir={tmp_path}", "--otlp-endpoint=localhost:4318"]
    environment = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1
    assert "must be the http:// or https:// URL" in result.stderr
