//! Decides whether a `patch_where` is logged as its ids and its patch, instead of as whole rows.
//!
//! Such a patch neither reads nor rewrites the rows of runs. But it stays in their overlays until a
//! merge, and the next query of each changed path rebuilds that path's dictionary.

use lantern_api::limits::MAX_ROW_BYTES;
use lantern_api::{ApiError, PatchWhere, SettingKey, check_limit};
use lantern_run::{Row, RowPatch, RunError};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::{Part, PartKind, Snapshot};
use serde_json::value::to_raw_value;

use super::{PATCH_CHUNK_ROW_COUNT, collect_vector_fields};

/// Every checkpoint stores the overlays again, so a larger patch rewrites its rows.
const MAX_PATCH_BYTES: usize = 4 << 10;
/// For this many overlay entries of a tenant, a patch needs the minimum row count once more.
const ENTRIES_PER_MIN_ROW_COUNT: usize = 32;

pub(crate) struct PlannedPatch {
    pub patch: RowPatch,
    /// An upper bound on what the patch adds to its rows, plus the copies of rows in memory.
    pub expanded_bytes: usize,
}

/// Returns the patch for the rows `ids` of `snapshot`, or `None` if they have to be rewritten.
pub(crate) async fn plan_bulk_patch(
    operation: &PatchWhere,
    snapshot: &Snapshot,
    ids: &[&str],
    min_row_count: usize,
) -> Result<Option<PlannedPatch>, ApiError> {
    let (schema, parts) = (snapshot.get_schema(), snapshot.load_parts().await?);
    let entry_count: usize = parts.iter().map(|part| part.get_overlay_entries().len()).sum();
    let needs_rewrite = |name: &String| {
        let mut declared_paths = schema.vectors.keys().chain(schema.text.keys());
        name.contains('.') || declared_paths.any(|path| path.split('.').next() == Some(name))
    };
    if ids.len() < min_row_count * (1 + entry_count / ENTRIES_PER_MIN_ROW_COUNT)
        || operation.set.keys().chain(&operation.unset).any(needs_rewrite)
    {
        return Ok(None);
    }
    let patch = convert_patch(operation);
    let patch_bytes = patch.get_byte_count();
    let mut expanded_bytes = ids.len() * patch_bytes;
    // Near its quota, a tenant needs the exact sizes of the new rows.
    let quota = schema.get_setting(SettingKey::LogicalBytes).unwrap_or(u64::MAX);
    if patch_bytes > MAX_PATCH_BYTES
        || snapshot.get_max_logical_bytes() + expanded_bytes as u64 > quota
    {
        return Ok(None);
    }

    let needs_rows = |part: &Part| {
        let patch_sizes =
            part.get_overlay_entries().iter().map(|entry| entry.patch.get_byte_count());
        let max_row_bytes = part.get_data().get_summary().logical_size.max_row_bytes as usize;
        part.get_kind() != PartKind::Stored
            || max_row_bytes + patch_sizes.sum::<usize>() + patch_bytes > MAX_ROW_BYTES
    };
    let needs_rows: Vec<bool> = parts.iter().map(needs_rows).collect();
    let locations = snapshot.locate_rows(ids).await?.into_iter().flatten();
    let locations: Vec<_> = locations.filter(|location| needs_rows[location.part_index]).collect();
    let vector_fields = collect_vector_fields(schema);
    for chunk in locations.chunks(PATCH_CHUNK_ROW_COUNT) {
        for (location, row) in chunk.iter().zip(snapshot.read_rows(chunk, &vector_fields).await?) {
            if row.get_byte_count() + patch_bytes > MAX_ROW_BYTES {
                check_patched_size(&row, &patch)?;
            }
            if parts[location.part_index].get_kind() != PartKind::Stored {
                expanded_bytes += row.fields.len() + size_of::<Row>();
            }
            yield_if_due().await;
        }
    }
    Ok(Some(PlannedPatch { patch, expanded_bytes }))
}

fn convert_patch(operation: &PatchWhere) -> RowPatch {
    let values = operation.set.iter().map(|(name, value)| {
        (name.into(), Some(to_raw_value(value).expect("all keys are strings")))
    });
    RowPatch(values.chain(operation.unset.iter().map(|name| (name.into(), None))).collect())
}

fn check_patched_size(row: &Row, patch: &RowPatch) -> Result<(), ApiError> {
    let row = row.apply_patches([patch], row.version).map_err(RunError::from_memory_corruption)?;
    check_row_size(&row.id, row.get_byte_count() - row.id.len())
}

/// `size` is that of the fields and the vectors.
pub(crate) fn check_row_size(id: &str, size: usize) -> Result<(), ApiError> {
    check_limit("the size in bytes of the row", size, MAX_ROW_BYTES)
        .map_err(|error| error.with_location(format_args!("row {id:?}")))
}
