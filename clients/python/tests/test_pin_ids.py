"""A pin's id identifies it, and does not depend on the client's clock."""

import types

import pytest

from lantern_client import Tenant


def test_unpin_removes_the_long_pin_of_its_caller(tenant: Tenant) -> None:
    tenant.put_schema()
    short_pin = tenant.pin_snapshot(600)
    tenant.unpin_snapshot(tenant.pin_snapshot(3600)["id"])
    assert tenant.list_snapshots()["snapshots"] == [short_pin]


def test_unpin_by_position_skips_a_deleted_pin(tenant: Tenant) -> None:
    tenant.put_schema()
    short_pin, long_pin = tenant.pin_snapshot(600), tenant.pin_snapshot(3600)
    tenant.delete_pin(short_pin["id"])
    tenant.unpin_snapshot(long_pin["position"])
    assert tenant.list_snapshots()["snapshots"] == []


def test_client_with_a_slow_clock_can_create_pins(tenant: Tenant, monkeypatch: pytest.MonkeyPatch) -> None:
    tenant.put_schema()
    monkeypatch.setattr("lantern_client._transaction.time", types.SimpleNamespace(time_ns=lambda: 10**18))
    # A tenant remembers only the last 64 ended pins that are over a day old, and refuses earlier times.
    for _ in range(35):
        tenant.delete_pin(tenant.create_pin()["id"])
        tenant.unpin_snapshot(tenant.pin_snapshot()["id"])
    pin = tenant.pin_snapshot()
    assert tenant.list_snapshots()["snapshots"] == [pin]
