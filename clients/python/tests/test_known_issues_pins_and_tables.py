"""Open bugs of pin calls."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a position does not identify the caller's pin")
def test_unpin_removes_the_long_pin_of_its_caller(tenant):
    tenant.put_schema()
    short_pin = tenant.pin_snapshot(600)
    tenant.unpin_snapshot(tenant.pin_snapshot(3600)["position"])
    assert tenant.list_snapshots()["snapshots"] == [short_pin]
