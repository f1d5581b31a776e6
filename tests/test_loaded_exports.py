"""Python's `load` of Parquet exports."""

import pandas as pd
import pyarrow.parquet as pq
import pytest

from lantern_client import LoadError, Transaction


@pytest.fixture
def export_row(run_command, tenant, tmp_path):
    """A function that exports the row "a" with `fields`, deletes it, and returns the file's path."""

    def write_export(fields):
        tenant.put_schema()
        tenant.commit(Transaction().upsert("a", fields))
        run_command("export", "export.parquet")
        tenant.commit(Transaction().delete("a"))
        return tmp_path / "export.parquet"

    return write_export


def read_rows(tenant):
    return {row["id"]: row["fields"] for row in tenant.query({"type": "scan"})["results"][0]["rows"]}


@pytest.mark.parametrize("read_table", [pd.read_parquet, pq.read_table])
def test_field_named_id_is_not_taken_for_the_row_id(export_row, tenant, read_table):
    table = read_table(export_row({"id": "paper"}))
    with pytest.raises(LoadError, match="id_field='_id'"):
        tenant.load(table)
    tenant.load(table, id_field="_id")
    assert read_rows(tenant) == {"a": {"id": "paper"}}


def test_export_without_its_metadata_is_refused(export_row, tenant):
    frame = pd.read_parquet(export_row({"page": {"number": 1}}))
    merged_frame = frame.merge(pd.DataFrame({"id": ["a"], "score": [2]}))
    with pytest.raises(LoadError, match=r"'_overflow'.*attrs"):
        tenant.load(merged_frame)
    merged_frame.attrs = frame.attrs
    tenant.load(merged_frame)
    assert read_rows(tenant) == {"a": {"page": {"number": 1}, "score": 2}}


def test_export_that_pandas_has_rewritten_keeps_its_objects_in_arrow(export_row, tenant):
    path = export_row({"page": {"number": 1}})
    pd.read_parquet(path).to_parquet(path)
    tenant.load(pq.read_table(path))
    assert read_rows(tenant) == {"a": {"page": {"number": 1}}}
