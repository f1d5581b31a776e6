//! The work of a query that reads the indexes and rows of a set of parts.
//!
//! Each live row is in exactly one part, so the parts of a snapshot can be divided among several
//! searchers whose replies a coordinator merges. A search takes three phases:
//!
//! 1. [`PartSearcher::prepare`] evaluates the filters. It returns the number of matching rows, the
//!    BM25 statistics of its parts, and the nearest rows by estimated distance. A count ends here.
//! 2. [`PartSearcher::score`] gets the sum of all statistics, and returns the best text hits. It also
//!    returns exact distances for the estimates that may change the result. The coordinator then
//!    fuses the two rankings.
//! 3. [`PartSearcher::fetch`] returns the ids that order ties, and the rows of the result.
//!
//! A ranking that turns out too short, as under `limit_per` or `boost`, repeats the phases with a
//! narrower [`RowSelection`].
//!
//! A reply is a function of the request and the snapshot. Bitmaps and postings stay in a
//! [`SearchCache`] between the phases, but any request can be answered with an empty cache.
//!
//! The snapshot of the coordinator's own searcher has an empty part in place of each part of a
//! [`Shard`](crate::Shard), so a [`RowLocation`] means the same to both.

mod element_match;
mod filter;
mod messages;
mod pattern_phrases;
mod pattern_search;
mod recent_rows;
mod selection;
mod text_match;
mod text_search;

use std::ops::Range;

use fixedbitset::FixedBitSet;
use futures::future::{OptionFuture, join, try_join_all};
use lantern_api::{ApiError, TextQuery};
use lantern_index::bitmap::count_members;
use lantern_run::{CompactString, VectorField};
use lantern_scheduler::StageTimer;
use lantern_snapshot::{Part, RowLocation, Snapshot};
use lantern_threshold::Threshold;
use tokio::sync::OnceCell;

pub(crate) use self::element_match::create_candidate_filter;
pub(crate) use self::filter::{compile_condition, estimate_condition_bytes};
pub(crate) use self::messages::*;
use self::pattern_search::PatternSearch;
use self::recent_rows::RecentRows;
use self::selection::SelectionCache;
pub(crate) use self::text_search::get_text_field;
use self::text_search::{TermSearch, prefetch_postings};
use crate::budget::MemoryBudget;
use crate::prefetch::overlap_prefetch;
use crate::ranking::IdSource;
use crate::vector_search::{VectorSearch, prefetch_lists};

/// Filters and patterns need memory for each row, so they work on groups of parts with at most this
/// many rows, one group after another. A pattern search of one group takes 160 MiB.
const MAX_GROUP_ROW_COUNT: Threshold = Threshold::new(16 << 20, 8..=256);
const MAX_ROW_BATCH_SIZE: Threshold = Threshold::new(256, 1..=8);

/// Searches a set of parts for one client request.
pub(crate) struct PartSearcher<'a> {
    snapshot: &'a Snapshot,
    parts: &'a [Part],
    budget: &'a MemoryBudget,
    /// The rows that pass the top-level filter, evaluated by the first query that needs them.
    visible_rows: OnceCell<Vec<FixedBitSet>>,
    /// The result of a top-level filter that was evaluated earlier, and that requests do not repeat.
    pub fixed_visible_rows: Option<&'a [FixedBitSet]>,
    recent_rows: RecentRows,
}

/// What one searcher keeps between the phases of one search.
pub(crate) struct SearchCache<'a> {
    definition: SearchDefinition<'a>,
    selections: SelectionCache<'a>,
    text: OnceCell<TextSearch<'a>>,
    vector: OnceCell<VectorSearch<'a>>,
}

impl<'a> SearchCache<'a> {
    pub fn new(definition: SearchDefinition<'a>) -> Self {
        let (selections, text, vector) = Default::default();
        Self { definition, selections, text, vector }
    }
}

enum TextSearch<'a> {
    Terms(Box<TermSearch<'a>>),
    Patterns(Box<PatternSearch<'a>>),
}

impl<'a> PartSearcher<'a> {
    pub async fn open(snapshot: &'a Snapshot, budget: &'a MemoryBudget) -> Result<Self, ApiError> {
        let parts = snapshot.load_parts().await?;
        let (visible_rows, recent_rows) = Default::default();
        Ok(Self { snapshot, parts, budget, visible_rows, fixed_visible_rows: None, recent_rows })
    }

    /// Evaluates `selection`, and returns what `request` selects.
    pub async fn prepare(
        &'a self,
        cache: &SearchCache<'a>,
        selection: &RowSelection<'_>,
        request: PrepareRequest<'_>,
    ) -> Result<PrepareReply, ApiError> {
        let mut reply = PrepareReply::default();
        // The statistics do not depend on the selection, so the reads of both overlap.
        let compute_statistics = async {
            if request.computes_text_statistics {
                reply.text_statistics = match self.open_text(cache, selection).await? {
                    TextSearch::Terms(search) => search.get_statistics().clone(),
                    TextSearch::Patterns(search) => Box::pin(search.compute_statistics()).await?,
                };
            }
            Ok::<_, ApiError>(())
        };
        let prefetch = || async {
            if let Some(((vector, _), limit)) = cache.definition.vector.zip(request.vector_limit) {
                let _ = prefetch_lists(self.snapshot, vector, limit).await;
            }
        };
        let select_rows =
            overlap_prefetch(self.select_rows(&cache.selections, selection), prefetch);
        // An error of the filter precedes one of the text, however long its reads take.
        let (rows, statistics_result) = join(select_rows, compute_statistics).await;
        let rows = rows?;
        statistics_result?;
        if request.counts_rows {
            reply.row_count = rows.iter().map(count_members).sum();
        }
        if !request.tested_rows.is_empty() {
            reply.passed_rows = Box::pin(self.test_rows(&rows, request)).await?;
        }
        if let Some(((_, mode), limit)) = cache.definition.vector.zip(request.vector_limit) {
            let timer = StageTimer::start("vector");
            let search = self.open_vector(cache).await?;
            reply.vector_candidates =
                search.find_candidates(mode, &rows, limit, request.rerank_selector, timer).await?;
        }
        Ok(reply)
    }

    /// Returns final scores: the best text hits, and exact vector keys.
    pub async fn score(
        &'a self,
        cache: &SearchCache<'a>,
        request: ScoreRequest<'_>,
    ) -> Result<ScoreReply, ApiError> {
        let mut reply = ScoreReply::default();
        if let Some(scoring) = request.text {
            let rows = self.select_rows(&cache.selections, scoring.selection).await?;
            let search = self.open_text(cache, scoring.selection).await?;
            let _timer = StageTimer::start("text");
            match search {
                TextSearch::Terms(search) => {
                    reply.text_hits =
                        search.find_hits(scoring.statistics, &rows, scoring.limit).await?;
                }
                TextSearch::Patterns(search) => {
                    (reply.text_hits, reply.max_inexact_score) =
                        Box::pin(search.find_hits(scoring, &rows)).await?;
                }
            }
        }
        if !request.vector_rows.is_empty() {
            let _timer = StageTimer::start("vector");
            let search = self.open_vector(cache).await?;
            let locations = request.vector_rows;
            reply.vector_keys = if request.caches_fields
                && RecentRows::can_keep_rows(locations.len(), self.estimate_row_bytes())
            {
                search.compute_vector_keys(
                    &self.recent_rows.read_vectors(self.snapshot, locations, search.field).await?,
                )?
            } else {
                search.compute_keys(locations, request.caches_fields).await?
            };
        }
        Ok(reply)
    }

    /// Reads `locations`, which all belong to this searcher, in one round trip.
    pub async fn fetch(
        &self,
        locations: &[RowLocation],
        columns: FetchedColumns<'_>,
    ) -> Result<FetchReply, ApiError> {
        let mut reply = FetchReply::default();
        match columns {
            FetchedColumns::Ids => reply.ids = self.read_ids(locations).await?,
            FetchedColumns::Rows(vector_fields) => {
                reply.rows =
                    self.recent_rows.read_rows(self.snapshot, locations, vector_fields).await?;
            }
        }
        Ok(reply)
    }

    /// Reads `locations` for a later [`Self::fetch`], to which errors are left.
    pub async fn prefetch_rows(&self, locations: &[RowLocation], vector_fields: &[VectorField]) {
        let _ = self.recent_rows.load_rows(self.snapshot, locations, vector_fields).await;
    }

    /// Downloads the postings and the lists of the nearest `limit` rows, which most filters leave
    /// the same. This is only a hint, so errors are left to the phases.
    pub async fn prefetch_indexes(&self, definition: SearchDefinition<'_>, limit: usize) {
        let vector =
            definition.vector.map(|(vector, _)| prefetch_lists(self.snapshot, vector, limit));
        let text = definition.text.map(|text| prefetch_postings(self, text));
        let _ = join(OptionFuture::from(vector), OptionFuture::from(text)).await;
    }

    async fn open_text<'c>(
        &'a self,
        cache: &'c SearchCache<'a>,
        selection: &RowSelection<'_>,
    ) -> Result<&'c TextSearch<'a>, ApiError> {
        let open_search = || async {
            let query: &TextQuery =
                cache.definition.text.ok_or_else(|| report_missing_side("text"))?;
            let permission_filter = selection.permission_filter;
            Ok(match query.has_patterns() {
                true => TextSearch::Patterns(
                    Box::pin(PatternSearch::open(self, query, permission_filter)).await?.into(),
                ),
                false => TextSearch::Terms(
                    TermSearch::open(self, query, permission_filter).await?.into(),
                ),
            })
        };
        cache.text.get_or_try_init(open_search).await
    }

    async fn open_vector<'c>(
        &'a self,
        cache: &'c SearchCache<'a>,
    ) -> Result<&'c VectorSearch<'a>, ApiError> {
        let (query, mode) = cache.definition.vector.ok_or_else(|| report_missing_side("vector"))?;
        let is_fused = cache.definition.text.is_some();
        cache
            .vector
            .get_or_try_init(|| VectorSearch::open_for_mode(self.snapshot, query, mode, is_fused))
            .await
    }

    /// Divides the part indexes into groups of at most [`MAX_GROUP_ROW_COUNT`] rows, or of one part.
    fn group_parts(&self) -> Vec<Range<usize>> {
        let (mut groups, mut start, mut row_count) = (Vec::new(), 0, 0);
        for (index, part) in self.parts.iter().enumerate() {
            row_count += part.get_row_count() as usize;
            if index > start && MAX_GROUP_ROW_COUNT.is_exceeded_by(row_count) {
                groups.push(start..index);
                (start, row_count) = (index, part.get_row_count() as usize);
            }
        }
        groups.push(start..self.parts.len());
        groups
    }

    /// Returns the number of rows to read at once: many, to save round trips, but about 16 MiB at most.
    pub fn get_row_batch_size(&self) -> usize {
        let max_size = MAX_ROW_BATCH_SIZE.get_limit_for(self.snapshot.get_row_count() as usize);
        ((16 << 20) / self.estimate_row_bytes().max(1)).max(32).min(max_size)
    }

    /// Returns the memory that a search with patterns keeps in its [`SearchCache`].
    pub fn estimate_pattern_bytes(&self) -> usize {
        let count_rows = |indexes: Range<usize>| -> usize {
            self.parts[indexes].iter().map(|part| part.get_row_count() as usize).sum()
        };
        pattern_search::ROW_BYTES
            * self.group_parts().into_iter().map(count_rows).max().unwrap_or(0)
    }

    /// Returns the largest mean row size of any part.
    fn estimate_row_bytes(&self) -> usize {
        let summaries = self.parts.iter().map(|part| part.get_data().get_summary());
        let row_sizes = summaries.filter_map(|summary| {
            summary.logical_size.row_bytes.checked_div(summary.row_count.into())
        });
        row_sizes.max().unwrap_or(0) as usize
    }
}

impl IdSource for PartSearcher<'_> {
    /// Makes one concurrent read for each part.
    async fn read_ids(&self, locations: &[RowLocation]) -> Result<Vec<CompactString>, ApiError> {
        let mut indexes: Vec<_> = (0..locations.len()).collect();
        indexes.sort_by_key(|&index| locations[index].part_index);
        let mut reads = Vec::new();
        for group in indexes.chunk_by(|&a, &b| locations[a].part_index == locations[b].part_index) {
            let part = &self.parts[locations[group[0]].part_index];
            let ordinals: Vec<_> = group.iter().map(|&index| locations[index].ordinal).collect();
            reads.push(async move { part.get_ids(&ordinals).await });
        }
        let mut ids = vec![CompactString::default(); locations.len()];
        for (id, &index) in try_join_all(reads).await?.into_iter().flatten().zip(&indexes) {
            ids[index] = id;
        }
        Ok(ids)
    }
}

fn report_missing_side(name: &str) -> ApiError {
    ApiError::invalid_request(format!("the search has no {name} side"))
}
