"""Seeded tables go through real writers and `lantern import`, which must store each exactly or refuse it."""

import contextlib
import csv
import dataclasses
import math
import random
import re
import sqlite3
import subprocess
from collections.abc import Callable

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

from lantern_client import Transaction
from programs import run_program

ROW_COUNT = 12
WORDS = ["log", "Seal", "fence", "мир", "再见", "café", "O'Brien"]
# The dialects of the writers. `QUOTED_TSV` has tabs or vertical bars, and `PLAIN` neither quotes nor escapes.
TYPED, CSV, QUOTED_TSV, PLAIN = "typed", "csv", "quoted_tsv", "plain"


@dataclasses.dataclass(frozen=True)
class Hazard:
    """Values that are put into random rows of `column`, in this order."""

    column: str
    values: list
    # Only in these dialects may the import refuse the table.
    ambiguous_dialects: tuple = ()


HAZARDS = {
    "none": Hazard("title", []),
    "comma_and_semicolon": Hazard("title", ["Hello, Dolly; again"]),
    "tab": Hazard("title", ["Cats\tBlog"], (PLAIN,)),
    "vertical_bar": Hazard("title", ["Cats | Blog"], (PLAIN,)),
    "line_break": Hazard("title", ["first\nsecond", "third\r\nfourth"], (PLAIN,)),
    # DuckDB quotes this cell, and so writes the same file as a plain writer does for the text `"F#"`.
    "number_sign": Hazard("title", ["F#"], (QUOTED_TSV,)),
    "inner_quotes": Hazard("title", ['the so-called "plan" failed']),
    "enclosing_quotes": Hazard("title", ['"Мы"', '"1984"'], (PLAIN,)),
    "unrelated_quotes": Hazard("title", ['"We go on', 'a disk of 5"'], (PLAIN,)),
    "records_in_a_cell": Hazard("title", ["a\n1,2\t3|4;5"], (QUOTED_TSV, PLAIN)),
    "literal_backslash": Hazard("title", [r"\alpha in C:\new"]),
    "possible_escape": Hazard("title", [r"C:\new"], (QUOTED_TSV, PLAIN)),
    "marker_as_text": Hazard("title", ["NA", "null"]),
    "marker_as_id": Hazard("id", ["NA"], (CSV, QUOTED_TSV, PLAIN)),
    "large_integer": Hazard("count", [2**60 + 1, -(2**63)]),
    "extreme_float": Hazard("score", [1.5e-300, 1.25e22]),
    "infinity": Hazard("score", [math.inf], (TYPED, CSV, QUOTED_TSV, PLAIN)),
    "nan_in_list": Hazard("weights", [[math.nan, 0.5]]),
    "infinity_in_list": Hazard("weights", [[math.inf, 0.5]], (TYPED, CSV, QUOTED_TSV, PLAIN)),
}


def generate_records(generator, hazards):
    def generate_text():
        return " ".join(generator.choices(WORDS, k=generator.randint(1, 3)))

    def generate_optional(value):
        return value if generator.random() < 0.7 else None

    records = [
        {
            "id": f"row-{index}",
            "title": generate_text(),
            "count": generate_optional(generator.randint(-1000, 10**6)),
            "score": generate_optional(generator.randint(-400, 400) / 4),
            "weights": [generator.randint(1, 40) / 4 for _ in range(2)],
            "owner": generate_text(),
            # A separator in an earlier cell shifts the owner into this column.
            "notes": None,
        }
        for index in range(ROW_COUNT)
    ]
    records[0]["notes"] = generate_text()
    free_indexes = generator.sample(range(1, ROW_COUNT), ROW_COUNT - 1)
    for hazard in hazards:
        indexes = sorted(free_indexes.pop() for _ in hazard.values)
        for index, value in zip(indexes, hazard.values, strict=True):
            records[index][hazard.column] = value
    return records


def create_frame(records):
    counts = pd.array([record["count"] for record in records], dtype="Int64")
    return pd.DataFrame(records).assign(count=counts)


def write_with_duckdb(records, path, options=""):
    with duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False}) as connection:
        connection.register("records", pa.Table.from_pylist(records))
        connection.execute(f"COPY records TO '{path}' {options}")


def write_with_pyarrow(records, path, delimiter):
    pyarrow.csv.write_csv(pa.Table.from_pylist(records), path, pyarrow.csv.WriteOptions(delimiter=delimiter))


def write_with_csv_module(records, path, dialect):
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, records[0], dialect=dialect)
        writer.writeheader()
        writer.writerows(records)


def write_with_sqlite(records, path, mode):
    database_path = path.with_suffix(".db")
    with contextlib.closing(sqlite3.connect(database_path)) as connection, connection:
        connection.execute("PRAGMA synchronous = OFF")
        connection.execute(f"CREATE TABLE records ({', '.join(records[0])})")
        placeholders = ", ".join(f":{name}" for name in records[0])
        connection.executemany(f"INSERT INTO records VALUES ({placeholders})", records)
    run_program("sqlite3", "-header", mode, database_path, f".once '{path}'", "SELECT * FROM records")


@dataclasses.dataclass(frozen=True)
class Writer:
    extension: str
    dialect: str
    write_file: Callable
    has_lists: bool = True


def create_pandas_writer(separator, dialect):
    return Writer("csv", dialect, lambda records, path: create_frame(records).to_csv(path, sep=separator, index=False))


def create_writer(extension, dialect, write_file, option, has_lists=True):
    return Writer(extension, dialect, lambda records, path: write_file(records, path, option), has_lists)


WRITERS = {
    "pandas_comma": create_pandas_writer(",", CSV),
    "pandas_semicolon": create_pandas_writer(";", CSV),
    "pandas_tab": create_pandas_writer("\t", QUOTED_TSV),
    "pandas_vertical_bar": create_pandas_writer("|", QUOTED_TSV),
    "pandas_parquet": Writer("parquet", TYPED, lambda records, path: create_frame(records).to_parquet(path)),
    "duckdb_comma": Writer("csv", CSV, write_with_duckdb),
    "duckdb_tab": create_writer("tsv", QUOTED_TSV, write_with_duckdb, "(FORMAT csv, DELIMITER '\t')"),
    "duckdb_json": Writer("json", TYPED, write_with_duckdb),
    "duckdb_parquet": Writer("parquet", TYPED, write_with_duckdb),
    "pyarrow_comma": create_writer("csv", CSV, write_with_pyarrow, ",", has_lists=False),
    # PyArrow quotes the header, which shows the quoting.
    "pyarrow_tab": create_writer("tsv", CSV, write_with_pyarrow, "\t", has_lists=False),
    "pyarrow_parquet": Writer(
        "parquet", TYPED, lambda records, path: pyarrow.parquet.write_table(pa.Table.from_pylist(records), path)
    ),
    "csv_excel": create_writer("csv", CSV, write_with_csv_module, "excel"),
    "csv_excel_tab": create_writer("tsv", QUOTED_TSV, write_with_csv_module, "excel-tab"),
    "csv_unix": create_writer("csv", CSV, write_with_csv_module, "unix"),
    "sqlite_csv": create_writer("csv", CSV, write_with_sqlite, "-csv", has_lists=False),
    "sqlite_list": create_writer("txt", PLAIN, write_with_sqlite, "-list", has_lists=False),
    "sqlite_tabs": create_writer("tsv", PLAIN, write_with_sqlite, "-tabs", has_lists=False),
}


def replace_nan(value):
    if isinstance(value, list):
        return [replace_nan(element) for element in value]
    return None if isinstance(value, float) and math.isnan(value) else value


def remove_nulls(fields):
    return {name: value for name, value in fields.items() if value is not None}


def get_expected_rows(records):
    return {
        record["id"]: remove_nulls({name: replace_nan(value) for name, value in record.items() if name != "id"})
        for record in records
    }


@pytest.mark.parametrize("writer_name", WRITERS)
def test_table_is_stored_exactly_or_refused(run_command, tenant, tmp_path, writer_name):
    writer, failures = WRITERS[writer_name], []

    def import_rows(path, *flags):
        """Returns the rows by id, or else the error message."""
        try:
            run_command("import", path, *flags)
        except subprocess.CalledProcessError as error:
            return error.stderr
        rows = tenant.query({"type": "scan"}, linearizable=True)["results"][0]["rows"]
        return {row["id"]: remove_nulls(row["fields"]) for row in rows}

    for hazard_name in HAZARDS:
        generator = random.Random(f"{writer_name} {hazard_name}")
        hazard_names = dict.fromkeys([hazard_name, *generator.sample(list(HAZARDS), generator.randint(0, 1))])
        hazards = [HAZARDS[name] for name in hazard_names if writer.has_lists or HAZARDS[name].column != "weights"]
        records = generate_records(generator, hazards)
        if not writer.has_lists:
            records = [{name: value for name, value in record.items() if name != "weights"} for record in records]
        path = tmp_path / f"{hazard_name}.{writer.extension}"
        writer.write_file(records, path)

        tenant.put_schema()
        tenant.commit(Transaction().delete_where({"$id": {"$exists": True}}))
        result = import_rows(path)
        is_ambiguous = any(writer.dialect in hazard.ambiguous_dialects for hazard in hazards)
        if is_ambiguous and isinstance(result, str) and "--quoting" in result:
            result = import_rows(path, "--quoting", "none" if writer.dialect == PLAIN else "double")
        is_valid_refusal = is_ambiguous and isinstance(result, str) and re.search(r"(line|row) \d+: ", result)
        if not is_valid_refusal and result != get_expected_rows(records):
            failures.append(f"{path} with {list(hazard_names)}: {result}")
    assert not failures, "\n".join(failures)
