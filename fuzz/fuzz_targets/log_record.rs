//! The records inside a segment.
#![no_main]

use bytes::Bytes;
use lantern_api::Position;

libfuzzer_sys::fuzz_target!(|record: &[u8]| {
    let _ = lantern_tenant::verify_record(Position(1), &Bytes::copy_from_slice(record));
});
