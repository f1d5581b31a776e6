"""The bulk loader."""

import asyncio
import contextlib
import enum
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pandas as pd
import pyarrow as pa
import pytest

from commit_proxy import is_confirmation, start_commit_proxy
from lantern_client import AsyncClient, Client, LoadError, LoadProgress, Transaction
from local_cluster import TIMEOUT_SECONDS

SCHEMA = {"vectors": {"embedding": {"dimensions": 2, "metric": "dot"}}}
TABLE = pa.table(
    {
        "id": [1, 2],
        "embedding": pa.array([[0.5, 1], None], pa.list_(pa.float32())),
        "scores": [[0.25], []],
        "page": [{"box": [1.5]}, None],
        "groups": [["staff"], ["a", "b"]],
        "year": [None, 1999],
    }
)


def read_rows(tenant):
    pages = tenant.query_pages({"type": "scan", "select": ["*"]})
    return {row["id"]: row["fields"] for page in pages for row in page["rows"]}


@pytest.mark.parametrize(
    "source",
    [TABLE, TABLE.to_reader(), TABLE.to_pandas(), TABLE.to_pandas(types_mapper=pd.ArrowDtype).set_index("id")],
    ids=["table", "reader", "data_frame", "indexed_data_frame"],
)
def test_tables_keep_their_values(tenant, source):
    tenant.put_schema(SCHEMA)
    edges = pd.DataFrame({"source": [1], "label": ["cites"], "target": [2], "weight": [0.5]})
    assert tenant.load(source, edges=edges) == LoadProgress(2, 1)
    assert read_rows(tenant) == {
        "1": {"embedding": [0.5, 1], "scores": [0.25], "page": {"box": [1.5]}, "groups": ["staff"]},
        "2": {"scores": [], "groups": ["a", "b"], "year": 1999},
    }
    expected_edge = {"source": "1", "label": "cites", "target": "2", "fields": {"weight": 0.5}}
    assert tenant.query({"type": "edges"})["results"][0]["edges"] == [expected_edge]


def test_enum_in_a_key_is_stored_as_its_value(tenant):
    tenant.put_schema()
    tenant.load([{"id": enum.Enum("Label", {"CITES": "cites"}, type=str).CITES}])
    assert read_rows(tenant) == {"cites": {}}


@pytest.mark.parametrize("uses_pandas", [False, True])
def test_map_is_stored_as_an_object(tenant, uses_pandas):
    map_type = pa.map_(pa.string(), pa.int64())
    columns = {"flat": pa.array([[("k", 1)]], map_type), "nested": pa.array([[[("k", 2)], None]], pa.list_(map_type))}
    table = pa.table({"id": ["a"], **columns})
    tenant.put_schema()
    tenant.load(table.to_pandas(types_mapper=pd.ArrowDtype) if uses_pandas else table)
    assert read_rows(tenant) == {"a": {"flat": {"k": 1}, "nested": [{"k": 2}, None]}}


def test_last_record_of_an_id_wins_although_an_earlier_batch_is_slow(tenant):
    tenant.put_schema()
    commit = tenant.commit

    def delay_first_batch(transaction):
        if b'"index":0}' in transaction.encode():
            time.sleep(1)
        return commit(transaction)

    tenant.commit = delay_first_batch
    tenant.load(({"key": index % 10_000, "index": index} for index in range(10_001)), id_field="key")
    assert read_rows(tenant)["0"] == {"index": 10_000}


@pytest.mark.parametrize(
    ("bad_row", "expected_message"),
    [({"id": 1.5}, "row at index 25000"), ({"id": "x", "embedding": [1]}, "embedding.*row 'x'")],
)
def test_error_names_its_cause_and_the_saved_prefix(tenant, bad_row, expected_message):
    tenant.put_schema(SCHEMA)
    rows = [{"id": index} for index in range(25_000)]
    with pytest.raises(LoadError, match=expected_message) as failure:
        tenant.load([*rows, bad_row], concurrency=1)
    assert failure.value.progress.row_count >= 10_000
    tenant.load(rows[failure.value.progress.row_count :])
    assert tenant.describe()["row_count"] == 25_000


async def test_load_survives_the_death_of_the_owner(private_cluster):
    async with AsyncClient(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        tenant = client.get_tenant("t")
        owner, row_counts = (await tenant.put_schema(SCHEMA))["owner"], []

        def record_progress(progress):
            if not row_counts:
                private_cluster.kill_node(owner)
            row_counts.append(progress.row_count)

        rows = ({"id": index, "embedding": [index, 1], "text": "x" * 10_000} for index in range(1000))
        await tenant.load(rows, concurrency=2, on_progress=record_progress)
        assert len(row_counts) > 2 and row_counts == sorted(row_counts)
        assert row_counts[-1] == (await tenant.describe())["row_count"] == 1000


def test_load_does_not_continue_in_a_recreated_tenant(create_client, cluster, tenant):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy, pytest.raises(LoadError, match="tenant_not_found") as failure:
        proxy.recreate_tenant_after_commit(tenant)
        create_client(proxy.url).get_tenant(tenant.name).load(({"id": index} for index in range(10_001)), concurrency=1)
    assert failure.value.progress.row_count == tenant.describe()["row_count"] == 0


@pytest.mark.parametrize("removal", ["restore", "drop_field"])
def test_load_fails_after_a_removal_of_its_data(create_client, cluster, tenant, removal):
    tenant.put_schema()
    position = tenant.create_pin()["position"]

    def remove_data(progress):
        if progress.row_count == 10_000:
            tenant.restore(position=position) if removal == "restore" else tenant.drop_field("year")

    rows = ({"id": index, "year": 2024} for index in range(10_001))
    with pytest.raises(LoadError, match="schema_conflict") as failure:
        create_client(cluster.urls).get_tenant(tenant.name).load(rows, concurrency=1, on_progress=remove_data)
    assert failure.value.progress == LoadProgress()


@pytest.fixture
def delaying_proxy(cluster, tenant):
    tenant.put_schema()
    with start_commit_proxy(cluster.urls[0]) as proxy:
        proxy.is_delayed = lambda body: True
        yield proxy


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("failure_count", [1, 2])
def test_commit_that_times_out_is_sent_once_more(cluster, tenant, monkeypatch, is_async, failure_count):
    tenant.put_schema()
    client_class, request_ids = AsyncClient if is_async else Client, []
    handle = AsyncClient(cluster.urls, timeout=TIMEOUT_SECONDS).get_tenant(tenant.name) if is_async else tenant
    commit = handle.commit
    with socket.create_server(("127.0.0.1", 0)) as listener:
        silent_client = client_class(f"http://127.0.0.1:{listener.getsockname()[1]}", timeout=0.05)

        def commit_after_timeouts(transaction):
            request_ids.append(transaction.request_id)
            times_out = request_ids.count(transaction.request_id) <= failure_count
            return (silent_client.get_tenant(tenant.name).commit if times_out else commit)(transaction)

        monkeypatch.setattr(handle, "commit", commit_after_timeouts)
        with contextlib.nullcontext() if failure_count == 1 else pytest.raises(LoadError, match="transport"):
            result = handle.load({"id": index} for index in range(20_001))
            assert (asyncio.run(result) if is_async else result).row_count == tenant.describe()["row_count"] == 20_001


def fail_load(tenant):
    with pytest.raises(LoadError) as failure:
        tenant.load([{"id": "a", "revision": 1}])
    return failure.value


def test_late_commit_does_not_overwrite_the_next_load(create_client, cluster, private_cluster, tenant, delaying_proxy):
    error = fail_load(create_client(delaying_proxy.url).get_tenant(tenant.name))
    # The first of these has the same tenant name in another database.
    for urls in (private_cluster.urls, cluster.urls):
        other_handle = create_client(urls).get_tenant(tenant.name)
        other_handle.put_schema()
        other_handle.load([{"id": "a", "revision": 2}])
    delaying_proxy.deliver_commits()
    assert read_rows(tenant) == {"a": {"revision": 2}}
    assert error.unresolved_request_ids == [error.__cause__.request_id]


def test_failed_load_does_not_block_a_load_into_a_recreated_tenant(create_client, tenant, delaying_proxy):
    proxied_tenant = create_client(delaying_proxy.url).get_tenant(tenant.name)
    fail_load(proxied_tenant)
    delaying_proxy.is_delayed = lambda body: False
    tenant.delete()
    tenant.put_schema()
    assert proxied_tenant.load([{"id": "a"}]) == LoadProgress(1)


async def test_commit_of_a_cancelled_load_does_not_overwrite_the_next_load(tenant, delaying_proxy):
    async with AsyncClient(delaying_proxy.url, timeout=TIMEOUT_SECONDS) as client:
        task = asyncio.create_task(client.get_tenant(tenant.name).load([{"id": "a", "revision": 1}]))
        delaying_proxy.after_commit = lambda: task.get_loop().call_soon_threadsafe(task.cancel)
        with pytest.raises(asyncio.CancelledError):
            await task
    tenant.load([{"id": "a", "revision": 2}])
    delaying_proxy.deliver_commits()
    assert read_rows(tenant) == {"a": {"revision": 2}}


def load_in_another_process(cluster, tenant):
    client = f"lantern_client.Client({cluster.urls}, timeout={TIMEOUT_SECONDS})"
    program = f"import lantern_client; {client}.get_tenant({tenant.name!r}).load([{{'id': 'a', 'revision': 2}}])"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_late_commit_does_not_overwrite_the_load_of_another_process(create_client, cluster, tenant, delaying_proxy):
    fail_load(create_client(delaying_proxy.url).get_tenant(tenant.name))
    load_in_another_process(cluster, tenant)
    assert read_rows(tenant) == {"a": {"revision": 2}}
    delaying_proxy.deliver_commits()
    assert read_rows(tenant) == {"a": {"revision": 2}}


def test_late_commit_of_a_load_has_no_effect_after_a_takeover(private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        tenant = client.get_tenant("taken-over")
        owner = tenant.put_schema()["owner"]
        survivor = next(url for url in private_cluster.urls if url != owner)
        with start_commit_proxy(survivor) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as proxied_client:
            proxy.is_delayed = lambda body: True
            fail_load(proxied_client.get_tenant(tenant.name))
            private_cluster.kill_node(owner)
            tenant.commit(Transaction().upsert("a", {"revision": 2}))
            proxy.deliver_commits()
        assert read_rows(tenant) == {"a": {"revision": 2}}


@pytest.mark.parametrize(("load_count", "expected_attempt_count"), [(0, 1), (1, 2), (2, 3)])
def test_load_completes_although_other_loads_overtake_its_commit(
    create_client, tenant, delaying_proxy, load_count, expected_attempt_count, monkeypatch
):
    # The number of hedges before the reservation ends would depend on the machine's speed.
    monkeypatch.setattr("lantern_client._hedging.HEDGE_DELAY_SECONDS", TIMEOUT_SECONDS)
    attempt_bodies = []

    def run_other_load(body):
        attempt_bodies.append(body)
        if len(attempt_bodies) <= load_count:
            tenant.load([{"id": "other"}])
        return False

    delaying_proxy.is_delayed = run_other_load
    create_client(delaying_proxy.url).get_tenant(tenant.name).load([{"id": "a"}])
    assert "a" in read_rows(tenant)
    assert [*map(is_confirmation, attempt_bodies)] == [False] + [True] * (expected_attempt_count - 1)


def test_late_commit_of_a_repeatedly_overtaken_load_overwrites_no_row(create_client, cluster, tenant, delaying_proxy):
    attempt_bodies = []

    def run_other_load(body):
        attempt_bodies.append(body)
        tenant.load([{"id": "other"}])
        # The fourth confirmation stays in the proxy. A hedge repeats the body of its attempt.
        return list(dict.fromkeys(attempt_bodies)).index(body) == 4

    delaying_proxy.is_delayed = run_other_load
    fail_load(create_client(delaying_proxy.url).get_tenant(tenant.name))
    load_in_another_process(cluster, tenant)
    delaying_proxy.deliver_commits()
    if read_rows(tenant)["a"] != {"revision": 2}:
        pytest.fail("the late commit overwrote row 'a'")


def test_late_commit_does_not_overwrite_the_load_that_refused_it(create_client, tenant, delaying_proxy):
    first_commit_saved, first_load_failed = threading.Event(), threading.Event()
    later_loads = []

    def iterate_rows():
        yield from ({"id": index} for index in range(20_000))
        first_commit_saved.set()
        assert first_load_failed.wait(TIMEOUT_SECONDS)
        yield {"id": "a", "revision": 2}

    def start_later_load(body):
        if later_loads:
            return True
        later_loads.append(executor.submit(tenant.load, iterate_rows(), concurrency=1))
        return not first_commit_saved.wait(TIMEOUT_SECONDS)

    with ThreadPoolExecutor(1) as executor:
        delaying_proxy.is_delayed = start_later_load
        fail_load(create_client(delaying_proxy.url).get_tenant(tenant.name))
        first_load_failed.set()
        later_loads[0].result()
    delaying_proxy.deliver_commits()
    assert read_rows(tenant)["a"] == {"revision": 2}


def test_overtaken_load_precedes_the_later_load_of_its_row(create_client, tenant, delaying_proxy):
    with delaying_proxy.overtake_commits(lambda: tenant.load([{"id": "a", "revision": len(bodies)}])) as bodies:
        create_client(delaying_proxy.url).get_tenant(tenant.name).load([{"id": "a"}, {"id": "b"}])
    assert read_rows(tenant) == {"a": {"revision": 2}, "b": {}}
    headers = {"Content-Type": "application/json"}
    _, reply = delaying_proxy.forward_request("POST", f"/v1/tenants/{tenant.name}/commit", bodies[0], headers)
    assert b'"replayed":true' in reply


def test_error_of_an_overtaken_load_names_its_invalid_row(create_client, tenant, delaying_proxy):
    tenant.put_schema({"text": {"body": {}}})
    rows = [{"id": "a"}, {"id": "valid"}, {"id": "invalid", "body": 5}]
    with (
        delaying_proxy.overtake_commits(lambda: tenant.load([{"id": "a"}])),
        pytest.raises(LoadError, match=r"operations\[2\].*row 'invalid'"),
    ):
        create_client(delaying_proxy.url).get_tenant(tenant.name).load(rows)


def test_no_commit_of_an_overtaken_load_is_uploaded_twice(create_client, tenant, delaying_proxy):
    rows = ({"id": index} for index in range(30_001))
    with delaying_proxy.overtake_commits(lambda: tenant.load([{"id": "other"}])) as bodies:
        create_client(delaying_proxy.url).get_tenant(tenant.name).load(rows, concurrency=1)
    assert [*map(is_confirmation, bodies)] == [False, True] * 4
    assert max(map(len, bodies[1::2])) < 200
    assert tenant.describe()["row_count"] == 30_002


def test_load_completes_if_a_proxy_sends_its_confirmation_twice(create_client, tenant, delaying_proxy):
    tenant.put_schema(SCHEMA)

    def duplicate_confirmation(body):
        if is_confirmation(body):
            delaying_proxy.forward_request("POST", f"/v1/tenants/{tenant.name}/commit", body)
        tenant.load([{"id": "a", "revision": 2}])
        return False

    delaying_proxy.is_delayed = duplicate_confirmation
    create_client(delaying_proxy.url).get_tenant(tenant.name).load([{"id": "a"}, {"id": "b", "embedding": [1, 2]}])
    assert read_rows(tenant) == {"a": {"revision": 2}, "b": {"embedding": [1, 2]}}


def test_load_completes_if_the_owner_dies_with_its_held_commit(private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        tenant, bodies = client.get_tenant("held"), []
        owner = tenant.put_schema()["owner"]

        def inject_fault(body):
            bodies.append(body)
            if len(bodies) == 1:
                tenant.load([{"id": "other"}])
            elif len(bodies) == 2:
                private_cluster.kill_node(owner)
            return False

        survivor = next(url for url in private_cluster.urls if url != owner)
        with start_commit_proxy(survivor) as proxy, Client(proxy.url, timeout=TIMEOUT_SECONDS) as proxied_client:
            proxy.is_delayed = inject_fault
            proxied_client.get_tenant(tenant.name).load([{"id": "a"}])
        assert is_confirmation(bodies[1])
        assert read_rows(tenant) == {"a": {}, "other": {}}


@pytest.mark.parametrize("quota", [0, 1])
def test_load_waits_only_for_a_rate_quota_above_zero(create_client, cluster, tenant, monkeypatch, quota):
    tenant.put_schema()
    tenant.put_settings({"quotas": {"commits_per_second": quota}})
    monkeypatch.setattr("lantern_client._loading.MAX_OPERATION_COUNT", 1)
    handle = create_client(cluster.urls, timeout=4).get_tenant(tenant.name)
    with contextlib.nullcontext() if quota else pytest.raises(LoadError, match="commits_per_second of 0"):
        handle.load({"id": index} for index in range(8))
    assert tenant.describe()["row_count"] == 8 * quota
