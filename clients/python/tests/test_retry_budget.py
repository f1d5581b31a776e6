"""Retries after `overloaded`: how many there are, where they go, and that they use the capacity that returns."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_failover import COMMITTED, create_error, serve_replies

from lantern_client import Client, LanternError, Transaction
from lantern_client._retry_budget import RetryBudget

CALL_COUNT = 40


def create_refusal(retry_after=1):
    details = {"code": "overloaded", "message": "", "outcome": "refused", "retryable": True}
    return 429, {"error": {**details, "retry_after": retry_after}}


def commit_concurrently(tenant):
    """Returns the error of each commit, or `None`. A commit with a filter is never part of a batch."""
    transactions = [Transaction().delete_where({"year": index}) for index in range(CALL_COUNT)]
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        futures = [executor.submit(tenant.commit, transaction) for transaction in transactions]
    return [future.exception() for future in futures]


def count_tokens(budget, now):
    return sum(budget.take_token(now) for _ in range(100))


def test_tokens_come_from_the_time_and_from_successes_up_to_a_limit():
    budget = RetryBudget()
    assert [count_tokens(budget, now) for now in (0, 0.5, 3)] == [10, 0, 3]
    budget.record_success()
    assert count_tokens(budget, 3) == 2
    for _ in range(50):
        budget.record_success()
    assert count_tokens(budget, 100) == 10


def test_refused_calls_share_ten_retries_and_one_each_second():
    with serve_replies(*[create_refusal()] * 1000) as (url, request_bodies), Client(url, timeout=6) as client:
        start_time = time.monotonic()
        errors = commit_concurrently(client.get_tenant("notes"))
        assert len(request_bodies) <= CALL_COUNT + 10 + time.monotonic() - start_time
    assert {error.code for error in errors} == {"overloaded"}


def test_calls_without_a_token_succeed_when_the_capacity_returns():
    replies = [create_refusal()] * (CALL_COUNT + 11) + [COMMITTED] * CALL_COUNT
    with serve_replies(*replies) as (url, _), Client(url) as client:
        assert commit_concurrently(client.get_tenant("notes")) == [None] * CALL_COUNT


def test_failover_needs_no_token(create_client, monkeypatch):
    monkeypatch.setattr(RetryBudget, "take_token", lambda budget, now: False)
    with serve_replies(*[create_error(503, "refused", retryable=True)] * 3, COMMITTED) as (url, _):
        assert create_client(url).get_tenant("notes").commit(Transaction()) == COMMITTED[1]


def test_retry_after_beyond_the_timeout_ends_the_call(create_client):
    with serve_replies(create_refusal(3600), COMMITTED) as (url, _), pytest.raises(LanternError, match="overloaded"):
        create_client(url, timeout=600).get_tenant("notes").commit(Transaction())


@pytest.mark.parametrize(("owner_url", "expected_counts"), [("http://127.0.0.1:1", [0, 2]), ("", [1, 2])])
def test_refusal_changes_the_url_unless_it_is_the_owners(create_client, owner_url, expected_counts):
    replies = create_refusal(0), COMMITTED
    with (
        serve_replies(*replies, owner_url=owner_url) as (first_url, first_bodies),
        serve_replies(*replies, owner_url=owner_url) as (second_url, second_bodies),
    ):
        create_client([first_url, second_url]).get_tenant("notes").commit(Transaction())
    assert sorted([len(first_bodies), len(second_bodies)]) == expected_counts


def test_refused_call_stays_at_the_followed_owner(create_client):
    with (
        serve_replies(create_refusal(0), create_refusal(0), COMMITTED) as (owner_url, owner_bodies),
        serve_replies(owner_url=owner_url) as (url, request_bodies),
    ):
        create_client(url, follow_owner=True).get_tenant("notes").commit(Transaction())
    assert (len(request_bodies), len(owner_bodies)) == (0, 3)
