"""Pin calls of a client whose clock is behind."""

import time
import uuid

import pytest

from lantern_client import Tenant
from lantern_client._transaction import generate_request_id


def test_client_with_a_slow_clock_can_renew_a_pin(tenant: Tenant, monkeypatch: pytest.MonkeyPatch) -> None:
    tenant.put_schema()
    pin, start_time = tenant.create_pin(), time.time()
    for _ in range(530):
        tenant.delete_pin(tenant.create_pin()["id"])
    lag_ms = int(1000 * (time.time() - start_time + 60))
    key = uuid.UUID(int=uuid.UUID(generate_request_id()).int - (lag_ms << 80))
    monkeypatch.setattr("lantern_client._routing.generate_uuid", lambda _: str(key))
    assert tenant.renew_pin(pin["id"])["position"] == pin["position"]
