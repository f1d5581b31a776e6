"""`--generate-ids` stores each record once, however often its file is imported."""

import json
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lantern_client import Transaction


@pytest.mark.parametrize("indent", [None, 2])
def test_equal_elements_of_a_json_array_are_separate_rows(run_command, tenant, tmp_path, indent):
    records = [{"answer": "yes"}, {"answer": "no"}, {"answer": "no", "id": None}] * 1500
    for extra_records in ([], [], [{"answer": "yes"}]):
        (tmp_path / "votes.json").write_text(json.dumps(records + extra_records, indent=indent))
        run_command("import", "votes.json", "--generate-ids")
        assert tenant.describe()["row_count"] == len(records + extra_records)


@pytest.mark.parametrize("flags", [[], ["--column-type", "zip=string"], ["--column-type", "year=string"]])
def test_appended_record_that_changes_a_column_type_changes_no_id(run_command, tenant, tmp_path, flags):
    text = "year,zip\n" + "".join(f"2024,{10_000 + index}\n" for index in range(5000))
    for content in (text, text + "2025,01234\n"):
        (tmp_path / "log.csv").write_text(content)
        run_command("import", "log.csv", "--generate-ids", *flags)
    assert tenant.describe()["row_count"] == 5001


def test_records_that_spell_a_missing_cell_differently_are_separate_rows(run_command, tenant, tmp_path):
    for directory, cell in [("first", ""), ("second", "NA")]:
        (tmp_path / directory).mkdir()
        (tmp_path / directory / "a.csv").write_text(f"name,year\nann,{cell}\n{directory},2024\n")
    run_command("import", "first", "second", "--generate-ids", "--concurrency=1")
    assert tenant.describe()["row_count"] == 4


@pytest.mark.parametrize(("path", "flag"), [("notes.csv", "--text=body"), ("points.parquet", "--vector=point:2")])
def test_id_in_an_empty_tenant_does_not_depend_on_a_declaration(run_command, tenant, tmp_path, path, flag):
    (tmp_path / "notes.csv").write_text("Year,Body\n1,b\n")
    pq.write_table(pa.table({"point": [[0.1, 0.2]]}), tmp_path / "points.parquet")
    generated_ids = set()
    for flags in ([], [flag]):
        run_command("import", "--generate-ids", *flags, path)
        generated_ids.add(json.loads(run_command("export").splitlines()[1])["id"])
        tenant.delete()
    assert len(generated_ids) == 1


@pytest.mark.parametrize(
    ("records", "first_flags", "appended_record", "quoting"),
    [
        ('1\t"Title"\n', ["--quoting", "double"], '2\tA 5" disk\n', "double"),
        ('1\t"A 3"" disk"\n', [], '2\tA 5" disk\n', "double"),
        ("\\N\ta\\nb\n", [], "2\t\\alpha\n", "backslash"),
    ],
)
def test_appended_record_cannot_change_the_quoting_of_ids(
    run_command, tenant, tmp_path, records, first_flags, appended_record, quoting
):
    (tmp_path / "titles.tsv").write_text("count\ttitle\n" + records)
    run_command("import", "titles.tsv", "--generate-ids", "--header-line=1", *first_flags)
    (tmp_path / "titles.tsv").write_text("count\ttitle\n" + records + appended_record)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("import", "titles.tsv", "--generate-ids")
    assert f"--quoting {quoting}" in failure.value.stderr
    run_command("import", "titles.tsv", "--generate-ids", "--quoting", quoting)
    assert tenant.describe()["row_count"] == 2


def assert_refused_as_repeated(run_command, tenant, *arguments):
    """Also follows the error's advice, after which the import must succeed."""
    export = run_command("export")
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("import", "--generate-ids", *arguments)
    assert "the records would be stored twice" in failure.value.stderr
    assert run_command("export") == export
    tenant.commit(Transaction().delete_where({"$id": {"$exists": True}}, max_rows=100_000))
    run_command("import", "--generate-ids", *arguments)


@pytest.fixture
def released_files(tmp_path):
    """The files whose generated ids these tests have from earlier releases."""
    for month in ("09", "10"):
        (tmp_path / f"events/month={month}").mkdir(parents=True)
        (tmp_path / f"events/month={month}/part.jsonl").write_text('{"count": 1}\n')
    (tmp_path / "notes.csv").write_text("Title,Body\na,b\n")
    (tmp_path / "log.csv").write_text("name,zip\na,10000\n")
    pq.write_table(pa.table({"point": [[0.1, 0.2]]}), tmp_path / "points.parquet")


@pytest.mark.usefixtures("released_files")
@pytest.mark.parametrize(
    ("arguments", "released_ids"),
    [
        ("events", ["16d8b622da914a3caf70afb59719e28a", "f710cf8bbf52a0b21e4e26c781511ece"]),
        ("--text body notes.csv", ["d0c7de2701c6f4023dcbf60b77a4f33b"]),
        ("points.parquet", ["264715b2918d55133495a59e398fe0f0"]),
        ("log.csv", ["2981075ded2bfafbac9a29877acbda36"]),
    ],
)
def test_file_that_release_0_4_1_has_imported_keeps_its_ids(run_command, tenant, arguments, released_ids):
    tenant.put_schema()
    tenant.load([{"id": released_ids[0]}])
    run_command("import", "--generate-ids", *arguments.split())
    rows = [json.loads(line) for line in run_command("export").splitlines()[1:-1]]
    assert [(row["id"], bool(row["fields"])) for row in rows] == [(row_id, True) for row_id in released_ids]


@pytest.mark.usefixtures("released_files")
@pytest.mark.parametrize(
    ("arguments", "released_id", "row_count"),
    [
        ("events", "406565404416a69d5b4ebad300795b67", 2),
        ("--text body notes.csv", "74e80c7d9ff6dbd78f3a2ab3183d23b4", 1),
        ("points.parquet", "f3c47332235c709f39706cbd82421ec5", 1),
        ("log.csv", "f1b7cb8a4d82730064ccb64619405581", 1),
    ],
)
def test_file_that_release_0_2_0_has_imported_is_not_stored_twice(
    run_command, tenant, arguments, released_id, row_count
):
    tenant.put_schema()
    tenant.load([{"id": released_id}])
    assert_refused_as_repeated(run_command, tenant, *arguments.split())
    assert tenant.describe()["row_count"] == row_count


def test_narrower_type_duplicates_no_released_row_after_deleted_ones(run_command, tenant, tmp_path):
    # Release 0.2.0 hashed the converted fields of a CSV record, as JSON Lines still does.
    (tmp_path / "log.csv").write_text("\n" * 5 + json.dumps({"zip": "10001"}))
    run_command("import", "log.csv", "--generate-ids", "--format=jsonl")
    (tmp_path / "log.csv").write_text("zip\n" + "10000\n" * 4 + "10001\n")
    assert_refused_as_repeated(run_command, tenant, "log.csv")
    assert tenant.describe()["row_count"] == 5


@pytest.mark.parametrize(("name", "text"), [("log.csv", "zip\n9\n1\n2\n"), ("renamed.csv", "zip\n1\n2\n")])
def test_edited_or_renamed_file_is_not_stored_twice(run_command, tenant, tmp_path, name, text):
    (tmp_path / "log.csv").write_text("zip\n1\n2\n")
    run_command("import", "log.csv", "--generate-ids")
    (tmp_path / name).write_text(text)
    assert_refused_as_repeated(run_command, tenant, name)


def test_earlier_row_after_the_first_page_of_ids_is_found(run_command, tenant, tmp_path):
    tenant.put_schema()
    tenant.load({"id": row_id} for row_id in [*map(str, range(10_001)), "f" * 32])
    (tmp_path / "log.csv").write_text("zip\n1\n")
    assert_refused_as_repeated(run_command, tenant, "log.csv")


def test_other_file_is_added_with_append_and_repeated_without(run_command, tenant, tmp_path):
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text("zip\n1\n")
    for arguments in (["a.csv"], ["--append", "b.csv"], ["a.csv"], ["b.csv"]):
        run_command("import", "--generate-ids", *arguments)
    assert tenant.describe()["row_count"] == 2


def test_rows_with_given_ids_need_no_append(run_command, tenant, tmp_path):
    tenant.put_schema()
    tenant.load([{"id": "other"}, {"id": "a" * 32}])
    (tmp_path / "log.csv").write_text(f"id,zip\n{'a' * 32},1\n,2\n")
    run_command("import", "log.csv", "--generate-ids")
    assert tenant.describe()["row_count"] == 3
