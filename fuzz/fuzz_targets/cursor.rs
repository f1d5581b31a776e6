//! Cursors of each paged query, with a valid checksum, as any client can compute it.
#![no_main]

use std::hash::Hasher;

use lantern_api::{Position, parse_request};
use lantern_fuzz::{TENANT, query_sample};
use serde_json::{Value, json};

/// Returns a request with a cursor of `payload`.
fn create_request(query_index: u8, payload: &[u8]) -> Vec<u8> {
    let order = json!({"field": "n", "direction": "desc"});
    let (mut query, selection): (Value, Value) = match query_index % 4 {
        0 => (json!({"type": "scan"}), json!(["scan", null, null])),
        1 => (json!({"type": "scan", "order_by": order}), json!(["scan", null, order])),
        2 => (json!({"type": "edges"}), json!(["edges", null, null, null])),
        _ => (json!({"type": "edges", "label": "x"}), json!(["edges", null, null, "x"])),
    };
    let mut hasher = twox_hash::XxHash64::with_seed(0);
    hasher.write(json!([*TENANT, null, selection]).to_string().as_bytes());
    hasher.write(payload);
    let cursor = [&[1][..], &hasher.finish().to_le_bytes(), payload].concat();
    query["cursor"] = base64_simd::URL_SAFE_NO_PAD.encode_to_string(cursor).into();
    json!({"queries": [query]}).to_string().into_bytes()
}

libfuzzer_sys::fuzz_target!(
    init: for query_index in 0..4 {
        let request = parse_request(&create_request(query_index, &[7])).unwrap();
        assert_eq!(lantern_query::get_cursor_position(&TENANT, &request), Ok(Some(Position(7))));
    },
    |input: (u8, &[u8])| query_sample(&create_request(input.0, input.1))
);
