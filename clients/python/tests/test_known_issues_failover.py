"""Open bugs of failover. Each test asserts the promised behavior, and is expected to fail."""

import contextlib
import threading

import pytest
from test_failover import COMMITTED, DISCONNECT, serve_replies

from lantern_client import Transaction, UnknownOutcomeError
from local_cluster import TIMEOUT_SECONDS


@pytest.mark.xfail(strict=True, raises=UnknownOutcomeError, reason="the third hedge starts after 12 s")
def test_commit_takes_under_10_seconds_although_three_copies_reach_a_paused_node(create_client):
    call_ended = threading.Event()
    replies = [lambda path, body: call_ended.wait(2 * TIMEOUT_SECONDS) and DISCONNECT] * 3
    with serve_replies(*replies, COMMITTED) as (url, _), contextlib.ExitStack() as cleanup:
        cleanup.callback(call_ended.set)
        assert create_client(url, timeout=10).get_tenant("notes").commit(Transaction().delete("a")) == COMMITTED[1]
