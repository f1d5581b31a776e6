"""`lantern serve --audit-log`."""

import contextlib
import http.client
import json
import time

import pytest

from lantern_client import Client, RefusedError, Transaction
from local_cluster import TIMEOUT_SECONDS, create_credentials, run_lantern, start_cluster


def test_admin_calls_and_refusals_are_logged_with_their_caller(tmp_path):
    key_flag, log_path = f"--auth-keys={tmp_path / 'keys.json'}", tmp_path / "audit.jsonl"
    run_lantern("token", "add-key", key_flag, "--key-id=first")
    admin_token, reader_token = (
        run_lantern("token", "create", key_flag, "--all-tenants", f"--scopes={scopes}", "--subject", subject)
        for scopes, subject in [("read,write,admin", "ann"), ("read", 'bob"\n')]
    )
    with start_cluster(tmp_path / "cluster", 1, [key_flag, "--audit-log", log_path]) as cluster:
        with Client(cluster.urls, token=admin_token, timeout=TIMEOUT_SECONDS) as client:
            tenant = client.get_tenant("notes")
            tenant.put_schema()
            tenant.commit(Transaction().upsert("a", {}))
            tenant.query({"type": "count"})
            tenant.copy("draft")
            tenant.compact(purge=True)
            tenant.delete(purge=True)
        for token in (reader_token, "invalid"):
            with Client(cluster.urls, token=token, timeout=TIMEOUT_SECONDS) as client, pytest.raises(RefusedError):
                client.get_tenant("draft").resolve("write-1")
        with contextlib.closing(http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))) as connection:
            cluster.set_bucket_profile(write_latency={"median_ms": 500, "sigma": 0, "min_ms": 500, "max_ms": 500})
            connection.request("PUT", "/v1/tenants/abandoned", "{}", {"Authorization": f"Bearer {admin_token}"})
            time.sleep(0.05)
        for _ in range(10 * TIMEOUT_SECONDS):
            if "abandoned" in log_path.read_text():
                break
            time.sleep(0.1)

    entries = [json.loads(line) for line in log_path.read_text().splitlines()]
    *entries, abandoned_entry = (entry for entry in entries if entry["route"] not in ("get_generation", "get_cluster"))
    assert [(entry["sub"], entry["key_id"], entry["tenant"], entry["outcome"]) for entry in entries] == [
        *[("ann", "first", "notes", "succeeded")] * 4,
        ('bob"\n', "first", "draft", "denied"),
        (None, None, "draft", "denied"),
    ]
    assert [entry["route"] for entry in entries[:4]] == ["put_tenant", "copy", "purge", "delete_tenant"]
    assert (entries[1]["target"], entries[3]["uri"]) == ("draft", "/v1/tenants/notes?purge=true")
    assert (abandoned_entry["sub"], abandoned_entry["tenant"]) == ("ann", "abandoned")


def test_each_denial_is_logged_with_what_was_denied(tmp_path):
    (key_path, _), log_path = create_credentials(tmp_path), tmp_path / "audit.jsonl"
    reader_token, query_token = (
        run_lantern("token", "create", "--auth-keys", key_path, "--tenant-prefix=lab-", f"--scopes={scopes}")
        for scopes in ["read,admin", "query"]
    )
    queries = [{"type": "search", "text": {"field": "body", "query": "seal"}}]
    search = {"tenants": [{"name": "lab-notes"}, {"name": "finance"}], "queries": queries}
    copy = {"request_id": "copy", "target": "finance"}
    cases = [
        ("/v1/tenants/lab-notes/copy", copy, reader_token, {"tenant": "lab-notes", "target": "finance", "status": 403}),
        ("/v1/query", search, reader_token, {"tenant": "finance", "status": 403}),
        ("/v1/query", search, query_token, {"tenant": "finance", "status": 403}),
        ("/internal/peer", {}, "invalid", {"tenant": None, "status": 401}),
    ]
    with start_cluster(tmp_path / "cluster", 1, ["--auth-keys", key_path, "--audit-log", log_path]) as cluster:
        for path, body, token, expected in cases:
            with contextlib.closing(http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))) as connection:
                connection.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {token}"})
                assert connection.getresponse().status == expected["status"]

    entries = [json.loads(line) for line in log_path.read_text().splitlines()]
    entries = [entry for entry in entries if entry["route"] != "get_cluster"]
    assert [entry["uri"] for entry in entries] == [path for path, *_ in cases]
    for entry, (*_, expected) in zip(entries, cases, strict=True):
        assert expected.items() <= entry.items()
