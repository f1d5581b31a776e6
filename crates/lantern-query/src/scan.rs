//! The `scan` query: matching rows in id order or in the order of a field.
//!
//! Each part proposes its first rows after the cursor from its indexes alone. The proposals are
//! merged, and only the rows of the page are read.

use std::cmp::Ordering;

use fixedbitset::FixedBitSet;
use futures::future::{try_join, try_join_all};
use lantern_api::{ApiError, ID_FIELD, QueryResult, ScanQuery, SortDirection};
use lantern_index::attribute::{KeyRange, collect_path_values, encode_exact_value};
use lantern_run::attribute::{OrderedIndex, PathIndex};
use lantern_run::{PartData, Row};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::RowLocation;

use crate::cursor::{CursorScope, reject_cursor};
use crate::execution::Execution;
use crate::page::Page;
use crate::projection::{Projection, parse_attributes};
use crate::ranking::{IdSource, keep_first_by_id};
use crate::row_set::RowSet;
use lantern_run::QUERY_READ_OPTIONS;

/// The exactly encoded value that a row sorts by, or `None` if it has no scalar in the field.
type SortValue = Option<Vec<u8>>;

pub(crate) async fn run_scan(
    execution: &Execution<'_>,
    query: &ScanQuery,
    scope: CursorScope<'_>,
    projection: &Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let last_id = scope.decode_key()?.map(|[id]| id);
    let allowed = execution.find_allowed_rows(query.filter.as_ref()).await?;
    let (path, direction) = (query.order_by.as_ref())
        .map_or((ID_FIELD, SortDirection::Ascending), |order| (&order.field, order.direction));
    let scan = Scan {
        execution,
        path,
        is_descending: direction == SortDirection::Descending,
        last_id: last_id.as_deref(),
        // One more row shows whether another page exists.
        limit: page.limit + 1,
    };
    let locations = match path {
        ID_FIELD => scan.order_by_id(&allowed).await?,
        _ => {
            scan.order_by_value(&allowed).await?.into_iter().map(|(_, location)| location).collect()
        }
    };
    let rows = page.read_rows(execution, &locations, projection, |_, _, _, _| ()).await?;
    let next_cursor = (rows.last().filter(|_| rows.len() < locations.len()))
        .map(|row| scope.encode_cursor(execution.snapshot.get_position(), &[&row.id]));
    Ok(QueryResult { rows: Some(rows), next_cursor, ..QueryResult::default() })
}

/// Returns the `limit` rows of `allowed` with the smallest ids, in order.
pub(crate) async fn find_first_rows_by_id(
    execution: &Execution<'_>,
    allowed: &RowSet<'_>,
    limit: usize,
) -> Result<Vec<RowLocation>, ApiError> {
    let scan = Scan { execution, path: ID_FIELD, is_descending: false, last_id: None, limit };
    scan.order_by_id(allowed).await
}

/// Returns the exact encodings of the smallest values at `path` of the first `limit` rows of `allowed`.
pub(crate) async fn find_first_values(
    execution: &Execution<'_>,
    path: &str,
    allowed: &RowSet<'_>,
    limit: usize,
) -> Result<Vec<Vec<u8>>, ApiError> {
    let scan = Scan { execution, path, is_descending: false, last_id: None, limit };
    Ok(scan.order_by_value(allowed).await?.into_iter().filter_map(|(value, _)| value).collect())
}

struct Scan<'a> {
    execution: &'a Execution<'a>,
    path: &'a str,
    is_descending: bool,
    /// The last row of the previous page.
    last_id: Option<&'a str>,
    limit: usize,
}

impl Scan<'_> {
    async fn order_by_id(&self, allowed: &RowSet<'_>) -> Result<Vec<RowLocation>, ApiError> {
        let parts = self.execution.parts.iter().zip(&allowed.parts).enumerate();
        let proposals = parts.map(|(part_index, (part, rows))| async move {
            let ordinals: Vec<_> = if self.is_descending {
                let end = match self.last_id {
                    Some(id) => {
                        part.get_data().find_lower_bound(id.as_bytes(), QUERY_READ_OPTIONS).await?
                    }
                    None => u32::MAX,
                };
                iter_ordinals_before(rows, end).take(self.limit).collect()
            } else {
                let start = self.find_ordinal_after_cursor(part.get_data()).await?;
                iter_ordinals_from(rows, start).take(self.limit).collect()
            };
            let locate = |ordinal| RowLocation { part_index, ordinal };
            Ok::<Vec<_>, ApiError>(ordinals.into_iter().map(locate).collect())
        });
        let locations = try_join_all(proposals).await?.concat();
        let ids = self.execution.read_ids(&locations).await?;
        let mut rows: Vec<_> = ids.into_iter().zip(locations).collect();
        rows.sort_by(|(left, _), (right, _)| self.apply_direction(left.cmp(right)));
        Ok(rows.into_iter().take(self.limit).map(|(_, location)| location).collect())
    }

    async fn order_by_value(
        &self,
        allowed: &RowSet<'_>,
    ) -> Result<Vec<(SortValue, RowLocation)>, ApiError> {
        let last_value = &self.read_cursor_value(allowed).await?;
        let parts = allowed.parts.iter().enumerate().filter(|(_, rows)| !rows.is_clear());
        let proposals =
            parts.map(|(index, rows)| self.propose_rows(index, rows, last_value.as_ref()));
        let mut rows: Vec<_> = try_join_all(proposals).await?.into_iter().flatten().collect();
        let compare = |left: &SortValue, right: &SortValue| self.compare_values(left, right);
        keep_first_by_id(self.execution, &mut rows, self.limit, compare).await?;
        Ok(rows)
    }

    /// A cursor holds only an id, so that its size is bounded. The value is read again.
    async fn read_cursor_value(&self, allowed: &RowSet<'_>) -> Result<Option<SortValue>, ApiError> {
        let Some(last_id) = self.last_id else { return Ok(None) };
        let location = self.execution.locate_rows(&[last_id]).await?[0]
            .filter(|&location| allowed.contains(location))
            .ok_or_else(|| reject_cursor("its row is not in the result"))?;
        Ok(Some(self.get_sort_value(&self.execution.read_rows(&[location], &[]).await?[0])?))
    }

    /// Returns at least the first `self.limit` of the `allowed` rows of one part after the cursor.
    async fn propose_rows(
        &self,
        part_index: usize,
        allowed: &FixedBitSet,
        last_value: Option<&SortValue>,
    ) -> Result<Vec<(SortValue, RowLocation)>, ApiError> {
        let snapshot = self.execution.snapshot;
        let part = self.execution.parts[part_index].get_data();
        let open_index = async {
            Ok(PathIndex::open(part, snapshot.get_schema(), self.path, allowed, QUERY_READ_OPTIONS)
                .await?)
        };
        let (index, tie_start) = try_join(open_index, self.find_ordinal_after_cursor(part)).await?;
        let index = OrderedIndex::new(index);
        let part_scan = PartScan { scan: self, part_index, index, last_value, tie_start };
        let mut rows = match last_value {
            Some(None) => Vec::new(),
            _ => part_scan.propose_rows_with_value(allowed).await?,
        };
        if rows.len() < self.limit {
            let mut without_value =
                part_scan.index.values.find_rows(&[KeyRange::cover_scalars()]).await?;
            without_value.toggle_range(..);
            without_value.intersect_with(allowed);
            let start = if last_value == Some(&None) { tie_start } else { 0 };
            let ordinals = iter_ordinals_from(&without_value, start).take(self.limit - rows.len());
            rows.extend(ordinals.map(|ordinal| (None, RowLocation { part_index, ordinal })));
        }
        Ok(rows)
    }

    async fn find_ordinal_after_cursor(&self, part: &PartData) -> Result<u32, ApiError> {
        let Some(last_id) = self.last_id else { return Ok(0) };
        Ok(part.find_lower_bound(&[last_id.as_bytes(), &[0]].concat(), QUERY_READ_OPTIONS).await?)
    }

    fn get_sort_value(&self, row: &Row) -> Result<SortValue, ApiError> {
        let fields = parse_attributes(row)?;
        let values = collect_path_values(&fields, self.path).into_iter();
        Ok(values.filter_map(encode_exact_value).min_by(|a, b| self.apply_direction(a.cmp(b))))
    }

    fn compare_values(&self, left: &SortValue, right: &SortValue) -> Ordering {
        match (left, right) {
            (Some(left), Some(right)) => self.apply_direction(left.cmp(right)),
            _ => left.is_none().cmp(&right.is_none()),
        }
    }

    fn apply_direction(&self, ordering: Ordering) -> Ordering {
        if self.is_descending { ordering.reverse() } else { ordering }
    }
}

/// A scan of one part in the order of a field.
struct PartScan<'a> {
    scan: &'a Scan<'a>,
    part_index: usize,
    index: OrderedIndex<'a>,
    last_value: Option<&'a SortValue>,
    /// The first ordinal that follows the cursor among the rows with the cursor's value.
    tie_start: u32,
}

impl PartScan<'_> {
    async fn propose_rows_with_value(
        &self,
        allowed: &FixedBitSet,
    ) -> Result<Vec<(SortValue, RowLocation)>, ApiError> {
        let scan = self.scan;
        let last_value = self.last_value.and_then(Option::as_deref);
        // If rows have several values, the walk has to see which rows came before the cursor.
        let can_seek = last_value.is_some() && !self.index.values.has_repeated_values().await?;
        let mut walk = self.index.walk_values(last_value.filter(|_| can_seek), scan.is_descending);
        // A row sorts by the first of its values that the walk meets.
        let mut unseen_rows = allowed.clone();
        let mut unseen_count = allowed.count_ones(..);
        let mut rows = Vec::new();
        // The rows whose long strings share `long_prefix`. Only the rows can order them.
        let (mut long_prefix, mut long_ordinals) = (Vec::new(), Vec::new());
        while unseen_count > 0 && rows.len() < scan.limit && walk.advance().await? {
            let value = walk.get_value();
            let is_prefix = !walk.is_exact();
            let has_same_prefix = is_prefix && value == long_prefix;
            if !long_ordinals.is_empty() && !has_same_prefix {
                self.add_long_strings(&std::mem::take(&mut long_ordinals), &mut rows).await?;
            }
            let first_ordinal = match last_value {
                Some(last) if is_prefix && last.starts_with(value) => 0,
                Some(last) => self.get_first_ordinal(scan.apply_direction(value.cmp(last))),
                None => 0,
            };
            walk.visit_ordinals(|ordinal| {
                if !unseen_rows.contains(ordinal as usize) {
                    return;
                }
                unseen_rows.remove(ordinal as usize);
                unseen_count -= 1;
                if ordinal >= first_ordinal && is_prefix {
                    value.clone_into(&mut long_prefix);
                    long_ordinals.push(ordinal);
                } else if ordinal >= first_ordinal && rows.len() < scan.limit {
                    rows.push((Some(value.to_vec()), self.locate(ordinal)));
                }
            })?;
        }
        self.add_long_strings(&long_ordinals, &mut rows).await?;
        Ok(rows)
    }

    /// The first ordinal after the cursor among rows whose value has this `ordering` to the cursor's.
    fn get_first_ordinal(&self, ordering: Ordering) -> u32 {
        match ordering {
            Ordering::Less => u32::MAX,
            Ordering::Equal => self.tie_start,
            Ordering::Greater => 0,
        }
    }

    async fn add_long_strings(
        &self,
        ordinals: &[u32],
        rows: &mut Vec<(SortValue, RowLocation)>,
    ) -> Result<(), ApiError> {
        let Scan { execution, limit, .. } = *self.scan;
        let mut locations: Vec<_> = ordinals.iter().map(|&ordinal| self.locate(ordinal)).collect();
        locations.sort_unstable_by_key(|location| location.ordinal);
        let mut proposals = Vec::new();
        let select_first = |proposals: &mut Vec<(SortValue, RowLocation)>| {
            proposals.sort_by(|(left, _), (right, _)| self.scan.compare_values(left, right));
            proposals.truncate(limit.saturating_sub(rows.len()));
            proposals.iter().flat_map(|(value, _)| value).map(Vec::len).sum::<usize>()
        };
        for batch in locations.chunks(execution.get_row_batch_size()) {
            for (row, &location) in execution.read_rows(batch, &[]).await?.iter().zip(batch) {
                yield_if_due().await;
                let value = self.scan.get_sort_value(row)?;
                let ordering = self.last_value.map(|last| self.scan.compare_values(&value, last));
                if location.ordinal >= ordering.map_or(0, |order| self.get_first_ordinal(order)) {
                    proposals.push((value, location));
                }
            }
            execution.budget.reserve(select_first(&mut proposals))?;
        }
        execution.budget.consume(select_first(&mut proposals))?;
        rows.append(&mut proposals);
        Ok(())
    }

    fn locate(&self, ordinal: u32) -> RowLocation {
        RowLocation { part_index: self.part_index, ordinal }
    }
}

const WORD_BITS: usize = usize::BITS as usize;

/// Iterates in ascending order, and skips the words before `start` without reading them.
fn iter_ordinals_from(rows: &FixedBitSet, start: u32) -> impl Iterator<Item = u32> {
    let words = rows.as_slice().iter().enumerate().skip(start as usize / WORD_BITS);
    words.flat_map(iter_word_ordinals).filter(move |&ordinal| ordinal >= start)
}

/// Iterates in descending order, and skips the words after `end` without reading them.
fn iter_ordinals_before(rows: &FixedBitSet, end: u32) -> impl Iterator<Item = u32> {
    let words = rows.as_slice().iter().enumerate().take((end as usize).div_ceil(WORD_BITS));
    words.flat_map(iter_word_ordinals).rev().filter(move |&ordinal| ordinal < end)
}

fn iter_word_ordinals((index, &word): (usize, &usize)) -> impl DoubleEndedIterator<Item = u32> {
    let bits = word.trailing_zeros()..usize::BITS - word.leading_zeros();
    bits.filter(move |bit| word >> bit & 1 == 1).map(move |bit| index as u32 * usize::BITS + bit)
}
