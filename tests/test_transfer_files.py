"""Output paths of `lantern export`, and ambiguous inputs of `lantern import`."""

import gzip
import json
import subprocess

import pandas as pd
import pytest

from audit.cluster import wait_until
from lantern_client import LoadError, Transaction
from local_cluster import TIMEOUT_SECONDS


@pytest.mark.parametrize("path", ["/dev/fd/1", "/proc/self/fd/1", "link"])
def test_export_appends_to_a_file_descriptor(run_command, tenant, tmp_path, path):
    tenant.put_schema()
    (tmp_path / "link").symlink_to("/dev/fd/1")
    output_path = tmp_path / "all.jsonl"
    output_path.write_text("earlier\n")
    with output_path.open("a") as output:
        run_command("export", path, stdout=output)
    first_line, _, trailer = output_path.read_text().splitlines()
    assert (first_line, json.loads(trailer)) == ("earlier", {"lantern_export_end": 0})


def test_export_creates_the_target_of_a_dangling_link(run_command, tenant, tmp_path):
    tenant.put_schema()
    (tmp_path / "links").mkdir()
    (tmp_path / "links/link.jsonl").symlink_to("../target.jsonl")
    run_command("export", "links/link.jsonl")
    assert (tmp_path / "links/link.jsonl").is_symlink()
    assert "lantern_export_end" in (tmp_path / "target.jsonl").read_text()


def get_error(run_command, *arguments):
    with pytest.raises(subprocess.CalledProcessError) as error:
        run_command(*arguments)
    return error.value.stderr


def test_export_refuses_a_cycle_of_links(run_command, tenant, tmp_path):
    tenant.put_schema()
    (tmp_path / "link.jsonl").symlink_to("link.jsonl")
    assert "cannot write link.jsonl" in get_error(run_command, "export", "link.jsonl")


def test_import_refuses_an_empty_compressed_file(run_command, tmp_path):
    (tmp_path / "export.jsonl.gz").write_bytes(gzip.compress(b""))
    assert "0 bytes" in get_error(run_command, "import", "export.jsonl.gz")


@pytest.mark.parametrize(
    "content",
    [
        "name,team,,\na,b,1,2\nc,d,3,4\ne,f,5,6\n",
        "name,team,,\n\na,b,1,2\nc,d,3,4\ne,f,5,6\n",
        "name,,,\na,b,1,2\nc,d,3,4\ne,f,5,6\n",
        "town,\nElko,\nNampa,ID\nWaco,TX\n",
    ],
)
def test_header_with_unnamed_columns_is_not_skipped(run_command, tenant, tmp_path, content):
    (tmp_path / "rows.csv").write_text(content)
    assert "--header-line 1 " in get_error(run_command, "import", "--generate-ids", "rows.csv")
    run_command("import", "--generate-ids", "--header-line=1", "rows.csv")
    assert tenant.describe()["row_count"] == 3


@pytest.mark.parametrize(
    "cell",
    [
        "(3.10, 3.11)",
        "[(3.10, 3.11)]",
        "{'p': (3.9, 3.10)}",
        "{'p': [555 1234]}",
        "[[555 1234], [555 9876]]",
        "{'p': [555 1234, 555 9876]}",
        "[{'zip': 01234}, {'zip': 12345}]",
        "{'x': inf}",
        "{'x': 1000000000000000000000000000001}",
        r"{'name': 'O\'Neil', 'p': [555 1234]}",
    ],
)
def test_nested_numeric_code_needs_a_column_type(run_command, tmp_path, cell):
    (tmp_path / "rows.csv").write_text(f'id,code\na,"{cell}"\n')
    assert '--column-type "code=string"' in get_error(run_command, "import", "rows.csv")
    run_command("import", "--column-type=code=string", "rows.csv")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == {"code": cell}


@pytest.mark.parametrize(("cell", "expected"), [("(3.5, 2.0)", [3.5, 2]), ("{'p': '[1 2]'}", {"p": "[1 2]"})])
def test_unambiguous_nested_value_needs_no_column_type(run_command, tmp_path, cell, expected):
    (tmp_path / "rows.csv").write_text(f'id,code\na,"{cell}"\n')
    run_command("import", "rows.csv")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == {"code": expected}


@pytest.mark.parametrize("codes", [["555 1234", "555 9876"], ["555 123", "555 987"], ["112", "555 1234"]])
def test_duckdb_list_of_spaced_codes_is_not_split_into_integers(run_command, tmp_path, codes):
    (tmp_path / "rows.csv").write_text(f'id,phones\na,"[{", ".join(codes)}]"\n')
    run_command("import", "rows.csv")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == {"phones": codes}


def test_vector_flag_keeps_the_metric_of_a_pending_field(run_command, tenant, tmp_path):
    tenant.put_schema()
    # A value with the wrong dimension count keeps the declaration pending.
    tenant.commit(Transaction().upsert("invalid", {"v": [1]}))
    tenant.put_schema({"vectors": {"v": {"dimensions": 2, "metric": "dot"}}})
    (tmp_path / "rows.jsonl").write_text('{"id": "a", "v": [1, 2]}')
    assert "still being indexed" in get_error(run_command, "import", "--vector=v:2", "rows.jsonl")
    assert tenant.describe()["indexing"]["v"]["vector"]["metric"] == "dot"


@pytest.mark.parametrize(
    "content",
    [
        '"Sales\n2026",,,\n,,,\nname,team,units,price\nx,y,1,2\nz,w,3,4\n',
        'name,point\nx,"(40.7120, -74.0060)"\nz,"(34.0522, -118.2437)"\n',
    ],
    ids=["multiline_title", "signed_coordinates"],
)
def test_unambiguous_csv_file_needs_no_format_flag(run_command, tenant, tmp_path, content):
    (tmp_path / "rows.csv").write_text(content)
    run_command("import", "--generate-ids", "rows.csv")
    assert tenant.query({"type": "count"}, linearizable=True)["results"][0]["count"] == 2


def test_column_type_applies_to_key_columns_and_declared_fields(run_command, tenant, tmp_path):
    tenant.put_schema({"text": {"notes": {}, "authors": {}}})
    (tmp_path / "rows.csv").write_text("id,notes,authors\n" + 2 * '1,private,"[""Ada""]"\n')
    flags = [f"--column-type={option}" for option in ("id=skip", "notes=skip", "authors=json")]
    run_command("import", "--generate-ids", *flags, "rows.csv")
    lines = run_command("export").splitlines()[1:-1]
    assert [json.loads(line)["fields"] for line in lines] == 2 * [{"authors": ["Ada"]}]


@pytest.mark.parametrize("line_index", [1, 2])
def test_line_of_an_export_without_its_header_is_refused(run_command, tenant, tmp_path, line_index):
    tenant.put_schema()
    tenant.commit(Transaction().upsert("a", {"year": 1}).upsert_edge("a", "cites", "b"))
    lines = run_command("export").splitlines()
    (tmp_path / "part.jsonl").write_text(lines[line_index])
    assert "lacks the export's header" in get_error(run_command, "import", "part.jsonl")
    (tmp_path / "part.jsonl").write_text("\n".join([lines[0], lines[line_index], '{"lantern_export_end":1}']))
    run_command("import", "part.jsonl")
    assert run_command("export").splitlines()[1:] == lines[1:]


@pytest.mark.parametrize("log_name", ["_delta_log", ".hoodie"])
def test_table_with_a_transaction_log_is_refused(run_command, tmp_path, log_name):
    (tmp_path / "table" / log_name).mkdir(parents=True)
    (tmp_path / "table/removed.jsonl").write_text('{"id": "deleted"}')
    assert f"{log_name} is the log of a table" in get_error(run_command, "import", "table")


def test_tsv_with_doubled_quotes_and_escapes_needs_no_quoting(run_command, tmp_path):
    (tmp_path / "rows.tsv").write_text('id\tmetadata\na\t"{""note"": ""x\\ny""}"\n')
    run_command("import", "rows.tsv")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == {"metadata": {"note": "x\ny"}}


def test_record_whose_fields_are_not_an_object_is_not_an_operation(run_command, tmp_path):
    fields = {"op": "upsert", "fields": ["title"]}
    (tmp_path / "audit.jsonl").write_text(json.dumps({"id": "1", **fields}))
    run_command("import", "audit.jsonl")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == fields


def test_tsv_with_a_quoted_cell_and_escapes_needs_a_quoting(run_command, tmp_path):
    (tmp_path / "rows.tsv").write_text('id\ttitle\tbody\na\t"Hello, world"\tx\\ny\n')
    assert "--quoting backslash" in get_error(run_command, "import", "rows.tsv")
    run_command("import", "--quoting=backslash", "rows.tsv")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == {"title": '"Hello, world"', "body": "x\ny"}


def test_skip_invalid_skips_exactly_the_records_that_a_node_rejects(run_command, tenant, tmp_path):
    largest_text = "\n" * ((2**20 - len('{"a":"","b":1}')) // 2)
    deepest_list = json.loads("[" * 60 + "]" * 60)
    values = [largest_text + "x", [deepest_list], largest_text, deepest_list]
    records = [{"id": index, "a": value, "b": 1} for index, value in enumerate(values)]
    (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, records)))
    assert "skipped 2 invalid records" in get_error(run_command, "import", "--skip-invalid", "rows.jsonl")
    assert tenant.describe()["row_count"] == 2
    for record in records[:2]:
        with pytest.raises(LoadError, match="limit_exceeded"):
            tenant.load([record])


@pytest.mark.parametrize("header", ["\ufeffid,flag", '\ufeff"id","flag"'])
def test_repeated_header_with_a_byte_order_mark_is_skipped(run_command, tmp_path, header):
    (tmp_path / "rows.csv").write_text(f"{header}\na,true\n{header}\nb,true\n")
    run_command("import", "rows.csv")
    assert [json.loads(line)["fields"] for line in run_command("export").splitlines()[1:-1]] == 2 * [{"flag": True}]


def test_repeated_header_in_another_order_is_refused(run_command, tmp_path):
    (tmp_path / "rows.csv").write_text("id,left,right\na,1,2\nid,right,left\nb,2,1\n")
    assert "line 3 is either a record or a repeated header" in get_error(run_command, "import", "rows.csv")


def test_file_that_fits_two_separators_is_refused(run_command, tmp_path):
    (tmp_path / "rows.csv").write_text("Name, Vorname;Alter\nLovelace, Ada;36\n")
    assert "the separator is either ',' or ';'" in get_error(run_command, "import", "--generate-ids", "rows.csv")
    (tmp_path / "rows.csv").write_text('"Name, Vorname";"Alter"\nLovelace, Ada;36\n')
    run_command("import", "--generate-ids", "rows.csv")
    assert json.loads(run_command("export").splitlines()[1])["fields"]["Alter"] == 36


@pytest.mark.parametrize(
    "cell", ["2026-03-04 14:00-15:30", "2026-03-04 10:00 -12:00", "{3F2504E0-4F89-11D3-9A0C-0305E82C3301}"]
)
def test_time_range_and_guid_need_a_column_type(run_command, tmp_path, cell):
    (tmp_path / "rows.csv").write_text(f"id,code\na,{cell}\n")
    assert '--column-type "code=string"' in get_error(run_command, "import", "rows.csv")
    run_command("import", "rows.csv", "--column-type", "code=string")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == {"code": cell}


def test_offsets_and_arrays_of_uuids_need_no_column_type(run_command, tmp_path):
    uuid = "3f2504e0-4f89-11d3-9a0c-0305e82c3301"
    rows = f'a,2026-03-04 14:00:00-05:00,{{{uuid}}}\nb,2026-03-04T14:00-05:00,"{{{uuid},{uuid}}}"\n'
    (tmp_path / "rows.csv").write_text("id,time,groups\n" + rows)
    run_command("import", "rows.csv")
    assert [json.loads(line)["fields"] for line in run_command("export").splitlines()[1:-1]] == [
        {"time": "2026-03-04T14:00:00-05:00", "groups": [uuid] * count} for count in (1, 2)
    ]


@pytest.mark.parametrize("values", [["1", "2", "NA"], ["2026-03-04 10:00:00"]])
@pytest.mark.parametrize("key", ["id", "label", "source"])
def test_partition_of_a_key_keeps_its_text(run_command, tmp_path, key, values):
    record = {name: "a" for name in ("source", "target") if name != key}
    for value in values:
        (tmp_path / f"records/{key}={value}").mkdir(parents=True)
        (tmp_path / f"records/{key}={value}/part.jsonl").write_text(json.dumps(record))
    run_command("import", "records", *([] if key == "id" else ["--label", "cites"]))
    assert [json.loads(line).get(key) for line in run_command("export").splitlines()[1:-1]] == values


def test_label_partition_of_rows_has_a_type(run_command, tmp_path):
    (tmp_path / "rows/label=1").mkdir(parents=True)
    (tmp_path / "rows/label=1/part.jsonl").write_text('{"id": "a", "source": "b", "target": "c"}')
    run_command("import", "rows", "--id-key=id")
    assert json.loads(run_command("export").splitlines()[1])["fields"]["label"] == 1


def test_export_runs_at_the_limit_of_pinned_positions(run_command, tenant):
    tenant.put_schema()
    for index in range(32):
        tenant.pin_snapshot()
        tenant.commit(Transaction().upsert(str(index), {}))
    assert json.loads(run_command("export").splitlines()[-1]) == {"lantern_export_end": 32}


def test_export_with_a_row_that_indexing_has_enlarged_is_imported(run_command, tenant):
    tenant.put_schema()
    tenant.load([{"id": "a", "v": [1] * 4000, "body": "x" * (2**20 - 8100)}])
    tenant.put_schema({"vectors": {"v": {"dimensions": 4000, "metric": "dot"}}})
    wait_until(lambda: not tenant.describe()["indexing"], TIMEOUT_SECONDS, "the end of the indexing")
    run_command("export", "large.jsonl")
    expected_records = run_command("export").splitlines()[1:]
    tenant.delete()
    run_command("import", "large.jsonl")
    assert run_command("export").splitlines()[1:] == expected_records


@pytest.mark.parametrize("path", ["export.jsonl", "export.parquet"])
def test_id_key_that_differs_from_the_ids_of_an_export_is_refused(run_command, tenant, path):
    tenant.put_schema()
    tenant.load([{"id": 1, "chunk_id": "1:0", "paper_id": 1}])
    run_command("export", path)
    assert "the file is an export" in get_error(run_command, "import", path, "--id-key", "chunk_id")
    for id_key in ("paper_id", "key_of_other_files"):
        run_command("import", path, "--id-key", id_key)


def test_header_below_a_row_of_group_names_is_named_by_the_error(run_command, tmp_path):
    (tmp_path / "edges.csv").write_text("Details,,,Values\nsource,label,target,weight\na,cites,b,0.5\n")
    assert "--header-line 2 " in get_error(run_command, "import", "edges.csv")
    assert "0 rows and 1 edges" in run_command("import", "edges.csv", "--header-line=2")


def test_infinity_in_a_json_array_is_named_by_the_error(run_command, tmp_path):
    (tmp_path / "rows.json").write_text('[\n{"id": "a", "score": Infinity}]')
    error = get_error(run_command, "import", "rows.json")
    assert "line 2" in error
    assert "Infinity cannot be stored" in error


def test_table_in_a_quoted_cell_is_not_the_header(run_command, tenant, tmp_path):
    table = "\n".join(["id | name", *(f"{index} | user" for index in range(8))])
    (tmp_path / "chat.csv").write_text(f'question,answer\na,b\nc,"The users are:\n\n{table}"\n')
    assert "--header-line" in get_error(run_command, "import", "chat.csv", "--generate-ids")
    run_command("import", "chat.csv", "--generate-ids", "--header-line=1")
    assert tenant.describe()["row_count"] == 2


def test_skipped_row_with_an_unclosed_quote_names_its_last_line(run_command, tmp_path):
    (tmp_path / "rows.csv").write_text('id,title\na,"Logs\nb,Seals\nc,"Epochs, leases"\nd,Fences\n')
    error = get_error(run_command, "import", "rows.csv", "--skip-invalid")
    assert "line 2: this row takes all lines up to line 4" in error


@pytest.mark.parametrize(("flags", "expected_row_count"), [([], 1), (["--skip-invalid"], 2)])
def test_line_above_the_request_limit_is_one_invalid_record(run_command, tenant, tmp_path, flags, expected_row_count):
    records = [{"id": "a"}, {"id": "b", "body": "x" * (33 << 20)}, {"id": "c"}]
    (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, records)))
    error = get_error(run_command, "import", "rows.jsonl", *flags)
    assert "line 2: the line has more than" in error
    assert "line 3" not in error
    assert tenant.describe()["row_count"] == expected_row_count


@pytest.mark.parametrize("name", ["price, net", "price, net, rounded"])
def test_quoted_column_names_select_the_separator(run_command, tmp_path, name):
    (tmp_path / "rows.csv").write_text(f'"name";"{name}"\n"table";1,5\n"chair";2,25\n')
    run_command("import", "rows.csv", "--generate-ids")
    rows = [json.loads(line)["fields"] for line in run_command("export").splitlines()[1:-1]]
    assert {row["name"]: row[name] for row in rows} == {"table": 1.5, "chair": 2.25}


def test_import_names_the_stored_row_that_blocks_its_vector_field(run_command, tenant, tmp_path):
    (tmp_path / "rows.jsonl").write_text('{"id": "a", "v": [1, 0]}\n{"id": "blocking", "v": null}')
    run_command("import", "rows.jsonl")
    tenant.put_schema({"vectors": {"v": {"dimensions": 2}}})
    wait_until(lambda: tenant.describe()["indexing"]["v"].get("invalid_rows"), TIMEOUT_SECONDS, "an invalid row")
    assert "blocking" in get_error(run_command, "import", "rows.jsonl", "--vector", "v:2")
    tenant.commit(Transaction().patch("blocking", {}, unset=["v"]))
    wait_until(lambda: not tenant.describe()["indexing"], TIMEOUT_SECONDS, "the end of the indexing")
    run_command("import", "rows.jsonl", "--vector", "v:2")


def test_load_refuses_a_renamed_column_that_has_lost_its_type(run_command, tenant, tmp_path):
    tenant.put_schema()
    tenant.load([{"id": "a", "old": {"groups": ["staff"]}}, {"id": "b"}])
    run_command("export", "export.parquet")
    frame = pd.read_parquet(tmp_path / "export.parquet")
    with pytest.raises(LoadError, match="of a renamed column"):
        tenant.load(frame.rename(columns={"old": "new"}))
    assert tenant.load(frame.drop(columns="old").assign(title="[draft] Fencing", score=0.5)).row_count == 2


def test_offset_without_a_colon_needs_no_column_type(run_command, tmp_path):
    (tmp_path / "rows.csv").write_text("id,time\na,2026-03-04 14:00 -0500\n")
    run_command("import", "rows.csv")
    assert json.loads(run_command("export").splitlines()[1])["fields"] == {"time": "2026-03-04T14:00:00-05:00"}


def test_edge_in_an_empty_label_partition_gets_the_default_label(run_command, tmp_path):
    (tmp_path / "edges/label=").mkdir(parents=True)
    (tmp_path / "edges/label=/part.jsonl").write_text('{"source": "a", "target": "b"}')
    run_command("import", "edges", "--label", "cites")
    assert json.loads(run_command("export").splitlines()[1])["label"] == "cites"
