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
//! Earlier releases read the second form as an entry without rows, and drop it. If the checkpoint has a
//! [base](crate::marks_base), each bitmap is the exclusive or of the run's marks and those in the base.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_cache::{BlockRange, ObjectHandle, ReadOptions, finish_block};
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use lantern_run::{
    DeadEdges, FieldSizes, OverlayEntry, PartSummary, PatchOverlay, QUERY_READ_OPTIONS, RowPatch,
    RunError, RunStore, strip_object_prefix,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::Part;
use crate::edge_marks::EdgeMarks;
use crate::marks_base::StoredBase;

const OBJECT_PREFIX: &[u8; 8] = b"LMRK\x02\0\0\0";
/// No patch has this version, which marks the entry with a run's [`FieldSizes`].
const FIELD_SIZES_VERSION: Position = Position(0);
/// A portable Roaring bitmap without containers.
const EMPTY_BITMAP: [u8; 8] = [0x3a, 0x30, 0, 0, 0, 0, 0, 0];

/// Where the marks of a checkpoint are.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum MarksLocation {
    Inline(Bytes),
    Object { key: String, size: u32 },
}

/// The marks of a checkpoint that has at least one object for them.
#[derive(Clone)]
pub(crate) struct MarksSource {
    pub marks: MarksLocation,
    pub base: Option<StoredBase>,
}

impl MarksSource {
    /// Yields the key and the size of each object.
    pub fn iterate_objects(&self) -> impl Iterator<Item = (&str, u32)> {
        let object = match &self.marks {
            MarksLocation::Inline(_) => None,
            MarksLocation::Object { key, size } => Some((key.as_str(), *size)),
        };
        self.base.iter().map(|base| (base.key.as_str(), base.size)).chain(object)
    }

    pub fn rename_objects(&mut self, get_new_key: impl Fn(&str) -> String) {
        if let MarksLocation::Object { key, .. } = &mut self.marks {
            *key = get_new_key(key);
        }
        if let Some(base) = &mut self.base {
            base.key = get_new_key(&base.key);
        }
    }

    /// Reads the objects in one round trip, and returns `parts` with their marks.
    pub async fn load_marks(
        &self,
        store: &RunStore,
        parts: &[Part],
    ) -> Result<Vec<Part>, RunError> {
        let reads = self.iterate_objects().map(|(key, size)| read_object(store, key, size));
        let payloads = try_join_all(Vec::from_iter(reads)).await?;
        let report = |key: &str, cause| RunError::Corrupt { key: key.to_owned(), cause };
        let (mut parts, mut last_key) = (parts.to_vec(), "");
        if let Some(base) = &self.base {
            last_key = &base.key;
            let payload = decode_object(last_key, &payloads[0])?;
            base.decode_marks(payload, &mut parts).map_err(|cause| report(last_key, cause))?;
        }
        let marks = match &self.marks {
            MarksLocation::Inline(marks) => marks,
            MarksLocation::Object { key, .. } => {
                last_key = key;
                decode_object(key, &payloads[payloads.len() - 1])?
            }
        };
        decode_marks(marks, &mut parts).map_err(|cause| report(last_key, cause))?;
        Ok(parts)
    }
}

/// Returns the verified payload of a marks object.
async fn read_object(store: &RunStore, key: &str, size: u32) -> Result<Bytes, RunError> {
    let (object, range) =
        (ObjectHandle::new(key, size.into()), BlockRange { offset: 0, length: size });
    let options = ReadOptions { retain_in_memory: false, ..QUERY_READ_OPTIONS };
    Ok(store.cache.read_block(&object, range, options).await?)
}

/// Uploads `marks` as the object `key`, and returns its size.
pub(crate) async fn write_object(
    store: &RunStore,
    key: &str,
    marks: &[u8],
    priority: Priority,
) -> Result<u32, RunError> {
    let mut object = [OBJECT_PREFIX, marks].concat();
    let size = finish_block(&mut object, 0).length;
    store.write_object(&ObjectHandle::new(key, size.into()), object.into(), priority).await?;
    Ok(size)
}

/// The dead rows and edges of one run.
#[derive(Clone)]
pub(crate) struct RunMarks {
    pub dead_rows: Arc<FixedBitSet>,
    pub dead_edges: Arc<DeadEdges>,
}

impl RunMarks {
    /// Resolves the edge deletions of `parts`, and returns their marks.
    pub async fn resolve_all(parts: &[Part], options: ReadOptions) -> Result<Vec<Self>, RunError> {
        let mut resolutions = Vec::new();
        for part in parts {
            part.check_exact_marks()?;
            resolutions.push(part.resolve_dead_edges(options));
        }
        let pairs = parts.iter().zip(try_join_all(resolutions).await?);
        Ok(pairs
            .map(|(part, dead_edges)| Self { dead_rows: part.dead_rows.clone(), dead_edges })
            .collect())
    }

    /// Appends the three bitmaps, as their exclusive or with `base` if there is one.
    pub fn encode(&self, base: Option<&Self>, output: &mut Vec<u8>) {
        let (mut dead_rows, mut dead_edges) =
            ((*self.dead_rows).clone(), (*self.dead_edges).clone());
        if let Some(base) = base {
            dead_rows.symmetric_difference_with(&base.dead_rows);
            dead_edges.outgoing ^= &base.dead_edges.outgoing;
            dead_edges.incoming ^= &base.dead_edges.incoming;
        }
        let row_bytes =
            Vec::from_iter(dead_rows.as_slice().iter().flat_map(|word| word.to_le_bytes()));
        encode_bitmap(RoaringBitmap::from_lsb0_bytes(0, &row_bytes), output);
        encode_bitmap(dead_edges.outgoing, output);
        encode_bitmap(dead_edges.incoming, output);
    }
}

/// Returns the entries of `parts`, which follow their bitmaps.
pub(crate) fn encode_entries(parts: &[Part]) -> Vec<u8> {
    let mut output = Vec::new();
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
    output
}

/// Returns the marks in the verified `payload` of the object `key`.
pub(crate) fn decode_object<'a>(key: &str, payload: &'a [u8]) -> Result<&'a [u8], RunError> {
    strip_object_prefix("dead marks", OBJECT_PREFIX, key, payload)
}

/// Reads the three bitmaps of a run, and inverts those marks of `part`. Without one, it skips them.
pub(crate) fn decode_run_marks(
    reader: &mut Reader,
    part: Option<&mut Part>,
) -> Result<(), DecodeError> {
    let Some(part) = part else { return (0..3).try_for_each(|_| reader.read_bytes().map(drop)) };
    let &PartSummary { row_count, edge_count, .. } = part.data.get_summary();
    let rows = Arc::make_mut(&mut part.dead_rows);
    decode_bitmap(reader, row_count)?.iter().for_each(|ordinal| rows.toggle(ordinal as usize));
    let previous = part.edge_marks.get_chain().resolved;
    let outgoing = decode_bitmap(reader, edge_count)? ^ &previous.outgoing;
    let incoming = decode_bitmap(reader, edge_count)? ^ &previous.incoming;
    part.edge_marks = EdgeMarks::new(DeadEdges { outgoing, incoming });
    Ok(())
}

/// Completes the marks of `parts`, which must have their dead row counts, and the marks of the base if any.
pub(crate) fn decode_marks(marks: &[u8], parts: &mut [Part]) -> Result<(), DecodeError> {
    let reader = &mut Reader::new(marks);
    for part in &mut *parts {
        decode_run_marks(reader, Some(part))?;
        if part.dead_rows.count_ones(..) != part.dead_row_count as usize {
            return Err(DecodeError("dead marks do not match the dead row count"));
        }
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
