//! Property tests of the decoders.

use bytes::Bytes;
use lantern_api::{Epoch, Position};
use lantern_log::{
    Binding, Extent, Manifest, ManifestState, NodeIdentity, Slot, StreamId, format::*,
};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::harness::parse_name;

const SLOT: Slot = Slot(9);

fn get_stream() -> StreamId {
    "0123456789abcdef0123456789abcdee".parse().unwrap()
}

fn generate_batch() -> impl Strategy<Value = Batch> {
    let record = prop_oneof![
        vec(any::<u8>(), 0..40).prop_map(|bytes| StoredRecord::Inline(bytes.into())),
        any::<(u64, u32, Option<[u8; 4]>)>().prop_map(|(length, checksum, key_hash)| {
            StoredRecord::Blob(BlobReference { length, checksum, key_hash })
        }),
    ];
    ("[a-z]{1,9}", any::<u64>(), 1..u64::MAX / 2, vec(record, 1..5)).prop_map(
        |(name, epoch, position, records)| Batch {
            tenant: parse_name(&name),
            epoch: Epoch(epoch),
            first_position: Position(position),
            records,
        },
    )
}

fn generate_manifest() -> impl Strategy<Value = Manifest> {
    (any::<[u64; 4]>(), 0..3usize, vec(any::<u8>(), 0..50)).prop_map(|(numbers, count, state)| {
        let binding = Binding { epoch: Epoch(numbers[0]), stream: get_stream(), first_slot: SLOT };
        let extent = Extent { binding, end_slot: Slot(numbers[1]), last_position: Position(7) };
        Manifest {
            tenant: parse_name("t"),
            counter: numbers[2],
            nonce: numbers[3],
            epoch: binding.epoch,
            incarnation: Epoch(1),
            next_incarnation: None,
            truncated_stream: None,
            recovered_ends: Vec::new(),
            owner: Some(NodeIdentity { address: "http://node".into(), instance_id: numbers[1] }),
            state: ManifestState::Open,
            binding: Some(binding),
            closed_extents: vec![extent; count],
            checkpoint_position: Position(numbers[2]),
            checkpoint_state: state.into(),
        }
    })
}

fn encode_sections(sections: Vec<Vec<Batch>>) -> Vec<Bytes> {
    let sections = Vec::from_iter(sections.into_iter().map(encode_section));
    encode_segment(get_stream(), SLOT, Slot(7), &sections)
}

/// Decodes all three levels; a seal has no records.
fn decode_records(object: &Bytes) -> Result<Vec<(Position, StoredRecord)>, DecodeError> {
    let mut records = Vec::new();
    if let SlotObject::Segment(segment) = SlotObject::decode(get_stream(), SLOT, object)? {
        for batch in segment.iterate_batches() {
            records.extend(batch.decode_records()?);
        }
    }
    Ok(records)
}

/// Returns `object` with one byte changed, truncated, and extended.
fn create_damaged_copies(object: &[u8], index: Index, mask: u8) -> [Bytes; 3] {
    let (index, mut changed) = (index.index(object.len()), object.to_vec());
    changed[index] ^= mask;
    [changed, object[..index].to_vec(), [object, &[mask]].concat()].map(Bytes::from)
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

proptest! {
    #[test]
    fn segment_round_trips_and_detects_damage(
        sections in vec(vec(generate_batch(), 0..4), 1..=3), index: Index, mask in 1..=255u8,
    ) {
        let expected: Vec<_> = (sections.iter().flatten())
            .flat_map(|batch| (batch.first_position.0..).map(Position).zip(batch.records.clone()))
            .collect();
        let object = Bytes::from(encode_sections(sections).concat());
        prop_assert_eq!(decode_records(&object), Ok(expected));
        prop_assert!(SlotObject::decode(get_stream(), Slot(10), &object).is_err());
        for damaged in create_damaged_copies(&object, index, mask) {
            prop_assert!(decode_records(&damaged).is_err());
        }
    }

    #[test]
    fn seal_trim_and_blob_round_trip_and_detect_damage(
        trim: u64, record in vec(any::<u8>(), 0..99), index: Index, mask in 1..=255u8,
    ) {
        let seal = encode_seal(get_stream(), SLOT, SLOT);
        let expected = SlotHeader::Seal { min_end: SLOT };
        prop_assert_eq!(SlotHeader::decode(get_stream(), SLOT, &seal), Ok(expected));
        for damaged in create_damaged_copies(&seal, index, mask) {
            prop_assert!(decode_records(&damaged).is_err());
        }
        let object = encode_trim(get_stream(), Slot(trim));
        prop_assert_eq!(decode_trim(get_stream(), &object), Ok(Slot(trim)));
        for damaged in create_damaged_copies(&object, index, mask) {
            prop_assert!(decode_trim(get_stream(), &damaged).is_err());
        }
        let (parts, reference) = encode_blob(record.clone().into());
        prop_assert_eq!(decode_blob(reference, &parts.concat().into()), Ok(record.into()));
        for damaged in create_damaged_copies(&parts.concat(), index, mask) {
            prop_assert!(decode_blob(reference, &damaged).is_err());
        }
    }

    #[test]
    fn manifest_round_trips_and_detects_damage(
        manifest in generate_manifest(), is_backup: bool, index: Index, mask in 1..=255u8,
    ) {
        let object = if is_backup { encode_backup_manifest(&manifest) } else { encode_manifest(&manifest) };
        prop_assert_eq!(decode_manifest(&parse_name("other"), &object), Err(DecodeError::Misplaced));
        prop_assert_eq!(decode_manifest(&parse_name("t"), &object), Ok(manifest));
        for damaged in create_damaged_copies(&object, index, mask) {
            prop_assert!(decode_manifest(&parse_name("t"), &damaged).is_err());
        }
    }

    /// Valid checksums let the changed bytes reach the parsers behind them.
    #[test]
    fn changed_content_with_valid_checksums_decodes_within_the_input_size(
        manifest in generate_manifest(),
        sections in vec(vec(generate_batch(), 1..4), 1..=3),
        changes in vec(any::<(Index, u8)>(), 1..6),
        is_backup: bool,
    ) {
        let change_bytes = |bytes: &mut [u8]| {
            changes.iter().for_each(|(index, byte)| bytes[index.index(bytes.len())] = *byte);
        };
        let encode = if is_backup { encode_backup_manifest } else { encode_manifest };
        let mut object = encode(&manifest).to_vec();
        let old_checksum = compute_checksum(&object[12..]);
        change_bytes(&mut object[12..]);
        let checksum = compute_checksum(&object[12..]);
        // This keeps the version's mask of the stored checksum.
        (0..4).for_each(|index| object[8 + index] ^= old_checksum[index] ^ checksum[index]);
        if let Ok(decoded) = decode_manifest(&manifest.tenant, &object) {
            prop_assert!(decoded.closed_extents.len() + decoded.checkpoint_state.len() < object.len());
        }

        let parts = encode_sections(sections);
        let (mut head, payloads) = (parts[0].to_vec(), parts[1..].concat());
        change_bytes(&mut head[HEADER_BYTES..]);
        let checksum = compute_checksum(&head[HEADER_BYTES..]);
        head[HEADER_BYTES - 4..HEADER_BYTES].copy_from_slice(&checksum);
        let checksum = compute_checksum(&head[12..HEADER_BYTES]);
        head[8..12].copy_from_slice(&checksum);
        if let Ok(records) = decode_records(&[&head[..], &payloads].concat().into()) {
            prop_assert!(records.len() <= payloads.len() / 4);
        }
    }
}
