//! The inputs and outputs of the phases of a [`PartSearcher`](super::PartSearcher).
//!
//! Except for [`PrepareRequest::rerank_selector`], they are plain data. They borrow from the client's request, so that a searcher in the
//! same process gets no copies, but they hold no handle, lock or callback.

use std::sync::Arc;

use lantern_api::{Filter, TextQuery, VectorQuery};
use lantern_index::text::FieldStatistics;
use lantern_index::vector::Candidate;
use lantern_run::{CompactString, Row, VectorField};
use lantern_snapshot::RowLocation;
use roaring::RoaringBitmap;
use serde_json::Value;
use tokio::sync::SetOnce;

use crate::fusion::RerankSelector;
use crate::hit::Hit;
use crate::vector_search::ScanMode;

/// The sides of one search. They are the same in all requests that share a
/// [`SearchCache`](super::SearchCache).
#[derive(Clone, Copy, Default)]
pub(crate) struct SearchDefinition<'a> {
    pub vector: Option<(&'a VectorQuery, ScanMode)>,
    pub text: Option<&'a TextQuery>,
}

/// The ordinals that one `$reachable` has found, for each part of the snapshot.
pub(crate) type ReachableRows = Vec<RoaringBitmap>;

/// A filter whose traversals the coordinator has run, so that each part can evaluate it alone.
#[derive(Clone, Copy)]
pub(crate) struct ResolvedFilter<'a> {
    /// Each `$reachable` in it has no steps, and its `start` is `NodeSet::Query` with an index into
    /// `reachable_rows`.
    pub filter: &'a Filter,
    pub reachable_rows: &'a [ReachableRows],
}

#[derive(Clone, Copy)]
pub(crate) enum RowCondition<'a> {
    Filter(ResolvedFilter<'a>),
    /// Excludes rows of the groups that have reached the cap of `limit_per`.
    OutsideGroups {
        path: &'a str,
        groups: CappedGroups<'a>,
    },
}

#[derive(Clone, Copy)]
pub(crate) enum CappedGroups<'a> {
    /// The values of the groups with one scalar. Finding their rows takes a lookup for each, and
    /// omits the rows with several values and those that a patch has changed.
    Scalars(&'a [Value]),
    /// The ascending, indexed scalars of each group. Finding all their rows takes a walk over all values.
    ScalarSets(&'a [Vec<Vec<u8>>]),
}

/// Describes a set of rows: those that are live, pass `permission_filter`, satisfy all `conditions`
/// and are not in `excluded_rows`.
#[derive(Clone)]
pub(crate) struct RowSelection<'a> {
    /// The top-level filter, which is the same for all queries of a client's request.
    pub permission_filter: Option<ResolvedFilter<'a>>,
    /// Each comes with an id that is unique within the client request, under which its rows are cached.
    pub conditions: Vec<(u32, RowCondition<'a>)>,
    pub excluded_rows: Vec<RowLocation>,
}

/// The inputs of BM25. They are sums over the live rows that pass the top-level filter, so scores
/// reveal nothing about hidden rows and do not depend on which searcher has a row.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct TextStatistics {
    /// One entry for each field of the query.
    pub fields: Vec<FieldStatistics>,
    /// One entry for each term and pattern, in an order that follows from the query and the schema.
    pub document_frequencies: Vec<u64>,
}

impl TextStatistics {
    pub fn add_statistics(&mut self, other: &Self) {
        self.fields.resize(other.fields.len(), FieldStatistics::default());
        self.document_frequencies.resize(other.document_frequencies.len(), 0);
        self.fields.iter_mut().zip(&other.fields).for_each(|(sum, field)| *sum += *field);
        let frequencies = self.document_frequencies.iter_mut().zip(&other.document_frequencies);
        frequencies.for_each(|(sum, frequency)| *sum += frequency);
    }
}

/// Selects the outputs of [`PartSearcher::prepare`](super::PartSearcher::prepare).
#[derive(Clone, Copy, Default)]
pub(crate) struct PrepareRequest<'a> {
    pub counts_rows: bool,
    /// The rows whose membership in the selection is returned. Rows of other searchers are ignored.
    pub tested_rows: &'a [RowLocation],
    /// The path and the operand of each `$elemMatch` that a tested row must satisfy too.
    pub element_matches: &'a [(&'a str, &'a Filter)],
    pub computes_text_statistics: bool,
    /// The number of nearest rows for which candidates are returned.
    pub vector_limit: Option<usize>,
    /// Lets the candidates lack the rows that do not decide the best fused ones. It is set once the text side
    /// has its hits, and so serves only a searcher of all parts, in the coordinator's process.
    pub rerank_selector: Option<&'a SetOnce<RerankSelector>>,
}

#[derive(Default)]
pub(crate) struct PrepareReply {
    pub row_count: usize,
    /// The `tested_rows` that passed, in ascending order.
    pub passed_rows: Vec<RowLocation>,
    pub text_statistics: TextStatistics,
    /// The rows that may be among the nearest, with estimated keys in ascending order.
    pub vector_candidates: Vec<Candidate>,
}

/// Selects the outputs of [`PartSearcher::score`](super::PartSearcher::score).
#[derive(Clone, Copy, Default)]
pub(crate) struct ScoreRequest<'a> {
    pub text: Option<TextScoring<'a>>,
    /// The rows whose exact vector keys are returned. All belong to this searcher.
    pub vector_rows: &'a [RowLocation],
    /// Whether the read of `vector_rows` also caches their fields, because a fetch will follow.
    pub caches_fields: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct TextScoring<'a> {
    /// The sum over all searchers.
    pub statistics: &'a TextStatistics,
    pub selection: &'a RowSelection<'a>,
    /// The number of hits. A search with patterns first passes 0, to learn `max_inexact_score`.
    pub limit: usize,
    /// The greatest `max_inexact_score` of all searchers. A row that matches without patterns gets
    /// it added to its score.
    pub exact_bonus: f64,
}

#[derive(Default)]
pub(crate) struct ScoreReply {
    /// The best `limit` rows and their ties, at most `limit` from each part.
    pub text_hits: Vec<Hit>,
    /// The best score of a visible row that matches only through a pattern.
    pub max_inexact_score: f64,
    /// The exact key of each of `vector_rows`.
    pub vector_keys: Vec<f64>,
}

#[derive(Clone, Copy)]
pub(crate) enum FetchedColumns<'a> {
    Ids,
    /// Whole rows, with at least their vectors of these fields.
    Rows(&'a [VectorField]),
}

/// One of the two lists has an entry for each requested location.
#[derive(Default)]
pub(crate) struct FetchReply {
    pub ids: Vec<CompactString>,
    pub rows: Vec<Arc<Row>>,
}
