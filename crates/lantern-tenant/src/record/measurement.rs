//! Counts and measures the effects of a record without decoding them.

use lantern_index::codec::{DecodeError, Reader};
use lantern_run::RowPatch;

use super::{
    DELETE_EDGES, DELETE_ROW, PATCH_ROWS, PUT_EDGE, PUT_ROW, REQUEST_RECORD,
    decoding::read_blob_slice, split_timestamp,
};
use crate::fingerprint::Fingerprint;

/// Returns the size of `record` plus the `expanded_bytes` of its bulk patches.
pub(crate) fn measure_expanded_record(record: &[u8]) -> u64 {
    // Applying a corrupt record reports the error.
    record.len() as u64 + visit_effect_fields(record, |_| ()).unwrap_or(0)
}

/// Calls `visit` for each effect of `record`, with a row's fields and vector count, and returns the
/// `expanded_bytes` of its bulk patches. It allocates nothing.
pub(crate) fn visit_effect_fields(
    record: &[u8],
    visit: impl FnMut(Option<(&[u8], usize)>),
) -> Result<u64, DecodeError> {
    visit_effects(record, visit, |_| Ok(()))
}

/// Returns the number of effects of `record`, plus that of the ids of its bulk patches.
pub(crate) fn count_entry_writes(record: &[u8]) -> Result<u64, DecodeError> {
    let (mut effect_count, mut id_count) = (0, 0);
    let count_ids = |reader: &mut Reader| {
        RowPatch::decode(reader)?;
        while !reader.is_empty() {
            reader.read_bytes()?;
            id_count += 1;
        }
        Ok(())
    };
    visit_effects(record, |_| effect_count += 1, count_ids)?;
    Ok(effect_count + id_count)
}

/// Like [`visit_effect_fields`], and calls `visit_patch` with the blob of each bulk patch.
fn visit_effects(
    record: &[u8],
    mut visit: impl FnMut(Option<(&[u8], usize)>),
    mut visit_patch: impl FnMut(&mut Reader) -> Result<(), DecodeError>,
) -> Result<u64, DecodeError> {
    let mut expanded_bytes = 0;
    let reader = &mut Reader::new(split_timestamp(record).1);
    if reader.read_u8()? != REQUEST_RECORD {
        return Ok(0);
    }
    reader.read_bytes()?;
    reader.read_slice(size_of::<Fingerprint>())?;
    loop {
        let effect_type = reader.read_u8()?;
        let text_count = match effect_type {
            PUT_ROW | DELETE_ROW => 1,
            PUT_EDGE => 3,
            DELETE_EDGES => reader.read_u8()?.count_ones(),
            PATCH_ROWS => {
                expanded_bytes += u64::from(reader.read_varint_u32()?);
                visit_patch(&mut Reader::new(read_blob_slice(reader)?))?;
                0
            }
            _ => return Ok(expanded_bytes),
        };
        (0..text_count).try_for_each(|_| reader.read_bytes().map(drop))?;
        let mut vector_count = 0;
        while effect_type == PUT_ROW && reader.read_varint()? != 0 {
            vector_count += 1;
            read_blob_slice(reader)?;
        }
        let has_fields = matches!(effect_type, PUT_ROW | PUT_EDGE);
        let fields = has_fields.then(|| read_blob_slice(reader)).transpose()?;
        visit(fields.filter(|_| effect_type == PUT_ROW).map(|fields| (fields, vector_count)));
    }
}
