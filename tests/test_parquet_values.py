"""Values of Parquet files that a conversion could lose or change."""

import json
import subprocess
from datetime import UTC, datetime
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lantern_client import LoadError


def read_fields(run_command):
    return [json.loads(line)["fields"] for line in run_command("export").splitlines()[1:-1]]


def create_indexed_table():
    return pa.Table.from_pandas(pd.DataFrame({"title": list("cba")}, index=pd.RangeIndex(1, 4, name="id")))


@pytest.mark.parametrize("remedy", ["number", "string", "reset_index"])
@pytest.mark.parametrize("values", [range(7001, 10_000), range(10, 1, -4)])
def test_named_range_index_is_a_field(run_command, tenant, tmp_path, values, remedy):
    ids, path = [f"{index:04}" for index in range(len(values))], tmp_path / "rows.parquet"
    frame = pd.DataFrame({"id": ids}, index=pd.RangeIndex(values, name="invoice"))
    tenant.put_schema()
    if remedy == "reset_index":
        tenant.load(pa.Table.from_pandas(frame.reset_index()))
    else:
        frame.to_parquet(path)
        run_command("import", path, "--column-type", f"invoice={remedy}")
    assert read_fields(run_command) == [{"invoice": str(value) if remedy == "string" else value} for value in values]


@pytest.mark.parametrize(
    ("row_indexes", "flags"),
    [
        ([2, 1, 0], []),
        ([0, 1, 2], ["--generate-ids"]),
        ([0, 1, 2], ["--column-type", "id=boolean"]),
        ([1, 2], ["--generate-ids"]),
        ([1, 2], ["--column-type", "id=number"]),
    ],
)
def test_import_refuses_an_ambiguous_range_index(run_command, tmp_path, row_indexes, flags):
    pq.write_table(create_indexed_table().take(row_indexes), tmp_path / "rows.parquet")
    with pytest.raises(subprocess.CalledProcessError) as error:
        run_command("import", "rows.parquet", *flags)
    assert '"id=skip"' in error.value.stderr


def test_shards_with_a_skipped_range_index_get_distinct_ids(run_command, tmp_path):
    for name in ("a.parquet", "b.parquet"):
        pq.write_table(create_indexed_table(), tmp_path / name)
    run_command("import", "a.parquet", "b.parquet", "--generate-ids", "--column-type", "id=skip")
    assert sorted(fields["title"] for fields in read_fields(run_command)) == list("aabbcc")


@pytest.mark.parametrize("row_indexes", [[2, 1, 0], [1, 2]])
def test_load_refuses_an_ambiguous_range_index(tenant, row_indexes):
    table = create_indexed_table().take(row_indexes)
    tenant.put_schema()
    for source in (table, table.to_reader()):
        with pytest.raises(LoadError, match=r"reset_index\(\)"):
            tenant.load(source)
    assert tenant.describe()["row_count"] == 0
    assert tenant.load(table.replace_schema_metadata(), id_field="title").row_count == len(row_indexes)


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
