"""`--generate-ids` for files that the release of format 3 has imported."""

import contextlib
import json
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from commit_proxy import start_commit_proxy
from lantern_client import Transaction
from local_cluster import EXECUTABLE

PAPERS_DIRECTORY = Path(__file__).parents[1] / "crates/lantern/tests/files/fixtures/papers"
# The arguments of an import, and the ids that the release generated.
RELEASED_IDS = {
    "events": ["406565404416a69d5b4ebad300795b67", "f710cf8bbf52a0b21e4e26c781511ece"],
    "--text body notes.csv": ["74e80c7d9ff6dbd78f3a2ab3183d23b4"],
    "points.parquet": ["f3c47332235c709f39706cbd82421ec5"],
}


@pytest.mark.parametrize("stored_count", [1, 2])
@pytest.mark.parametrize("arguments", RELEASED_IDS)
def test_generated_ids_equal_the_released_ones(run_command, tenant, tmp_path, arguments, stored_count):
    for month in ("09", "10"):
        (tmp_path / f"events/month={month}").mkdir(parents=True)
        (tmp_path / f"events/month={month}/part.jsonl").write_text('{"count": 1}\n')
    (tmp_path / "notes.csv").write_text("Title,Body\na,b\n")
    pq.write_table(pa.table({"point": [[0.1, 0.2]]}), tmp_path / "points.parquet")
    stored_ids = RELEASED_IDS[arguments][:stored_count]
    tenant.put_schema()
    for row_id in stored_ids:
        tenant.commit(Transaction().upsert(row_id, {}))
    for _ in range(2):
        run_command("import", "--generate-ids", *arguments.split())
        rows = [json.loads(line) for line in run_command("export").splitlines()[1:-1]]
        assert len(rows) == len(RELEASED_IDS[arguments])
        assert {row["id"] for row in rows if row["fields"]} >= set(stored_ids)


@pytest.mark.parametrize(
    ("text", "flags", "released_ids"),
    [
        ('name,phones\na,"[555 1234, 555 9876]"\n', [], ["34bb98411a2a9e4b3771e40ecce5f901"]),
        (
            "\ufeffname,year\na,1\n\ufeffname,year\nb,2\n",
            [],
            [
                "49d22536b07e03f51b66a06aa98897ef",
                "da82b7449e9390947c1322710e71b128",
                "e55036d8c65515f78ded82ff761de6f3",
            ],
        ),
        (
            'name,body\na,"[""x"",""y""]"\n',
            ["--text", "body", "--column-type", "body=json"],
            ["4d498405f75d20678a32ca26123145fb"],
        ),
    ],
    ids=["list", "byte_order_mark", "column_type"],
)
def test_generated_ids_survive_a_change_of_parsing(run_command, tenant, tmp_path, text, flags, released_ids):
    (tmp_path / "rows.csv").write_text(text)
    tenant.put_schema()
    for row_id in released_ids:
        tenant.commit(Transaction().upsert(row_id, {}))
    run_command("import", "rows.csv", "--generate-ids", *flags)
    assert len(run_command("export").splitlines()[1:-1]) == len(released_ids)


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


@pytest.mark.parametrize(
    "flags", ["--text body --vector v:2", "", "--column-type year=string --column-type groups=skip"]
)
@pytest.mark.parametrize(
    ("name", "released_ids"),
    [
        ("pandas.csv", ["0021390da53d5c3b4c6e8de5d140b9b4", "464a5451467927d4eb1f3a8b52c9669b"]),
        ("postgresql.tsv", ["1404565730509e9657bd026b364a8f19", "8d0cffc7b078a746a231ead917a0f67d"]),
    ],
)
def test_released_ids_of_delimited_text_are_kept_with_any_flags(run_command, tenant, name, released_ids, flags):
    tenant.put_schema()
    tenant.load({"id": row_id} for row_id in released_ids)
    run_command("import", "--generate-ids", "--id-key=none", *flags.split(), PAPERS_DIRECTORY / name)
    rows = [json.loads(line) for line in run_command("export").splitlines()[1:-1]]
    assert [(row["id"], bool(row["fields"])) for row in rows] == [(row_id, True) for row_id in released_ids]


def test_records_that_spell_a_missing_cell_differently_are_separate_rows(run_command, tenant, tmp_path):
    for directory, cell in [("first", ""), ("second", "NA")]:
        (tmp_path / directory).mkdir()
        (tmp_path / directory / "a.csv").write_text(f"name,year\nann,{cell}\n{directory},2024\n")
    run_command("import", "first", "second", "--generate-ids", "--concurrency=1")
    assert tenant.describe()["row_count"] == 4


def assert_refused_as_retyped(run_command, tenant, *arguments, line=2):
    """Also follows the error's advice, after which the import must succeed."""
    rows = run_command("export").splitlines()[1:-1]
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("import", "--generate-ids", *arguments)
    assert f"line {line}: a release up to 0.2.0 stored this record" in failure.value.stderr
    assert run_command("export").splitlines()[1:-1] == rows
    tenant.commit(Transaction().delete_where({"$id": {"$exists": True}}))
    run_command("import", "--generate-ids", *arguments)


def test_appended_record_that_changes_the_type_of_a_released_import_is_refused(run_command, tenant, tmp_path):
    tenant.put_schema()
    tenant.load([{"id": "f1b7cb8a4d82730064ccb64619405581"}])
    (tmp_path / "log.csv").write_text("name,zip\na,10000\n")
    run_command("import", "log.csv", "--generate-ids")
    assert tenant.describe()["row_count"] == 1
    (tmp_path / "log.csv").write_text("name,zip\na,10000\nb,01234\n")
    assert_refused_as_retyped(run_command, tenant, "log.csv")


@pytest.mark.parametrize("other_row_count", [0, 100])
@pytest.mark.parametrize("first_record", ["a,10000,NA,2026-01-02", "a,,,2026-01-02"], ids=["deleted", "no_cell"])
def test_released_row_of_a_later_record_is_detected(run_command, tenant, tmp_path, first_record, other_row_count):
    tenant.put_schema()
    tenant.load({"id": row_id} for row_id in ["33b0a830dfe855cf485d7326eb37fd2c", *map(str, range(other_row_count))])
    records = "\nb,10001,5,2026-01-03\nc,01234,NA,2026-01-04\n"
    (tmp_path / "log.csv").write_text("name,zip,score,day\n" + first_record + records)
    assert_refused_as_retyped(run_command, tenant, "log.csv", line=3)


def test_equal_first_record_of_another_file_is_not_refused(run_command, tenant, tmp_path):
    tenant.put_schema()
    tenant.load([{"id": "f1b7cb8a4d82730064ccb64619405581", "name": "a", "zip": 10000}])
    (tmp_path / "other.csv").write_text("name,zip\na,10000\nb,01234\n")
    run_command("import", "other.csv", "--generate-ids")
    assert tenant.describe()["row_count"] == 3


@pytest.mark.parametrize(
    "released_ids",
    [["6697858c7e542076f77ad86892e52278"], ["47953f8756defde0c8761f822fbb6322", "33b0a830dfe855cf485d7326eb37fd2c"]],
)
def test_released_import_of_each_prefix_of_a_file_is_detected(run_command, tenant, tmp_path, released_ids):
    tenant.put_schema()
    tenant.load({"id": row_id} for row_id in released_ids)
    records = "a,10000,NA,2026-01-02\nb,10001,5,2026-01-03\nc,01234,NA,2026-01-04\n"
    (tmp_path / "log.csv").write_text("name,zip,score,day\n" + records)
    assert_refused_as_retyped(run_command, tenant, "log.csv")


@pytest.mark.parametrize(("path", "flag"), [("notes.csv", "--text=body"), ("points.parquet", "--vector=point:2")])
def test_id_in_an_empty_tenant_does_not_depend_on_a_declaration(run_command, tenant, tmp_path, path, flag):
    """The release gave each of these records one id with the flag, and another without it."""
    (tmp_path / "notes.csv").write_text("Title,Body\na,b\n")
    pq.write_table(pa.table({"point": [[0.1, 0.2]]}), tmp_path / "points.parquet")
    generated_ids = set()
    for flags in ([], [flag]):
        run_command("import", "--generate-ids", *flags, path)
        generated_ids.add(json.loads(run_command("export").splitlines()[1])["id"])
        tenant.delete()
    assert len(generated_ids) == 1


def test_released_id_is_kept_for_a_row_with_a_source_and_a_target(run_command, tenant, tmp_path):
    columns = {"source": ["a"], "target": ["b"], "v": [[0.5, 1.0]], "scores": [[0.25]]}
    pq.write_table(pa.table(columns), tmp_path / "pairs.parquet")
    tenant.put_schema()
    tenant.load([{"id": "49523dde3014df57c19d4d92a1df2ac1"}])
    run_command("import", "pairs.parquet", "--generate-ids", "--vector=v:2")
    assert tenant.describe()["row_count"] == 1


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
    run_command("import", "titles.tsv", "--generate-ids", *first_flags)
    (tmp_path / "titles.tsv").write_text("count\ttitle\n" + records + appended_record)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("import", "titles.tsv", "--generate-ids")
    assert f"--quoting {quoting}" in failure.value.stderr
    run_command("import", "titles.tsv", "--generate-ids", "--quoting", quoting)
    assert tenant.describe()["row_count"] == 2


def write_shards(directory, appended_records):
    """The second record of the last shard changes the type of `code`."""
    directory.mkdir()
    for name, records in {"a": "", "b": "", "c": "x,1,1,A\n"}.items():
        (directory / f"{name}.csv").write_text(
            "Body,zip,year,code\nx,1,1,1\n" + records + appended_records.get(name, "")
        )


def store_released_ids_of_shards(tenant):
    tenant.put_schema()
    released_ids = [
        "1275c4dff0316944dd9ce0b8345b4212",
        "1f832b88872aa721ad5519b5cebe9e43",
        "4f794df7fbbdfb0a9fb87c8bfec29f97",
        "f8f242deeeb4f484734a424b28f30053",
    ]
    tenant.load({"id": row_id} for row_id in released_ids)


def test_released_ids_of_shards_survive_records_that_change_no_type(run_command, tenant, tmp_path):
    store_released_ids_of_shards(tenant)
    write_shards(tmp_path / "shards", {"b": "x,2,2,2\n"})
    run_command("import", "shards", "--generate-ids", "--text=body")
    assert tenant.describe()["row_count"] == 5


@pytest.mark.parametrize(
    "appended_records", [*({name: "x,01,1,1\n"} for name in "abc"), {"a": "x,01,1,1\n", "b": "x,1,01,1\n"}]
)
def test_type_change_in_released_shards_is_refused(run_command, tenant, tmp_path, appended_records):
    store_released_ids_of_shards(tenant)
    write_shards(tmp_path / "shards", appended_records)
    assert_refused_as_retyped(run_command, tenant, "shards", "--text=body")


def test_first_values_of_columns_in_released_shards_are_refused(run_command, tenant, tmp_path):
    tenant.put_schema()
    released_ids = [
        "2423e8b717d4f3cff6269710cf74b0d3",
        "3d1dd0701354a0b96eb3d3c7cbcd2d00",
        "e18bc4434ffa9a2b5f2cd00156de22c6",
    ]
    tenant.load({"id": row_id} for row_id in released_ids)
    (tmp_path / "shards").mkdir()
    for name, appended_record in {"a": "5,NA\n", "b": "6,true\n", "c": "7,false\n"}.items():
        (tmp_path / f"shards/{name}.csv").write_text("x,y\nNA,NA\n" + appended_record)
    assert_refused_as_retyped(run_command, tenant, "shards")


def test_type_changes_of_eight_columns_in_released_shards_are_refused(run_command, tenant, tmp_path):
    tenant.put_schema()
    released_ids = [
        "0a81727407a4a2b657defb51f83c5608",
        "98c506133993d3c672919343dc4ab655",
        "ad2c4b524f6a15529253f3f6bee8206d",
        "fe4bcb8258e31824df4941b079aca860",
    ]
    tenant.load({"id": row_id} for row_id in released_ids)
    (tmp_path / "shards").mkdir()
    # The release has imported the last of these records too.
    for name, record in {"a": "A,A,A,A,1,1,1,1", "b": "1,1,1,1,A,A,A,1", "c": "1,1,1,1,1,1,1,A"}.items():
        (tmp_path / f"shards/{name}.csv").write_text(f"c0,c1,c2,c3,c4,c5,c6,c7\n1,1,1,1,1,1,1,1\n{record}\n")
    assert_refused_as_retyped(run_command, tenant, "shards")


def test_new_first_shard_that_changes_a_type_of_released_shards_is_refused(run_command, tenant, tmp_path):
    store_released_ids_of_shards(tenant)
    write_shards(tmp_path / "shards", {})
    (tmp_path / "shards/0.csv").write_text("Body,zip,year,code\nx,01,1,1\n")
    assert_refused_as_retyped(run_command, tenant, "shards", "--text=body")


def store_released_rows(run_command, tmp_path, records):
    """Stores the rows of `log.csv` as 0.2.0 did. It hashed the converted fields, as JSON Lines still does."""
    (tmp_path / "log.csv").write_text("\n".join(["", *(json.dumps(record) if record else "" for record in records)]))
    run_command("import", "log.csv", "--generate-ids", "--format=jsonl")


@pytest.mark.parametrize("is_removed", [False, True])
def test_stray_line_that_changes_many_types_of_a_released_import_is_refused(run_command, tenant, tmp_path, is_removed):
    names = [f"c{index}" for index in range(12)]
    store_released_rows(run_command, tmp_path, [dict.fromkeys(names, "1" if is_removed else 1)])
    lines = [names, ["1"] * len(names), *([] if is_removed else [["x"] * len(names)])]
    (tmp_path / "log.csv").write_text("\n".join(map(",".join, lines)))
    assert_refused_as_retyped(run_command, tenant, "log.csv")


@pytest.mark.parametrize("first_record", [{"name": "a"}, None], ids=["no_cell", "deleted"])
def test_narrower_type_of_a_released_import_is_refused(run_command, tenant, tmp_path, first_record):
    store_released_rows(run_command, tmp_path, [first_record, {"name": "b", "zip": "10001"}])
    (tmp_path / "log.csv").write_text(f"name,zip\na,{'' if first_record else 10000}\nb,10001\n")
    assert_refused_as_retyped(run_command, tenant, "log.csv", line=3)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only the first four cells are checked for a narrower type"
)
def test_narrower_type_duplicates_no_released_row_after_deleted_ones(run_command, tenant, tmp_path):
    store_released_rows(run_command, tmp_path, [None] * 4 + [{"zip": "10001"}])
    (tmp_path / "log.csv").write_text("zip\n" + "10000\n" * 4 + "10001\n")
    with contextlib.suppress(subprocess.CalledProcessError):
        run_command("import", "log.csv", "--generate-ids")
    row_count = sum("10001" in line for line in run_command("export").splitlines())
    if row_count == 2:
        pytest.fail("the record is stored twice")
    assert row_count == 1


def test_ambiguous_cells_need_one_lookup_for_each_batch_and_one_for_the_files(cluster, tenant, tmp_path):
    tenant.put_schema()
    tenant.load([{"id": "other"}])
    names, record_count = [f"c{index}" for index in range(7)], 400
    header, record = ",".join(["name", *names]) + "\n", "x" + ",NA" * 7 + "\n"
    (tmp_path / "a.csv").write_text(header + record * record_count)
    (tmp_path / "b.csv").write_text(header + record + record.replace("NA", "1"))
    with start_commit_proxy(cluster.urls[0]) as proxy:
        forward_request, paths = proxy.forward_request, []
        proxy.forward_request = lambda *request: paths.append(request[1]) or forward_request(*request)
        files = tmp_path / "a.csv", tmp_path / "b.csv"
        command = [EXECUTABLE, "import", "--url", proxy.url, "--tenant", tenant.name, "--generate-ids", *files]
        subprocess.run(command, check=True, env={"XDG_STATE_HOME": tmp_path})
    assert tenant.describe()["row_count"] == record_count + 3
    assert sum(path.endswith("/query") for path in paths) == len(files) + 1
