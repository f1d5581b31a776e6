"""Each client runs alone against one node, and its check must report a fault that is injected outside the node."""

import contextlib
import copy
import os
from collections.abc import Iterator

import pytest

from . import indexing, large_history
from .checks import check_record
from .client import LONG_TIMEOUT, SharedState
from .cluster import Cluster, Recorder
from .indexing import IndexingClient
from .load_balancer import Request, Response
from .lost_replies import LostReplyClient, ReplyDroppingProxy
from .record import Record
from .workload import SCHEMA


@pytest.fixture(scope="module")
def single_node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    executable = os.environ.get("LANTERN_EXECUTABLE", "target/debug/lantern")
    with contextlib.closing(Cluster(executable, tmp_path_factory.mktemp("audit"), "shared", None, [])) as cluster:
        cluster.start_nodes(1)
        cluster.change_profile({"name": "none"})
        yield cluster


@pytest.fixture
def state(single_node: Cluster) -> SharedState:
    return SharedState(single_node, Recorder(Record()))


@pytest.mark.parametrize("kind", ["pin_creation", "pin_deletion"])
@pytest.mark.parametrize("has_key", [True, False])
def test_pin_change_without_its_idempotency_key_is_reported(
    state: SharedState, monkeypatch: pytest.MonkeyPatch, kind: str, has_key: bool
) -> None:
    forward_once = ReplyDroppingProxy.forward_once

    def forward_without_key(proxy: ReplyDroppingProxy, request: Request) -> Response:
        request.headers = {name: value for name, value in request.headers.items() if name.lower() != "idempotency-key"}
        return forward_once(proxy, request)

    if not has_key:
        monkeypatch.setattr(ReplyDroppingProxy, "forward_once", forward_without_key)
    getattr(LostReplyClient(state, "seed"), f"repeat_{kind}")(f"{kind}-{has_key:d}")
    verdict = check_record(state.recorder.record).verdicts["lost-reply"]
    assert (verdict.check_count, len(verdict.violations)) == (1, 0 if has_key else 1)


def test_operation_that_is_lost_from_any_page_of_a_restore_is_reported(state: SharedState) -> None:
    # The flag removes the intervals between the pages.
    state.stop_flag.set()
    large_history.create_large_feed_tenant(state, seed=1).run_restore_and_feed()
    record = state.recorder.record
    assert not check_record(record).get_violated_promises()
    position = next(exchange.reply["position"] for exchange in record.exchanges if exchange.route == "/restore")
    parts = [change for page in record.exchanges for change in page.reply.get("changes", [])]
    parts = [part for part in parts if part["position"] == position and "large:" in str(part["operations"])]
    assert len(parts) > 1
    for part in parts:
        operations = copy.copy(part["operations"])
        part["operations"].remove(next(item for item in operations if item.get("id") in large_history.ROW_IDS))
        assert check_record(record).get_violated_promises() == {"feed"}
        part["operations"] = operations


def test_row_that_is_missing_from_an_unused_copy_is_reported(
    state: SharedState, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(large_history, "ROW_IDS", ["a", "b"])
    client = large_history.LargeRowClient(state, "seed")
    client.create_unused_copy()
    client.read_unused_copies()
    assert not check_record(state.recorder.record).get_violated_promises()
    (target,) = state.unused_copies
    client.send_until_answered(target, "POST", "/commit", client.build_commit([{"op": "delete", "id": "b"}]))
    client.read_unused_copies()
    assert check_record(state.recorder.record).get_violated_promises() == {"copy"}


def test_row_that_is_missing_from_an_index_built_in_place_is_reported(state: SharedState) -> None:
    client, record = IndexingClient(state, "complete", LONG_TIMEOUT), state.recorder.record
    client.run_indexing()
    (tenant,) = record.indexed_tenants
    read = client.send_until_answered(tenant, "POST", "/query", client.generate_query(tenant))
    for result in read.reply["results"][-2:]:
        assert not check_record(record).get_violated_promises()
        row = result["rows"].pop()
        assert check_record(record).get_violated_promises() == {"indexing"}
        result["rows"].append(row)


def test_lost_declaration_is_reported(state: SharedState) -> None:
    client = IndexingClient(state, "lost", LONG_TIMEOUT)
    tenant = client.load_unindexed_tenant()
    client.send_conditionally(tenant, "PUT", "", {"text": SCHEMA["text"]})
    client.wait_for_activation(tenant)
    assert "indexing" in check_record(state.recorder.record).get_violated_promises()


def test_declaration_that_stays_pending_is_reported(state: SharedState, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(indexing, "MAX_ATTEMPT_COUNT", 1)
    client = IndexingClient(state, "pending", LONG_TIMEOUT)
    tenant = client.load_unindexed_tenant()
    invalid_row = {"op": "upsert", "id": "invalid", "fields": {"kind": "invalid", "embedding": [1]}}
    client.send_until_answered(tenant, "POST", "/commit", client.build_commit([invalid_row]))
    client.send_conditionally(tenant, "PUT", "", SCHEMA)
    client.wait_for_activation(tenant)
    assert check_record(state.recorder.record).get_violated_promises() == {"indexing"}
