import asyncio
import pickle
import subprocess
import time
import uuid
from datetime import UTC, datetime
from decimal import Decimal

import numpy as np
import pytest

from lantern_client import (
    AbortedError,
    AsyncClient,
    Client,
    LanternError,
    RefusedError,
    Transaction,
    UnknownOutcomeError,
    decode_vector,
    generate_request_id,
)
from local_cluster import TIMEOUT_SECONDS, create_credentials, run_lantern, start_cluster


def read_rows(tenant, **options):
    return {row["id"]: row["fields"] for row in tenant.query({"type": "scan"}, **options)["results"][0]["rows"]}


def test_request_id_is_uuid_v7_with_the_current_time():
    start_milliseconds = time.time_ns() // 10**6
    request_id = uuid.UUID(generate_request_id())
    assert request_id.version == 7
    assert start_milliseconds <= request_id.int >> 80 <= time.time_ns() // 10**6


def test_every_operation_takes_effect(notes):
    transaction = Transaction().require_version("a", None).require_position(notes.position)
    for row_id in "abcd":
        transaction.upsert(row_id, {"name": row_id, "draft": True}).upsert_edge(row_id, "cites", "z", {"page": 4})
    transaction.patch("a", {"year": 2020}, unset=["draft"]).patch("e", {"name": "e"}, create=True)
    transaction.patch_where({"name": "b"}, {"draft": None}).delete_where({"name": "c"}, max_rows=1)
    transaction.delete("d", edges="none").delete_edges(source="a", label="cites")
    assert notes.commit(transaction)["affected"] == [1, 1]
    assert read_rows(notes) == {"a": {"name": "a", "year": 2020}, "b": {"name": "b", "draft": None}, "e": {"name": "e"}}
    edges = notes.query({"type": "edges", "target": "z"})["results"][0]["edges"]
    assert [(edge["source"], edge["fields"]) for edge in edges] == [("b", {"page": 4}), ("d", {"page": 4})]


def test_values_and_vectors_round_trip_exactly(notes):
    values = {"largest": 2**64 - 1, "smallest": -(2**63), "odd": 2**53 + 1, "text": '灯 "\n😀', "float": 0.1}
    vector = np.array([0.1, 9, -3e-20, 9, 7, 9])[::2]
    fields = {**values, "embedding": vector, "pages": np.arange(2), "year": np.int64(2020)}
    transaction = Transaction().upsert("a", fields)
    fields.clear()
    assert b'"embedding":"' in transaction.encode()
    notes.commit(transaction)
    assert read_rows(notes) == {"a": {**values, "pages": [0, 1], "year": 2020}}
    for encoding in ("array", "base64"):
        search = {"type": "search", "vector": {"field": "embedding", "value": vector}, "select": ["*"]}
        [row] = notes.query(search, vector_encoding=encoding)["results"][0]["rows"]
        assert decode_vector(row["fields"]["embedding"]).tobytes() == vector.astype("<f4").tobytes()


def test_array_outside_a_vector_field_is_a_list_of_its_exact_values(notes):
    expected = [0.1, 1 / 3, 1e-300]
    array = np.array(expected)
    transaction = Transaction().upsert("a", {"embedding": np.ones(3), "scores": array, "page": {"box": array}})
    transaction.patch("a", {"patched": array}).patch_where({"scores": {"$in": array}}, {"matched": array})
    transaction.upsert_edge("a", "cites", "b", {"embedding": array})
    array[:] = 0
    notes.commit(transaction)
    assert notes.commit(transaction)["replayed"]
    lists = dict.fromkeys(["scores", "patched", "matched"], expected)
    assert read_rows(notes) == {"a": {**lists, "page": {"box": expected}}}
    assert notes.query({"type": "edges"})["results"][0]["edges"][0]["fields"] == {"embedding": expected}
    notes.drop_field("embedding")
    notes.load([{"id": "a", "embedding": np.ones(3)}])
    assert read_rows(notes) == {"a": {"embedding": [1, 1, 1]}}


def test_vector_field_that_another_client_has_dropped_gets_a_list(notes, create_client, cluster):
    first = Transaction().upsert("a", {"embedding": np.ones(3)})
    notes.commit(first)
    create_client(cluster.urls).get_tenant(notes.name).drop_field("embedding")
    assert notes.commit(first)["replayed"]
    notes.commit(Transaction().upsert("a", {"embedding": np.full(3, 0.1)}))
    assert read_rows(notes) == {"a": {"embedding": [0.1, 0.1, 0.1]}}


@pytest.mark.parametrize("value", [float("nan"), [{"x": np.float32("inf")}], np.full((1, 1), np.nan), 2**64, {1, 2}])
def test_value_outside_json_is_rejected(value):
    with pytest.raises((ValueError, TypeError)):
        Transaction().upsert("a", {"value": value})


def test_decimal_is_stored_as_a_number(notes):
    notes.commit(Transaction().upsert("a", {"price": Decimal("19.90"), "counts": [Decimal(2**53 + 1)]}))
    assert read_rows(notes, filter={"price": Decimal("19.9")}) == {"a": {"price": 19.9, "counts": [2**53 + 1]}}


@pytest.mark.parametrize(
    ("value", "expected_cause"),
    [
        ("ab\ud83d", "unpaired surrogate U.D83D at index 2"),
        (Decimal("1234567890123456.78"), "would round the Decimal 1234567890123456.78"),
        (Decimal(2**64 + 1), "would round"),
        (Decimal("NaN"), "cannot represent"),
        ({1}, "set"),
    ],
    ids=ascii,
)
def test_invalid_value_names_its_row_its_field_and_its_cause(value, expected_cause):
    with pytest.raises((TypeError, ValueError), match=rf"^fields.page.items.1: .*{expected_cause}.*\(row 'a'\)"):
        Transaction().upsert("a", {"title": "", "page": {"items": [0, value]}})


def test_none_never_matches_everything(notes):
    with pytest.raises(ValueError, match="filter is None"):
        read_rows(notes, filter=None)
    for query in [
        {"type": "count", "filter": None},
        {"type": "edges", "source": None},
        {"type": "traverse", "start": "a", "steps": [{"filter": None}]},
    ]:
        with pytest.raises(ValueError, match="is None"):
            notes.query(query)
    with pytest.raises(RefusedError, match="label: the value is null"):
        read_rows(notes, filter={"$reachable": {"start": "a", "steps": [{"label": None}]}})
    with pytest.raises(ValueError, match="target is None"):
        Transaction().delete_edges(source="a", target=None)


def test_async_client_is_shared_by_event_loops(cluster):
    tenant = AsyncClient(cluster.urls, timeout=TIMEOUT_SECONDS).get_tenant(uuid.uuid4().hex)

    async def commit_rows(prefix):
        # More commits than connections, so that some wait for the semaphore.
        await asyncio.gather(*(tenant.commit(Transaction().upsert(f"{prefix}{index}", {})) for index in range(300)))

    asyncio.run(tenant.put_schema())
    asyncio.run(commit_rows("a"))
    asyncio.run(commit_rows("b"))
    assert asyncio.run(tenant.describe())["row_count"] == 600


@pytest.mark.parametrize("urls", [[], "localhost:7700", "ftp://localhost", "http://localhost:port"])
def test_invalid_urls_are_rejected(urls):
    with pytest.raises(ValueError, match="urls"):
        Client(urls)


def test_errors_distinguish_aborted_from_refused(notes):
    position = notes.commit(Transaction().upsert("a", {}))["position"]
    transaction = Transaction().require_version("a", None).delete("a")
    with pytest.raises(AbortedError) as caught:
        notes.commit(transaction)
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.code, error.details["current_version"]) == ("precondition_failed", position)
    assert error.request_id == transaction.request_id
    assert error.trace_id
    with pytest.raises(RefusedError, match="invalid_request"):
        notes.commit(Transaction().delete_edges(label="cites"))
    with pytest.raises(RefusedError, match="limit_exceeded"):
        notes.commit(Transaction().upsert("a", {"body": "x" * 2**25}))
    with pytest.raises(ValueError, match="field_name"):
        notes.drop_field("..")


def test_request_ids_replay_and_resolve(notes):
    transaction = Transaction("a/b ?#%é").upsert("a", {})
    assert notes.get_request_status(transaction.request_id) == {"outcome": "not_seen"}
    first_reply = notes.commit(transaction)
    assert notes.commit(transaction) == {**first_reply, "replayed": True}
    expected = {"outcome": "committed", "position": first_reply["position"]}
    assert notes.get_request_status(transaction.request_id) == notes.resolve(transaction.request_id) == expected
    assert notes.resolve("late") == {"outcome": "aborted"}
    with pytest.raises(AbortedError, match="request_aborted"):
        notes.commit(Transaction("late").upsert("b", {}))


def test_queries_send_the_tracked_position(notes):
    assert notes.commit(Transaction().upsert("a", {}))["position"] == notes.position
    notes.observe_position(notes.position + 1000)
    with pytest.raises(RefusedError, match="position_not_reached"):
        read_rows(notes)
    assert read_rows(notes, linearizable=True) == {"a": {}}


def test_pages_stay_at_the_first_position(notes):
    expected_ids = [f"{index:04}" for index in range(2500)]
    transaction = Transaction()
    for row_id in expected_ids:
        transaction.upsert(row_id, {"padding": "x" * 1000})
    notes.commit(transaction)
    row_ids = []
    for page in notes.query_pages({"type": "scan", "limit": 1000}):
        row_ids += [row["id"] for row in page["rows"]]
        notes.commit(Transaction().delete(expected_ids[-1]).upsert("new", {}))
    assert row_ids == expected_ids


def test_each_holder_has_its_own_pin(notes):
    notes.commit(Transaction().upsert("a", {}))
    removed, kept = notes.create_pin(), notes.create_pin(60)
    notes.commit(Transaction().delete("a"))
    assert notes.delete_pin(removed["id"]) == {"id": removed["id"]}
    with pytest.raises(RefusedError, match="snapshot_expired"):
        notes.renew_pin(removed["id"])
    renewed = notes.renew_pin(kept["id"])
    assert renewed["expires_at"] > kept["expires_at"]
    assert notes.create_pin(60, kept["id"]) == renewed
    assert notes.compact()["retained_by"] == [{"type": "pin", **renewed}]
    assert read_rows(notes, at_position=kept["position"]) == {"a": {}}


def test_snapshots_maintenance_and_deletion(notes, create_client, cluster):
    notes.commit(Transaction().upsert("a", {"year": 2020}))
    snapshot = notes.pin_snapshot()
    assert notes.list_snapshots()["snapshots"] == [snapshot]
    position = notes.drop_field("year")["position"]
    assert all(run_call()["position"] >= position for run_call in (notes.checkpoint, notes.compact, notes.warm))
    assert read_rows(notes) == {"a": {}}
    assert read_rows(notes, at_position=snapshot["position"]) == {"a": {"year": 2020}}
    notes.unpin_snapshot(snapshot["position"])
    assert notes.list_snapshots()["snapshots"] == []
    client = create_client(cluster.urls)
    assert notes.name in client.list_tenants()["tenants"]
    assert notes.describe()["owner"] in [node["url"] for node in client.get_cluster_status()["nodes"]]
    notes.delete()
    with pytest.raises(RefusedError, match="tenant_not_found"):
        notes.describe()
    notes.put_schema()
    assert read_rows(notes) == {}


def test_settings_quotas_and_usage(notes):
    notes.put_settings({"quotas": {"logical_bytes": 5, "queries_per_second": 1}})
    settings = notes.put_settings({"quotas": {"queries_per_second": None}})
    quotas = {"commits_per_second": None, "queries_per_second": None, "logical_bytes": 5}
    expected = {"retention_seconds": 0, "quotas": quotas}
    assert settings == notes.get_settings() == expected
    notes.commit(Transaction().upsert("a", {}))
    with pytest.raises(UnknownOutcomeError, match="quota logical_bytes of 5"):
        notes.commit(Transaction().upsert("b", {}))
    usage = notes.get_usage()
    assert (usage["logical_bytes"], usage["commit_count"]) == (3, 1)


def test_feed_encodes_vectors_in_base64(notes):
    notes.put_settings({"retention_seconds": 3600})
    position = notes.commit(Transaction("first").upsert("a", {"embedding": [1, 0, 0]}))["position"]
    [change] = notes.get_changes(position - 1, vector_encoding="base64")["changes"]
    assert (change["request_id"], change["operations"][0]["fields"]) == ("first", {"embedding": "AACAPwAAAAAAAAAA"})


def test_history(create_client, cluster):
    client = create_client(cluster.urls)
    tenant, copy = (client.get_tenant(generate_request_id()) for _ in range(2))
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 3600})
    position = tenant.commit(Transaction().upsert("a", {}))["position"]
    tenant.commit(Transaction().delete("a"))
    [change] = tenant.get_changes(tenant.get_history()["earliest_position"], limit=1)["changes"]
    assert change["operations"] == [{"op": "upsert", "id": "a", "fields": {}}]
    assert tenant.get_changes(position, cursor="")["cursor"] == ""
    assert tenant.query({"type": "count"}, at_time=datetime(2999, 1, 1, tzinfo=UTC))["position"] == position + 1
    tenant.copy(copy.name, position=position)
    assert tenant.get_usage()["history_bytes"] > 0
    assert tenant.query({"type": "count"})["results"][0]["count"] == 0
    # The deletion and the copy have taken one position each.
    assert tenant.restore(position=position) == {"position": position + 3}
    tenant.delete()
    tenant.restore()
    assert [reply["row_count"] for reply in (tenant.describe(), tenant.describe_at(position), copy.describe())] == [
        1
    ] * 3
    tenant.compact(purge=True)
    with pytest.raises(RefusedError, match="snapshot_expired"):
        tenant.restore(position=position)
    tenant.delete()
    tenant.delete(purge=True)
    with pytest.raises(LanternError, match="tenant_not_found"):
        tenant.restore()


def test_tokens_and_tls(create_client, tmp_path):
    key_path, token = create_credentials(tmp_path)
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=lantern -keyout key.pem "
    command += "-out cert.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    flags = ["--auth-keys", key_path, "--tls-cert", tmp_path / "cert.pem", "--tls-key", tmp_path / "key.pem"]
    with start_cluster(tmp_path / "cluster", 1, flags) as cluster:
        with pytest.raises(RefusedError, match="transport"):
            create_client(cluster.urls, token=token, timeout=0.5).get_tenant("notes").put_schema()
        client = create_client(cluster.urls, ca_file=tmp_path / "cert.pem")
        tenant = client.get_tenant("notes")
        with pytest.raises(RefusedError, match="unauthenticated"):
            tenant.put_schema()
        client.set_token(token + "\n")
        tenant.put_schema()
        tenant.commit(Transaction().upsert("a", {}))
        client.set_token(run_lantern("token", "create", "--auth-keys", key_path, "--tenants=notes", "--scopes=read"))
        assert read_rows(tenant) == {"a": {}}
        with pytest.raises(RefusedError, match="forbidden"):
            tenant.commit(Transaction().delete("a"))
        client.close()


@pytest.mark.parametrize(
    "add_operation",
    [
        lambda transaction: transaction.upsert("a", None),
        lambda transaction: transaction.delete("a", edges=None),
        lambda transaction: transaction.delete_where({"n": 1}, edges=None),
    ],
)
def test_none_is_rejected_where_the_default_deletes_data(add_operation):
    transaction = Transaction()
    with pytest.raises(TypeError, match="is None"):
        add_operation(transaction)
    assert transaction.byte_count == 0


def test_purge_that_is_not_a_bool_deletes_nothing(tenant):
    tenant.put_schema()
    with pytest.raises(TypeError, match="purge is 'false'"):
        tenant.delete(purge="false")
    assert tenant.describe()["row_count"] == 0
