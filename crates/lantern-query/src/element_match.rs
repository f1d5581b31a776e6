//! The `$elemMatch` filter.
//!
//! The attribute index does not record which element a value is in. So it finds the rows in which
//! each condition holds for some element, and those rows are read.

use fixedbitset::FixedBitSet;
use lantern_api::{ApiError, Condition, ELEMENT_PATH, Filter};
use lantern_scheduler::yield_if_due;

use crate::budget::MemoryBudget;
use crate::execution::Execution;
use crate::filter::{Visibility, evaluate_filter};
use crate::projection::parse_path_fields;
use crate::row_set::RowSet;
use crate::value_filter::ValueFilter;

/// Returns the rows in which an element of an array at `path` satisfies `filter`. It omits the
/// rows that are dead, hidden or outside `scope`, so that they are not read.
pub(crate) async fn find_element_matches<'a>(
    execution: &'a Execution<'_>,
    path: &str,
    filter: &Filter,
    scope: Option<RowSet<'a>>,
    visibility: Visibility,
) -> Result<RowSet<'a>, ApiError> {
    let candidate_filter = create_candidate_filter(path, filter, &execution.budget)?;
    let mut candidates = match visibility {
        Visibility::AllRows => evaluate_filter(execution, &candidate_filter, visibility).await?,
        Visibility::Permitted => execution.find_allowed_rows(Some(&candidate_filter)).await?,
    };
    candidates.remove_dead(execution.parts);
    if let Some(scope) = scope {
        candidates.combine(&scope, FixedBitSet::intersect_with);
    }
    select_element_matches(execution, path, filter, &candidates).await
}

/// Reads `candidates`, and returns those in which an element of an array at `path` satisfies `filter`.
pub(crate) async fn select_element_matches<'a>(
    execution: &'a Execution<'_>,
    path: &str,
    filter: &Filter,
    candidates: &RowSet<'_>,
) -> Result<RowSet<'a>, ApiError> {
    let filter = ValueFilter::for_elements(path, filter);
    let mut rows = RowSet::create_empty(execution.parts, &execution.budget)?;
    let mut reader = execution.snapshot.create_row_reader(candidates.iter_locations(), &[]);
    while let Some(batch) = execution.read_row_batch(&mut reader).await? {
        for (location, row) in batch {
            yield_if_due().await;
            rows.set(location, filter.matches_value(&parse_path_fields(&row, path)?.into()));
        }
    }
    Ok(rows)
}

/// Returns a filter that holds at least for the rows with an element at `array_path` that satisfies `filter`.
/// Each condition gets a copy of `array_path`, which is charged to `budget`.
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
            Filter::Field { path: join_path(path), condition: condition.clone() }
        }
        Filter::ElementMatch { path, filter } => {
            create_candidate_filter(&join_path(path), filter, budget)?
        }
        _ => Filter::Field { path: array_path.to_owned(), condition: Condition::Exists },
    })
}
