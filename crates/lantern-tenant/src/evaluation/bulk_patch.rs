//! Decides whether a `patch_where` is logged as its ids and its patch, instead of as whole rows.
//!
//! Such a patch neither reads nor rewrites the rows of runs. But it stays in their overlays until a
//! merge, and the next query of each changed path rebuilds that path's dictionary.
//!
//! Its cost depends on the *layout*: which rows are in memory, and how many overlay entries await a
//! merge. Whether a transaction is aborted must not. So one that is too large only for the present
//! layout is evaluated again after a checkpoint, and then ignores the entries of other transactions.

use lantern_api::limits::{MAX_EFFECT_BYTES, MAX_ROW_BYTES, measure_row_size};
use lantern_api::{ApiError, ErrorCode, Fields, Gate, check_limit};
use lantern_run::{Row, RowPatch, RunError};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::{Part, PartKind, Snapshot};
use lantern_threshold::Threshold;

use super::collect_vector_fields;
use crate::TenantOptions;

/// Every checkpoint stores the overlays again, so a larger patch rewrites its rows.
const MAX_PATCH_BYTES: Threshold = Threshold::new(4 << 10, 16..=256);
/// For this many overlay entries of a tenant, a patch needs the minimum row count once more.
const ENTRIES_PER_MIN_ROW_COUNT: Threshold = Threshold::new(32, 1..=4);

pub(crate) struct PlannedPatch {
    pub patch: RowPatch,
    /// An upper bound on what the patch adds to its rows, plus the copies of rows in memory.
    pub expanded_bytes: usize,
    /// The share of `expanded_bytes` that does not depend on the layout.
    pub effect_bytes: usize,
}

/// Plans the bulk patches of one evaluation.
pub(crate) struct PatchPlanner {
    min_row_count: usize,
    is_after_checkpoint: bool,
    patch_count: usize,
    /// The copies of rows that earlier transactions left in memory.
    copied_bytes: usize,
    /// Whether rows were rewritten only because of the overlay entries of earlier transactions.
    has_avoidable_rewrite: bool,
}

/// Clients get this only if the rows were written again during the checkpoint.
pub(crate) fn report_checkpoint_needed() -> ApiError {
    let message = format!("over {MAX_EFFECT_BYTES} bytes of the patched rows await a checkpoint");
    ApiError::overloaded(Gate::Checkpoints, message)
}

impl PatchPlanner {
    pub fn new(options: &TenantOptions, is_after_checkpoint: bool) -> Self {
        Self {
            min_row_count: options.min_bulk_patch_row_count,
            is_after_checkpoint,
            patch_count: 0,
            copied_bytes: 0,
            has_avoidable_rewrite: false,
        }
    }

    pub fn get_copied_bytes(&self) -> usize {
        self.copied_bytes
    }

    /// Replaces an `error` about the size of the effects, if another layout might avoid it.
    pub fn classify_size_error(&self, error: ApiError) -> ApiError {
        let depends_on_layout = self.copied_bytes > 0 || self.has_avoidable_rewrite;
        match error.code == ErrorCode::LimitExceeded
            && depends_on_layout
            && !self.is_after_checkpoint
        {
            true => report_checkpoint_needed(),
            false => error,
        }
    }

    /// Returns whether a patch of `row_count` rows can be a bulk patch under some layout.
    pub fn has_enough_rows(&self, row_count: usize) -> bool {
        row_count >= self.get_min_row_count(self.patch_count).max(1)
    }

    fn get_min_row_count(&self, entry_count: usize) -> usize {
        self.min_row_count
            * (1 + entry_count / ENTRIES_PER_MIN_ROW_COUNT.get_limit_for(entry_count))
    }

    /// Returns the patch for the rows `ids` of `snapshot`, or `None` if they have to be rewritten.
    pub async fn plan_patch(
        &mut self,
        set: &Fields,
        unset: &[String],
        snapshot: &Snapshot,
        ids: &[&str],
    ) -> Result<Option<PlannedPatch>, ApiError> {
        let (schema, parts) = (snapshot.get_schema(), snapshot.load_parts().await?);
        let needs_rewrite = |name: &String| {
            let pending_paths = schema.get_pending_fields().keys();
            let mut declared_paths =
                schema.vectors.keys().chain(schema.text.keys()).chain(pending_paths);
            name.contains('.') || declared_paths.any(|path| path.split('.').next() == Some(name))
        };
        if !self.has_enough_rows(ids.len()) || set.keys().chain(unset).any(needs_rewrite) {
            return Ok(None);
        }
        let patch = convert_patch(set, unset);
        let patch_bytes = patch.get_byte_count();
        if MAX_PATCH_BYTES.is_exceeded_by(patch_bytes) {
            return Ok(None);
        }
        let entry_count = parts.iter().map(|part| part.get_overlay_entries().len()).sum();
        if !self.is_after_checkpoint && ids.len() < self.get_min_row_count(entry_count) {
            self.has_avoidable_rewrite = true;
            return Ok(None);
        }

        let (mut effect_bytes, mut copied_bytes) = (ids.len() * patch_bytes, 0);
        let needs_rows = |part: &Part| {
            let patch_sizes =
                part.get_overlay_entries().iter().map(|entry| entry.patch.get_byte_count());
            let max_row_bytes = part.get_data().get_summary().logical_size.max_row_bytes as usize;
            part.get_kind() != PartKind::Stored
                || max_row_bytes + patch_sizes.sum::<usize>() + patch_bytes > MAX_ROW_BYTES
        };
        let needs_rows: Vec<bool> = parts.iter().map(needs_rows).collect();
        let locations = snapshot.locate_rows(ids).await?.into_iter().flatten();
        let locations: Vec<_> =
            locations.filter(|location| needs_rows[location.part_index]).collect();
        let vector_fields = collect_vector_fields(schema);
        let mut reader = snapshot.create_row_reader(locations, &vector_fields);
        while let Some(rows) = reader.read_batch().await? {
            for (location, row) in rows {
                if row.get_byte_count() + patch_bytes > MAX_ROW_BYTES {
                    check_patched_size(&row, &patch)?;
                }
                if parts[location.part_index].get_kind() != PartKind::Stored {
                    let is_own_row = row.version > snapshot.get_position();
                    *(if is_own_row { &mut effect_bytes } else { &mut copied_bytes }) +=
                        row.fields.len() + size_of::<Row>();
                }
                yield_if_due().await;
            }
        }
        self.patch_count += 1;
        self.copied_bytes += copied_bytes;
        if self.copied_bytes > MAX_EFFECT_BYTES {
            return Err(report_checkpoint_needed());
        }
        Ok(Some(PlannedPatch { patch, expanded_bytes: effect_bytes + copied_bytes, effect_bytes }))
    }
}

fn convert_patch(set: &Fields, unset: &[String]) -> RowPatch {
    let values = set.iter().map(|(name, value)| (name.into(), Some(value.to_string().into())));
    RowPatch(values.chain(unset.iter().map(|name| (name.into(), None))).collect())
}

fn check_patched_size(row: &Row, patch: &RowPatch) -> Result<(), ApiError> {
    let new_row =
        row.apply_patches([patch], row.version).map_err(RunError::from_memory_corruption)?;
    check_row_size(&row.id, measure_stored_row(&new_row), Some(row))
}

fn measure_stored_row(row: &Row) -> usize {
    measure_row_size(row.fields.len(), row.get_byte_count() - row.id.len() - row.fields.len())
}

/// `size` is from [`measure_row_size`]. A patch that does not enlarge `old_row` always passes.
pub(crate) fn check_row_size(id: &str, size: usize, old_row: Option<&Row>) -> Result<(), ApiError> {
    if old_row.is_some_and(|row| size <= measure_stored_row(row)) {
        return Ok(());
    }
    check_limit("the size in bytes of the row", size, MAX_ROW_BYTES)
        .map_err(|error| error.with_location(format_args!("row {id:?}")))
}
