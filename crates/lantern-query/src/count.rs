//! The `count` query and its groups.

use std::cmp::{Ordering, Reverse};
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use futures::future::try_join_all;
use lantern_api::{ApiError, CountQuery, ErrorCode, ID_FIELD, QueryResult, ResultGroup};
use lantern_index::attribute::{
    KeyRange, collect_path_values, decode_value, encode_exact_value, encode_indexed_value,
    get_order_prefix, is_hashed_value, is_timestamp_value,
};
use lantern_run::attribute::{PathIndex, ValueWalk};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::RowLocation;
use serde_json::Value;

use crate::coordinator::Coordinator;
use crate::execution::Execution;
use crate::page::{ItemSize, Page};
use crate::part_searcher::{RowCondition, SearchDefinition};
use crate::projection::parse_attributes;
use crate::ranking::{IdSource, order_ties_by_id};
use crate::row_set::RowSet;
use crate::scan::{find_first_rows_by_id, find_first_values};
use lantern_run::QUERY_READ_OPTIONS;

/// The unread groups that wait for their rows, which take about 200 bytes each.
const TIED_GROUP_BATCH_SIZE: usize = 4096;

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
    /// This is the order of the result, except among hashed strings with the same count and prefix.
    fn compare_encoded(&self, other: &Self) -> Ordering {
        other.count.cmp(&self.count).then_with(|| self.value.cmp(&other.value))
    }
}

/// Merges the sorted values of all parts into groups.
struct GroupWalk<'a> {
    allowed: &'a RowSet<'a>,
    walks: Vec<ValueWalk<'a>>,
    /// The current value and the index of each unfinished walk.
    next_values: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
    group: Group,
    value_count: u64,
}

impl<'a> GroupWalk<'a> {
    async fn start(
        indexes: &'a [PathIndex<'a>],
        allowed: &'a RowSet<'a>,
        range: &KeyRange,
    ) -> Result<Self, ApiError> {
        let mut walks: Vec<_> = indexes.iter().map(|index| index.walk_whole_range(range)).collect();
        let has_values = try_join_all(walks.iter_mut().map(|walk| walk.advance())).await?;
        let next_values = (0..walks.len())
            .filter(|&part_index| has_values[part_index])
            .map(|part_index| Reverse((walks[part_index].get_value().to_vec(), part_index)))
            .collect();
        Ok(Self { allowed, walks, next_values, group: Group::default(), value_count: 0 })
    }

    /// Returns the next value that an allowed row has.
    async fn find_next_group(&mut self) -> Result<Option<&Group>, ApiError> {
        let group = &mut self.group;
        group.count = 0;
        group.sample_rows.clear();
        loop {
            self.value_count += 1;
            if self.value_count.is_multiple_of(1024) {
                yield_if_due().await;
            }
            let Some(mut next_value) = self.next_values.peek_mut() else { return Ok(None) };
            let Reverse((value, part_index)) = &mut *next_value;
            let (part_index, walk) = (*part_index, &mut self.walks[*part_index]);
            let rows = &self.allowed.parts[part_index];
            group.value.clone_from(value);
            group.count += walk.count_ordinals(rows)?;
            if is_timestamp_value(value) || (is_hashed_value(value) && group.sample_rows.is_empty())
            {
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
            let next_value = self.next_values.peek();
            if group.count > 0 && next_value.is_none_or(|Reverse((value, _))| *value != group.value)
            {
                return Ok(Some(group));
            }
        }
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
        let groups = resolve_strings(execution, path, groups, limit).await?;
        groups.into_iter().map(|group| decode_group(path, group)).collect::<Result<Vec<_>, _>>()?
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

/// Returns the first `limit` groups, in memory that depends on `limit` and not on their number.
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
    let _reservation = execution.budget.reserve(6 * limit * size_of::<Group>())?;
    let keep_first = |groups: &mut Vec<Group>| {
        groups.sort_by(Group::compare_encoded);
        groups.truncate(limit);
    };
    let mut walk = GroupWalk::start(&indexes, allowed, &KeyRange::cover_scalars()).await?;
    let mut groups: Vec<Group> = Vec::new();
    // Values ascend, so a later group needs a higher count than the last one that has survived a pruning.
    let mut min_count = 0;
    while let Some(group) = walk.find_next_group().await? {
        if group.count > min_count {
            groups.push(group.clone());
        }
        if groups.len() == 2 * limit {
            keep_first(&mut groups);
            min_count = groups[limit - 1].count;
        }
    }
    drop(walk);
    keep_first(&mut groups);
    if let Some(last) = groups.get(limit - 1).filter(|last| is_hashed_value(&last.value)).cloned() {
        // Their digests have selected the groups with the count and the prefix of the last one.
        let range = KeyRange::cover_long_strings(get_order_prefix(&last.value));
        groups.retain(|group| group.count != last.count || group.value < range.start);
        let walk = GroupWalk::start(&indexes, allowed, &range).await?;
        let has_repeats = try_join_all(indexes.iter().map(PathIndex::has_repeated_values)).await?;
        let tied_limit = limit - groups.len();
        groups.extend(match has_repeats.contains(&true) {
            true => read_first_strings(execution, path, walk, last.count, tied_limit).await?,
            false => scan_first_strings(execution, path, walk, last.count, tied_limit).await?,
        });
    }
    Ok(groups)
}

/// Returns the first `limit` groups of `walk` that have `count` rows, with their exact values. No row
/// may have two values, since the result is that of a scan of one row of each group.
async fn scan_first_strings(
    execution: &Execution<'_>,
    path: &str,
    mut walk: GroupWalk<'_>,
    count: u64,
    limit: usize,
) -> Result<Vec<Group>, ApiError> {
    let mut sample_rows = RowSet::create_empty(execution.parts, execution.budget)?;
    while let Some(group) = walk.find_next_group().await? {
        if group.count == count {
            sample_rows.set(group.sample_rows[0], true);
        }
    }
    let values = find_first_values(execution, path, &sample_rows, limit).await?;
    Ok(values.into_iter().map(|value| Group { value, count, ..Group::default() }).collect())
}

/// Like [`scan_first_strings`] for any rows, of which it reads one for each group.
async fn read_first_strings(
    execution: &Execution<'_>,
    path: &str,
    mut walk: GroupWalk<'_>,
    count: u64,
    limit: usize,
) -> Result<Vec<Group>, ApiError> {
    let mut groups = Vec::new();
    while let Some(group) = walk.find_next_group().await? {
        if group.count == count {
            groups.push(group.clone());
        }
        if groups.len() == limit + TIED_GROUP_BATCH_SIZE {
            groups = resolve_strings(execution, path, groups, limit).await?;
        }
    }
    resolve_strings(execution, path, groups, limit).await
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
) -> Result<Vec<Group>, ApiError> {
    let (sampled_groups, mut groups): (Vec<_>, Vec<_>) =
        groups.into_iter().partition(|group| !group.sample_rows.is_empty());
    let select_first = |groups: &mut Vec<Group>| {
        groups.sort_by(Group::compare_encoded);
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
            let value =
                value.and_then(encode_exact_value).ok_or_else(|| report_corruption(path))?;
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
    Ok(groups)
}

fn decode_group(path: &str, group: Group) -> Result<ResultGroup, ApiError> {
    let value = group.written_timestamp.or_else(|| decode_value(&group.value));
    let value = value.ok_or_else(|| report_corruption(path))?;
    Ok(ResultGroup { value, count: group.count, ..Default::default() })
}

fn report_corruption(path: &str) -> ApiError {
    let message = format!("the index of field {path:?} has a value that its rows do not have");
    ApiError::new(ErrorCode::Corruption, message)
}
