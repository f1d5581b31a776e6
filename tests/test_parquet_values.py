"""Values of Parquet files that a conversion could lose or change."""

import json
import subprocess
from datetime import UTC, datetime
from decimal import Decimal

import pandas as pd
import pyarrow as pa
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


def test_timestamp_whose_local_year_is_10000_is_stored_in_utc(run_command, tmp_path):
    column = pa.array([datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)], pa.timestamp("us", "Europe/Berlin"))
    pq.write_table(pa.table({"id": ["a"], "valid_to": column}), tmp_path / "rows.parquet")
    run_command("import", "rows.parquet")
    assert read_fields(run_command) == [{"valid_to": "9999-12-31T23:59:59Z"}]


def test_decimal_that_would_be_read_back_with_other_digits_is_refused(run_command, tmp_path):
    pq.write_table(pa.table({"id": ["a"], "amount": [Decimal("90071992547409.91")]}), tmp_path / "rows.parquet")
    with pytest.raises(subprocess.CalledProcessError) as error:
        run_command("import", "rows.parquet")
    assert '"amount=string"' in error.value.stderr


@pytest.mark.parametrize("extension", ["parquet", "csv"])
def test_list_of_an_edge_with_the_name_of_a_vector_field_stays_a_list(run_command, tenant, tmp_path, extension):
    tenant.put_schema({"vectors": {"v": {"dimensions": 2}}})
    frame = pd.DataFrame([{"source": "a", "label": "cites", "target": "b", "v": [0.1, 0.25]}])
    getattr(frame, f"to_{extension}")(tmp_path / f"edges.{extension}", index=False)
    run_command("import", f"edges.{extension}")
    assert read_fields(run_command) == [{"v": [0.1, 0.25]}]
