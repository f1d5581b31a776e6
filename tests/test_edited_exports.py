"""Imports Parquet exports that pandas or pyarrow has rewritten."""

import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from lantern_client import LoadError, Transaction
from local_cluster import EXECUTABLE, run_lantern

ROWS = {
    "a": {"score": 1.5, "scores": [0.5], "year": 2024, "page": {"box": [1, None]}, "mixed": "1", "v": [0.5, 1]},
    "b": {"score": 2, "scores": [1, 2.5], "year": None, "counts": [1, None], "mixed": 1, "id": 7, "body": "[1]"},
    "c": {"score": None, "flag": True},
}
FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
RELEASED_ROWS = {
    "a": {"hash": 2**60 + 1, "hashes": [2**53 + 1, None], "checksum": 2**64 - 2**20 + 1, "mass": 5.97e24},
    "b": {"hash": 2**60 + 3, "created_ns": 1_790_000_000 * 10**9},
    "c": {"id": 7},
}


class Export:
    """A tenant and its export to Parquet."""

    def __init__(self, url, tenant_name, path):
        self.url, self.tenant_name, self.path = url, tenant_name, path

    def write_file(self):
        run_lantern("export", "--url", self.url, "--tenant", self.tenant_name, self.path)

    def read_tenant(self, suffix=""):
        """Returns the schema, and the operations as JSON text, in which 2 and 2.0 differ."""
        lines = run_lantern("export", "--url", self.url, "--tenant", self.tenant_name + suffix).splitlines()
        return json.loads(lines[0])["schema"], lines[1:-1]

    def import_file(self, *flags):
        command = [EXECUTABLE, "import", "--url", self.url, "--tenant", f"{self.tenant_name}-copy", *flags, self.path]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            raise ValueError(result.stderr)
        return self.read_tenant("-copy")

    def import_rows(self, *flags):
        operations = map(json.loads, self.import_file(*flags)[1])
        return {operation["id"]: operation["fields"] for operation in operations if "id" in operation}


@pytest.fixture
def export(cluster, tenant, tmp_path):
    tenant.put_schema({"vectors": {"v": {"dimensions": 2}}, "text": {"body": {}}})
    transaction = Transaction().upsert_edge("a", "cites", "b", {"v": "text", "score": 3})
    for row_id, fields in ROWS.items():
        transaction.upsert(row_id, fields)
    tenant.commit(transaction)
    export = Export(cluster.urls[0], tenant.name, tmp_path / "export.parquet")
    export.write_file()
    return export


@pytest.mark.parametrize("options", [{}, {"dtype_backend": "pyarrow"}, {"dtype_backend": "numpy_nullable"}])
def test_round_trip_through_pandas_gives_the_same_tenant(export, options):
    # pandas writes the index of a reordered frame as a column.
    pd.read_parquet(export.path, **options).iloc[[2, 0, 3, 1]].to_parquet(export.path)
    assert export.import_file() == export.read_tenant()


@pytest.mark.parametrize("read_table", [pq.read_table, lambda path: pq.ParquetFile(path).read()])
def test_multiplied_column_changes_its_integers_too(export, read_table):
    table = read_table(export.path)
    index = table.schema.get_field_index("score")
    pq.write_table(table.set_column(index, "score", pc.multiply(table["score"], 10)), export.path)
    assert [fields["score"] for fields in export.import_rows().values()] == [15, 20, None]


def test_filled_cleared_and_dropped_cells_stay_so(export):
    frame = pd.read_parquet(export.path)
    frame.assign(year=frame["year"].fillna(1999), scores=None).drop(columns="score").to_parquet(export.path)
    rows = export.import_rows()
    assert rows["b"] == {"year": 1999, "counts": [1, None], "mixed": 1, "id": 7, "body": "[1]"}
    assert rows["c"] == {"year": 1999, "flag": True}


@pytest.mark.parametrize("value", [2**53, 2**53 + 1, -(2**63) + 1, 2**64 - 1, [2**60 + 1, None, 1]], ids=str)
@pytest.mark.parametrize("name", ["hash", "digest"])
def test_large_integer_survives_pandas(export, tenant, value, name):
    tenant.commit(Transaction().patch("a", {"hash": value}))
    export.write_file()
    frame = pd.read_parquet(export.path).convert_dtypes()[["_id", "hash"]][:2].rename(columns={"hash": name})
    frame.to_parquet(export.path)
    assert json.dumps(export.import_rows()["a"]) == json.dumps({name: value})
    for source in (frame, pq.read_table(export.path), pq.read_table(export.path).to_reader(max_chunksize=1)):
        tenant.commit(Transaction().delete("a"))
        tenant.load(source, id_field="_id")
        [row] = tenant.query({"type": "get", "ids": ["a"]})["results"][0]["rows"]
        assert json.dumps(row["fields"]) == json.dumps({name: value})


@pytest.mark.parametrize(
    ("values", "expected_type"),
    [
        ([1, 2**53 - 1], pa.int64()),
        ([1, 2**53, -1], pa.decimal128(20, 0)),
        ([1, 1e17], pa.float64()),
        ([0.5, 2**53 + 1], pa.json_()),
        ([2**63 + 1, 0.5], pa.json_()),
        ([[0.5, -(2**53) - 1]], pa.json_()),
    ],
    ids=str,
)
def test_column_holds_large_integers_without_the_overflow_column(export, tenant, values, expected_type):
    for row_id, value in zip("abc", values, strict=False):
        tenant.commit(Transaction().patch(row_id, {"hash": value}))
    export.write_file()
    assert pq.read_table(export.path)["hash"].type == expected_type
    assert export.import_file() == export.read_tenant()
    rows = export.import_rows("--column-type=_overflow=skip")
    assert [fields["hash"] for fields in rows.values() if "hash" in fields] == values


@pytest.mark.parametrize("name", ["hash", "digest"])
@pytest.mark.parametrize("wrap_value", [float, lambda number: [float(number)], lambda number: {"n": [float(number)]}])
def test_large_integer_that_was_converted_to_a_float_is_an_error(export, tenant, name, wrap_value):
    tenant.commit(Transaction().patch("a", {"hash": 2**53 + 1}))
    export.write_file()
    frame = pd.read_parquet(export.path)[["_id", "hash"]][:1]
    frame = frame.assign(hash=frame["hash"].map(wrap_value)).rename(columns={"hash": name})
    frame.to_parquet(export.path)
    assert_refused_as_rounded(export, tenant, name)


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_large_integer_that_was_converted_to_a_float_in_a_directory_is_an_error(export, tenant, is_partitioned):
    tenant.commit(Transaction().patch("a", {"hash": 2**60 + 1}).patch("b", {"hash": 2**60 + 3}))
    export.write_file()
    frame, export.path = pd.read_parquet(export.path)[["_id", "hash"]][:2], export.path.with_name("parts")
    rounded_frame = frame.assign(hash=frame["hash"].map(float))
    if is_partitioned:
        rounded_frame.to_parquet(export.path, partition_cols=["hash"])
    else:
        export.path.mkdir()
        frame[:1].to_parquet(export.path / "0.parquet")
        rounded_frame[1:].to_parquet(export.path / "1.parquet")
    with pytest.raises(ValueError, match=r"rounded.*hash=number"):
        export.import_file()


def assert_refused_as_rounded(export, tenant, name):
    with pytest.raises(ValueError, match=rf'row \d: column "{name}".*rounded.*"{name}=number"'):
        export.import_file()
    table = pq.read_table(export.path)
    for source in (pd.read_parquet(export.path), table, table.to_reader(max_chunksize=1)):
        with pytest.raises(LoadError, match=f"'{name}'.*rounded"):
            tenant.load(source, id_field="_id")
    assert name in export.import_rows(f"--column-type={name}=number")["a"]


@pytest.fixture(params=["0.2.0", "0.3.0"])
def released_export(request, cluster, tenant, tmp_path):
    """A copy of the file that a release exported from `RELEASED_ROWS`."""
    tenant.put_schema()
    path = shutil.copy(FIXTURE_DIRECTORY / f"export-{request.param}.parquet", tmp_path / "export.parquet")
    return Export(cluster.urls[0], tenant.name, path)


def test_exact_values_in_an_export_of_an_earlier_release_are_accepted(released_export, tenant):
    assert json.dumps(released_export.import_rows()) == json.dumps(RELEASED_ROWS, sort_keys=True)
    table = pq.read_table(released_export.path, columns=["_id", "hash", "created_ns"])
    assert tenant.load(table, id_field="_id").row_count == 3
    frame = pd.read_parquet(released_export.path, dtype_backend="pyarrow")[["_id", "hash", "mass"]]
    frame.to_parquet(released_export.path)
    assert released_export.import_rows()["a"] == {"hash": 2**60 + 1, "mass": 5.97e24}
    assert tenant.load(frame, id_field="_id").row_count == 3


@pytest.mark.parametrize("converts_types", [False, True])
@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("column", ["hash", "hashes", "checksum"])
def test_rounded_integer_in_an_export_of_an_earlier_release_is_an_error(
    released_export, tenant, column, is_renamed, converts_types
):
    name = "digest" if is_renamed else column
    frame = pd.read_parquet(released_export.path)[["_id", column]].rename(columns={column: name})
    (frame.convert_dtypes() if converts_types else frame).to_parquet(released_export.path)
    assert_refused_as_rounded(released_export, tenant, name)


def test_added_row_does_not_hide_a_rounded_integer(released_export, tenant):
    frame = pd.read_parquet(released_export.path)[["_id"]]
    frame.assign(hash=[2**60 + 1, int(float(2**60 + 3)), 2**60 + 5]).to_parquet(released_export.path)
    assert_refused_as_rounded(released_export, tenant, "hash")


def test_large_integer_can_be_replaced_by_one_that_equals_a_float(export, tenant):
    tenant.commit(Transaction().patch("a", {"hash": 2**60 + 1}).patch("b", {"hash": 2**60 + 3}))
    export.write_file()
    frame = pd.read_parquet(export.path)[["_id"]][:2].assign(hash=[2**60 + 1, 2**61])
    frame.to_parquet(export.path)
    assert export.import_rows()["b"] == {"hash": 2**61}
    assert tenant.load(frame, id_field="_id").row_count == 2


def test_skipped_partition_key_is_not_stored_as_null(export):
    table, export.path = pq.read_table(export.path), export.path.with_name("partitions")
    pq.write_to_dataset(table, export.path, partition_cols=["year"])
    assert ["year" in fields for fields in export.import_rows("--column-type=year=skip").values()] == [False] * 3


def test_large_integers_are_imported_from_the_parts_of_a_table(export, tenant):
    tenant.commit(Transaction().patch("a", {"hash": 2**60}).patch("b", {"hash": 2**60 + 1}))
    export.write_file()
    table, export.path = pq.read_table(export.path), export.path.with_name("parts")
    export.path.mkdir()
    pq.write_table(table[:1], export.path / "0.parquet")
    pq.write_table(table[1:], export.path / "1.parquet")
    assert export.import_file() == export.read_tenant()
    chunked_table = pa.concat_tables([table[:1], table[1:2]]).select(["_id", "hash"])
    assert tenant.load(chunked_table, id_field="_id").row_count == 2


def test_exact_part_from_pandas_does_not_hide_a_rounded_one(released_export):
    export = released_export
    frame = pd.read_parquet(export.path, dtype_backend="pyarrow")[:1].copy()
    export.path = export.path.with_name("parts")
    export.path.mkdir()
    frame.to_parquet(export.path / "0.parquet", index=False)
    frame["hash"] -= 1
    frame.to_parquet(export.path / "1.parquet", index=False)
    with pytest.raises(ValueError, match=r"1\.parquet.*rounded"):
        export.import_file()


@pytest.mark.parametrize("converts_types", [False, True])
def test_rounded_partition_key_is_an_error(released_export, converts_types):
    export = released_export
    frame, export.path = pd.read_parquet(export.path)[["_id", "hash"]], export.path.with_name("partitions")
    (frame.convert_dtypes() if converts_types else frame).to_parquet(export.path, partition_cols=["hash"])
    with pytest.raises(ValueError, match=r"rounded.*hash=number"):
        export.import_file()


@pytest.mark.parametrize(
    ("owner", "name", "options"),
    [
        (10**12, "owner", {}),
        (2**60, "owner", {}),
        *((2**60, name, {"dtype_backend": "pyarrow"}) for name in ("owner", "id")),
    ],
)
def test_exact_integers_are_imported_from_partitions(export, tenant, owner, name, options):
    tenant.commit(Transaction().patch("a", {"owner": owner}).patch("b", {"owner": owner + 1}))
    export.write_file()
    frame, export.path = pd.read_parquet(export.path, **options), export.path.with_name("partitions")
    frame.to_parquet(export.path, partition_cols=[name])
    assert export.import_file("--column-type=mixed=json") == export.read_tenant()


def test_integer_that_only_the_skipped_overflow_column_held_is_an_error(released_export):
    with pytest.raises(ValueError, match=r'rounded.*"checksum=number"'):
        released_export.import_file("--column-type=_overflow=skip")


def test_reader_of_an_exact_export_is_loaded(export, tenant):
    tenant.commit(Transaction().patch("a", {"hash": 2**60}).patch("b", {"hash": 2**60 + 1}))
    export.write_file()
    reader = pq.read_table(export.path, columns=["_id", "hash"])[:2].to_reader(max_chunksize=1)
    assert tenant.load(reader, id_field="_id").row_count == 2


def test_reader_stores_no_rounded_integer_before_an_exact_one(released_export, tenant, monkeypatch):
    monkeypatch.setattr("lantern_client._loading.MAX_OPERATION_COUNT", 1)
    pd.read_parquet(released_export.path)[["_id"]].assign(hash=[0, 2**60, 2**60 + 1]).to_parquet(released_export.path)
    with pytest.raises(LoadError, match="rounded"):
        tenant.load(pq.read_table(released_export.path).to_reader(max_chunksize=1), id_field="_id")
    assert [row["fields"] for row in tenant.query({"type": "scan"})["results"][0]["rows"]] == [{"hash": 0}]


def test_export_without_its_metadata_is_an_error_that_names_the_flags(export):
    frame = pd.read_parquet(export.path)
    frame.attrs = {}
    frame.to_parquet(export.path)
    with pytest.raises(ValueError, match=r'dropped the metadata.*"_overflow=skip"'):
        export.import_file()
    flags = [f"--column-type={option}" for option in ("_overflow=skip", "page=json", "mixed=json")]
    assert export.import_rows("--id-key=_id", *flags)["a"] == ROWS["a"]


@pytest.mark.parametrize("types", [{}, {"page": "category"}])
def test_renamed_column_of_objects_is_an_error_that_names_the_flag(export, types):
    pd.read_parquet(export.path).astype(types).rename(columns={"page": "location"}).to_parquet(export.path)
    with pytest.raises(ValueError, match=r'"page".*"location=json"'):
        export.import_file()
    assert export.import_rows("--column-type=location=json")["a"]["location"] == ROWS["a"]["page"]


def test_integer_beyond_64_bits_in_an_edited_json_cell_is_an_error(export):
    pd.read_parquet(export.path).assign(page=json.dumps([2**64 + 1])).to_parquet(export.path)
    with pytest.raises(ValueError, match=f'column "page".*{2**64 + 1}'):
        export.import_file()


def test_decoded_json_column_with_only_strings_is_an_error_that_names_the_flag(export):
    frame = pd.read_parquet(export.path).iloc[:1]
    frame.assign(mixed=frame["mixed"].map(json.loads)).to_parquet(export.path)
    with pytest.raises(ValueError, match='"mixed=string"'):
        export.import_file()
    assert export.import_rows("--column-type=mixed=string")["a"]["mixed"] == "1"


@pytest.mark.parametrize("name", ["source", "label", "target"])
def test_added_column_with_the_name_of_an_edge_key_is_a_field(export, name):
    pd.read_parquet(export.path).iloc[:3].assign(**{name: "added"}).to_parquet(export.path)
    assert [fields.get(name) for fields in export.import_rows().values()] == ["added"] * len(ROWS)


@pytest.mark.parametrize("name", ["id", "flag", "label", "year"])
def test_partitioned_export_keeps_its_partition_column(export, name):
    table, export.path = pq.read_table(export.path), export.path.with_name("partitions")
    pq.write_to_dataset(table, export.path, partition_cols=[name])
    assert export.import_file() == export.read_tenant()


def test_partition_by_a_string_of_digits_needs_a_column_type(export, tenant):
    tenant.commit(Transaction().patch("a", {"zip": "12345"}))
    export.write_file()
    table, export.path = pq.read_table(export.path), export.path.with_name("partitions")
    pq.write_to_dataset(table, export.path, partition_cols=["zip"])
    with pytest.raises(ValueError, match='"zip=string"'):
        export.import_file()
    assert export.import_file("--column-type=zip=string") == export.read_tenant()


@pytest.mark.parametrize("tags", [["true", "false"], ["2024-01-05", "N/A"], ["4 Mar 2026", ""]])
def test_partition_by_strings_that_resemble_another_type_needs_a_column_type(export, tenant, tags):
    tenant.commit(Transaction().patch("a", {"tag": tags[0]}).patch("b", {"tag": tags[1]}))
    export.write_file()
    table, export.path = pq.read_table(export.path), export.path.with_name("partitions")
    pq.write_to_dataset(table, export.path, partition_cols=["tag"])
    with pytest.raises(ValueError, match='"tag=string"'):
        export.import_file()
    assert export.import_file("--column-type=tag=string") == export.read_tenant()


@pytest.mark.parametrize(
    ("value", "is_changed"), [(True, True), (2**40, True), (1.5, True), ("12345", True), (7, False), ("text", False)]
)
def test_load_refuses_a_partition_column_that_has_lost_its_type(export, tenant, value, is_changed):
    tenant.commit(Transaction().patch("a", {"key": value}))
    export.write_file()
    directory = export.path.with_name("partitions")
    pq.write_to_dataset(pq.read_table(export.path, columns=["_id", "key"])[:1], directory, ["key"])
    for source in (pq.read_table(directory), pd.read_parquet(directory)):
        with pytest.raises(LoadError, match="partition") if is_changed else contextlib.nullcontext():
            tenant.load(source, id_field="_id")
        assert tenant.query({"type": "get", "ids": ["a"]})["results"][0]["rows"][0]["fields"]["key"] == value


def test_load_accepts_categories_of_which_only_some_resemble_numbers(export, tenant):
    frame = pd.read_parquet(export.path)[["_id", "body"]][:2].assign(body=pd.Categorical(["1.10", "nightly"]))
    assert tenant.load(frame, id_field="_id").row_count == 2


def test_flags_override_the_schema_of_an_export(export):
    schema, _ = export.import_file("--text=body:german", "--vector=v:2:euclidean")
    assert (schema["text"]["body"]["language"], schema["vectors"]["v"]["metric"]) == ("german", "euclidean")
