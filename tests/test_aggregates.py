"""The `aggregate` query, against pandas and exact arithmetic."""

import math
import random
import sys
from datetime import UTC, datetime, timedelta, timezone

import pandas as pd
import pytest

from lantern_client import RefusedError, Transaction


def compute_metric(tenant, metric):
    return tenant.query({"type": "aggregate", "metrics": {"m": metric}})["results"][0]["groups"][0]["metrics"]["m"]


@pytest.mark.parametrize(
    ("interval", "period"), [("hour", "h"), ("day", "D"), ("week", "W"), ("month", "M"), ("year", "Y")]
)
def test_pages_of_groups_equal_those_of_pandas(tenant, interval, period):
    generator, start = random.Random(1), datetime(2023, 12, 20, tzinfo=timezone(timedelta(hours=9)))
    rows = [
        {
            "id": str(index),
            "team": generator.choice("abc"),
            "at": (start + timedelta(seconds=generator.randrange(30 * 86_400))).isoformat(),
            "cost": generator.uniform(-1, 1) * 10 ** generator.randrange(-20, 15),
            "user": generator.randrange(40),
        }
        for index in range(3000)
    ]
    tenant.put_schema()
    tenant.load(rows[:2000])
    tenant.checkpoint()
    tenant.load(rows[2000:])
    metrics = {"total": {"sum": "cost"}, "users": {"distinct": "user"}, "last": {"max": "at"}}
    query = {"type": "aggregate", "group_by": ["team", {"field": "at", "interval": interval}], "metrics": metrics}
    groups = [group for page in tenant.query_pages(query | {"limit": 100}) for group in page["groups"]]

    frame = pd.DataFrame(rows)
    frame["at"] = pd.to_datetime(frame["at"]).dt.tz_convert(UTC).dt.tz_localize(None)
    expected = [
        {
            "key": [team, key.start_time.isoformat() + "Z"],
            "count": len(group),
            "metrics": {
                "total": math.fsum(group["cost"]),
                "users": group["user"].nunique(),
                "last": group["at"].max().isoformat() + "Z",
            },
        }
        for (team, key), group in frame.groupby(["team", frame["at"].dt.to_period(period)])
    ]
    assert groups == expected


def test_finite_sum_and_average_do_not_depend_on_the_runs(tenant):
    tenant.put_schema({})
    largest = sys.float_info.max
    for sensor in ("indoor", "outdoor"):
        transaction = Transaction().upsert(f"{sensor}-low", {"reading": -largest, "limit": largest})
        tenant.commit(transaction.upsert(f"{sensor}-other", {"reading": [largest, 10.25]}))
        tenant.checkpoint()
    for _ in range(2):
        assert compute_metric(tenant, {"sum": "reading"}) == 20.5
        assert compute_metric(tenant, {"avg": "limit"}) == largest
        tenant.compact()


def test_sum_counts_repeated_elements_and_keeps_64_bits(tenant):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("a", {"n": [1, 1, "2", None]}).upsert("b", {"n": 2**63 + 1}).upsert("c", {}))
    assert compute_metric(tenant, {"sum": "n"}) == 2**63 + 3
    assert [compute_metric(tenant, {name: "absent"}) for name in ("sum", "avg", "min", "distinct")] == [
        0,
        None,
        None,
        0,
    ]


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"metrics": {"m": {"sum": "large"}}}, "range of a 64-bit float"),
        ({"metrics": {"m": {"median": "large"}}}, "`avg`"),
        ({"metrics": {"m": {"distinct": "$id"}}}, "cannot use \\$id"),
        ({"group_by": [{"field": "at", "interval": "minute"}]}, "hour, day, week"),
        ({"group_by": list("abcde")}, "group_by"),
        ({"group_by": ["many"] * 4}, "memory"),
    ],
)
def test_invalid_or_oversized_aggregate_is_refused_with_its_cause(tenant, keys, cause):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("a", {"large": [1e308, 1e308], "many": list(range(1000))}))
    with pytest.raises(RefusedError, match=cause):
        tenant.query({"type": "aggregate"} | keys)
