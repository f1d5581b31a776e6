//! The `$elemMatch` filter.
//!
//! The attribute index does not record which element a value is in. So it finds the rows in which
//! the path may be an array and each condition holds for some element, and those rows are read.

use fixedbitset::FixedBitSet;
use futures::future::try_join3;
use lantern_api::{ApiError, Condition, ELEMENT_PATH, Filter};
use lantern_scheduler::{ExclusiveSection, StageTimer, yield_if_due};
use lantern_snapshot::{RowLocation, Snapshot};

use super::filter::{FilterScope, estimate_value_bytes, evaluate_filter, find_array_rows};
use crate::budget::MemoryBudget;
use crate::projection::parse_path_fields;
use crate::row_set::RowSet;
use crate::value_filter::ValueFilter;

/// Returns the rows in which an element of an array at `path` satisfies `filter`. It omits the
/// rows that are dead, hidden or outside `restriction`, so that they are not read.
pub(super) async fn find_element_matches<'a>(
    scope: &FilterScope<'_, 'a>,
    path: &str,
    filter: &Filter,
    restriction: Option<RowSet<'a>>,
) -> Result<RowSet<'a>, ApiError> {
    let candidate_filter = create_candidate_filter(path, filter, scope.budget)?;
    let visible_rows = scope.searcher.get_visible_rows(scope.permission_filter);
    let array_rows = find_array_rows(scope, path);
    let (mut candidates, array_rows, visible_rows) =
        try_join3(evaluate_filter(scope, &candidate_filter), array_rows, visible_rows).await?;
    candidates.combine(&array_rows, FixedBitSet::intersect_with);
    drop(array_rows);
    candidates.remove_dead(scope.parts);
    if let Some(visible_rows) = visible_rows {
        let pairs = candidates.parts.iter_mut().zip(&visible_rows[scope.part_indexes.clone()]);
        pairs.for_each(|(rows, visible_rows)| rows.intersect_with(visible_rows));
    }
    if let Some(restriction) = restriction {
        candidates.combine(&restriction, FixedBitSet::intersect_with);
    }
    let first_part_index = scope.part_indexes.start;
    let locations = (candidates.iter_locations())
        .map(move |row| RowLocation { part_index: first_part_index + row.part_index, ..row });
    let mut rows = RowSet::create_empty(scope.parts, scope.budget)?;
    let add_match = |location| scope.insert_row(&mut rows, location);
    select_element_matches(scope.searcher.snapshot, path, filter, locations, add_match).await?;
    Ok(rows)
}

/// Reads `candidates`, and calls `add_match` for those in which an element of an array at `path`
/// satisfies `filter`.
pub(super) async fn select_element_matches(
    snapshot: &Snapshot,
    path: &str,
    filter: &Filter,
    candidates: impl IntoIterator<Item = RowLocation>,
    mut add_match: impl FnMut(RowLocation),
) -> Result<(), ApiError> {
    let _timer = StageTimer::start("rows");
    let filter = ValueFilter::for_elements(path, filter).await?;
    let mut reader = snapshot.create_row_reader(candidates, &[]);
    while let Some(batch) = reader.read_batch().await? {
        for (location, row) in batch {
            let _section = ExclusiveSection::enter_for_row(row.fields.len()).await;
            yield_if_due().await;
            let parsed = parse_path_fields(&row, path)?;
            if filter.matches_value(&parsed.fields.into()).await {
                add_match(location);
            }
        }
    }
    Ok(())
}

/// Returns a filter that holds at least for the rows with an element at `array_path` that satisfies `filter`.
/// Each condition gets a copy of `array_path` and of its operand, which are charged to `budget`.
pub(crate) fn create_candidate_filter(
    array_path: &str,
    filter: &Filter,
    budget: &MemoryBudget,
) -> Result<Filter, ApiError> {
    budget.consume(array_path.len())?;
    let join_path = |path: &str| match path {
        ELEMENT_PATH => array_path.to_owned(),
        _ => [array_path, path].join("."),
    };
    let convert_members = |members: &[Filter]| -> Result<Vec<_>, _> {
        members.iter().map(|member| create_candidate_filter(array_path, member, budget)).collect()
    };
    Ok(match filter {
        Filter::And(members) if !members.is_empty() => Filter::And(convert_members(members)?),
        Filter::Or(members) => Filter::Or(convert_members(members)?),
        Filter::Field { path, condition } => {
            budget.consume(match condition {
                Condition::Equal(value) | Condition::Compare(_, value) => {
                    estimate_value_bytes(value)
                }
                Condition::In(values) => values.iter().map(estimate_value_bytes).sum(),
                Condition::Prefix(prefix) => prefix.len(),
                Condition::Exists => 0,
            })?;
            Filter::Field { path: join_path(path), condition: condition.clone() }
        }
        Filter::ElementMatch { path, filter } => {
            create_candidate_filter(&join_path(path), filter, budget)?
        }
        _ => Filter::Field { path: array_path.to_owned(), condition: Condition::Exists },
    })
}
