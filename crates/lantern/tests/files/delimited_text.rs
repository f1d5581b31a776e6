//! Quoting and column types of CSV and TSV files.

use serde_json::{Value, json};

use crate::{assert_error_contains, harness::TestCluster, import_rows, start_cluster};

/// Imports `content` and returns the field `a` of each row, in the order of the ids.
async fn import_column(cluster: &TestCluster, flags: &str, content: &str) -> Result<Value, String> {
    cluster.write_file("table.txt", content);
    let rows = import_rows(cluster, &format!("{flags} table.txt")).await?;
    Ok(rows.as_object().unwrap().values().map(|fields| fields["a"].clone()).collect())
}

#[tokio::test]
async fn quotes_and_backslashes_are_text_in_a_plain_tsv_file() {
    let cluster = start_cluster().await;
    for cells in [
        ["\"Open", "a 5\" disk", "c"],
        ["\"Open", "b", "c"],
        ["\"Title\" and more", "5\"", "c"],
        ["C:\\new", "\\alpha", "c"],
    ] {
        let content = format!("id\ta\n1\t{}\n2\t{}\n3\t{}\n", cells[0], cells[1], cells[2]);
        assert_eq!(import_column(&cluster, "", &content).await, Ok(json!(cells)));
    }
}

#[tokio::test]
async fn ambiguous_or_invalid_text_is_refused_until_the_named_flag_is_passed() {
    let cluster = start_cluster().await;
    for (content, flag, expected) in [
        ("id\ta\n1\tC:\\new\n", "--quoting none", json!(["C:\\new"])),
        ("id\ta\n1\tx\\ny\n", "--quoting backslash", json!(["x\ny"])),
        ("id,a\n1,\"Open\n2,5\" disk\n", "--quoting none", json!(["\"Open", "5\" disk"])),
        ("id\ta\n1\t\"Open\n2\ta 5\"\n", "--quoting none", json!(["\"Open", "a 5\""])),
        ("id\ta\n1\t\"Open\n2\ta 5\"\n", "--quoting double", json!(["Open\n2\ta 5"])),
        ("id\ta\n1\t\"Whole\"\n2\tb\n", "--quoting none", json!(["\"Whole\"", "b"])),
        ("id\ta\n1\t\"Whole\"\n2\t5\"\n", "--quoting none", json!(["\"Whole\"", "5\""])),
        ("id\ta\n1\t\"A\" b\n2\t\"C\"\n", "--quoting none", json!(["\"A\" b", "\"C\""])),
        ("id\ta\n1\t\"F#\"\n2\tGo\n", "--quoting double", json!(["F#", "Go"])),
        ("id\ta\n1\t\"5\"\" disk\"\n2\t\\N\n", "--quoting double", json!(["5\" disk", null])),
        ("id,a\n1,3.10\n2,3.11\n", "--column-type a=string", json!(["3.10", "3.11"])),
        ("id,a\n1,19.90\n2,15.25\n", "--column-type a=number", json!([19.9, 15.25])),
        ("id,a\n1,2025.3.1\n", "--column-type a=string", json!(["2025.3.1"])),
        ("id,a\n1,6.1.7601\n", "--column-type a=string", json!(["6.1.7601"])),
        ("id,a\n1,2025.03.01\n", "--column-type a=date-dmy", json!(["2025-03-01"])),
        ("id;a\n1;172.116.254.100\n", "--column-type a=string", json!(["172.116.254.100"])),
        ("id,a\n1,\"4,20\"\n2,8\n", "--column-type a=string", json!(["4,20", "8"])),
        ("id\ta\n1\t4,25\n", "--column-type a=decimal-comma", json!([4.25])),
        ("id,a\n1,\"101,205,309\"\n", "--column-type a=string", json!(["101,205,309"])),
        ("id,a\n1,612 345 678\n", "--column-type a=number", json!([612345678])),
        ("id,a\n1,[612 3456]\n", "--column-type a=string-array", json!([["612 3456"]])),
        ("id,a\n1,[612 3456]\n", "--column-type a=python", json!([[612, 3456]])),
        (
            "id;a\n1;{'n': -1, 'v': 1.10}\n",
            "--column-type a=string",
            json!(["{'n': -1, 'v': 1.10}"]),
        ),
        ("id;a\n1;[{'v': [2, 1.10]}]\n", "--column-type a=python", json!([[{"v": [2, 1.1]}]])),
        (
            "id,a\n1,[18446744073709551617]\n",
            "--column-type a=string",
            json!(["[18446744073709551617]"]),
        ),
        ("id,a\n1,{k=1}\n", "--column-type a=string-array", json!([["k=1"]])),
        ("id,a\n1,inf\n2,1\n", "--column-type a=string", json!(["inf", "1"])),
        (
            "id,a\n1,2301.10000\n2,2301.00001\n",
            "--column-type a=string",
            json!(["2301.10000", "2301.00001"]),
        ),
        ("id,a\n1,2301.10000\n", "--column-type a=number", json!([2301.1])),
        ("id,a\n1,1.10\n2,1.9\n", "--column-type a=string", json!(["1.10", "1.9"])),
        ("id,a\n1,12E45\n2,12345\n", "--column-type a=string", json!(["12E45", "12345"])),
        ("id,a\n1,{2301.10000}\n", "--column-type a=string-array", json!([["2301.10000"]])),
        ("id,a\n1,\"[1.9, 1.10]\"\n", "--column-type a=string-array", json!([["1.9", "1.10"]])),
        ("id,a\n1,(3.25)\n2,5-\n3,7\n", "--column-type a=number", json!([-3.25, -5, 7])),
        ("id,a\n1,$19.5\n2,\"-$1,200\"\n", "--column-type a=number", json!([19.5, -1200])),
        ("id,a\n1,12.5%\n", "--column-type a=number", json!([0.125])),
        ("id,a\n1,１９．５\n", "--column-type a=number", json!([19.5])),
        ("id;a\n1;1.234,5 €\n", "--column-type a=decimal-comma", json!([1234.5])),
        ("id,a\n1,(2020)\n", "--column-type a=string", json!(["(2020)"])),
        ("id,a\n1,[1 ... 2]\n", "--column-type a=string", json!(["[1 ... 2]"])),
    ] {
        let expected_parts: Vec<&str> = flag.split(' ').chain(["line 2"]).collect();
        assert_error_contains(import_column(&cluster, "", content).await, &expected_parts);
        assert_eq!(import_column(&cluster, flag, content).await, Ok(expected));
    }
}

#[tokio::test]
async fn quoted_cells_and_long_decimals_keep_their_digits() {
    let cluster = start_cluster().await;
    for (rows, expected) in [
        ("1,\"2301.10000\"\n2,\"1.10\"", json!(["2301.10000", "1.10"])),
        ("\"1\",\"2301.10000\"\n\"2\",\"1.5\"", json!(["2301.10000", "1.5"])),
        ("1,\"12345\"", json!(["12345"])),
        ("1,\"true\"", json!(["true"])),
        ("1, \" x, y \" \r2, z ", json!([" x, y ", "z"])),
        ("1,1234567890123456.78", json!(["1234567890123456.78"])),
        ("\"1\",\"2024\"", json!([2024])),
        ("1,\"1,234.50\"\n2,1.10\n3,0.10000000000000001", json!([1234.5, 1.1, 0.1])),
    ] {
        assert_eq!(import_column(&cluster, "", &format!("id,a\n{rows}")).await, Ok(expected));
    }
}

#[tokio::test]
async fn arrays_booleans_and_timestamps_get_their_types() {
    let cluster = start_cluster().await;
    for (cells, expected) in [
        (
            [r#"{staff,"lab a"}"#, r#"{12,NULL,"NULL"}"#],
            json!([["staff", "lab a"], ["12", null, "NULL"]]),
        ),
        ([r#"{"lab a"}"#, "{}"], json!([["lab a"], []])),
        (["{{1,2},{3,4}}", "{}"], json!([[[1, 2], [3, 4]], []])),
        (["{t,f}", "{t}"], json!([[true, false], [true]])),
        (["['a', None]", r"['\xa0\n' 'b']"], json!([["a", null], ["\u{a0}\n", "b"]])),
        (["('a',)", "{'b'}"], json!([["a"], ["b"]])),
        (["[np.float32(0.5), nan]", "set()"], json!([[0.5, null], []])),
        (["{'k': array(['a'], dtype='<U1')}", "{'k': True}"], json!([{"k": ["a"]}, {"k": true}])),
        (["[staff, lab a]", "[007]"], json!([["staff", "lab a"], ["007"]])),
        (["{'k': x y}", "{'k': NULL}"], json!([{"k": "x y"}, {"k": null}])),
        (["{12:30:00}", "{}"], json!([["12:30:00"], []])),
        (["[deleted]", "text"], json!(["[deleted]", "text"])),
        (["t", "f"], json!([true, false])),
        (["m", "f"], json!(["m", "f"])),
        (
            ["2024-03-04 05:06:07+00", "2024-03-04T05:06:07.500000+0900"],
            json!(["2024-03-04T05:06:07Z", "2024-03-04T05:06:07.500+09:00"]),
        ),
        (
            ["2024-03-04 05:06:07 UTC", "Mon, 04 Mar 2024 05:06:07 -0500"],
            json!(["2024-03-04T05:06:07Z", "2024-03-04T05:06:07-05:00"]),
        ),
    ] {
        let [first, second] = cells.map(|cell| match cell.contains([',', '"']) {
            true => format!("\"{}\"", cell.replace('"', "\"\"")),
            false => cell.to_owned(),
        });
        let content = format!("id,a\n1,{first}\n2,{second}\n");
        assert_eq!(import_column(&cluster, "", &content).await, Ok(expected));
    }
}

#[tokio::test]
async fn totals_and_formula_errors_of_a_spreadsheet_are_left_out() {
    let cluster = start_cluster().await;
    for (content, expected) in [
        ("id,b,a\n1,x,0.1\n2,y,0.2\nTotal,,0.30\n", json!([0.1, 0.2])),
        ("id;a\n1;1,5\n2;2\nTOTAL;3,5\n", json!([1.5, 2])),
        ("id,a\n1,1\n2,2\ntotal,4\n", json!([1, 2, 4])),
        ("id,a\n1,1\n2,2\ntotal,3\nzero,0\n", json!([1, 2, 3, 0])),
        ("id,a\n1,1\n2,2\ntotal,x\n", json!(["1", "2", "x"])),
        ("id,a\n1,#DIV/0!\n2,2\n", json!([null, 2])),
    ] {
        assert_eq!(import_column(&cluster, "", content).await, Ok(expected), "{content}");
    }
}

#[tokio::test]
async fn a_record_is_never_taken_for_the_header() {
    let cluster = start_cluster().await;
    for (content, expected_count) in [
        ("city,a,zip\nAustin,TX,\nBoise,ID,83702\nReno,NV,89501\n", 3),
        ("city,a\nAustin,TX\n\nBoise,ID\nReno,NV\n", 3),
        ("a\nego\nid\nsuperego\n", 3),
        ("a\nan\na\nthe\n", 3),
        ("title,a\nx,en|id\ny,en|fr\n", 2),
        ("a\nen|de\nen|fr\n", 2),
        ("a\nen\nde\n\nen;id\n", 3),
        ("city,a,\nAustin,TX,x\nReno,NV,y\n", 2),
    ] {
        assert_error_contains(import_column(&cluster, "", content).await, &["--header-line"]);
        let result = import_column(&cluster, "--generate-ids", content).await;
        assert_error_contains(result, &["--header-line 1"]);
        let values =
            import_column(&cluster, "--generate-ids --header-line 1", content).await.unwrap();
        let count = values.as_array().unwrap().iter().filter(|value| value.is_string()).count();
        assert_eq!(count, expected_count, "{content}");
    }
    for (flags, content, expected) in [
        ("--header-line 3", "Author,Ann\n\nid,a\n1,x\n", json!(["x"])),
        ("", "Author,Ann\n\nid,a,b,c\n1,x,,\n", json!(["x"])),
        ("--generate-ids", "a,b,c\nx,TX,1\nx,NV,\n\nx,ID,3\n", json!(["x", "x", "x"])),
        ("--generate-ids --text a", "a,b,\nx,ID,\nx,TX,\n", json!(["x", "x"])),
        ("", "id,a\ni,da\nid,a\n", json!(["da"])),
        ("--generate-ids --text a", "b,a\n\"t\n|id|n|\n\",x\nu,x\nv,x\n", json!(["x", "x", "x"])),
    ] {
        assert_eq!(import_column(&cluster, flags, content).await, Ok(expected), "{content}");
    }
}

#[tokio::test]
async fn bytes_that_are_malformed_in_their_encoding_make_a_record_invalid() {
    let cluster = start_cluster().await;
    let utf16 = "\u{feff}id\na\n".encode_utf16().chain([0xD800, 10]).flat_map(u16::to_le_bytes);
    for (flag, content) in [
        ("--encoding utf-8", b"id\na\ncaf\xe9\n".to_vec()),
        ("--encoding shift_jis", b"id\na\ncaf\xe9\n".to_vec()),
        ("--encoding shift_jis", b"id\na\ncaf\xe9".to_vec()),
        ("", utf16.collect()),
    ] {
        cluster.write_file("a.csv", content);
        let result = import_rows(&cluster, &format!("{flag} a.csv")).await;
        assert_error_contains(result, &["line 3", "--encoding"]);
    }
    for (flag, character_bytes, character) in [
        ("--encoding shift_jis", &b"\x93\xfa"[..], "日"),
        ("--encoding windows-1252", b"\xe9", "é"),
        ("--encoding utf-8", "\u{fffd}".as_bytes(), "\u{fffd}"),
    ] {
        // The cell spans several buffers of the decoder.
        cluster.write_file("a.csv", [&b"id,a\n1,"[..], &character_bytes.repeat(200_000)].concat());
        let rows = import_rows(&cluster, &format!("{flag} a.csv")).await.unwrap();
        assert!(rows["1"]["a"] == character.repeat(200_000), "{flag}");
    }
}
