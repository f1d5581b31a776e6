"""Open bugs of pin calls."""

import time
import uuid

import pytest

from lantern_client import LanternError
from lantern_client._transaction import generate_request_id


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the Idempotency-Key has the client's time")
def test_client_with_a_slow_clock_can_renew_a_pin(tenant, monkeypatch):
    tenant.put_schema()
    pin, start_time = tenant.create_pin(), time.time()
    for _ in range(530):
        tenant.delete_pin(tenant.create_pin()["id"])
    lag_ms = int(1000 * (time.time() - start_time + 60))
    key = uuid.UUID(int=uuid.UUID(generate_request_id()).int - (lag_ms << 80))
    monkeypatch.setattr("lantern_client._routing.generate_request_id", lambda: str(key))
    try:
        tenant.renew_pin(pin["id"])
    except LanternError as error:
        if error.code != "request_expired":
            raise
        pytest.fail("the first attempt of renew_pin got request_expired")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a position does not identify the caller's pin")
def test_unpin_removes_the_long_pin_of_its_caller(tenant):
    tenant.put_schema()
    short_pin = tenant.pin_snapshot(600)
    tenant.unpin_snapshot(tenant.pin_snapshot(3600)["position"])
    assert tenant.list_snapshots()["snapshots"] == [short_pin]
