//! The ranking of a whole search: that of its only side, or the fusion of both.

use std::sync::Arc;

use futures::future::{OptionFuture, join, try_join};
use lantern_api::{ApiError, DEFAULT_CANDIDATE_COUNT, DEFAULT_SEARCH_LIMIT, Filter, SearchQuery};
use lantern_snapshot::Snapshot;
use tokio::sync::SetOnce;

use crate::boost::rank_with_boost;
use crate::deferred_filter::DeferredFilter;
use crate::execution::Execution;
use crate::fusion::{RERANKED_ROW_COUNT, RerankSelector, Side, fuse_sides};
use crate::row_set::RowSet;
use crate::search::RankedRows;
use crate::side_ranking::{SideQuery, SideRanking};
use crate::text_search::prefetch_postings;
use crate::vector_search::{HitUse, ScanMode, prefetch_lists};

pub(crate) struct SearchRanking<'a> {
    query: &'a SearchQuery,
    deferred_filter: Option<Arc<DeferredFilter<'a>>>,
    /// The vector side comes first.
    sides: Vec<SideRanking<'a>>,
    /// Set from the first batch of the text side.
    rerank_selector: SetOnce<RerankSelector>,
}

impl<'a> SearchRanking<'a> {
    pub fn new(query: &'a SearchQuery, execution: &Execution) -> Result<Self, ApiError> {
        let is_repeatable = query.offset.is_some() || execution.has_fixed_position;
        let is_fused = query.vector.is_some() && query.text.is_some();
        let vector = query.vector.iter().map(|side| {
            (SideQuery::Vector(side, ScanMode::select(side, is_repeatable)), side.candidates)
        });
        let text = query.text.iter().map(|side| (SideQuery::Text(side), side.candidates));
        let deferred_filter = match &query.filter {
            Some(filter) => DeferredFilter::new(filter, &execution.budget)?.map(Arc::new),
            None => None,
        };
        let create_side = |(side, candidates): (_, Option<usize>)| {
            let candidate_count = candidates.unwrap_or(DEFAULT_CANDIDATE_COUNT);
            SideRanking::new(
                side,
                if is_fused { candidate_count } else { 0 },
                query.limit.unwrap_or(DEFAULT_SEARCH_LIMIT),
                deferred_filter.clone(),
            )
        };
        let sides = vector.chain(text).map(create_side).collect();
        Ok(Self { query, deferred_filter, sides, rerank_selector: SetOnce::new() })
    }

    /// Returns the filter of the `allowed` rows that the other methods take.
    pub fn get_row_filter(&self) -> Option<&Filter> {
        self.deferred_filter
            .as_ref()
            .map(|filter| &filter.candidate_filter)
            .or(self.query.filter.as_ref())
    }

    /// Returns whether excluding some rows can change the scores or the presence of the others.
    pub fn depends_on_ranks(&self) -> bool {
        self.query.vector.is_some() && (self.query.text.is_some() || self.query.boost.is_some())
    }

    /// Returns whether [`Self::find_best_rows`] ranks only the best `MAX_RESULT_COUNT` of its
    /// `allowed` rows, and does so anew in each call.
    pub fn has_bounded_depth(&self) -> bool {
        self.query.vector.is_some() && self.query.boost.is_some()
    }

    /// Returns whether [`Self::find_unboosted_rows`] has returned its rows in order, without extra ties.
    pub fn has_ordered_side(&self) -> bool {
        matches!(&self.sides[..], [side] if side.is_ordered)
    }

    /// Downloads the postings and the nearest lists, which most filters leave the same.
    pub async fn prefetch_indexes(&self, snapshot: &Snapshot, depth: usize) {
        let vector = (self.query.vector.as_ref())
            .map(|vector| prefetch_lists(snapshot, vector, self.sides[0].get_batch_size(depth)));
        let text = self.query.text.as_ref().map(|text| prefetch_postings(snapshot, text));
        let _ = join(OptionFuture::from(vector), OptionFuture::from(text)).await;
    }

    /// Returns at least the best `depth` rows and their ties, in any order. A later call extends the
    /// ranking, and `allowed` then applies only to the rows that it adds.
    pub async fn find_best_rows(
        &mut self,
        execution: &Execution<'_>,
        allowed: &RowSet<'_>,
        depth: usize,
    ) -> Result<RankedRows, ApiError> {
        match &self.query.boost {
            Some(boost) => {
                Box::pin(rank_with_boost(execution, self.query, boost, allowed, depth)).await
            }
            None => self.find_unboosted_rows(execution, allowed, depth).await,
        }
    }

    /// Like [`Self::find_best_rows`], but ignores `boost`.
    pub async fn find_unboosted_rows(
        &mut self,
        execution: &Execution<'_>,
        allowed: &RowSet<'_>,
        depth: usize,
    ) -> Result<RankedRows, ApiError> {
        let ([vector_side, text_side], Some(vector), Some(text)) =
            (&mut self.sides[..], &self.query.vector, &self.query.text)
        else {
            let Some(side) = self.sides.first_mut() else { return Ok(Vec::new()) };
            side.extend_to_depth(execution, allowed, depth, HitUse::Results).await?;
            return Ok(side.get_scored_rows(depth));
        };
        let vector_field = execution.snapshot.get_schema().vectors.get(&vector.field).copied();
        let vector_candidate_count = vector_side.candidate_count;
        let create_sides = |vector_rows, text_side: &SideRanking| {
            [
                Side::new(vector_rows, vector.weight, vector_candidate_count),
                Side::new(text_side.get_rows_to_fuse(), text.weight, text_side.candidate_count),
            ]
        };
        let hit_use = HitUse::Ranks(&self.rerank_selector);
        let rank_vectors = vector_side.extend_to_depth(execution, allowed, depth, hit_use);
        let rank_text = async {
            let depth = depth.max(RERANKED_ROW_COUNT);
            text_side.extend_to_depth(execution, allowed, depth, hit_use).await?;
            let _ =
                self.rerank_selector.set(RerankSelector::new(create_sides(Vec::new(), text_side)));
            Ok(())
        };
        try_join(rank_vectors, rank_text).await?;
        let sides = create_sides(vector_side.get_rows_to_fuse(), text_side);
        fuse_sides(execution, sides, depth, vector_field.as_slice()).await
    }
}
