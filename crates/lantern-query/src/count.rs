//! The `count` query and its groups.

use std::cmp::{Ordering, Reverse};
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use futures::future::try_join_all;
use lantern_api::{ApiError, CountQuery, ErrorCode, ID_FIELD, QueryResult, ResultGroup};
use lantern_index::attribute::{
    KeyRange, collect_path_values, decode_value, encode_exact_value, encode_indexed_value,
    get_order_prefix, is_hashed_value, is_timestamp_value,
};
use lantern_run::attribute::PathIndex;
use lantern_scheduler::yield_if_due;
use lantern_snapshot::RowLocation;
use serde_json::Value;

use crate::coordinator::Coordinator;
use crate::execution::Execution;
use crate::page::{ItemSize, Page};
use crate::part_searcher::{RowCondition, SearchDefinition};
use crate::projection::parse_attributes;
use crate::ranking::{IdSource, keep_first_with_ties, order_ties_by_id};
use crate::row_set::RowSet;
use crate::scan::find_first_rows_by_id;
use lantern_run::QUERY_READ_OPTIONS;

#[derive(Clone, Default)]
struct Group {
    /// The encoded value. A long string is hashed until [`resolve_strings`] has read it.
    value: Vec<u8>,
    count: u64,
    /// If only a row has the text of the value: the first row of the group in each part.
    sample_rows: Vec<RowLocation>,
    /// The text of a timestamp in the row of the group that has the smallest id.
    written_timestamp: Option<Value>,
}

impl Group {
    fn compare_by_order_prefix(&self, other: &Self) -> Ordering {
        fn get_key(group: &Group) -> (Reverse<u64>, &[u8]) {
            (Reverse(group.count), get_order_prefix(&group.value))
        }
        get_key(self).cmp(&get_key(other))
    }
}

pub(crate) async fn run_count(
    execution: &Execution<'_>,
    query: &CountQuery,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let Some(path) = &query.group_by else {
        let (mut selection, resolution) = execution.resolve_filters(query.filter.as_ref()).await?;
        let coordinator = Coordinator::new(execution, SearchDefinition::default());
        let filter = query.filter.as_ref().map(|filter| resolution.apply_to(filter));
        let identify = |filter| coordinator.identify_condition(RowCondition::Filter(filter));
        selection.conditions.extend(filter.map(identify));
        let count = Some(coordinator.count_rows(&selection).await? as u64);
        return Ok(QueryResult { count, ..QueryResult::default() });
    };
    let allowed = execution.find_allowed_rows(query.filter.as_ref()).await?;
    let mut result = QueryResult { count: Some(allowed.count_rows() as u64), ..Default::default() };
    // One more group shows whether the result is truncated.
    let limit = page.limit + 1;
    let groups = if path == ID_FIELD {
        let locations = find_first_rows_by_id(execution, &allowed, limit).await?;
        let ids = execution.read_ids(&locations).await?;
        ids.into_iter()
            .map(|id| ResultGroup { value: id.as_str().into(), count: 1, ..Default::default() })
            .collect()
    } else {
        let groups = find_largest_groups(execution, path, &allowed, limit).await?;
        resolve_strings(execution, path, groups, limit).await?
    };
    let result_groups = result.groups.insert(Vec::new());
    for group in groups {
        if !page.admit_item(ItemSize::for_text(group.value.as_str().unwrap_or_default()))? {
            result.truncated = true;
            break;
        }
        result_groups.push(group);
    }
    Ok(result)
}

/// Merges the sorted values of all parts, so memory depends on `limit` and not on their number.
async fn find_largest_groups(
    execution: &Execution<'_>,
    path: &str,
    allowed: &RowSet<'_>,
    limit: usize,
) -> Result<Vec<Group>, ApiError> {
    let snapshot = execution.snapshot;
    let parts = execution.parts.iter().zip(&allowed.parts);
    let indexes = try_join_all(parts.map(|(part, rows)| {
        PathIndex::open(part.get_data(), snapshot.get_schema(), path, rows, QUERY_READ_OPTIONS)
    }))
    .await?;
    let scalars = KeyRange::cover_scalars();
    let mut walks: Vec<_> = indexes.iter().map(|index| index.walk_whole_range(&scalars)).collect();
    let has_values = try_join_all(walks.iter_mut().map(|walk| walk.advance())).await?;
    let mut next_values: BinaryHeap<_> = (0..walks.len())
        .filter(|&part_index| has_values[part_index])
        .map(|part_index| Reverse((walks[part_index].get_value().to_vec(), part_index)))
        .collect();

    let mut groups: Vec<Group> = Vec::new();
    let mut group = Group::default();
    // The last group that survived a pruning. Whatever sorts after it cannot be in the result.
    let mut threshold_index = None;
    let mut pruning_length = 2 * limit;
    for value_index in 1u64.. {
        if value_index % 1024 == 0 {
            yield_if_due().await;
        }
        let Some(mut next_value) = next_values.peek_mut() else { break };
        let Reverse((value, part_index)) = &mut *next_value;
        let (part_index, walk) = (*part_index, &mut walks[*part_index]);
        let rows = &allowed.parts[part_index];
        group.value.clone_from(value);
        group.count += walk.count_ordinals(rows)?;
        if is_timestamp_value(value) || (is_hashed_value(value) && group.sample_rows.is_empty()) {
            let mut first_row = None;
            walk.visit_ordinals(|ordinal| {
                if first_row.is_none() && rows.contains(ordinal as usize) {
                    first_row = Some(RowLocation { part_index, ordinal });
                }
            })?;
            group.sample_rows.extend(first_row);
        }
        if walk.advance().await? {
            walk.get_value().clone_into(value);
            drop(next_value);
        } else {
            PeekMut::pop(next_value);
        }
        if next_values.peek().is_some_and(|Reverse((value, _))| *value == group.value) {
            continue;
        }
        let is_candidate = |index: usize| group.compare_by_order_prefix(&groups[index]).is_le();
        if group.count > 0 && threshold_index.is_none_or(is_candidate) {
            groups.push(group.clone());
        }
        group.count = 0;
        group.sample_rows.clear();
        if groups.len() >= pruning_length {
            keep_first_with_ties(&mut groups, limit, Group::compare_by_order_prefix);
            threshold_index = Some(groups.len() - 1);
            pruning_length = 2 * groups.len();
            execution.budget.reserve(pruning_length * 3 * size_of::<Group>())?;
        }
    }
    keep_first_with_ties(&mut groups, limit, Group::compare_by_order_prefix);
    Ok(groups)
}

/// Returns the sample row with the smallest id of each of `groups`.
async fn select_sample_rows(
    execution: &Execution<'_>,
    groups: &[Group],
) -> Result<Vec<RowLocation>, ApiError> {
    let list_samples = |group: &Group| group.sample_rows.iter().map(|&row| ((), row)).collect();
    let mut samples: Vec<Vec<_>> = groups.iter().map(list_samples).collect();
    let ties = samples.iter_mut().map(Vec::as_mut_slice).filter(|rows| rows.len() > 1).collect();
    order_ties_by_id(execution, ties).await?;
    Ok(samples.iter().map(|rows| rows[0].1).collect())
}

/// Reads long strings and the text of timestamps from rows, and returns the first `limit` groups.
async fn resolve_strings(
    execution: &Execution<'_>,
    path: &str,
    groups: Vec<Group>,
    limit: usize,
) -> Result<Vec<ResultGroup>, ApiError> {
    let report_corruption = || {
        let message = format!("the index of field {path:?} has a value that its rows do not have");
        ApiError::new(ErrorCode::Corruption, message)
    };
    let (sampled_groups, mut groups): (Vec<_>, Vec<_>) =
        groups.into_iter().partition(|group| !group.sample_rows.is_empty());
    let select_first = |groups: &mut Vec<Group>| {
        groups.sort_by(|a, b| b.count.cmp(&a.count).then_with(|| a.value.cmp(&b.value)));
        groups.truncate(limit);
        execution.budget.reserve(groups.iter().map(|group| group.value.len()).sum()).map(drop)
    };
    for batch in sampled_groups.chunks(execution.get_row_batch_size()) {
        let locations = select_sample_rows(execution, batch).await?;
        for (group, row) in batch.iter().zip(execution.read_rows(&locations, &[]).await?) {
            yield_if_due().await;
            let fields = parse_attributes(&row)?;
            let is_group_value = |value: &&Value| {
                encode_indexed_value(value).is_some_and(|encoded| encoded == group.value)
            };
            let value = collect_path_values(&fields, path).into_iter().find(is_group_value);
            let written_timestamp = value.filter(|_| !is_hashed_value(&group.value)).cloned();
            let value = value.and_then(encode_exact_value).ok_or_else(report_corruption)?;
            groups.push(Group {
                value,
                count: group.count,
                sample_rows: Vec::new(),
                written_timestamp,
            });
        }
        select_first(&mut groups)?;
    }
    select_first(&mut groups)?;
    let decode_group = |Group { value, count, written_timestamp, .. }| {
        let value = written_timestamp.or_else(|| decode_value(&value));
        Ok(ResultGroup { value: value.ok_or_else(report_corruption)?, count, ..Default::default() })
    };
    groups.into_iter().map(decode_group).collect()
}
