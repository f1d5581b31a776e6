//! Keeps the result of a slow filter valid while other commits overtake it.
//!
//! Evaluating it again behind the closed append gate would stop the tenant's commits for as long as
//! the filter takes. But a row that the transaction neither reads nor writes matched none of its
//! filters. If the row's new version matches none either, the write changes nothing.

use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use lantern_api::{CommitRequest, Filter, Position, Precondition};
use lantern_query::count_matching_rows;
use lantern_run::CompactString;
use lantern_snapshot::Effect;
use lantern_threshold::Threshold;

use crate::{
    error::Result,
    evaluation::{
        ReadSet,
        later_records::{apply_to_empty_snapshot, get_filter, get_row_ids},
    },
    record::decode_record,
};

/// A quicker evaluation is repeated, which costs less than examining the records of a busy tenant.
pub(super) const MIN_REVALIDATED_EVALUATION_TIME: Duration = Duration::from_millis(50);

/// The records that are examined behind the closed gate, in a few milliseconds.
pub(super) const MAX_EXCLUSIVE_RECORD_BYTES: Threshold = Threshold::new(1 << 20, 1..=1024);

/// Moves `reads` past `later_records` and returns `true`, unless they could change `record`, which
/// is the committed result of `request`.
pub(super) async fn advance_reads(
    request: &CommitRequest,
    record: &Bytes,
    reads: &mut ReadSet<'_>,
    later_records: &[(Position, Bytes)],
) -> Result<bool> {
    let filters: Vec<_> = request.operations.iter().filter_map(get_filter).collect();
    let is_position = |precondition| matches!(precondition, &Precondition::Position { .. });
    if request.preconditions.iter().any(is_position)
        || filters.iter().copied().any(Filter::reads_edges)
    {
        return Ok(false);
    }
    let Some(&(head_position, _)) = later_records.last() else { return Ok(true) };

    let own_effects = decode_record(reads.position, record)?.effects;
    let mut used_ids: HashSet<&str> =
        own_effects.iter().flat_map(get_row_ids).map(CompactString::as_str).collect();
    used_ids.extend(reads.rows.keys());
    let is_conflict = |effect: &Effect| {
        matches!(effect, Effect::SetSchema(_) | Effect::PatchRows(_))
            || get_row_ids(effect).iter().any(|id| used_ids.contains(id.as_str()))
    };
    let mut changes = Vec::new();
    for (position, record) in later_records {
        let change = decode_record(*position, record)?;
        if change.effects.iter().any(is_conflict) {
            return Ok(false);
        }
        changes.push(change);
    }

    let view = reads.view.as_ref().expect("a request with a filter has a view");
    let written_rows = apply_to_empty_snapshot(&view.snapshot, reads.position, changes).await?;
    for filter in filters {
        if count_matching_rows(&written_rows, filter).await != Ok(0) {
            return Ok(false);
        }
    }
    reads.position = head_position;
    Ok(true)
}
