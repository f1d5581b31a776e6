"""Values that `load` must not change on their way through pandas and Arrow."""

import datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from lantern_client import LoadError


def read_fields(tenant):
    return [row["fields"] for row in tenant.query({"type": "scan"})["results"][0]["rows"]]


def test_series_of_records_keeps_their_keys_and_types(tenant):
    tenant.put_schema()
    fields = [{"meta": {"owner": "x"}, "page": 1}, {"meta": {"year": 1}, "page": "iv"}]
    tenant.load(pd.Series([{"id": index, **row} for index, row in enumerate(fields)]))
    assert read_fields(tenant) == fields


def test_missing_cells_of_a_series_are_left_out(tenant):
    tenant.put_schema({"vectors": {"v": {"dimensions": 2}}})
    nan = float("nan")
    missing_cells = {"title": nan, "time": pd.NaT, "year": pd.NA, "v": None, "note": None}
    tenant.load(pd.Series([{"id": "a", **missing_cells, "meta": {"scores": [0.5, nan]}, "box": np.array([1.5, nan])}]))
    assert read_fields(tenant) == [{"meta": {"scores": [0.5, None]}, "box": [1.5, None]}]


def test_object_arrays_and_sets_of_a_series_are_stored_as_lists(tenant):
    tenant.put_schema()
    tenant.load(pd.Series([{"id": "a", "authors": np.array(["x", np.nan, pd.NA], dtype=object), "tags": {"y"}}]))
    assert read_fields(tenant) == [{"authors": ["x", None, None], "tags": ["y"]}]


def test_arrow_column_of_periods_is_refused(tenant):
    tenant.put_schema()
    frame = pd.DataFrame({"id": ["a"], "month": pd.period_range("2024-01", periods=1, freq="M")})
    with pytest.raises(LoadError, match="'month' has periods"):
        tenant.load(pa.Table.from_pandas(frame))


def test_arrow_time_is_refused_only_if_it_would_be_rounded(tenant):
    tenant.put_schema()
    with pytest.raises(LoadError, match="'time' has times with nanoseconds"):
        tenant.load(pa.table({"id": ["a"], "time": pa.array([1_234_567_891], pa.time64("ns"))}))
    tenant.load(pa.table({"id": ["a"], "time": pa.array([datetime.time(17, 30)], pa.time64("ns"))}))
    assert read_fields(tenant) == [{"time": "17:30:00"}]


@pytest.mark.parametrize("index_names", [["parent"], ["id", "parent"], ["parent", "time", "id"]])
def test_integers_of_a_named_index_are_exact_beside_a_missing_value(tenant, index_names):
    tenant.put_schema()
    parents, times = pd.Series([2**60 + 1, None], dtype=object), pd.to_datetime([None, "2024-03-04 05:06:07Z"])
    frame = pd.DataFrame({"id": ["a", "b"], "parent": parents, "time": times})
    tenant.load(frame)
    expected_fields = read_fields(tenant)
    tenant.load(frame.set_index(index_names))
    assert read_fields(tenant) == expected_fields
    assert expected_fields[0] == {"parent": 2**60 + 1}
