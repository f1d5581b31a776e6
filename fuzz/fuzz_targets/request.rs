//! Request bodies. A valid query also runs on the sample.
#![no_main]

use lantern_api::{CommitRequest, PinRequest, ResolveRequest, Schema, parse_request};

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let _ = parse_request::<CommitRequest>(body);
    let _ = parse_request::<ResolveRequest>(body);
    let _ = parse_request::<PinRequest>(body);
    let _ = parse_request::<Schema>(body);
    lantern_fuzz::query_sample(body);
});
