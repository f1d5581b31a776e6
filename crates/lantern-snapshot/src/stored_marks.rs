//! The dead marks and the overlays of a checkpoint.
//!
//! ```text
//! marks  = (dead_rows dead_edges dead_incoming_ordinals)* entry*    three bitmaps for each run
//! entry  = run_index:varint version:varint patch ordinals:bitmap    since version 2
//!        | run_index:varint 0x00 0x00 length:varint empty_roaring_bitmap field_sizes
//! bitmap = length:varint portable_roaring_bitmap             no bytes if it is empty
//! object = one block with the payload: magic:"LMRK" version:u32 marks
//! ```
//!
//! Earlier releases read the second form as an entry without rows, and drop it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_api::Position;
use lantern_cache::{BlockRange, ObjectHandle, ReadOptions, finish_block};
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use lantern_run::{
    DeadEdges, FieldSizes, OverlayEntry, PatchOverlay, QUERY_READ_OPTIONS, RowPatch, RunError,
    RunStore, strip_object_prefix,
};
use roaring::RoaringBitmap;

use crate::Part;
use crate::edge_marks::EdgeMarks;

const OBJECT_PREFIX: &[u8; 8] = b"LMRK\x02\0\0\0";
/// No patch has this version, which marks the entry with a run's [`FieldSizes`].
const FIELD_SIZES_VERSION: Position = Position(0);
/// A portable Roaring bitmap without containers.
const EMPTY_BITMAP: [u8; 8] = [0x3a, 0x30, 0, 0, 0, 0, 0, 0];

/// Returns the verified payload of the marks `object`.
pub(crate) async fn read_object(
    store: &RunStore,
    object: &ObjectHandle,
) -> Result<Bytes, RunError> {
    let range = BlockRange { offset: 0, length: object.get_size() as u32 };
    let options = ReadOptions { retain_in_memory: false, ..QUERY_READ_OPTIONS };
    Ok(store.cache.read_block(object, range, options).await?)
}

/// Resolves the edge deletions of `parts` and encodes all their marks.
pub(crate) async fn encode_marks(
    parts: &[Part],
    options: ReadOptions,
) -> Result<Vec<u8>, RunError> {
    let mut resolutions = Vec::new();
    for part in parts {
        part.check_exact_marks()?;
        resolutions.push(part.resolve_dead_edges(options));
    }
    let mut output = Vec::new();
    for (part, dead_edges) in parts.iter().zip(try_join_all(resolutions).await?) {
        let words = part.dead_rows.as_slice();
        let row_bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        encode_bitmap(RoaringBitmap::from_lsb0_bytes(0, &row_bytes), &mut output);
        encode_bitmap(dead_edges.outgoing.clone(), &mut output);
        encode_bitmap(dead_edges.incoming.clone(), &mut output);
    }
    for (run_index, part) in (0..).zip(parts) {
        for entry in part.get_overlay_entries() {
            write_varint(&mut output, run_index);
            write_varint(&mut output, entry.version.0);
            entry.patch.encode(&mut output);
            encode_bitmap((*entry.ordinals).clone(), &mut output);
        }
        let field_sizes = part.shared.field_sizes.get_stored();
        if !field_sizes.is_empty() {
            write_varint(&mut output, run_index);
            write_varint(&mut output, FIELD_SIZES_VERSION.0);
            RowPatch(Default::default()).encode(&mut output);
            let mut bytes = EMPTY_BITMAP.to_vec();
            field_sizes.encode(&mut bytes);
            write_bytes(&mut output, &bytes);
        }
    }
    Ok(output)
}

pub(crate) fn encode_object(marks: &[u8]) -> Vec<u8> {
    let mut object = [OBJECT_PREFIX, marks].concat();
    finish_block(&mut object, 0);
    object
}

/// Returns the marks in the verified `payload` of the object `key`.
pub(crate) fn decode_object<'a>(key: &str, payload: &'a [u8]) -> Result<&'a [u8], RunError> {
    strip_object_prefix("dead marks", OBJECT_PREFIX, key, payload)
}

/// Sets the marks of `parts`, which must have their dead row counts already.
pub(crate) fn decode_marks(marks: &[u8], parts: &mut [Part]) -> Result<(), DecodeError> {
    let reader = &mut Reader::new(marks);
    for part in &mut *parts {
        let summary = part.data.get_summary();
        let dead_rows = decode_bitmap(reader, summary.row_count)?;
        let outgoing = decode_bitmap(reader, summary.edge_count)?;
        let incoming = decode_bitmap(reader, summary.edge_count)?;
        if dead_rows.len() != u64::from(part.dead_row_count) {
            return Err(DecodeError("dead marks do not match the dead row count"));
        }
        let mut rows = fixedbitset::FixedBitSet::with_capacity(summary.row_count as usize);
        dead_rows.iter().for_each(|ordinal| rows.insert(ordinal as usize));
        part.dead_rows = rows.into();
        part.edge_marks = EdgeMarks::new(DeadEdges { outgoing, incoming });
    }
    let mut overlays = vec![Vec::new(); parts.len()];
    while !reader.is_empty() {
        let run_index = reader.read_varint_u32()? as usize;
        let part = parts.get(run_index).ok_or(DecodeError("overlay entry has no run"))?;
        let (version, patch) = (Position(reader.read_varint()?), RowPatch::decode(reader)?.into());
        if version == FIELD_SIZES_VERSION {
            let bytes = reader.read_bytes()?.strip_prefix(&EMPTY_BITMAP);
            let sizes = FieldSizes::decode(bytes.ok_or(DecodeError("field sizes have rows"))?)?;
            part.shared.field_sizes.load_stored(sizes.into());
            continue;
        }
        let ordinals = Arc::new(decode_bitmap(reader, part.get_row_count())?);
        overlays[run_index].push(OverlayEntry { version, patch, ordinals });
    }
    for (part, entries) in parts.iter_mut().zip(overlays) {
        part.set_overlay(PatchOverlay::new(entries));
    }
    Ok(())
}

fn encode_bitmap(mut bitmap: RoaringBitmap, output: &mut Vec<u8>) {
    let mut bytes = Vec::new();
    if !bitmap.is_empty() {
        bitmap.optimize();
        bitmap.serialize_into(&mut bytes).expect("writing to a Vec does not fail");
    }
    write_bytes(output, &bytes);
}

fn decode_bitmap(reader: &mut Reader, ordinal_count: u32) -> Result<RoaringBitmap, DecodeError> {
    let bitmap = match reader.read_bytes()? {
        [] => RoaringBitmap::new(),
        bytes => {
            RoaringBitmap::deserialize_from(bytes).map_err(|_| DecodeError("invalid bitmap"))?
        }
    };
    match bitmap.max().is_none_or(|ordinal| ordinal < ordinal_count) {
        true => Ok(bitmap),
        false => Err(DecodeError("dead mark exceeds the entry count of its run")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoder_of_earlier_releases_finds_no_rows_before_field_sizes() {
        let mut entry_rows = Vec::new();
        write_bytes(&mut entry_rows, &[&EMPTY_BITMAP[..], b"field sizes"].concat());
        assert!(decode_bitmap(&mut Reader::new(&entry_rows), 0).unwrap().is_empty());
    }

    #[test]
    fn newer_object_is_not_corrupt() {
        assert_eq!(decode_object("key", b"LMRK\x01\0\0\0marks").unwrap(), b"marks");
        assert!(matches!(
            decode_object("key", b"LMRK\x03\0\0\0"),
            Err(RunError::NewerFormat { .. })
        ));
        assert!(matches!(decode_object("key", b"LRUN\x02\0\0\0"), Err(RunError::Corrupt { .. })));
    }
}
