//! Segments and seals, raw and with valid header, directory and payload checksums.
#![no_main]

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use lantern_fuzz::{create_zero_stream_id, wrap_payload};
use lantern_log::Slot;
use lantern_log::format::SlotObject;

fn decode_object(object: Vec<u8>) -> usize {
    let object = SlotObject::decode(create_zero_stream_id(), Slot(0), &Bytes::from(object));
    let Ok(SlotObject::Segment(segment)) = object else { return 0 };
    segment.iterate_batches().filter(|batch| batch.decode_records().is_ok()).count()
}

fn append_varint(output: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// `directory` ends where the length and checksum of its last batch's `payload` belong.
fn encode_object(mut directory: Vec<u8>, payload: &[u8]) -> Vec<u8> {
    append_varint(&mut directory, payload.len());
    append_varint(&mut directory, crc32_iscsi(payload) as usize);
    let sizes = [directory.len() as u32, crc32_iscsi(&directory)].map(u32::to_le_bytes);
    let header = wrap_payload(b"LNSG", &[&[0; 32], sizes.as_flattened()].concat());
    [&header, &directory, payload].concat()
}

libfuzzer_sys::fuzz_target!(
    init: assert_eq!(decode_object(encode_object(vec![1, 1, b'a', 1, 1, 1], &[0; 4])), 1),
    |input: (Vec<u8>, &[u8])| {
        decode_object(input.1.to_vec());
        decode_object(encode_object(input.0, input.1));
    }
);
