"""A command or an SDK says so if its output may lack data."""

import http.server
import json
import os
import re
import subprocess
import threading

import pytest

from lantern_client import Client, Transaction
from local_cluster import EXECUTABLE, TIMEOUT_SECONDS, run_lantern, start_cluster


@pytest.mark.parametrize("name", ["rows.jsonl", "rows.jsonl.gz"])
def test_export_fails_if_the_reader_of_its_named_pipe_exits(run_command, tenant, tmp_path, name):
    tenant.put_schema()
    tenant.load({"id": index, "text": os.urandom(1000).hex()} for index in range(1000))
    os.mkfifo(tmp_path / name)
    with subprocess.Popen(["head", "--bytes=1", tmp_path / name], stdout=subprocess.DEVNULL):
        with pytest.raises(subprocess.CalledProcessError) as failure:
            run_command("export", name)
        assert f"cannot write {name}" in failure.value.stderr


def test_closed_standard_output_is_no_failure_of_an_export(run_command, tenant):
    tenant.put_schema()
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer) as output:
        assert run_command("export", stdout=output) is None


class UnconditionalStore(http.server.BaseHTTPRequestHandler):
    """Accepts every write, whatever its condition, and refuses every read."""

    def do_PUT(self):
        keys = re.findall(rb"<Key>.*?</Key>", self.rfile.read(int(self.headers.get("Content-Length", 0))))
        deletions = b"<DeleteResult>%b</DeleteResult>" % b"".join(b"<Deleted>%b</Deleted>" % key for key in keys)
        status, body = (403, b"") if self.command == "GET" else (200, deletions if keys else b"")
        self.send_response(status)
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT


def test_failed_store_check_fails_although_its_standard_output_is_closed():
    reader, writer = os.pipe()
    os.close(reader)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), UnconditionalStore) as server, open(writer) as output:
        # The default backlog of 5 is less than the number of racing writers.
        server.socket.listen(1024)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [EXECUTABLE, "check-store", "--bucket=s3://test", f"--endpoint=http://127.0.0.1:{server.server_port}"]
        command.append("--samples=20")
        environment = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
        result = subprocess.run(command, env=environment, stdout=output, stderr=subprocess.PIPE, text=True)
        server.shutdown()
    assert (result.returncode, "failed a check" in result.stderr) == (1, True), result


def test_pages_and_tables_show_a_stale_reply(tmp_path):
    with start_cluster(tmp_path, 1) as cluster, Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        tenant = client.get_tenant("main")
        tenant.put_schema()
        tenant.commit(Transaction().upsert("a", {}))
        assert "stale" not in next(tenant.query_pages({"type": "scan"}))
        cluster.set_bucket_profile(throttle_probability=1)
        assert next(tenant.query_pages({"type": "scan"}, allow_stale=True, linearizable=True))["stale"]
        request = json.dumps({"allow_stale": True, "queries": [{"type": "count"}]})
        assert "stale" in run_lantern("query", "--url", cluster.urls[0], "--tenant=main", request)
        cluster.set_bucket_profile(throttle_probability=0)
