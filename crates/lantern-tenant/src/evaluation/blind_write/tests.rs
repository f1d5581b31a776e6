//! Compares the records of blind writes with those of the general parser and evaluation.

use std::sync::Arc;

use futures::FutureExt;
use lantern_api::{CommitRequest, Position, SettingKey, parse_request};
use proptest::{collection::vec, prelude::*, sample::select};
use serde_json::json;

use super::*;
use crate::{
    TenantOptions,
    evaluation::{PatchPlanner, ReadSet, evaluate_request},
    fingerprint::compute_fingerprint,
};

const EPOCH: Epoch = Epoch(3);

fn create_schema(retention_seconds: u64) -> Arc<TenantSchema> {
    let declarations = json!({
        "vectors": {"v": {"dimensions": 2}, "half": {"dimensions": 2, "metric": "dot", "type": "f16"}},
        "text": {"t": {}, "n.t": {}},
    });
    let declarations = serde_json::from_value(declarations).unwrap();
    let mut schema = TenantSchema::default().add_fields(&declarations, &[]).unwrap();
    schema.initialize_setting(SettingKey::RetentionSeconds, retention_seconds);
    schema.into()
}

fn encode_directly(body: &[u8], schema: &TenantSchema) -> Option<Bytes> {
    let mut write = BlindWrite::parse_body(body, 64, &|name| schema.vectors.contains_key(name))?;
    encode_blind_write(&mut write, schema, EPOCH)
}

/// Returns `None` if `body` is invalid or aborted.
fn encode_by_evaluation(body: &[u8], schema: &Arc<TenantSchema>) -> Option<Bytes> {
    let request: CommitRequest = parse_request(body).ok()?;
    let fingerprint = compute_fingerprint(&request, |name| schema.vectors.contains_key(name));
    let mut writer = RecordWriter::new(&request.request_id, &fingerprint);
    if schema.get_retention_ms() > 0 {
        writer.enable_resolutions(&request.preconditions);
    }
    let mut reads = ReadSet {
        position: Position(0),
        schema: schema.clone(),
        last_write_position: Position(0),
        rows: Default::default(),
        view: None,
    };
    let planner = PatchPlanner::new(&TenantOptions::default(), false);
    let evaluation = evaluate_request(&request, planner, &mut reads, &mut writer, None);
    let affected = evaluation.now_or_never().expect("a blind write reads nothing").ok()?;
    Some(writer.finish(&RequestOutcome::Committed { epoch: EPOCH, affected }))
}

fn wrap_operations(operations: &str) -> String {
    format!(r#"{{"request_id":"id","operations":[{operations}]}}"#)
}

fn wrap_fields(fields: &str) -> String {
    wrap_operations(&format!(r#"{{"op":"upsert","id":"a","fields":{{{fields}}}}}"#))
}

fn nest_arrays(depth: usize) -> String {
    format!(r#""deep":{}{}"#, "[".repeat(depth), "]".repeat(depth))
}

/// Every member is valid in a row, and their names are distinct.
fn list_valid_members() -> Vec<String> {
    let members = [
        r#""v":"AACAPwAAAEA=""#,
        r#""half":[0.1,-7]"#,
        r#""t":"line\nand \u00e9\ud83d\ude00 \/""#,
        r#""n":null"#,
        r#""":"""#,
        r#""é":"naïve 漢字 ~ and a text that is longer than two blocks of thirty-two bytes each""#,
        r#""zero":0"#,
        r#""negative_zero":-0"#,
        r#""negative":-12"#,
        r#""long":999999999999999999"#,
        r#""longer":18446744073709551615"#,
        r#""huge":123456789012345678901234567890"#,
        r#""float":1.0"#,
        r#""exponent":1E2"#,
        r#""flag" : true"#,
        r#""tags":[ "b" , "a" ]"#,
        r#""empty":[]"#,
        r#""mixed":["a",1,{"b":2,"a":1,"b":3}]"#,
        r#""object":{"$serde_json::private::RawValue":"1"}"#,
    ];
    members.map(str::to_owned).into_iter().chain([nest_arrays(60)]).collect()
}

fn generate_body() -> impl Strategy<Value = String> {
    let fields = || {
        let members = proptest::sample::subsequence(list_valid_members(), 0..8).prop_shuffle();
        members.prop_map(|members| members.join(","))
    };
    let operation = prop_oneof![
        fields().prop_map(|fields| format!(r#"{{"op":"upsert","id":"a","fields":{{{fields}}}}}"#)),
        fields().prop_map(|fields| {
            let key = r#""target":"c", "source":"a", "label":"""#;
            format!("{{ \"op\": \"upsert_edge\",\r\n\t\"fields\": {{ {fields} }}, {key} }}")
        }),
        select(vec![
            r#"{"id":"a","op":"upsert"}"#,
            r#"{"fields":{"v":[1,2]},"id":"a","op":"upsert"}"#,
            r#"{"fields":{"w":[1,2]},"label":"b","op":"upsert_edge","source":"a","target":"c"}"#,
            r#"{"op":"delete","id":"é"}"#,
            r#"{"op":"delete","id":"a","edges":"all"}"#,
            r#"{"op":"delete","edges":"out","id":"a"}"#,
            r#"{"op":"delete","id":"a","edges":"none"}"#,
            r#"{"op":"upsert_edge","source":"a","label":"b","target":"c"}"#,
            r#"{"op":"delete_edges","source":"a"}"#,
            r#"{"op":"delete_edges","label":"b","target":"c"}"#,
        ])
        .prop_map(str::to_owned),
    ];
    vec(operation, 0..5).prop_map(|operations| wrap_operations(&operations.join(",")))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn common_body_gets_the_record_of_an_evaluation(body in generate_body(), retention in 0..2u64) {
        let schema = create_schema(retention);
        let record = encode_directly(body.as_bytes(), &schema);
        prop_assert!(record.is_some());
        prop_assert_eq!(record, encode_by_evaluation(body.as_bytes(), &schema));
    }

    #[test]
    fn mutated_body_is_declined_or_gets_the_record_of_an_evaluation(
        body in generate_body(),
        mutations in vec((any::<usize>(), 0..2usize, select(&b"\"\\,:{}[] \x0c\x00\xff01.e-tvn"[..]), 0..2usize), 40),
    ) {
        let schema = create_schema(0);
        for (offset, removed_count, byte, inserted_count) in mutations {
            let (mut body, offset) = (body.clone().into_bytes(), offset % body.len());
            body.splice(offset..offset + removed_count, std::iter::repeat_n(byte, inserted_count));
            if let Some(record) = encode_directly(&body, &schema) {
                let expected = encode_by_evaluation(&body, &schema);
                prop_assert_eq!(Some(record), expected, "{}", String::from_utf8_lossy(&body));
            }
        }
    }
}

#[test]
fn invalid_and_aborted_bodies_are_declined() {
    let long_id = "a".repeat(513);
    let invalid_fields = [
        r#""v":"AAAAAAAAAAA=""#,
        r#""v":"AACAPw==""#,
        r#""v":"AACAfwAAAEA=""#,
        r#""v":null"#,
        r#""half":[1e6,1]"#,
        r#""t":1"#,
        r#""t":[1]"#,
        r#""n":{"t":1}"#,
        r#""n.t":false"#,
        r#""a":01"#,
        r#""a":1e999"#,
        r#""a":"\ud800""#,
        &nest_arrays(61),
    ];
    let invalid_operations = [
        r#"{"op":"upsert"}"#,
        r#"{"op":"upsert","id":"a","id":"a"}"#,
        r#"{"op":"upsert","id":"a","edges":"all"}"#,
        r#"{"op":"delete","id":"a","fields":{}}"#,
        r#"{"op":"delete","id":"a","edges":"in"}"#,
        r#"{"op":"delete_edges","label":"a"}"#,
        r#"{"op":"delete_edges","source":"a","target":null}"#,
        r#"{"op":"upsert_edge","source":"a","label":"b"}"#,
        &format!(r#"{{"op":"delete","id":"{long_id}"}}"#),
    ];
    let invalid_bodies = [
        r#"{"request_id":"","operations":[]}"#,
        r#"{"request_id":"id"}"#,
        r#"{"request_id":"id","operations":[],"operations":[]}"#,
        r#"{"request_id":"id","operations":[]}}"#,
    ];
    let schema = create_schema(0);
    for body in (invalid_fields.into_iter().map(wrap_fields))
        .chain(invalid_operations.map(wrap_operations))
        .chain(invalid_bodies.map(str::to_owned))
    {
        assert_eq!(encode_by_evaluation(body.as_bytes(), &schema), None, "{body}");
        assert_eq!(encode_directly(body.as_bytes(), &schema), None, "{body}");
    }
}

#[test]
fn fingerprint_of_a_large_body_is_chained_like_that_of_an_evaluation() {
    let integers = Vec::from_iter((0..500).map(|index| format!(r#""f{index}":1"#))).join(",");
    let operation = format!(r#"{{"op":"upsert","id":"a","fields":{{{integers}}}}}"#);
    let (body, schema) = (wrap_operations(&vec![operation; 12].join(",")), create_schema(0));
    let record = encode_directly(body.as_bytes(), &schema).unwrap();
    assert_eq!(Some(record), encode_by_evaluation(body.as_bytes(), &schema));
}

#[test]
fn edge_field_with_the_name_of_a_vector_is_not_taken_for_one() {
    let edge = r#"{"fields":{"v":[1,2]},"label":"b","op":"upsert_edge","source":"a","target":"c"}"#;
    assert_eq!(encode_directly(wrap_operations(edge).as_bytes(), &create_schema(0)), None);
}
