//! The ranking of a whole search: that of its only side, or the fusion of both.

use futures::future::{OptionFuture, join, try_join};
use lantern_api::{ApiError, DEFAULT_CANDIDATE_COUNT, SearchQuery};
use lantern_snapshot::Snapshot;
use tokio::sync::SetOnce;

use crate::execution::Execution;
use crate::fusion::{Side, find_contenders, fuse_sides};
use crate::prefetch::prefetch_rows;
use crate::row_set::RowSet;
use crate::search::{RankedRows, convert_hits};
use crate::side_ranking::{SideQuery, SideRanking};
use crate::text_search::prefetch_postings;
use crate::vector_search::{HitUse, prefetch_lists};

/// Exact distances move a few rows into the result that estimated ones leave just outside it.
const EXTRA_PREFETCHED_ROW_COUNT: usize = 4;

pub(crate) struct SearchRanking<'a> {
    query: &'a SearchQuery,
    /// The vector side comes first.
    sides: Vec<SideRanking<'a>>,
}

impl<'a> SearchRanking<'a> {
    pub fn new(query: &'a SearchQuery) -> Self {
        let is_fused = query.vector.is_some() && query.text.is_some();
        let vector = query.vector.iter().map(|side| (SideQuery::Vector(side), side.candidates));
        let text = query.text.iter().map(|side| (SideQuery::Text(side), side.candidates));
        let create_side = |(side, candidates): (_, Option<usize>)| {
            let candidate_count = candidates.unwrap_or(DEFAULT_CANDIDATE_COUNT);
            SideRanking::new(side, if is_fused { candidate_count } else { 0 })
        };
        Self { query, sides: vector.chain(text).map(create_side).collect() }
    }

    pub fn is_fused(&self) -> bool {
        self.sides.len() == 2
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
        let estimated_hits = &SetOnce::new();
        let hit_use = HitUse::Ranks { estimated_hits };
        let rank_vectors = async {
            vector_side.extend_to_depth(execution, allowed, depth, hit_use).await?;
            let _ = estimated_hits.set(Vec::new());
            Ok::<_, ApiError>(())
        };
        let rank_text = async {
            text_side.extend_to_depth(execution, allowed, depth, hit_use).await?;
            // The likely results are downloaded in the same round trip as the vectors to rerank.
            // Without a disk tier, the cache keeps only the blocks that a reader waits for.
            let hits = estimated_hits.wait().await;
            if !hits.is_empty() {
                let sides = create_sides(convert_hits(hits), text_side);
                let rows = find_contenders(&sides, depth + EXTRA_PREFETCHED_ROW_COUNT);
                prefetch_rows(execution.snapshot, &rows, vector_field.as_slice()).await;
            }
            Ok(())
        };
        try_join(rank_vectors, rank_text).await?;
        let sides = create_sides(vector_side.get_rows_to_fuse(), text_side);
        fuse_sides(execution, sides, depth, vector_field.as_slice()).await
    }
}
