"""A command or an SDK says so if its output may lack data."""

import json
import os
import subprocess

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


def test_failed_store_check_fails_although_its_standard_output_is_closed(tmp_path):
    with start_cluster(tmp_path, 1) as cluster:
        cluster.set_bucket_profile(ignored_if_match_probability=1)
        command = [EXECUTABLE, "check-store", "--bucket", cluster.bucket["uri"], "--endpoint", cluster.bucket_url]
        environment = {f"AWS_{key.upper()}": cluster.bucket[key] for key in ("access_key_id", "secret_access_key")}
        reader, writer = os.pipe()
        os.close(reader)
        with open(writer) as output:
            result = subprocess.run(command, env=environment, stdout=output, stderr=subprocess.PIPE, text=True)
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
