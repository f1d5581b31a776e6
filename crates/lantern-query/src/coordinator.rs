//! Sends each phase of one search to all searchers, and merges their replies.
//!
//! [`crate::part_searcher`] explains the phases. Without shards, the reply of the local searcher is the
//! result. With shards, their requests are sent first, so that they work while this node does.

use std::sync::Mutex;
use std::sync::atomic::Ordering;

use futures::future::{try_join, try_join_all};
use lantern_api::{ApiError, Filter};
use lantern_index::vector::{Candidate, sort_candidates};
use lantern_snapshot::RowLocation;
use tokio::sync::{OnceCell, SetOnce};

use crate::execution::Execution;
use crate::fusion::RerankSelector;
use crate::hit::{Hit, keep_best_hits};
use crate::part_searcher::{
    PartSearcher, PrepareReply, PrepareRequest, RowCondition, RowSelection, ScoreReply,
    ScoreRequest, SearchCache, SearchDefinition, TextScoring, TextStatistics,
};
use crate::shards::{RemoteSearch, Shard};

pub(crate) struct Coordinator<'a> {
    pub execution: &'a Execution<'a>,
    definition: SearchDefinition<'a>,
    /// Covers the parts that are in none of [`Execution::shards`].
    searcher: &'a PartSearcher<'a>,
    cache: SearchCache<'a>,
    /// The summed statistics and the `exact_bonus` of the text side, which no selection changes.
    text_inputs: OnceCell<(TextStatistics, f64)>,
    /// See [`RemoteSearch::index`].
    search_index: usize,
    /// The results of [`Self::compute_vector_keys`] for the rows that are likely to be returned.
    exact_keys: Mutex<Vec<(RowLocation, f64)>>,
}

impl<'a> Coordinator<'a> {
    pub fn new(execution: &'a Execution<'a>, definition: SearchDefinition<'a>) -> Self {
        Self {
            execution,
            definition,
            searcher: execution.get_phase_searcher(),
            cache: SearchCache::new(definition),
            text_inputs: OnceCell::new(),
            search_index: execution.search_count.fetch_add(1, Ordering::Relaxed),
            exact_keys: Mutex::default(),
        }
    }

    /// Returns an entry for [`RowSelection::conditions`].
    pub fn identify_condition<'c>(&self, condition: RowCondition<'c>) -> (u32, RowCondition<'c>) {
        (self.create_condition_id(), condition)
    }

    pub fn create_condition_id(&self) -> u32 {
        self.execution.condition_count.fetch_add(1, Ordering::Relaxed)
    }

    fn describe_search(&self) -> RemoteSearch<'a> {
        RemoteSearch { index: self.search_index, definition: self.definition }
    }

    /// See [`PartSearcher::prefetch_indexes`].
    pub async fn prefetch_indexes(&self, limit: usize) {
        self.searcher.prefetch_indexes(self.definition, limit).await;
    }

    #[lantern_runtime::boxed_future]
    pub async fn count_rows(&self, selection: &RowSelection<'_>) -> Result<usize, ApiError> {
        let request = PrepareRequest { counts_rows: true, ..PrepareRequest::default() };
        Ok(self.prepare(selection, request).await?.row_count)
    }

    /// Returns, in ascending order, the `tested_rows` that are in `selection` and satisfy the path
    /// and the operand of each of `element_matches`.
    #[lantern_runtime::boxed_future]
    pub async fn test_rows(
        &self,
        selection: &RowSelection<'_>,
        tested_rows: &[RowLocation],
        element_matches: &[(&str, &Filter)],
    ) -> Result<Vec<RowLocation>, ApiError> {
        let request = PrepareRequest { tested_rows, element_matches, ..PrepareRequest::default() };
        Ok(self.prepare(selection, request).await?.passed_rows)
    }

    /// Returns the best `limit` rows in `selection` and their ties, at most `limit` from each part.
    pub async fn find_text_hits(
        &self,
        selection: &RowSelection<'_>,
        limit: usize,
    ) -> Result<Vec<Hit>, ApiError> {
        let compute_inputs = || async {
            let request = PrepareRequest { computes_text_statistics: true, ..Default::default() };
            let statistics = self.prepare(selection, request).await?.text_statistics;
            let mut exact_bonus = 0.0;
            if self.definition.text.is_some_and(|text| text.has_patterns()) {
                let scoring =
                    TextScoring { statistics: &statistics, selection, limit: 0, exact_bonus };
                exact_bonus = Box::pin(self.score_text(scoring)).await?.max_inexact_score;
            }
            Ok::<_, ApiError>((statistics, exact_bonus))
        };
        let &(ref statistics, exact_bonus) =
            self.text_inputs.get_or_try_init(compute_inputs).await?;
        let scoring = TextScoring { statistics, selection, limit, exact_bonus };
        Ok(self.score_text(scoring).await?.text_hits)
    }

    /// Returns the rows in `selection` that may be among the nearest `limit`, by ascending key. See
    /// [`PrepareRequest::rerank_selector`], which a search with shards ignores.
    pub async fn find_vector_candidates(
        &self,
        selection: &RowSelection<'_>,
        limit: usize,
        rerank_selector: Option<&SetOnce<RerankSelector>>,
    ) -> Result<Vec<Candidate>, ApiError> {
        let rerank_selector = rerank_selector.filter(|_| self.execution.shards.is_empty());
        let request =
            PrepareRequest { vector_limit: Some(limit), rerank_selector, ..Default::default() };
        Ok(self.prepare(selection, request).await?.vector_candidates)
    }

    /// Returns the exact key of each of `locations`. See [`ScoreRequest::caches_fields`].
    pub async fn compute_vector_keys(
        &self,
        locations: &[RowLocation],
        caches_fields: bool,
    ) -> Result<Vec<f64>, ApiError> {
        let keys = match self.execution.shards {
            [] => {
                let request = ScoreRequest { vector_rows: locations, caches_fields, text: None };
                self.searcher.score(&self.cache, request).await?.vector_keys
            }
            _ => self.compute_keys_with_shards(locations, caches_fields).await?,
        };
        if caches_fields {
            let mut exact_keys = self.exact_keys.lock().expect("no holder of the lock panics");
            exact_keys.extend(locations.iter().copied().zip(keys.iter().copied()));
        }
        Ok(keys)
    }

    /// Returns some of the exact keys that the search has computed.
    pub fn take_exact_keys(&self) -> Vec<(RowLocation, f64)> {
        std::mem::take(&mut self.exact_keys.lock().expect("no holder of the lock panics"))
    }

    #[lantern_runtime::boxed_future]
    async fn compute_keys_with_shards(
        &self,
        locations: &[RowLocation],
        caches_fields: bool,
    ) -> Result<Vec<f64>, ApiError> {
        let compute_local_keys = |rows: Vec<_>| async move {
            let request = ScoreRequest { vector_rows: &rows, caches_fields, text: None };
            Ok(self.searcher.score(&self.cache, request).await?.vector_keys)
        };
        let compute_shard_keys = |shard: &'a Shard, rows: Vec<_>| async move {
            let request = ScoreRequest { vector_rows: &rows, caches_fields, text: None };
            Ok(shard.score(self.describe_search(), request).await?.vector_keys)
        };
        self.execution.read_from_searchers(locations, compute_local_keys, compute_shard_keys).await
    }

    async fn prepare(
        &self,
        selection: &RowSelection<'_>,
        request: PrepareRequest<'_>,
    ) -> Result<PrepareReply, ApiError> {
        match self.execution.shards {
            [] => self.searcher.prepare(&self.cache, selection, request).await,
            _ => Box::pin(self.prepare_with_shards(selection, request)).await,
        }
    }

    async fn prepare_with_shards(
        &self,
        selection: &RowSelection<'_>,
        request: PrepareRequest<'_>,
    ) -> Result<PrepareReply, ApiError> {
        let mut requests = Vec::new();
        for shard in self.execution.shards {
            requests.push(shard.prepare(self.describe_search(), selection, request));
        }
        let local_request = async {
            match self.execution.tenants {
                Some(_) => Ok(PrepareReply::default()),
                None => self.searcher.prepare(&self.cache, selection, request).await,
            }
        };
        let (replies, mut total) = try_join(try_join_all(requests), local_request).await?;
        for reply in replies {
            total.row_count += reply.row_count;
            total.passed_rows.extend(reply.passed_rows);
            total.text_statistics.add_statistics(&reply.text_statistics);
            total.vector_candidates.extend(reply.vector_candidates);
        }
        total.passed_rows.sort_unstable();
        sort_candidates(&mut total.vector_candidates);
        Ok(total)
    }

    async fn score_text(&self, scoring: TextScoring<'_>) -> Result<ScoreReply, ApiError> {
        let request = ScoreRequest { text: Some(scoring), ..ScoreRequest::default() };
        match self.execution.shards {
            [] => self.searcher.score(&self.cache, request).await,
            _ => Box::pin(self.score_text_with_shards(request, scoring.limit)).await,
        }
    }

    async fn score_text_with_shards(
        &self,
        request: ScoreRequest<'_>,
        limit: usize,
    ) -> Result<ScoreReply, ApiError> {
        let mut requests = Vec::new();
        for shard in self.execution.shards {
            requests.push(shard.score(self.describe_search(), request));
        }
        let local_request = async {
            match self.execution.tenants {
                Some(_) => Ok(ScoreReply::default()),
                None => self.searcher.score(&self.cache, request).await,
            }
        };
        let (replies, mut total) = try_join(try_join_all(requests), local_request).await?;
        for reply in replies {
            total.text_hits.extend(reply.text_hits);
            total.max_inexact_score = total.max_inexact_score.max(reply.max_inexact_score);
        }
        keep_best_hits(&mut total.text_hits, limit);
        Ok(total)
    }
}
