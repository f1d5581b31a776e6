//! Evaluates a [`RowSelection`] to one bitmap for each part.

use std::ops::Deref;
use std::sync::{Arc, Mutex};

use fixedbitset::FixedBitSet;
use futures::future::try_join;
use lantern_api::ApiError;
use lantern_scheduler::StageTimer;
use lantern_snapshot::{Part, RowLocation};
use lantern_threshold::Threshold;
use tokio::sync::OnceCell;

use super::element_match::select_element_matches;
use super::filter::{FilterScope, evaluate_filter, find_group_rows};
use super::{PartSearcher, PrepareRequest, ResolvedFilter, RowCondition, RowSelection};
use crate::row_set::RowSet;

/// A selection has at most four conditions: the filter, its deferred form, `boost` and `limit_per`.
const MAX_CACHED_CONDITION_COUNT: Threshold = Threshold::new(4, 1..=2);

type SharedRows<'a> = Arc<OnceCell<RowSet<'a>>>;

/// The rows of the conditions that one search has used last, by their ids, with the most recent
/// last. The id `None` stands for all live rows.
#[derive(Default)]
pub(super) struct SelectionCache<'a>(Mutex<Vec<(Option<u32>, SharedRows<'a>)>>);

impl<'a> SelectionCache<'a> {
    fn get_entry(&self, id: Option<u32>) -> SharedRows<'a> {
        let mut entries = self.0.lock().expect("no holder of the lock panics");
        let entry = match entries.iter().position(|entry| entry.0 == id) {
            Some(index) => entries.remove(index).1,
            None => SharedRows::default(),
        };
        if MAX_CACHED_CONDITION_COUNT.is_reached_by(entries.len()) {
            entries.remove(0);
        }
        entries.push((id, entry.clone()));
        entry
    }
}

/// One bitmap for each part.
pub(super) enum SelectedRows<'a> {
    Visible(&'a [FixedBitSet]),
    /// The cell is initialized.
    Cached(SharedRows<'a>),
    Owned(RowSet<'a>),
}

impl Deref for SelectedRows<'_> {
    type Target = [FixedBitSet];

    fn deref(&self) -> &[FixedBitSet] {
        match self {
            Self::Visible(rows) => rows,
            Self::Cached(cell) => &cell.get().expect("the cell is initialized").parts,
            Self::Owned(rows) => &rows.parts,
        }
    }
}

impl<'a> PartSearcher<'a> {
    /// Copies no bitmap unless `selection` has several conditions or excluded rows.
    pub(super) async fn select_rows(
        &'a self,
        cache: &SelectionCache<'a>,
        selection: &RowSelection<'_>,
    ) -> Result<SelectedRows<'a>, ApiError> {
        let permission_filter = selection.permission_filter;
        let first_rows = self.load_rows(cache, permission_filter, selection.conditions.first());
        let first_rows = first_rows.await?;
        if selection.conditions.len() <= 1 && selection.excluded_rows.is_empty() {
            return Ok(first_rows);
        }
        let mut rows = RowSet::new(first_rows.to_vec(), self.budget)?;
        for condition in selection.conditions.iter().skip(1) {
            let other = Box::pin(self.load_rows(cache, permission_filter, Some(condition))).await?;
            rows.parts.iter_mut().zip(&*other).for_each(|(rows, other)| rows.intersect_with(other));
        }
        for &location in &selection.excluded_rows {
            // The bitmaps of other searchers' parts are empty.
            if rows.contains(location) {
                rows.set(location, false);
            }
        }
        Ok(SelectedRows::Owned(rows))
    }

    /// Returns the live, visible rows that satisfy `condition`.
    async fn load_rows(
        &'a self,
        cache: &SelectionCache<'a>,
        permission_filter: Option<ResolvedFilter<'_>>,
        condition: Option<&(u32, RowCondition<'_>)>,
    ) -> Result<SelectedRows<'a>, ApiError> {
        if condition.is_none()
            && let Some(rows) = self.get_visible_rows(permission_filter).await?
        {
            return Ok(SelectedRows::Visible(rows));
        }
        let entry = cache.get_entry(condition.map(|(id, _)| *id));
        let evaluate = || self.find_allowed_rows(permission_filter, condition.map(|entry| entry.1));
        entry.get_or_try_init(evaluate).await?;
        Ok(SelectedRows::Cached(entry))
    }

    /// Returns the live rows that pass the request's top-level filter, or `None` if it has none.
    pub async fn get_visible_rows(
        &self,
        permission_filter: Option<ResolvedFilter<'_>>,
    ) -> Result<Option<&[FixedBitSet]>, ApiError> {
        let Some(filter) = permission_filter else { return Ok(self.fixed_visible_rows) };
        let evaluate = || async {
            let _timer = StageTimer::start("filter");
            let mut rows =
                Box::pin(self.evaluate_condition(None, RowCondition::Filter(filter))).await?;
            rows.remove_dead(self.parts);
            Ok::<_, ApiError>(rows.parts)
        };
        Ok(Some(self.visible_rows.get_or_try_init(evaluate).await?))
    }

    /// Returns the live, visible rows that satisfy `condition`.
    pub async fn find_allowed_rows(
        &self,
        permission_filter: Option<ResolvedFilter<'_>>,
        condition: Option<RowCondition<'_>>,
    ) -> Result<RowSet<'a>, ApiError> {
        let Some(condition) = condition else {
            let rows = match self.get_visible_rows(permission_filter).await? {
                Some(visible_rows) => visible_rows.to_vec(),
                None => self.parts.iter().map(Part::compute_live_rows).collect(),
            };
            return RowSet::new(rows, self.budget);
        };
        let _timer = StageTimer::start("filter");
        let matches = Box::pin(self.evaluate_condition(permission_filter, condition));
        match try_join(matches, self.get_visible_rows(permission_filter)).await? {
            (mut rows, Some(visible_rows)) => {
                let pairs = rows.parts.iter_mut().zip(visible_rows);
                pairs.for_each(|(rows, visible_rows)| rows.intersect_with(visible_rows));
                Ok(rows)
            }
            (mut rows, None) => {
                rows.remove_dead(self.parts);
                Ok(rows)
            }
        }
    }

    /// Returns the rows that satisfy `condition`. Dead and hidden rows may or may not be in the result.
    pub async fn evaluate_condition(
        &self,
        permission_filter: Option<ResolvedFilter<'_>>,
        condition: RowCondition<'_>,
    ) -> Result<RowSet<'a>, ApiError> {
        let mut all_rows = RowSet::new(Vec::new(), self.budget)?;
        for group in self.group_parts() {
            let mut scope = FilterScope::new(self, group, permission_filter);
            all_rows.append(match condition {
                RowCondition::Filter(ResolvedFilter { filter, reachable_rows }) => {
                    scope.reachable_rows = reachable_rows;
                    evaluate_filter(&scope, filter).await?
                }
                RowCondition::OutsideGroups { path, groups } => {
                    Box::pin(find_group_rows(&scope, path, groups)).await?.negate()
                }
            });
        }
        Ok(all_rows)
    }

    /// Returns the `request.tested_rows` that are in `selected` and satisfy `request.element_matches`.
    pub(super) async fn test_rows(
        &self,
        selected: &[FixedBitSet],
        request: PrepareRequest<'_>,
    ) -> Result<Vec<RowLocation>, ApiError> {
        let mut rows = request.tested_rows.to_vec();
        rows.retain(|row| selected[row.part_index].contains(row.ordinal as usize));
        rows.sort_unstable();
        for (path, filter) in request.element_matches {
            let candidates = std::mem::take(&mut rows);
            select_element_matches(self.snapshot, path, filter, candidates, |row| rows.push(row))
                .await?;
        }
        Ok(rows)
    }
}
