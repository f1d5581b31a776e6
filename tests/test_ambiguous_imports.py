"""Inputs of `lantern import` that have two readings, and similar ones that have only one."""

import json
import socket
import subprocess
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from local_cluster import EXECUTABLE

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
# The ids that release 0.4.0 generated.
RELEASED_FASTPARQUET_IDS = ["445b69649b358f6b53bdb33d23e32c2d", "62f2e73dfccc6f8ce6093bb9e28200de"]


@pytest.fixture
def import_text(run_command, tenant, tmp_path):
    """A function that imports a file with the given text, and returns the tenant's records."""
    tenant.put_schema()

    def import_file(text, *flags, name="table.csv"):
        (tmp_path / name).write_text(text, newline="")
        run_command("import", name, *flags)
        return read_records(run_command)

    return import_file


def read_records(run_command):
    """Returns the fields of each row by its id, and those of each edge by its source and target."""
    records = map(json.loads, run_command("export").splitlines()[1:-1])
    return {record.get("id") or (record["source"], record["target"]): record.get("fields", {}) for record in records}


def get_error(function, *arguments, **options):
    with pytest.raises(subprocess.CalledProcessError) as error:
        function(*arguments, **options)
    return error.value.stderr


@pytest.mark.parametrize(
    ("name", "text", "flags"),
    [
        ("edges.csv", "id,source,target\n1,1,2\n", ["--label=cites"]),
        ("edges.csv", "Source,Target,Id,Label\n1,2,1,cites\n", []),
        ("edges.jsonl", '{"id": 1, "source": 1, "target": 2}', ["--label=cites"]),
    ],
)
def test_edge_with_an_id_does_not_replace_a_row(import_text, run_command, name, text, flags):
    rows = import_text("id,body\n1,paper\n")
    assert "--id-key none if it is an edge" in get_error(import_text, text, *flags, name=name)
    assert read_records(run_command) == rows
    records = import_text(text, *flags, "--id-key=none", name=name)
    assert (records.keys(), records["1"]) == ({"1", ("1", "2")}, rows["1"])


@pytest.mark.parametrize("name", ["edges.csv", "edges.parquet", "edges.jsonl"])
@pytest.mark.parametrize("empty_column", ["Label", "Target"])
def test_edge_with_an_empty_key_does_not_replace_a_row(import_text, run_command, tmp_path, name, empty_column):
    rows = import_text("id,body\n1,paper\n")
    frame = pd.DataFrame({"Source": ["1", "2"], "Target": ["2", "3"], "Id": ["1", "2"], "Label": ["cites", "cites"]})
    frame.loc[0, empty_column] = None
    frame.to_csv(tmp_path / "edges.csv", index=False)
    frame.to_parquet(tmp_path / "edges.parquet")
    frame.to_json(tmp_path / "edges.jsonl", orient="records", lines=True)
    assert "--id-key none if it is an edge" in get_error(run_command, "import", name)
    assert read_records(run_command) == rows


def test_row_with_the_keys_of_an_edge_needs_the_id_key(import_text):
    text = "id,source,target,label\n1,Haus,house,correct\n"
    assert "--id-key id if it is a row" in get_error(import_text, text)
    assert import_text(text, "--id-key=id") == {"1": {"source": "Haus", "target": "house", "label": "correct"}}


@pytest.mark.parametrize(
    ("text", "flags"), [("id,from,to\n1,1,2\n", []), ("edge_id,source,target\n1,1,2\n", ["--id-key=edge_id"])]
)
def test_label_without_any_edge_is_refused(import_text, run_command, text, flags):
    assert "--label is given, but all valid records are rows" in get_error(import_text, text, "--label=cites", *flags)
    assert not read_records(run_command)


def test_label_applies_to_the_edges_after_rows(import_text):
    text = "id,source,target\n1,web,\n,1,2\n"
    assert "--id-key id" in get_error(import_text, text, "--label=cites")
    assert import_text(text, "--label=cites", "--id-key=id") == {"1": {"source": "web"}, ("1", "2"): {}}


@pytest.mark.parametrize("key", ["2026-03-04 05:06:07", "2026/03/04", "2301.1", "true"])
def test_edge_keys_keep_their_text_beside_rows(import_text, key):
    text = f"id,Source,Target,Label\n{key},,,3\n,{key},{key},next\n"
    assert import_text(text, "--id-key=id") == {key: {"Label": 3}, (key, key): {}}


@pytest.mark.parametrize("key", ["NA", "2.0"])
def test_missing_or_formatted_key_of_an_edge_beside_rows_needs_a_column_type(import_text, run_command, key):
    text = f"id,source,target,label\n1,,NA,\n,1,{key},next\n"
    assert f'line 3: "{key}" in key column "target"' in get_error(import_text, text, "--id-key=id")
    assert not read_records(run_command)


def test_edge_whose_label_key_is_absent_does_not_replace_a_row(import_text, run_command):
    rows = import_text("id,body\n1,paper\n")
    text = '{"id": 1, "source": 1, "target": 2}\n{"id": 2, "source": 1, "target": 3, "label": "cites"}'
    assert "--id-key none if it is an edge" in get_error(import_text, text, name="edges.jsonl")
    assert read_records(run_command) == rows


def test_misspelled_id_key_does_not_make_edges_of_rows(import_text, run_command):
    text = "pair_id,source,target,label\n1,Haus,house,correct\n2,Haus,house,correct\n"
    assert "all valid records are edges" in get_error(import_text, text, "--id-key=pairid")
    assert not read_records(run_command)
    assert import_text("source,target,label\n1,2,cites\n", "--id-key=pair_id") == {("1", "2"): {}}


@pytest.mark.parametrize("row_index", [0, 2])
def test_generated_id_does_not_hide_a_misspelled_id_key(import_text, run_command, row_index):
    lines = ["1,Haus,house,correct\n", "2,Haus,house,correct\n"]
    lines.insert(row_index, "3,Baum,,correct\n")
    text = "pair_id,source,target,label\n" + "".join(lines)
    assert "or rows without that key" in get_error(import_text, text, "--id-key=pairid", "--generate-ids")
    assert not read_records(run_command)
    assert import_text(text, "--id-key=pair_id", "--generate-ids").keys() == set("123")


@pytest.mark.parametrize("key", ["Null", "NAN"])
def test_repeated_missing_value_in_another_letter_case_merges_no_records(import_text, key):
    assert f'line 4: "{key}" in key column "id"' in get_error(import_text, f"id,a\n{key},1\nb,2\n{key},3\n")


def test_escaped_quote_does_not_make_unrelated_quotes_merge_records(import_text):
    text = 'id\ttitle\n1\t""""\n2\t"We\n3\tplan\n4\t5"\n'
    assert "a quote is ambiguous" in get_error(import_text, text, name="table.tsv")
    assert import_text(text, "--quoting=none", name="table.tsv").keys() == set("1234")


def test_edge_keys_keep_their_text_beside_a_skipped_id(import_text):
    text = "id,source,target\n1,2024/01/02,t\n"
    assert import_text(text, "--label=cites", "--column-type=id=skip") == {("2024/01/02", "t"): {}}


@pytest.mark.parametrize("key", ["NA", "NULL", "nan", "#N/A", "2.0", "1e+05", "1.23457E+11", "1,234", "1 234"])
@pytest.mark.parametrize("column", ["id", "target"])
def test_missing_or_formatted_key_needs_a_column_type(import_text, run_command, column, key):
    text, flags = f"{column};source\n7;a\n{key};a\n", ["--label=cites"] if column == "target" else []
    error = get_error(import_text, text, *flags)
    assert f'line 3: "{key}" in key column "{column}"' in error
    assert not read_records(run_command)
    records = import_text(text, *flags, f"--column-type={column}=string")
    assert (key if column == "id" else ("a", key)) in records


@pytest.mark.parametrize("key", ["NULL", "2.0"])
def test_quotes_mark_no_key_as_text_if_every_cell_has_them(import_text, key):
    text = f'"id","a"\n"{key}","x"\n"{key}","y"\n'
    assert '--column-type "id=string"' in get_error(import_text, text)
    assert import_text(text, "--column-type=id=string") == {key: {"a": "y"}}


@pytest.mark.parametrize(
    "ids",
    [
        ["1.0", "1.1"],
        ["12e45", "12f45"],
        ["007", "-1"],
        ['"NA"', '"DE"'],
        ['"1.0"', '"2.0"'],
        ["Na", "nat", "none"],
        ["1.100", "1.101"],
    ],
)
def test_key_that_can_only_be_text_needs_no_column_type(import_text, ids):
    assert import_text("\n".join(["id", *ids])).keys() == {row_id.strip('"') for row_id in ids}


@pytest.mark.parametrize("separator", ["\t", "|", ",", ";"])
@pytest.mark.parametrize("first_title", ['the "plan"', "plan"])
def test_short_row_between_unrelated_quotes_merges_no_records(import_text, separator, first_title):
    rows = [("id", "title", "name"), ("1", first_title, "a"), ("2", '"We', "b"), ("3", "short"), ("4", '5"', "c")]
    text = "\n".join(map(separator.join, rows))
    if separator in ",;" and first_title == "plan":
        # This file is valid RFC 4180, and every CSV reader finds two records in it.
        assert import_text(text).keys() == {"1", "2"}
        return
    assert "--quoting none" in get_error(import_text, text)
    assert "line 4: the row has 2 cells" in get_error(import_text, text, "--quoting=none")


@pytest.mark.parametrize("last_cell", ["", "\\N"])
def test_surplus_empty_cell_makes_a_row_invalid(import_text, last_cell):
    text = f"id,price,stock,notes\n1,5,7,\n2,1,200,3,{last_cell}\n"
    assert "line 3: the row has 5 cells, but the header has 4" in get_error(import_text, text)


def test_separator_at_the_end_of_every_line_is_ignored(import_text):
    assert import_text("id,price,\n1,5,\n") == {"1": {"price": 5}}


def test_separator_at_the_end_of_every_record_needs_the_named_flag(import_text):
    text = "id,price\n1,5,\n2,7,\n"
    assert "--column-type column_3=skip" in get_error(import_text, text)
    assert import_text(text, "--column-type=column_3=skip") == {"1": {"price": 5}, "2": {"price": 7}}


@pytest.mark.parametrize("separator", ["\t", "|"])
@pytest.mark.parametrize("title", ['5" disk', '"5" disk"'])
def test_misplaced_quote_does_not_make_enclosing_quotes_text(import_text, separator, title):
    text = f'id|title\n"k1"|"Smith, John"\n"k2"|{title}\n'.replace("|", separator)
    assert "a quote is ambiguous; pass --quoting double" in get_error(import_text, text)


def test_empty_string_of_duckdb_needs_no_quoting(import_text):
    assert import_text('id|title\n1|""\n2|x\n') == {"1": {}, "2": {"title": "x"}}


@pytest.mark.parametrize(("quoting", "expected"), [("backslash", "x\ny"), ("double", "x\\ny")])
def test_escapes_beside_a_null_marker_need_a_quoting_with_commas(import_text, quoting, expected):
    text = "id,a,b\n1,x\\ny,\\N\n"
    assert f"--quoting {quoting}" in get_error(import_text, text)
    assert import_text(text, f"--quoting={quoting}") == {"1": {"a": expected}}


def test_escapes_of_clickhouse_are_decoded(import_text):
    text = "id\ttext\tyear\nO\\'Brien\ta\\nb\\0\t\\N\n"
    assert import_text(text) == {"O'Brien": {"text": "a\nb\0"}}


@pytest.mark.parametrize(
    "text",
    [
        "id\ta\tb\n1\tx\\ny\t\\N\n2\t\\Z\tz\n",
        "id|a|b\n1|x\\ny|\\N\n",
        'id\ta\n1\t"say \\"no\\""\n',
        'id\ta\n1\t"5"" disk"\n2\t3" disk\n',
        'id\ta\n1\t"Hello, Dolly!"\n2\tb\n',
    ],
    ids=["unknown_escape", "vertical_bar", "spark", "edited_row", "optional_quotes"],
)
def test_conflicting_evidence_of_a_quoting_is_refused(import_text, text):
    assert "is ambiguous; pass --quoting" in get_error(import_text, text)


def test_header_is_not_taken_from_a_cell_that_ends_after_the_searched_prefix(import_text):
    table = "\n".join(["id | name", *(f"{index} | user" for index in range(30_000))])
    text = f'question,answer\na,b\nc,"The users are:\n\n{table}"\n'
    assert "--header-line" in get_error(import_text, text, "--generate-ids")
    assert len(import_text(text, "--generate-ids", "--header-line=1")) == 2


def format_column(cells):
    return pd.DataFrame({"id": range(len(cells)), "a": cells}).to_csv(index=False)


@pytest.mark.parametrize(
    ("cells", "column_type", "expected"),
    [
        (["{NaN,0.5}", "{2.5,1}"], "number-array", [None, 0.5]),
        (["[Infinity, 0.5]", "[2.5, 1]"], "string-array", ["Infinity", "0.5"]),
        (["[inf 0.5]", "[2.5 1. ]"], "string", "[inf 0.5]"),
        (['{"x": Infinity}', '{"x": 1}'], "string", '{"x": Infinity}'),
        (["[INFO]", "[WARN]"], "string", "[INFO]"),
        (["[INFO]", "[]"], "string", "[INFO]"),
    ],
)
def test_ambiguous_array_or_object_needs_a_column_type(import_text, cells, column_type, expected):
    assert "--column-type" in get_error(import_text, format_column(cells))
    assert import_text(format_column(cells), f"--column-type=a={column_type}")["0"] == {"a": expected}


@pytest.mark.parametrize(
    ("cell", "expected"), [("[<NA>, 0.5]", [None, 0.5]), ("[True, <NA>]", [True, None]), ("{nan,tea}", ["nan", "tea"])]
)
def test_missing_element_changes_no_other_element(import_text, cell, expected):
    assert import_text(format_column([cell])) == {"0": {"a": expected}}


@pytest.mark.parametrize(
    "records",
    [
        "17,2026-05-04 08:15:00,21.5\n18,2026-05-04 08:30:00,21.75\n",
        "Ada,London\nGrace,Arlington\n",
        "Ada,NA\nGrace,85\n",
        "Ada,01234\nGrace,12345\n",
        "unknown,true\n85,false\n",
        "Ada,K1A 0B1\nGrace,10001\n",
        'Ada,{staff}\nGrace,{}\nAlan,"{a,b}"\n',
    ],
)
def test_first_record_of_a_file_without_a_header_is_not_lost(import_text, run_command, records):
    assert "line 1 is either the header or a record" in get_error(import_text, records, "--generate-ids")
    assert not read_records(run_command)
    header = ",".join("abc"[: records.split("\n")[0].count(",") + 1])
    assert len(import_text(f"{header}\n{records}", "--generate-ids", "--header-line=1")) == records.count("\n")


@pytest.mark.parametrize(
    "cell",
    [
        "inf",
        "-Infinity",
        pytest.param(
            "unknown",
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the record equals a header"),
        ),
    ],
)
def test_word_in_the_only_number_column_does_not_make_a_record_the_header(import_text, cell):
    assert "either the header or a record" in get_error(import_text, f"Ada,{cell}\nGrace,85\n", "--generate-ids")


@pytest.mark.parametrize(
    ("text", "flags"),
    [
        ("name,age\nAda,36\n", []),
        ("name,q1,age\nAda,5,36\n", []),
        ("name,body2\nAda,x\n", ["--text=body2"]),
        (",name,age\n0,Ada,36\n", []),
        ("name,2026,age\nAda,x,36\n", []),
        ("name,city\nAda,London\n", ["--text=name"]),
        ("name,city\nAda,London\n", ["--column-type=city=string"]),
    ],
)
def test_header_with_text_in_a_typed_column_needs_no_header_line(import_text, text, flags):
    assert [fields["name"] for fields in import_text(text, "--generate-ids", *flags).values()] == ["Ada"]


OFFICES = pd.DataFrame({"city": ["Oslo", "Lima"], "floor": [1, 2]})


@pytest.mark.parametrize(
    ("text", "flags"),
    [
        *((OFFICES.to_json(orient=orient), ["--generate-ids"]) for orient in ("columns", "index", "split", "table")),
        (OFFICES.to_json(), []),
        (OFFICES.to_json(), ["--id-key=city"]),
        (json.dumps(OFFICES.to_dict("list")) + "\n\n", ["--generate-ids"]),
        (json.dumps({"count": 2, "results": OFFICES.to_dict("records")}), ["--generate-ids"]),
    ],
)
def test_table_in_one_json_object_is_not_stored_as_one_row(import_text, run_command, text, flags):
    assert 'orient="records"' in get_error(import_text, text, *flags, name="table.json")
    assert not read_records(run_command)
    records = import_text(text, "--generate-ids", "--format=jsonl", name="table.json")
    assert list(records.values()) == [json.loads(text)]


@pytest.mark.parametrize("record", [{"body": "a", "tags": ["b"], "meta": {}}, {"id": "a", "authors": [{"name": "b"}]}])
def test_single_json_record_needs_no_format(import_text, record):
    [fields] = import_text(json.dumps(record), "--generate-ids", name="record.json").values()
    assert fields == {name: value for name, value in record.items() if name != "id"}


@pytest.mark.parametrize("footer", ["(2 rows)", "\n(3 rows)", "(2 Zeilen)", "\n(2 rows affected)"])
@pytest.mark.parametrize("text", ["id\nash\nelm", "id|height\nash|1\nelm|2"])
def test_row_count_of_a_sql_shell_is_not_a_record(import_text, text, footer):
    assert import_text(f"{text}\n{footer}\n").keys() == {"ash", "elm"}


@pytest.mark.parametrize("lines", [["(1 row)", "ash"], ["ash", '"(1 row)"'], ["ash", "(5 pieces)"]])
def test_value_that_resembles_a_row_count_is_a_record(import_text, lines):
    assert import_text("\n".join(["id", *lines])).keys() == {line.strip('"') for line in lines}


@pytest.mark.parametrize(
    "text", [" id \n-----\n ash\n(1 row)\n", " id \n─────\n ash\n(1 row)\n", "| id | a |\n|---|:-:|\n| ash | 1 |\n"]
)
def test_line_below_the_header_of_a_formatted_table_is_not_a_record(import_text, run_command, text):
    assert "line 2: the header is underlined" in get_error(import_text, text)
    assert not read_records(run_command)


@pytest.mark.parametrize("names", [["id", "a", "file"], ["id", "file", "a"]])
def test_code_with_tabs_and_line_breaks_needs_no_quoting(import_text, names):
    cells = ["all: app\n\tcc -o app main.c", "clean:\n\trm app\nall:\n\tif x\n\t\trm main.o"]
    text = pd.DataFrame({"id": [0, 1], "a": cells, "file": "Makefile"})[names].to_csv(sep="\t", index=False)
    assert [fields["a"] for fields in import_text(text, name="table.tsv").values()] == cells


def test_commas_show_the_quoting_of_excel(import_text):
    text = 'id\ta\r\n1\t"Dock 9, Hull"\r\n2\tUnknown\r\n'
    assert import_text(text) == {"1": {"a": "Dock 9, Hull"}, "2": {"a": "Unknown"}}
    for other_cell in ("Mill Road, Leeds", '"Unknown"'):
        assert "a quote is ambiguous" in get_error(import_text, text.replace("Unknown", other_cell))


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["[build] failed [urgent]", "{{a}} or {b}"], ["[build] failed [urgent]", "{{a}} or {b}"]),
        (["[  7 250  31]", "[11 18]"], [[7, 250, 31], [11, 18]]),
        (["[250   7]", "[1 2]"], [[250, 7], [1, 2]]),
        (
            ["{'colors': [red, 'a,b', NULL], 'size': 9}", "{'colors': [], 'size': 8}"],
            [{"colors": ["red", "a,b", None], "size": 9}, {"colors": [], "size": 8}],
        ),
        (["[{'tags': [[lab a], [007]]}]"], [[{"tags": [["lab a"], ["007"]]}]]),
        (["0.250", "14.375", "1208.000"], [0.25, 14.375, 1208]),
        (["{1.50,12.25}", "{}"], [[1.5, 12.25], []]),
    ],
)
def test_column_of_a_common_writer_needs_no_column_type(import_text, cells, expected):
    assert [fields["a"] for fields in import_text(format_column(cells)).values()] == expected


@pytest.mark.parametrize("cells", [["{'x': [inf, 0.5]}"], ["9.1", "10.10"], ["1E5", "12E45"], ['["]", 1 2]']])
def test_similar_column_of_codes_or_malformed_values_needs_a_column_type(import_text, cells):
    assert '--column-type "a=string"' in get_error(import_text, format_column(cells))


def test_json_columns_of_fastparquet_are_parsed(run_command):
    run_command("import", FIXTURE_DIRECTORY / "fastparquet.parquet")
    assert read_records(run_command)["a"] == {"groups": ["staff", "lab"], "meta": {"year": 2020}}


def test_json_columns_of_fastparquet_keep_their_generated_ids(run_command):
    run_command("import", FIXTURE_DIRECTORY / "fastparquet.parquet", "--generate-ids", "--id-key=none")
    assert list(read_records(run_command)) == RELEASED_FASTPARQUET_IDS


def test_empty_string_in_a_partition_of_parquet_is_kept(run_command, tmp_path):
    pq.write_to_dataset(pa.table({"id": ["a", "b", "c"], "team": ["", "x", None]}), tmp_path / "rows", ["team"])
    run_command("import", "rows")
    assert read_records(run_command) == {"a": {"team": ""}, "b": {"team": "x"}, "c": {}}


@pytest.mark.parametrize("path", ["-", "/dev/stdin"])
@pytest.mark.parametrize("input_type", ["socket", "file"])
def test_standard_input_is_read_from_its_present_offset(cluster, run_command, tenant, tmp_path, path, input_type):
    content = b'{"id": "consumed"}\n{"id": "remaining"}\n'
    (tmp_path / "rows.jsonl").write_bytes(content)
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(content)
    with receiver, receiver.makefile("rb", 0) as stream, (tmp_path / "rows.jsonl").open("rb", 0) as regular_file:
        file = stream if input_type == "socket" else regular_file
        file.readline()
        command = [EXECUTABLE, "import", "--url", cluster.urls[0], "--tenant", tenant.name, path]
        subprocess.run(command, stdin=file, check=True, env={"XDG_STATE_HOME": tmp_path})
    assert list(read_records(run_command)) == ["remaining"]
