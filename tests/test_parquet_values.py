"""Values of Parquet files that a conversion could lose or change."""

import json

import pandas as pd
import pyarrow.parquet as pq
import pytest


def read_fields(run_command):
    return [json.loads(line)["fields"] for line in run_command("export").splitlines()[1:-1]]


@pytest.mark.parametrize("uses_load", [False, True])
@pytest.mark.parametrize("values", [range(7001, 10_000), range(10, 1, -4)])
def test_named_range_index_is_a_field(run_command, tenant, tmp_path, values, uses_load):
    ids, path = [f"{index:04}" for index in range(len(values))], tmp_path / "rows.parquet"
    pd.DataFrame({"id": ids}, index=pd.RangeIndex(values, name="invoice")).to_parquet(path)
    tenant.put_schema()
    tenant.load(pq.read_table(path)) if uses_load else run_command("import", path)
    assert read_fields(run_command) == [{"invoice": value} for value in values]
