"""Writes the files in fixtures/ with the libraries that users export their data with.

Needs pandas, pyarrow, polars and duckdb. `psql -f write_fixtures.sql` writes PostgreSQL's files.
"""

import csv
import datetime
import json
import os
import uuid
from decimal import Decimal
from pathlib import Path

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

PAPERS = {
    "id": [1, 2],
    "body": ['"Quoted" a\tb\nC:\\new', 'a 5" disk'],
    "groups": [["staff", "lab a", "it's", 'a,"b"'], []],
    "is_public": [True, False],
    "year": [2024, None],
    "time": pd.to_datetime(["2024-03-04 05:06:07Z", "2024-03-04 05:06:07.5Z"], format="ISO8601"),
    "v": [[1, 0.5], [0.25, 2]],
}


def write_papers() -> None:
    table = pa.table(PAPERS)
    frame = pd.DataFrame(PAPERS).astype({"year": "Int64"})
    frame.to_csv("papers/pandas.csv", index=False)
    frame.to_csv("papers/pandas.csv.gz", index=False, compression={"method": "gzip", "mtime": 0})
    frame.to_csv("papers/pandas.tsv", index=False, sep="\t")
    frame.to_csv("papers/pandas-quote-all.csv", index=False, quoting=csv.QUOTE_ALL)
    frame.to_csv("papers/pandas-quote-text.csv", index=False, quoting=csv.QUOTE_NONNUMERIC)
    frame.to_parquet("papers/pandas.parquet")
    table.to_pandas().astype({"year": "Int64"}).to_csv("papers/numpy.csv", index=False)
    pl.DataFrame(table).write_parquet("papers/polars.parquet")
    duckdb.sql("set timezone = 'UTC'")
    for extension in ["csv", "csv.zst", "parquet"]:
        duckdb.register("papers", table)
        duckdb.sql(f"copy papers to 'papers/duckdb.{extension}'")
    pq.write_to_dataset(table, "papers/partitioned", ["year", "is_public"], basename_template="part-{i}.parquet")


def write_row(name: str, **columns: object) -> None:
    pq.write_table(pa.table({"id": ["1"], **columns}), f"{name}.parquet")


def write_arrow_types() -> None:
    time = datetime.datetime.fromisoformat("2024-03-04T05:06:07")
    write_row(
        "types",
        id=pa.array([uuid.UUID("123e4567-e89b-12d3-a456-426614174000").bytes], pa.uuid()),
        binary=["café".encode()],
        bool8=pa.array([1], pa.int8()).cast(pa.bool8()),
        category=pa.array(["a"]).dictionary_encode(),
        date32=[time.date()],
        date64=pa.array([time.date()], pa.date64()),
        decimal=[Decimal("19.90")],
        decimal256=pa.array([Decimal(9007199254740993)], pa.decimal256(50, 2)),
        duration=[datetime.timedelta(seconds=90)],
        fixed_binary=pa.array([b"DE"], pa.binary(2)),
        fixed_list=pa.array([[1, 2]], pa.list_(pa.int8(), 2)),
        float16=np.array([0.5], np.float16),
        float32=np.array([0.1], np.float32),
        json=pa.array([json.dumps({"a": [1, None]})], pa.json_()),
        large_list=pa.array([[b"a", None]], pa.large_list(pa.large_binary())),
        map=pa.array([[(1, "a")]], pa.map_(pa.int32(), pa.string())),
        nan=[float("nan")],
        null=[None],
        string_view=pa.array(["a"], pa.string_view()),
        struct=[{"name": b"a", "price": Decimal("1.5")}],
        time=[time.time()],
        timestamp=[time],
        timestamp_tokyo=pa.array([time], pa.timestamp("ms", "Asia/Tokyo")),
        uint64=pa.array([2**64 - 1], pa.uint64()),
    )
    write_row("decimal", value=[Decimal("1234567890123456.78")])
    write_row("binary", value=[b"\xff\x00"])
    write_row("infinity", value=[float("inf")])
    pd.DataFrame({"id": [1], "value": [pd.Period("2024-03")]}).to_parquet("period.parquet")
    duckdb.sql("copy (select 1 id, interval '1 month 2 days' as value) to 'interval.parquet'")
    duckdb.sql("copy (select 1 id, 5::variant as value) to 'variant.parquet'")
    table = pa.table({"id": [1], "value": [time.replace(year=9999)]})
    pq.write_table(table, "int96.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    times = pa.array([[("a", time.replace(year=9999))]], pa.map_(pa.string(), pa.timestamp("us")))
    table = pa.table({"id": [1], "struct": [{"count": 1, "times": [time.replace(year=9999)]}], "map": times})
    pq.write_table(table, "nested-int96.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    write_row("large-json-integer", value=pa.array([json.dumps([2**64 + 1])], pa.json_()))


def write_zero_row_count() -> None:
    write_row("zero-row-count")
    path = Path("zero-row-count.parquet")
    # In Thrift's compact encoding: `num_rows` is 1, followed by a list of one row group.
    path.write_bytes(path.read_bytes().replace(b"\x16\x02\x19\x1c", b"\x16\x00\x19\x1c"))
    assert pq.read_metadata(path).num_rows == 0 and pq.read_table(path).num_rows == 1


os.chdir(Path(__file__).parent / "fixtures")
write_papers()
write_arrow_types()
write_zero_row_count()
