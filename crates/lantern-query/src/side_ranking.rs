//! Ranks the rows of one side of a search, to any depth, in an order that the depth does not change.
//!
//! The vector side of a hybrid search orders its lower candidates by estimates, and may miss a few. So it is
//! always asked for the same sequence of batch sizes, each time among the rows that are not ranked yet, and
//! a row that it finds late gets a later rank. A side that is not fused asks for just the rows that it needs.

use lantern_api::{ApiError, DEFAULT_SEARCH_LIMIT, MatchMode, TextQuery, VectorQuery};

use crate::coordinator::Coordinator;
use crate::deferred_filter::DeferredFilter;
use crate::execution::Execution;
use crate::hit::{Hit, RankedRows, compare_scores, convert_hits};
use crate::part_searcher::RowSelection;
use crate::ranking::{get_next_depth, keep_first_by_id};
use crate::vector_ranking::{HitUse, search_vector};
use crate::vector_search::ScanMode;

#[derive(Clone, Copy)]
pub(crate) enum SideQuery<'a> {
    Vector(&'a VectorQuery, ScanMode),
    Text(&'a TextQuery),
}

impl SideQuery<'_> {
    /// Returns whether [`Self::find_hits`] omits the ties of its last row, since each costs a read.
    fn omits_ties(self) -> bool {
        matches!(self, Self::Text(text) if text.has_patterns() && text.match_mode == MatchMode::Phrase)
    }

    /// Returns the best `limit` rows in `allowed` and their ties, at most `limit` from each part.
    pub async fn find_hits(
        self,
        coordinator: &Coordinator<'_>,
        allowed: &RowSelection<'_>,
        limit: usize,
        hit_use: HitUse<'_>,
    ) -> Result<Vec<Hit>, ApiError> {
        match self {
            Self::Vector(vector, mode) => {
                search_vector(coordinator, vector, mode, allowed, limit, hit_use).await
            }
            Self::Text(text) => {
                let mut hits = coordinator.find_text_hits(allowed, limit).await?;
                if let Some(min_score) = text.min_score {
                    hits.retain(|hit| hit.score >= min_score);
                }
                Ok(hits)
            }
        }
    }
}

pub(crate) struct SideRanking<'a> {
    deferred_filter: Option<&'a DeferredFilter<'a>>,
    query: SideQuery<'a>,
    /// The `candidates` of a side that is fused, and otherwise zero.
    pub candidate_count: usize,
    rows: RankedRows,
    /// Whether `rows` is in rank order. A single batch stays unordered and keeps the ties of its last
    /// row, because ordering ties may have to read ids.
    pub is_ordered: bool,
    /// The sum of the batch sizes.
    requested_count: usize,
    is_exhausted: bool,
}

impl<'a> SideRanking<'a> {
    pub fn new(
        query: SideQuery<'a>,
        candidate_count: usize,
        deferred_filter: Option<&'a DeferredFilter<'a>>,
    ) -> Self {
        Self {
            deferred_filter,
            query,
            candidate_count,
            rows: Vec::new(),
            is_ordered: false,
            requested_count: 0,
            is_exhausted: false,
        }
    }

    /// Returns the size of the next batch on the way to `depth` rows.
    pub fn get_batch_size(&self, depth: usize) -> usize {
        let is_approximate = matches!(self.query, SideQuery::Vector(_, ScanMode::Approximate));
        match (is_approximate && self.candidate_count > 0, self.requested_count) {
            (false, count) => depth.max(self.candidate_count) - count,
            (true, 0) => self.candidate_count.max(DEFAULT_SEARCH_LIMIT),
            (true, count) => get_next_depth(count) - count,
        }
    }

    /// Ranks at least `depth` rows and all candidates, if `allowed` has that many matches.
    pub async fn extend_to_depth(
        &mut self,
        coordinator: &Coordinator<'_>,
        allowed: &RowSelection<'_>,
        depth: usize,
        hit_use: HitUse<'_>,
    ) -> Result<(), ApiError> {
        if self.requested_count == 0 {
            self.rows = self.search_batch(coordinator, allowed, depth, hit_use).await?;
            // In the order of their locations, the first rows of a partial tie would depend on `depth`.
            if self.query.omits_ties() {
                Box::pin(self.order_rows(coordinator.execution)).await?;
            }
        }
        while !self.is_exhausted && self.requested_count < depth {
            Box::pin(self.append_batch(coordinator, allowed, depth)).await?;
        }
        Ok(())
    }

    /// Returns the rows with their scores: if they are ordered the first `depth`.
    pub fn get_scored_rows(&self, depth: usize) -> RankedRows {
        let row_count = if self.is_ordered { depth } else { usize::MAX };
        self.rows.iter().take(row_count).copied().collect()
    }

    /// Returns the ranked rows with scores that descend with their rank.
    pub fn get_rows_to_fuse(&self) -> RankedRows {
        let mut rows = self.rows.clone();
        if self.is_ordered {
            rows.iter_mut().enumerate().for_each(|(index, row)| row.0 = -(index as f64));
        }
        rows
    }

    async fn order_rows(&mut self, execution: &Execution<'_>) -> Result<(), ApiError> {
        if !std::mem::replace(&mut self.is_ordered, true) {
            keep_first_by_id(execution, &mut self.rows, self.requested_count, compare_scores)
                .await?;
        }
        Ok(())
    }

    async fn append_batch(
        &mut self,
        coordinator: &Coordinator<'_>,
        allowed: &RowSelection<'_>,
        depth: usize,
    ) -> Result<(), ApiError> {
        let execution = coordinator.execution;
        self.order_rows(execution).await?;
        let mut unranked = allowed.clone();
        unranked.excluded_rows.extend(self.rows.iter().map(|row| row.1));
        let batch_size = self.get_batch_size(depth);
        let mut batch = self.search_batch(coordinator, &unranked, depth, HitUse::Results).await?;
        keep_first_by_id(execution, &mut batch, batch_size, compare_scores).await?;
        execution.budget.consume(size_of_val(batch.as_slice()))?;
        let has_late_row = self.candidate_count == 0
            && self.rows.last().zip(batch.first()).is_some_and(|(last, next)| next.0 > last.0);
        self.rows.append(&mut batch);
        if has_late_row {
            keep_first_by_id(execution, &mut self.rows, usize::MAX, compare_scores).await?;
        }
        Ok(())
    }

    async fn search_batch(
        &mut self,
        coordinator: &Coordinator<'_>,
        allowed: &RowSelection<'_>,
        depth: usize,
        hit_use: HitUse<'_>,
    ) -> Result<RankedRows, ApiError> {
        let batch_size = self.get_batch_size(depth);
        let hits = match &self.deferred_filter {
            Some(filter) => {
                Box::pin(filter.find_hits(coordinator, self.query, allowed, batch_size, hit_use))
                    .await?
            }
            None => self.query.find_hits(coordinator, allowed, batch_size, hit_use).await?,
        };
        self.requested_count += batch_size;
        self.is_exhausted = hits.len() < batch_size;
        Ok(convert_hits(&hits))
    }
}
