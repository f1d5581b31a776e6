//! The sizes of the stored fields that bulk patches replace.
//!
//! They are a property of the run, so they hold for every overlay, whether its patches commit or not.
//! Measuring them reads the rows. A checkpoint can store them, so that the next owner reads none.
//!
//! ```text
//! sizes  = complete_rows:bitmap (name:bytes count:varint (member_bytes:varint rows:bitmap)*)*
//! bitmap = portable_roaring_bitmap
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use compact_str::CompactString;
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use parking_lot::Mutex;
use roaring::{MultiOps, RoaringBitmap};

use crate::PatchOverlay;
use crate::row::split_fields;

/// Refused patches also add names. With more names than this that no patch uses, all are discarded.
const MAX_UNUSED_NAME_COUNT: usize = 64;

/// Returns the size of a member of a JSON object, with its colon and one comma.
fn count_member_bytes(name: &str, value: &str) -> u32 {
    let quoted_name = serde_json::to_string(name).expect("a string is valid JSON");
    (quoted_name.len() + value.len() + ":,".len()) as u32
}

/// The net effect of an overlay on the live rows of its run.
#[derive(Default)]
pub(crate) struct PatchedFields<'a> {
    /// The rows in which each field is set or removed.
    rows_by_name: BTreeMap<&'a str, RoaringBitmap>,
    /// The rows that get any value, and the sum of the sizes of those members.
    rows_with_values: RoaringBitmap,
    member_bytes: u64,
}

impl<'a> PatchedFields<'a> {
    pub fn new(overlay: &'a PatchOverlay, dead_rows: &RoaringBitmap) -> Self {
        let mut fields = Self::default();
        for entry in overlay.get_entries().iter().rev() {
            let live_rows = &*entry.ordinals - dead_rows;
            for (name, value) in &entry.patch.0 {
                let later_rows = fields.rows_by_name.entry(name).or_default();
                if let Some(value) = value {
                    let rows = &live_rows - &*later_rows;
                    fields.member_bytes += rows.len() * u64::from(count_member_bytes(name, value));
                    fields.rows_with_values |= rows;
                }
                *later_rows |= &live_rows;
            }
        }
        fields
    }
}

#[derive(Clone, Default)]
pub struct FieldSizes {
    /// For each name, the measured rows by [`count_member_bytes`], or 0 if they lack the field.
    groups_by_name: BTreeMap<CompactString, BTreeMap<u32, RoaringBitmap>>,
    /// The rows that have no unmeasured field.
    complete_rows: RoaringBitmap,
}

impl FieldSizes {
    pub fn is_empty(&self) -> bool {
        self.groups_by_name.is_empty()
    }

    /// Returns the rows in which `patched` replaces a field of unknown size.
    pub(crate) fn find_unmeasured_rows(&self, patched: &PatchedFields) -> RoaringBitmap {
        let find_rows = |(name, rows): (&&str, &RoaringBitmap)| {
            rows - self.groups_by_name.get(*name).into_iter().flat_map(BTreeMap::values).union()
        };
        patched.rows_by_name.iter().map(find_rows).union() - &self.complete_rows
    }

    /// Returns the bytes that `patched` adds to the run. It is an upper bound if rows are unmeasured.
    pub(crate) fn compute_growth(&self, patched: &PatchedFields) -> i64 {
        let (mut growth, no_rows) = (patched.member_bytes as i64, RoaringBitmap::new());
        // An object has one comma fewer than members, unless it is empty.
        let mut stored_empty_rows = self.complete_rows.clone();
        let mut patched_empty_rows = &self.complete_rows - &patched.rows_with_values;
        for (name, groups) in &self.groups_by_name {
            let patched_rows = patched.rows_by_name.get(name.as_str()).unwrap_or(&no_rows);
            for (&member_bytes, rows) in groups {
                growth -= i64::from(member_bytes) * rows.intersection_len(patched_rows) as i64;
            }
            let rows_with_field = groups.range(1..).map(|(_, rows)| rows).union();
            stored_empty_rows -= &rows_with_field;
            patched_empty_rows -= rows_with_field - patched_rows;
        }
        growth + patched_empty_rows.len() as i64 - stored_empty_rows.len() as i64
    }

    /// Makes [`Self::record_row`] measure the fields of `patched` too.
    pub(crate) fn add_names(&mut self, patched: &PatchedFields) {
        let is_unused = |name: &&CompactString| !patched.rows_by_name.contains_key(name.as_str());
        if self.groups_by_name.keys().filter(is_unused).count() > MAX_UNUSED_NAME_COUNT {
            *self = Self::default();
        }
        for &name in patched.rows_by_name.keys() {
            self.groups_by_name.entry(name.into()).or_default();
        }
    }

    /// Measures the stored `fields` of the row `ordinal`.
    pub(crate) fn record_row(&mut self, ordinal: u32, fields: &[u8]) -> Result<(), DecodeError> {
        let mut members = split_fields(fields)?;
        for (name, groups) in &mut self.groups_by_name {
            let member_bytes = members.remove(name).map(|value| count_member_bytes(name, value));
            groups.entry(member_bytes.unwrap_or(0)).or_default().insert(ordinal);
        }
        if members.is_empty() {
            self.complete_rows.insert(ordinal);
        }
        Ok(())
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_bitmap(&self.complete_rows, output);
        for (name, groups) in &self.groups_by_name {
            write_bytes(output, name.as_bytes());
            write_varint(output, groups.len() as u64);
            for (&member_bytes, rows) in groups {
                write_varint(output, member_bytes.into());
                encode_bitmap(rows, output);
            }
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (reader, mut sizes) = (&mut Reader::new(bytes), Self::default());
        sizes.complete_rows = decode_bitmap(reader)?;
        while !reader.is_empty() {
            let groups = sizes.groups_by_name.entry(reader.read_str()?.into()).or_default();
            for _ in 0..reader.read_count()? {
                groups.insert(reader.read_varint_u32()?, decode_bitmap(reader)?);
            }
        }
        Ok(sizes)
    }

    fn get_memory_bytes(&self) -> usize {
        let bitmaps = self.groups_by_name.values().flat_map(BTreeMap::values);
        bitmaps.map(|rows| size_of_val(rows) + rows.serialized_size()).sum()
    }
}

fn encode_bitmap(bitmap: &RoaringBitmap, output: &mut Vec<u8>) {
    let mut bitmap = bitmap.clone();
    bitmap.optimize();
    bitmap.serialize_into(output).expect("writing to a Vec does not fail");
}

fn decode_bitmap(reader: &mut Reader) -> Result<RoaringBitmap, DecodeError> {
    let mut bytes = reader.get_remaining();
    let bitmap = RoaringBitmap::deserialize_from(&mut bytes);
    *reader = Reader::new(bytes);
    bitmap.map_err(|_| DecodeError("invalid bitmap of field sizes"))
}

/// The [`FieldSizes`] of one run, shared by all snapshots that have it.
#[derive(Default)]
pub struct FieldSizeCache {
    /// Held while rows are read, so that concurrent measurements read each row once.
    pub(crate) read_lock: lantern_scheduler::PriorityMutex<()>,
    measured: Mutex<Arc<FieldSizes>>,
    /// What a checkpoint stores.
    stored: Mutex<Arc<FieldSizes>>,
}

impl FieldSizeCache {
    pub(crate) fn get_measured(&self) -> Arc<FieldSizes> {
        self.measured.lock().clone()
    }

    pub(crate) fn set_measured(&self, sizes: FieldSizes) {
        *self.measured.lock() = sizes.into();
    }

    pub fn get_stored(&self) -> Arc<FieldSizes> {
        self.stored.lock().clone()
    }

    /// Starts from the `sizes` of a checkpoint.
    pub fn load_stored(&self, sizes: Arc<FieldSizes>) {
        *self.measured.lock() = sizes.clone();
        *self.stored.lock() = sizes;
    }

    /// Returns whether [`Self::select_for_storage`] would change anything.
    pub fn has_unstored_sizes(&self) -> bool {
        let measured = self.get_measured();
        !measured.is_empty() && !Arc::ptr_eq(&self.get_stored(), &measured)
    }

    /// Makes later checkpoints store all measured sizes, and returns whether that changes them.
    pub fn select_for_storage(&self) -> bool {
        let measured = self.get_measured();
        let stored = std::mem::replace(&mut *self.stored.lock(), measured.clone());
        !measured.is_empty() && !Arc::ptr_eq(&stored, &measured)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.get_measured().get_memory_bytes()
    }
}

#[cfg(test)]
mod tests {
    use lantern_api::Position;
    use proptest::collection::{btree_map, btree_set, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::{OverlayEntry, Row, RowPatch};

    const ROW_COUNT: u32 = 6;

    fn generate_patch() -> impl Strategy<Value = RowPatch> {
        let value = prop::option::of("[1-9]{1,5}".prop_map(Box::from));
        btree_map("[ab\"\n]".prop_map(CompactString::from), value, 0..4).prop_map(RowPatch)
    }

    fn generate_rows() -> impl Strategy<Value = RoaringBitmap> {
        btree_set(0..ROW_COUNT, 0..5).prop_map(RoaringBitmap::from_iter)
    }

    proptest! {
        /// All overlays share the sizes, also those of patches that do not commit.
        #[test]
        fn growth_is_a_bound_and_then_exact(
            contents in vec(generate_patch(), ROW_COUNT as usize),
            steps in vec((generate_patch(), generate_rows(), generate_rows(), any::<bool>()), 1..6),
        ) {
            let empty_row = Row::new("id", Position(1), "{}".into(), Default::default());
            let create_row = |patch| empty_row.apply_patches([patch], Position(1)).unwrap();
            let rows = Vec::from_iter(contents.iter().map(create_row));
            let (mut sizes, mut committed) = (FieldSizes::default(), PatchOverlay::default());
            for (patch, ordinals, dead_rows, is_committed) in steps {
                let (patch, ordinals) = (patch.into(), ordinals.into());
                let overlay = committed.add_entry(OverlayEntry { version: Position(2), patch, ordinals });
                let measure_growth = |(ordinal, row): (u32, &Row)| {
                    let patched_row = overlay.patch_row(ordinal, row.apply_patches([], row.version).unwrap()).unwrap();
                    patched_row.get_byte_count() as i64 - row.get_byte_count() as i64
                };
                let live_rows = (0..).zip(&rows).filter(|(ordinal, _)| !dead_rows.contains(*ordinal));
                let expected_growth: i64 = live_rows.map(measure_growth).sum();
                let patched = PatchedFields::new(&overlay, &dead_rows);
                sizes.add_names(&patched);
                for ordinal in sizes.find_unmeasured_rows(&patched) {
                    prop_assert!(sizes.compute_growth(&patched) >= expected_growth);
                    sizes.record_row(ordinal, &rows[ordinal as usize].fields).unwrap();
                }
                let mut bytes = Vec::new();
                sizes.encode(&mut bytes);
                sizes = FieldSizes::decode(&bytes).unwrap();
                prop_assert!(sizes.find_unmeasured_rows(&patched).is_empty());
                prop_assert_eq!(sizes.compute_growth(&patched), expected_growth);
                if is_committed {
                    committed = overlay;
                }
            }
        }
    }
}
