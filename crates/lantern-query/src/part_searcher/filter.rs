//! Evaluates a filter to the set of matching rows.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use fixedbitset::FixedBitSet;
use futures::future::{BoxFuture, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lantern_api::{ApiError, Comparison, Filter, ID_FIELD, NodeSet, Reachable, VERSION_FIELD};
use lantern_index::attribute::{Condition, KeyRange};
use lantern_run::attribute::{ValueSets, find_rows, find_rows_with_vector};
use lantern_run::{PartData, QUERY_READ_OPTIONS, RunError, TenantSchema};
use lantern_scheduler::{MemoryAccount, yield_after_steps, yield_if_due};
use lantern_snapshot::{Part, RowLocation, locate_rows_in_parts};
use lantern_threshold::{Threshold, record_steps};
use serde_json::Value;

use super::element_match::find_element_matches;
use super::text_match::find_text_matches;
use super::{CappedGroups, PartSearcher, ReachableRows, ResolvedFilter};
use crate::budget::MemoryBudget;
use crate::row_set::RowSet;

/// The members of one `$and` or `$or` that are evaluated at once. Each holds a bitmap of all rows.
const MAX_CONCURRENT_MEMBERS: Threshold = Threshold::new(16, 1..=2);
/// An estimate for the future of one member that waits for its turn.
const OPERAND_BYTES: usize = 1024;
/// The copy of one scalar of `$in`, and its two key ranges.
const LIST_VALUE_BYTES: usize = 256;
/// A node of the B-tree of a JSON object. It has up to 11 members, and usually at least 6.
const MAP_NODE_BYTES: usize = 640;
/// Encoding and sorting one scalar of `$in` takes about this many steps, and a batch about a millisecond.
const COMPILED_VALUE_STEPS: usize = 25;
const MAX_COMPILED_VALUE_COUNT: Threshold = Threshold::new(4096, 1..=2);
const ID_BATCH_SIZE: Threshold = Threshold::new(4096, 1..=2);

/// The group of parts on which a filter is evaluated. A [`RowSet`] here has only their bitmaps.
pub(super) struct FilterScope<'s, 'a> {
    pub searcher: &'s PartSearcher<'a>,
    pub part_indexes: Range<usize>,
    pub parts: &'a [Part],
    pub budget: &'a MemoryBudget,
    /// It is `None` for the top-level filter itself, which cannot depend on its own result.
    pub permission_filter: Option<ResolvedFilter<'s>>,
    /// See [`ResolvedFilter::reachable_rows`].
    pub reachable_rows: &'s [ReachableRows],
}

impl<'s, 'a> FilterScope<'s, 'a> {
    pub fn new(
        searcher: &'s PartSearcher<'a>,
        part_indexes: Range<usize>,
        permission_filter: Option<ResolvedFilter<'s>>,
    ) -> Self {
        let (parts, budget) = (&searcher.parts[part_indexes.clone()], searcher.budget);
        Self { searcher, part_indexes, parts, budget, permission_filter, reachable_rows: &[] }
    }

    pub fn get_schema(&self) -> &'a TenantSchema {
        self.searcher.snapshot.get_schema()
    }

    /// Adds the row at `location` of the snapshot to `rows`, if it is in one of these parts.
    pub fn insert_row(&self, rows: &mut RowSet, location: RowLocation) {
        if self.part_indexes.contains(&location.part_index) {
            rows.parts[location.part_index - self.part_indexes.start]
                .insert(location.ordinal as usize);
        }
    }
}

/// Returns the rows that match `filter`. Dead and hidden rows may or may not be in the result.
pub(super) fn evaluate_filter<'a: 'c, 'c>(
    scope: &'c FilterScope<'_, 'a>,
    filter: &'c Filter,
) -> BoxFuture<'c, Result<RowSet<'a>, ApiError>> {
    async move {
        yield_if_due().await;
        let create_empty = || RowSet::create_empty(scope.parts, scope.budget);
        match filter {
            Filter::And(members) => {
                let conjunction = Conjunction::from_members(members);
                let operand_count = conjunction.comparisons.len() + conjunction.other_members.len();
                let _reservation = scope.budget.reserve(operand_count * OPERAND_BYTES)?;
                let mut operands = Vec::new();
                for (path, conditions) in conjunction.comparisons {
                    operands.push(evaluate_conditions(scope, path, conditions).boxed());
                }
                for member in conjunction.other_members {
                    operands.push(evaluate_filter(scope, member));
                }
                let mut rows = combine_operands(operands, FixedBitSet::intersect_with).await?;
                for (path, filter) in conjunction.element_matches {
                    let matches = find_element_matches(scope, path, filter, rows);
                    rows = Some(Box::pin(matches).await?);
                }
                rows.map_or_else(|| Ok(create_empty()?.negate()), Ok)
            }
            Filter::Or(members) => {
                let _reservation = scope.budget.reserve(members.len() * OPERAND_BYTES)?;
                let disjunction = Disjunction::from_members(members);
                let mut operands = Vec::new();
                for (path, values) in disjunction.equalities {
                    operands.push(evaluate_membership(scope, path, values).boxed());
                }
                for member in disjunction.other_members {
                    operands.push(evaluate_filter(scope, member));
                }
                combine_operands(operands, FixedBitSet::union_with)
                    .await?
                    .map_or_else(create_empty, Ok)
            }
            Filter::Not(negated) => Ok(evaluate_filter(scope, negated).await?.negate()),
            Filter::Field { path, condition: lantern_api::Condition::In(ids) }
                if path == ID_FIELD =>
            {
                let ids: Vec<_> = ids.iter().filter_map(Value::as_str).collect();
                let mut rows = create_empty()?;
                for batch in ids.chunks(ID_BATCH_SIZE.get_limit_for(ids.len())) {
                    yield_if_due().await;
                    let locations = locate_rows_in_parts(scope.parts, batch).await?;
                    locations.into_iter().flatten().for_each(|location| rows.set(location, true));
                }
                Ok(rows)
            }
            Filter::Field { path, condition } => {
                evaluate_conditions(scope, path, vec![condition]).await
            }
            Filter::TextMatch { path, query } => {
                Box::pin(find_text_matches(scope, path, query)).await
            }
            Filter::ElementMatch { path, filter } => {
                Box::pin(find_element_matches(scope, path, filter, None)).await
            }
            Filter::Reachable(Reachable { start: NodeSet::Query(index), steps })
                if steps.is_empty() =>
            {
                let mut rows = create_empty()?;
                let reached = &scope.reachable_rows[*index][scope.part_indexes.clone()];
                // The bitmaps of other searchers' parts have no bits.
                let pairs = rows.parts.iter_mut().zip(reached);
                for (rows, ordinals) in pairs.filter(|(rows, _)| !rows.is_empty()) {
                    ordinals.iter().for_each(|ordinal| rows.insert(ordinal as usize));
                }
                Ok(rows)
            }
            Filter::Reachable(_) => {
                Err(ApiError::invalid_request("$reachable is not allowed here"))
            }
        }
    }
    .boxed()
}

/// The members of nested `$and`s, with the order comparisons on each path together, so that
/// `a <= x < b` reads one narrow range of the index instead of two wide ones.
#[derive(Default)]
struct Conjunction<'a> {
    comparisons: BTreeMap<&'a str, Vec<&'a lantern_api::Condition>>,
    /// These read rows, so they are evaluated last, on the rows that the others leave.
    element_matches: Vec<(&'a str, &'a Filter)>,
    other_members: Vec<&'a Filter>,
}

impl<'a> Conjunction<'a> {
    fn from_members(members: &'a [Filter]) -> Self {
        let mut conjunction = Self::default();
        let mut pending: Vec<_> = members.iter().collect();
        while let Some(member) = pending.pop() {
            match member {
                Filter::And(members) => pending.extend(members),
                Filter::Field {
                    path,
                    condition: condition @ lantern_api::Condition::Compare(..),
                } => {
                    conjunction.comparisons.entry(path).or_default().push(condition);
                }
                Filter::ElementMatch { path, filter } => {
                    conjunction.element_matches.push((path, filter))
                }
                _ => conjunction.other_members.push(member),
            }
        }
        conjunction
    }
}

/// The members of nested `$or`s, with the operands of `$eq` and `$in` on each path together, so that
/// rows that the index cannot decide are read once instead of once for each operand.
#[derive(Default)]
struct Disjunction<'a> {
    equalities: BTreeMap<&'a str, Vec<&'a [Value]>>,
    other_members: Vec<&'a Filter>,
}

impl<'a> Disjunction<'a> {
    fn from_members(members: &'a [Filter]) -> Self {
        use lantern_api::Condition::{Equal, In};
        let mut disjunction = Self::default();
        let mut pending: Vec<_> = members.iter().collect();
        while let Some(member) = pending.pop() {
            match member {
                Filter::Or(members) => pending.extend(members),
                Filter::And(members) if members.len() == 1 => pending.extend(members),
                Filter::Field { path, condition: Equal(value) } if path != ID_FIELD => {
                    disjunction
                        .equalities
                        .entry(path)
                        .or_default()
                        .push(std::slice::from_ref(value));
                }
                Filter::Field { path, condition: In(values) } if path != ID_FIELD => {
                    disjunction.equalities.entry(path).or_default().push(values);
                }
                _ => disjunction.other_members.push(member),
            }
        }
        disjunction
    }
}

async fn evaluate_membership<'a>(
    scope: &FilterScope<'_, 'a>,
    path: &str,
    values: Vec<&[Value]>,
) -> Result<RowSet<'a>, ApiError> {
    let byte_count = values.iter().copied().flatten().map(estimate_value_bytes).sum();
    let _reservation = MemoryAccount::get_current().reserve_bytes(byte_count)?;
    evaluate_conditions(scope, path, vec![&lantern_api::Condition::In(values.concat())]).await
}

async fn combine_operands<'a>(
    operands: Vec<BoxFuture<'_, Result<RowSet<'a>, ApiError>>>,
    operation: fn(&mut FixedBitSet, &FixedBitSet),
) -> Result<Option<RowSet<'a>>, ApiError> {
    let concurrency = MAX_CONCURRENT_MEMBERS.get_limit_for(operands.len());
    let mut results = stream::iter(operands).buffer_unordered(concurrency);
    let Some(mut rows) = results.try_next().await? else { return Ok(None) };
    while let Some(other_rows) = results.try_next().await? {
        rows.combine(&other_rows, operation);
    }
    Ok(Some(rows))
}

/// Returns the rows for which all `conditions` hold at `path`.
async fn evaluate_conditions<'a>(
    scope: &FilterScope<'_, 'a>,
    path: &str,
    conditions: Vec<&lantern_api::Condition>,
) -> Result<RowSet<'a>, ApiError> {
    if conditions == [&lantern_api::Condition::Exists] && matches!(path, ID_FIELD | VERSION_FIELD) {
        return Ok(RowSet::create_empty(scope.parts, scope.budget)?.negate());
    }
    if path == ID_FIELD {
        let ranges: Vec<_> = conditions.into_iter().map(get_id_range).collect();
        let parts = scope.parts.iter();
        let evaluations = parts.map(|part| find_rows_by_id(part.get_data(), &ranges));
        return RowSet::new(try_join_all(evaluations).await?, scope.budget);
    }
    let is_vector_field = scope.get_schema().vectors.contains_key(path);
    if is_vector_field && conditions != [&lantern_api::Condition::Exists] {
        return RowSet::create_empty(scope.parts, scope.budget);
    }
    let byte_count = conditions.iter().copied().map(estimate_condition_bytes).sum();
    let _reservation = MemoryAccount::get_current().reserve_bytes(byte_count)?;
    let mut compiled_conditions = Vec::new();
    for condition in conditions {
        compiled_conditions.push(compile_condition(condition).await);
    }
    find_rows_in_parts(scope, path, &compiled_conditions).await
}

async fn find_rows_in_parts<'a>(
    scope: &FilterScope<'_, 'a>,
    path: &str,
    conditions: &[Condition],
) -> Result<RowSet<'a>, ApiError> {
    let schema = scope.get_schema();
    let vector_field = schema.vectors.get(path);
    let evaluations = scope.parts.iter().map(|part| async move {
        match vector_field {
            Some(field) => {
                find_rows_with_vector(part.get_data(), field.id, QUERY_READ_OPTIONS).await
            }
            None => find_rows(part.get_data(), schema, path, conditions, QUERY_READ_OPTIONS).await,
        }
    });
    RowSet::new(try_join_all(evaluations).await?, scope.budget)
}

/// Returns at least the rows that have a non-empty array at `path`. The index marks an array of any
/// length as repeated values.
pub(super) async fn find_array_rows<'a>(
    scope: &FilterScope<'_, 'a>,
    path: &str,
) -> Result<RowSet<'a>, ApiError> {
    find_rows_in_parts(scope, path, &[Condition::for_repeated_values()]).await
}

/// Returns rows whose scalars at `path` are those of one of `groups`.
pub(super) async fn find_group_rows<'a>(
    scope: &FilterScope<'_, 'a>,
    path: &str,
    groups: CappedGroups<'_>,
) -> Result<RowSet<'a>, ApiError> {
    let values = match groups {
        CappedGroups::Scalars(values) => values,
        CappedGroups::ScalarSets(sets) => {
            let (sets, schema, mut searches) =
                (ValueSets::new(sets), scope.get_schema(), Vec::new());
            for part in scope.parts {
                searches.push(sets.find_rows(part.get_data(), schema, path, QUERY_READ_OPTIONS));
            }
            return RowSet::new(try_join_all(searches).await?, scope.budget);
        }
    };
    let (mut rows, repeated_rows) = try_join(
        find_rows_in_parts(scope, path, &[Condition::for_values(values)]),
        find_rows_in_parts(scope, path, &[Condition::for_repeated_values()]),
    )
    .await?;
    rows.combine(&repeated_rows, FixedBitSet::difference_with);
    Ok(rows)
}

/// Returns the memory of a clone of `value`.
pub(super) fn estimate_value_bytes(value: &Value) -> usize {
    let estimate_member = |(name, member): (&String, _)| name.len() + estimate_value_bytes(member);
    size_of::<Value>()
        + match value {
            Value::String(text) => text.len(),
            Value::Array(elements) => elements.iter().map(estimate_value_bytes).sum(),
            Value::Object(members) => {
                MAP_NODE_BYTES * members.len().div_ceil(6)
                    + members.iter().map(estimate_member).sum::<usize>()
            }
            _ => 0,
        }
}

/// Returns the memory that [`compile_condition`] takes for a list of operands.
pub(crate) fn estimate_condition_bytes(condition: &lantern_api::Condition) -> usize {
    match condition {
        lantern_api::Condition::In(values) => values.len() * LIST_VALUE_BYTES,
        _ => 0,
    }
}

/// Compiles halves of `values` and merges them, so that it can yield.
fn compile_values(values: &[Value]) -> BoxFuture<'_, Condition> {
    async move {
        if !MAX_COMPILED_VALUE_COUNT.is_exceeded_by(values.len()) {
            record_steps(COMPILED_VALUE_STEPS * values.len());
            yield_after_steps().await;
            return Condition::for_values(values);
        }
        let (first_half, second_half) = values.split_at(values.len() / 2);
        let (mut condition, other) =
            (compile_values(first_half).await, compile_values(second_half).await);
        yield_if_due().await;
        condition.add_values(other);
        yield_if_due().await;
        condition
    }
    .boxed()
}

pub(crate) async fn compile_condition(condition: &lantern_api::Condition) -> Condition {
    use lantern_api::Condition::{Compare, Equal, Exists, In, Prefix};
    match condition {
        Equal(value) => Condition::for_values(std::slice::from_ref(value)),
        In(values) => compile_values(values).await,
        Exists => Condition::for_presence(),
        Prefix(prefix) => Condition::for_prefix(prefix),
        Compare(comparison, value) => match comparison {
            Comparison::Greater => Condition::for_lower_bound(Bound::Excluded(value)),
            Comparison::GreaterOrEqual => Condition::for_lower_bound(Bound::Included(value)),
            Comparison::Less => Condition::for_upper_bound(Bound::Excluded(value)),
            Comparison::LessOrEqual => Condition::for_upper_bound(Bound::Included(value)),
        },
    }
}

/// Returns the ids that satisfy `$eq`, `$prefix` or an order comparison. Ids compare by their bytes,
/// even if they spell a timestamp.
fn get_id_range(condition: &lantern_api::Condition) -> KeyRange {
    use lantern_api::Condition::{Compare, Equal, Prefix};
    let all_ids = KeyRange::cover_prefix(&[]);
    let cover_id = |id: &str| KeyRange::cover_value(id.into());
    match condition {
        Equal(Value::String(id)) => cover_id(id),
        Prefix(prefix) => KeyRange::cover_prefix(prefix.as_bytes()),
        Compare(comparison, Value::String(id)) => match comparison {
            Comparison::Greater => KeyRange { start: cover_id(id).end, ..all_ids },
            Comparison::GreaterOrEqual => KeyRange { start: cover_id(id).start, ..all_ids },
            Comparison::Less => KeyRange { end: cover_id(id).start, ..all_ids },
            Comparison::LessOrEqual => KeyRange { end: cover_id(id).end, ..all_ids },
        },
        _ => KeyRange { end: Vec::new(), ..all_ids },
    }
}

/// Returns the rows whose id is in all `ranges`. Ordinals follow id order, so a range of ids is a
/// range of ordinals.
async fn find_rows_by_id(part: &PartData, ranges: &[KeyRange]) -> Result<FixedBitSet, RunError> {
    let row_count = part.get_summary().row_count;
    let mut ordinals = 0..row_count;
    for KeyRange { start, end } in ranges {
        let find_bound = |id| part.find_lower_bound(id, QUERY_READ_OPTIONS);
        let (start, end) = try_join(find_bound(start), find_bound(end)).await?;
        ordinals = ordinals.start.max(start)..ordinals.end.min(end);
    }
    let mut rows = FixedBitSet::with_capacity(row_count as usize);
    rows.insert_range(ordinals.start.min(ordinals.end) as usize..ordinals.end as usize);
    Ok(rows)
}
