//! Finds the rows of one part that satisfy conditions on a path.

use fixedbitset::FixedBitSet;
use futures::future::try_join;
use lantern_api::Fields;
use lantern_index::attribute::{
    Condition, KeyRange, collect_path_values, encode_vector_path, is_timestamp_value,
};
use lantern_scheduler::yield_after_steps;
use lantern_threshold::record_steps;

use super::PathIndex;
use super::patched::find_overlay;
use super::path_index::FieldReader;
use crate::{FieldId, PartData, ReadOptions, RunError, TenantSchema};

/// Returns the rows, dead ones included, for which each of `conditions` holds at `path`.
pub async fn find_rows(
    part: &PartData,
    schema: &TenantSchema,
    path: &str,
    conditions: &[Condition],
    options: ReadOptions,
) -> Result<FixedBitSet, RunError> {
    let compares_instants = conditions.iter().any(|condition| condition.compares_instants);
    let index = PathIndex::open_unpatched(part, schema, path, compares_instants, options).await?;
    let has_index = index.is_some();
    let Candidates { mut certain, mut possible } = match index {
        Some(index) => search_index(&index, conditions).await?,
        None => {
            let certain = FixedBitSet::with_capacity(part.get_summary().row_count as usize);
            let mut possible = certain.clone();
            possible.insert_range(..);
            Candidates { certain, possible }
        }
    };
    if let Some(overlay) = find_overlay(part, path).filter(|_| has_index) {
        Box::pin(overlay.correct_matches(path, conditions, &mut certain, &mut possible)).await?;
    }
    possible.difference_with(&certain);
    if !possible.is_clear() {
        let mut reader = FieldReader::new(part, schema, &possible, options);
        while let Some((ordinal, fields)) = reader.read_next().await? {
            certain.set(ordinal as usize, matches_fields(conditions, &fields, path).await);
        }
    }
    Ok(certain)
}

/// Returns whether each of `conditions` holds for some value at `path`.
pub(super) async fn matches_fields(conditions: &[Condition], fields: &Fields, path: &str) -> bool {
    let values = collect_path_values(fields, path);
    'conditions: for condition in conditions {
        for value in &values {
            yield_after_steps().await;
            if condition.matches_value(value) {
                continue 'conditions;
            }
        }
        return false;
    }
    true
}

/// Returns the rows, dead ones included, that have a vector in the field `field_id`.
pub async fn find_rows_with_vector(
    part: &PartData,
    field_id: FieldId,
    options: ReadOptions,
) -> Result<FixedBitSet, RunError> {
    // The dictionary of a run has no keys for the vectors that a build derived from JSON.
    if let Some(run) = part.get_run() {
        return crate::vector::find_indexed_rows(run, field_id, options).await;
    }
    let index = PathIndex::open_encoded(part, encode_vector_path(field_id.0), options).await?;
    index.find_rows(Condition::for_presence().certain.as_slice()).await
}

/// Returns the rows that have a string in `range` that is indexed as it was written.
async fn find_plain_strings(
    index: &PathIndex<'_>,
    range: &KeyRange,
) -> Result<FixedBitSet, RunError> {
    if !index.walk_values(&KeyRange::cover_written_timestamps(), false).advance().await? {
        return index.find_rows(std::slice::from_ref(range)).await;
    }
    let mut rows = FixedBitSet::with_capacity(index.row_count);
    let mut walk = index.walk_whole_range(range);
    while walk.advance().await? {
        if !is_timestamp_value(walk.get_value()) {
            walk.visit_ordinals(|ordinal| rows.insert(ordinal as usize))?;
        }
    }
    Ok(rows)
}

/// What the keys say about each row.
struct Candidates {
    certain: FixedBitSet,
    /// These rows have to be read, unless they are also in `certain`. It may be empty.
    possible: FixedBitSet,
}

async fn search_index(
    index: &PathIndex<'_>,
    conditions: &[Condition],
) -> Result<Candidates, RunError> {
    // Where every row has one value, that value has to be in all the ranges.
    if conditions.len() > 1
        && let Some(range) = Condition::intersect_ranges(conditions)
        && !index.has_repeated_values().await?
    {
        let certain = index.find_rows(range.as_slice()).await?;
        return Ok(Candidates { certain, possible: FixedBitSet::new() });
    }
    let mut result: Option<Candidates> = None;
    for condition in conditions {
        // A cached result takes no block, and so passes no other yield point.
        record_steps(64 + index.row_count / 256);
        yield_after_steps().await;
        let certain = index.find_rows(condition.certain.as_slice());
        let (mut certain, possible) = match condition.uncertain.as_slice() {
            [] => (certain.await?, FixedBitSet::new()),
            ranges => Box::pin(try_join(certain, index.find_rows(ranges))).await?,
        };
        if let Some(range) = &condition.plain_strings {
            certain.union_with(&Box::pin(find_plain_strings(index, range)).await?);
        }
        match &mut result {
            None => result = Some(Candidates { certain, possible }),
            Some(result) => {
                result.certain.intersect_with(&certain);
                result.possible.union_with(&possible);
            }
        }
    }
    result.ok_or(RunError::InvalidArgument("conditions is empty"))
}
