//! The ranking of a whole search: that of its only side, or the fusion of both.

use futures::future::try_join;
use lantern_api::{ApiError, DEFAULT_CANDIDATE_COUNT, SearchQuery};
use tokio::sync::SetOnce;

use crate::boost::rank_with_boost;
use crate::coordinator::Coordinator;
use crate::deferred_filter::DeferredFilter;
use crate::execution::Execution;
use crate::fusion::{EXACT_FUSED_ROW_COUNT, RerankSelector, Side, fuse_sides};
use crate::hit::RankedRows;
use crate::part_searcher::{RowSelection, SearchDefinition};
use crate::side_ranking::{SideQuery, SideRanking};
use crate::vector_ranking::HitUse;
use crate::vector_search::ScanMode;

pub(crate) fn define_search<'a>(
    query: &'a SearchQuery,
    execution: &Execution,
) -> SearchDefinition<'a> {
    let is_repeatable = query.offset.is_some() || execution.has_fixed_position;
    let vector = query.vector.as_ref().map(|side| (side, ScanMode::select(side, is_repeatable)));
    SearchDefinition { vector, text: query.text.as_ref() }
}

pub(crate) struct SearchRanking<'a> {
    query: &'a SearchQuery,
    deferred_filter: Option<&'a DeferredFilter<'a>>,
    /// The vector side comes first.
    sides: Vec<SideRanking<'a>>,
    /// Set from the first batch of the text side.
    rerank_selector: SetOnce<RerankSelector>,
}

impl<'a> SearchRanking<'a> {
    pub fn new(
        query: &'a SearchQuery,
        execution: &Execution,
        deferred_filter: Option<&'a DeferredFilter<'a>>,
    ) -> Self {
        let is_fused = query.vector.is_some() && query.text.is_some();
        let vector = define_search(query, execution).vector.into_iter();
        let vector = vector.map(|(side, mode)| (SideQuery::Vector(side, mode), side.candidates));
        let text = query.text.iter().map(|side| (SideQuery::Text(side), side.candidates));
        let create_side = |(side, candidates): (_, Option<usize>)| {
            let candidate_count = candidates.unwrap_or(DEFAULT_CANDIDATE_COUNT);
            SideRanking::new(side, if is_fused { candidate_count } else { 0 }, deferred_filter)
        };
        let sides = vector.chain(text).map(create_side).collect();
        Self { query, deferred_filter, sides, rerank_selector: SetOnce::new() }
    }

    /// Returns whether the unboosted scores are negated distances.
    pub fn ranks_by_distance(&self) -> bool {
        self.query.text.is_none()
    }

    /// Returns whether excluding some rows can change the scores or the presence of the others.
    pub fn depends_on_ranks(&self) -> bool {
        self.query.vector.is_some() && (self.query.text.is_some() || !self.query.boost.is_empty())
    }

    /// Returns whether [`Self::find_best_rows`] ranks only the best `MAX_RESULT_COUNT` of its
    /// `allowed` rows, and does so anew in each call.
    pub fn has_bounded_depth(&self) -> bool {
        self.query.vector.is_some() && !self.query.boost.is_empty()
    }

    /// Returns whether [`Self::find_unboosted_rows`] has returned its rows in order, without extra ties.
    pub fn has_ordered_side(&self) -> bool {
        matches!(&self.sides[..], [side] if side.is_ordered)
    }

    /// Returns the number of rows that the first search for `depth` rows asks for.
    pub fn get_first_batch_size(&self, depth: usize) -> usize {
        self.sides.first().map_or(depth, |side| side.get_batch_size(depth))
    }

    /// Returns at least the best `depth` rows and their ties, in any order. A later call extends the
    /// ranking, and `allowed` then applies only to the rows that it adds.
    pub async fn find_best_rows(
        &mut self,
        coordinator: &Coordinator<'_>,
        allowed: &RowSelection<'_>,
        depth: usize,
    ) -> Result<RankedRows, ApiError> {
        if self.query.boost.is_empty() {
            return self.find_unboosted_rows(coordinator, allowed, depth).await;
        }
        let ranking = Self::new(self.query, coordinator.execution, self.deferred_filter);
        Box::pin(rank_with_boost(coordinator, ranking, &self.query.boost, allowed, depth)).await
    }

    /// Like [`Self::find_best_rows`], but ignores `boost`.
    pub async fn find_unboosted_rows(
        &mut self,
        coordinator: &Coordinator<'_>,
        allowed: &RowSelection<'_>,
        depth: usize,
    ) -> Result<RankedRows, ApiError> {
        let ([vector_side, text_side], Some(vector), Some(text)) =
            (&mut self.sides[..], &self.query.vector, &self.query.text)
        else {
            let Some(side) = self.sides.first_mut() else { return Ok(Vec::new()) };
            side.extend_to_depth(coordinator, allowed, depth, HitUse::Results).await?;
            return Ok(side.get_scored_rows(depth));
        };
        let execution = coordinator.execution;
        let vector_field = execution.snapshot.get_schema().vectors.get(&vector.field).copied();
        let vector_candidate_count = vector_side.candidate_count;
        let create_sides = |vector_rows, text_side: &SideRanking| {
            [
                Side::new(vector_rows, vector.weight, vector_candidate_count),
                Side::new(text_side.get_rows_to_fuse(), text.weight, text_side.candidate_count),
            ]
        };
        // Each of these options can move a row of any fused rank into the result.
        let SearchQuery { boost, limit_per, diversify, .. } = self.query;
        let hit_use = match boost.is_empty() && limit_per.is_none() && diversify.is_none() {
            true => HitUse::Ranks {
                selector: &self.rerank_selector,
                is_first_page: depth <= EXACT_FUSED_ROW_COUNT,
            },
            false => HitUse::Results,
        };
        let rank_vectors = vector_side.extend_to_depth(coordinator, allowed, depth, hit_use);
        let rank_text = async {
            let depth = depth.max(EXACT_FUSED_ROW_COUNT);
            text_side.extend_to_depth(coordinator, allowed, depth, hit_use).await?;
            let _ =
                self.rerank_selector.set(RerankSelector::new(create_sides(Vec::new(), text_side)));
            Ok(())
        };
        try_join(rank_vectors, rank_text).await?;
        let sides = create_sides(vector_side.get_rows_to_fuse(), text_side);
        fuse_sides(execution, sides, depth, vector_field.as_slice()).await
    }
}
