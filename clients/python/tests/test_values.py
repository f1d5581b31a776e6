"""Values that JSON libraries and data frames change."""

import json
from datetime import date, datetime, time, timedelta, timezone

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lantern_client import AbortedError, Transaction
from local_cluster import run_lantern

READERS = [pq.read_table, pd.read_parquet, lambda path: pd.read_parquet(path, dtype_backend="pyarrow")]


def read_fields(tenant):
    return [row["fields"] for row in tenant.query({"type": "scan"})["results"][0]["rows"]]


@pytest.mark.parametrize(
    ("value", "expected_text"),
    [
        (time(9, 30, 0, 20_000), "09:30:00.020000"),
        (date(987, 3, 4), "0987-03-04"),
        (datetime(1900, 1, 1, 12, tzinfo=timezone(timedelta(minutes=19, seconds=32))), "1900-01-01T11:40:28+00:00"),
    ],
)
def test_date_or_time_is_encoded_exactly(value, expected_text):
    [operation] = json.loads(Transaction().upsert("a", {"value": value}).encode())["operations"]
    assert operation["fields"] == {"value": expected_text}


@pytest.mark.parametrize(
    "value",
    [
        np.timedelta64("NaT", "s"),
        np.array([5], "timedelta64[ns]"),
        np.array([(np.nan,)], [("score", "f8")])[0],
        np.array([("NaT",)], [("time", "datetime64[s]")]),
    ],
)
def test_numpy_value_without_a_json_equivalent_is_rejected(value):
    with pytest.raises((TypeError, ValueError), match=r"value.*row 'a'"):
        Transaction().upsert("a", {"value": value})


@pytest.fixture
def export_rows(cluster, tenant, tmp_path):
    def export_rows(*rows):
        """Returns the path of an export with `rows`, and leaves the tenant empty."""
        tenant.put_schema()
        tenant.load({"id": index, **fields} for index, fields in enumerate(rows))
        run_lantern("export", "--url", cluster.urls[0], "--tenant", tenant.name, tmp_path / "rows.parquet")
        tenant.delete()
        tenant.put_schema()
        return tmp_path / "rows.parquet"

    return export_rows


@pytest.mark.parametrize("read_table", READERS)
def test_load_of_an_export_keeps_objects_and_integers(tenant, export_rows, read_table):
    rows = [{"counts": [1, None], "mixed": "1", "page": {"box": [1]}, "year": 2024}, {"mixed": 1}]
    tenant.load(read_table(export_rows(*rows)))
    assert json.dumps(read_fields(tenant), sort_keys=True) == json.dumps(rows)


@pytest.mark.parametrize("read_table", READERS)
@pytest.mark.parametrize("integer", [2**53 + 1, 2**63 + 1])
def test_load_of_an_export_rounds_no_integer(tenant, export_rows, read_table, integer):
    tenant.load(read_table(export_rows({"hash": integer}, {})))
    assert read_fields(tenant) == [{"hash": integer}, {}]


def test_load_parses_json_inside_structs_lists_and_maps(tenant):
    texts = pa.array(['{"a": 1}'], pa.json_())
    members = [pa.ListArray.from_arrays([0, 1], texts), pa.MapArray.from_arrays([0, 1], ["k"], texts), pa.array(["1"])]
    tenant.put_schema()
    tenant.load(pa.table({"id": [1], "value": pa.StructArray.from_arrays(members, ["list", "map", "text"])}))
    assert read_fields(tenant) == [{"value": {"list": [{"a": 1}], "map": {"k": {"a": 1}}, "text": "1"}}]


@pytest.mark.parametrize(("method", "target"), [("patch", "a"), ("patch_where", {"$id": "a"})])
def test_increment_by_a_float_rounds_no_stored_integer(tenant, method, target):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("a", {"count": 2**60 + 1, "score": 1, "size": 1}))
    tenant.commit(getattr(Transaction(), method)(target, increment={"count": 2.0, "score": 0.5, "size": 1e30}))
    assert read_fields(tenant) == [{"count": 2**60 + 3, "score": 1.5, "size": 1e30}]
    with pytest.raises(AbortedError, match='would round the stored integer, in field "count"'):
        tenant.commit(getattr(Transaction(), method)(target, increment={"count": 0.5}))
