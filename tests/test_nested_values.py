"""`lantern import` and Python's `load` treat a value inside a container as they do at the top level."""

import json
import subprocess
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lantern_client import LoadError

REFUSED = object()
HOUR_NS = 3600 * 10**9
INSTANT = "1970-01-01T01:00:00.000000001"
# An array of one value, what the import stores for it, and what `load` does.
VALUES = {
    "time_ns": (pa.array([HOUR_NS + 1], pa.time64("ns")), "01:00:00.000000001", REFUSED),
    "time_us": (pa.array([HOUR_NS + 1000], pa.time64("ns")), "01:00:00.000001", "01:00:00.000001"),
    "timestamp_ns": (pa.array([HOUR_NS + 1], pa.timestamp("ns", "UTC")), f"{INSTANT}Z", f"{INSTANT}+00:00"),
    "duration": (pa.array([1], pa.duration("ns")), "PT0.000000001S", REFUSED),
    "period": (pa.array(pd.period_range("2024-01", periods=1, freq="M").array), REFUSED, REFUSED),
    "long_decimal": (pa.array([Decimal("90071992547409.91")]), REFUSED, REFUSED),
    "large_decimal": (pa.array([Decimal(2**64 - 1)]), 2**64 - 1, 2**64 - 1),
    "large_integer": (pa.array([2**64 - 1], pa.uint64()), 2**64 - 1, 2**64 - 1),
    "infinity": (pa.array([float("inf")]), REFUSED, REFUSED),
    "binary": (pa.array([b"\xff"]), REFUSED, REFUSED),
    "json": (pa.array(['{"a": 1}'], pa.json_()), {"a": 1}, {"a": 1}),
    "long_json_integer": (pa.array([str(2**64 + 1)], pa.json_()), REFUSED, REFUSED),
    "repeated_key": (pa.MapArray.from_arrays([0, 2], ["k", "k"], [1, 2]), REFUSED, REFUSED),
    "repeated_member": (pa.StructArray.from_arrays([[1], [2]], ["k", "k"]), REFUSED, REFUSED),
}
# The functions that put an array, and an expected value, into a container.
CONTAINERS = {
    "list": (lambda array: pa.ListArray.from_arrays([0, 1], array), lambda value: [value]),
    "large_list": (lambda array: pa.LargeListArray.from_arrays([0, 1], array), lambda value: [value]),
    "fixed_list": (lambda array: pa.FixedSizeListArray.from_arrays(array, 1), lambda value: [value]),
    "list_view": (lambda array: pa.ListViewArray.from_arrays([0], [1], array), lambda value: [value]),
    "struct": (lambda array: pa.StructArray.from_arrays([array], ["k"]), lambda value: {"k": value}),
    "map": (lambda array: pa.MapArray.from_arrays([0, 1], ["k"], array), lambda value: {"k": value}),
    "dictionary": (lambda array: pa.DictionaryArray.from_arrays([0], array), lambda value: value),
}
PARQUET_NESTINGS = ["", "list", "large_list", "fixed_list", "list_view", "struct", "map", "struct list map"]


def create_table(array, expected_value, nesting):
    """Returns a table with `array` in the containers of `nesting`, innermost first, and the expected rows' fields."""
    is_refused = expected_value is REFUSED
    for wrap_array, wrap_value in map(CONTAINERS.get, nesting.split()):
        array, expected_value = wrap_array(array), wrap_value(expected_value)
    return pa.table({"id": [nesting], "value": array}), [] if is_refused else [{"value": expected_value}]


def assert_stored_fields(tenant, row_id, expected_fields):
    rows = tenant.query({"type": "get", "ids": [row_id]})["results"][0]["rows"]
    assert json.dumps([row["fields"] for row in rows]) == json.dumps(expected_fields), row_id


@pytest.mark.parametrize("name", VALUES)
def test_import_converts_a_value_alike_at_any_depth(run_command, tenant, tmp_path, name):
    array, expected_value, _ = VALUES[name]
    tenant.put_schema()
    for nesting in PARQUET_NESTINGS:
        table, expected_fields = create_table(array, expected_value, nesting)
        pq.write_table(table, tmp_path / "rows.parquet")
        if expected_fields:
            run_command("import", "rows.parquet")
        else:
            with pytest.raises(subprocess.CalledProcessError) as failure:
                run_command("import", "rows.parquet")
            assert 'column "value"' in failure.value.stderr, nesting
        assert_stored_fields(tenant, nesting, expected_fields)


@pytest.mark.parametrize("is_data_frame", [False, True])
@pytest.mark.parametrize("name", VALUES)
def test_load_converts_a_value_alike_at_any_depth(tenant, name, is_data_frame):
    array, _, expected_value = VALUES[name]
    tenant.put_schema()
    for nesting in [*PARQUET_NESTINGS, "dictionary", "dictionary list"]:
        table, expected_fields = create_table(array, expected_value, nesting)
        source = table.to_pandas(types_mapper=pd.ArrowDtype) if is_data_frame else table
        if expected_fields:
            tenant.load(source)
        else:
            with pytest.raises(LoadError):
                tenant.load(source)
        assert_stored_fields(tenant, nesting, expected_fields)
