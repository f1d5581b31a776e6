//! The text side of a search without patterns.
//!
//! [`TermSearch::open`] finds the postings in all parts, and sums the statistics of their live,
//! visible rows. [`TermSearch::find_hits`] scores the allowed rows under the statistics of the whole
//! snapshot, and carries the score to beat from part to part.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use futures::future::{try_join, try_join_all};
use lantern_api::{ApiError, TextQuery, check_limit, limits};
use lantern_index::text::{
    Bm25Scorer, ClausePostings, CountedRows, FieldStatistics, ParsedQuery, PhraseMatcher,
    QuerySearch, RowPosting, ScoredRow, Term,
};
use lantern_run::text::{TextBlocks, UnsearchedBlocks};
use lantern_run::{
    DecodeError, FieldId, MemoryPart, PartData, QUERY_READ_OPTIONS, Run, RunError, TenantSchema,
    TextField,
};
use lantern_scheduler::{MemoryAccount, Reservation, StageTimer, yield_if_due};
use lantern_snapshot::Part;

use super::{PartSearcher, ResolvedFilter, TextStatistics};
use crate::hit::{Hit, keep_best_hits};

/// With more clauses, the prefetched lines of the first runs could be evicted before they are read.
const MAX_PREFETCHED_CLAUSE_COUNT: usize = 64;

pub(crate) fn get_text_field<'a>(
    schema: &'a TenantSchema,
    name: &str,
) -> Result<&'a TextField, ApiError> {
    schema.text.get(name).ok_or_else(|| schema.report_missing_index(name, "text"))
}

/// Returns the rows of `part` that statistics count. They omit the rows that the top-level filter
/// hides, or scores would reveal their terms.
pub(super) fn get_counted_rows<'a>(
    part: &'a Part,
    visible_rows: Option<&'a FixedBitSet>,
) -> CountedRows<'a> {
    match visible_rows {
        Some(rows) => CountedRows::Only(rows),
        None if part.get_live_row_count() == part.get_row_count() => CountedRows::All,
        None => CountedRows::Except(part.get_dead_rows()),
    }
}

/// The postings of one query in the parts of one searcher.
pub(super) struct TermSearch<'a> {
    terms: QueryTerms<'a>,
    /// The index and the postings of each part with a live row, largest part first. That part most
    /// likely has the best rows, which lets the others prune the most.
    parts: Vec<(usize, PartPostings<'a>)>,
    /// The result of [`QueryTerms::read_blocks`].
    blocks: Vec<Option<TextBlocks>>,
    statistics: TextStatistics,
    _clause_memory: crate::budget::Reservation<'a>,
    /// This depends on when the last checkpoint was, so it is outside the limit of a query.
    _posting_memory: Reservation,
}

enum PartPostings<'a> {
    /// The indexes in [`TermSearch::blocks`] of the blocks of each field.
    Run(&'a Run, Range<usize>),
    /// The postings of the counted rows.
    Memory(&'a MemoryPart, Vec<RowPosting>),
}

impl<'a> TermSearch<'a> {
    pub async fn open(
        searcher: &'a PartSearcher<'a>,
        query: &TextQuery,
        permission_filter: Option<ResolvedFilter<'_>>,
    ) -> Result<Self, ApiError> {
        let _timer = StageTimer::start("text");
        let terms = QueryTerms::new(searcher.snapshot.get_schema(), query)?;
        let clause_count = terms.query.get_clauses().len();
        let parts = if clause_count > 0 { searcher.parts } else { &[] };
        let clause_memory = searcher.budget.reserve(
            QuerySearch::estimate_bytes(clause_count)
                + clause_count * parts.len() * size_of::<ClausePostings>(),
        )?;
        let mut posting_memory = MemoryAccount::get_current().record_bytes(0);
        let read_blocks = async { Ok(terms.read_blocks(parts).await?) };
        let (blocks, visible_rows) =
            try_join(read_blocks, searcher.get_visible_rows(permission_filter)).await?;
        let mut statistics = TextStatistics {
            fields: vec![FieldStatistics::default(); terms.field_ids.len()],
            document_frequencies: vec![0; clause_count],
        };
        let (mut found, field_count) = (Vec::with_capacity(parts.len()), terms.field_ids.len());
        let mut next_index = 0;
        for (part_index, part) in parts.iter().enumerate() {
            let counted_rows = get_counted_rows(part, visible_rows.map(|rows| &rows[part_index]));
            let postings = match part.get_data() {
                _ if part.get_live_row_count() == 0 => continue,
                PartData::Memory(rows) => {
                    let memory = &mut posting_memory;
                    terms.scan_rows(counted_rows, rows, &mut statistics, memory).await?
                }
                PartData::Run(run) => {
                    let indexes = next_index..next_index + field_count;
                    next_index = indexes.end;
                    let blocks = &blocks[indexes.clone()];
                    (terms.add_statistics(counted_rows, blocks, &mut statistics).await)
                        .map_err(|cause| run.report_corruption(cause))?;
                    PartPostings::Run(run, indexes)
                }
            };
            found.push((part_index, postings));
        }
        found.sort_by_key(|(index, _)| std::cmp::Reverse(parts[*index].get_row_count()));
        Ok(Self {
            terms,
            parts: found,
            blocks,
            statistics,
            _clause_memory: clause_memory,
            _posting_memory: posting_memory,
        })
    }

    pub fn get_statistics(&self) -> &TextStatistics {
        &self.statistics
    }

    /// Returns the best `limit` rows in `allowed` and their ties, at most `limit` from each part.
    pub async fn find_hits(
        &self,
        statistics: &TextStatistics,
        allowed: &[FixedBitSet],
        limit: usize,
    ) -> Result<Vec<Hit>, ApiError> {
        let terms = &self.terms;
        let scorer =
            Bm25Scorer::new(&terms.query, &statistics.fields, &statistics.document_frequencies);
        let (mut hits, mut min_score) = (Vec::<Hit>::new(), 0.0);
        let mut next_selection_length = limit;
        let mut search = QuerySearch::new(&scorer, limit);
        for &(part_index, ref postings) in &self.parts {
            let allowed = &allowed[part_index];
            let memory_rows;
            let rows = match postings {
                PartPostings::Run(run, indexes) => {
                    let report = |cause| run.report_corruption(cause);
                    let postings = terms.find_postings(&self.blocks[indexes.clone()]);
                    search.start_run(postings, allowed, min_score).map_err(report)?;
                    while search.search_window().map_err(report)? {
                        yield_if_due().await;
                    }
                    yield_if_due().await;
                    search.finish_run()
                }
                PartPostings::Memory(part, postings) => {
                    memory_rows =
                        terms.score_rows(part, postings, &scorer, allowed, min_score).await?;
                    &memory_rows
                }
            };
            hits.extend(rows.iter().map(|row| Hit::new(part_index, row.ordinal, row.score)));
            // A few more hits barely raise `min_score`.
            if hits.len() >= next_selection_length {
                min_score = keep_best_hits(&mut hits, limit).unwrap_or(min_score);
                next_selection_length = hits.len() + 1 + limit / 4;
            }
        }
        keep_best_hits(&mut hits, limit);
        Ok(hits)
    }
}

/// Starts the downloads that [`TermSearch::open`] will need.
pub(super) async fn prefetch_postings(
    searcher: &PartSearcher<'_>,
    query: &TextQuery,
) -> Result<(), ApiError> {
    let terms = QueryTerms::new(searcher.snapshot.get_schema(), query)?;
    terms.read_blocks(searcher.parts).await?;
    Ok(())
}

struct QueryTerms<'a> {
    schema: &'a TenantSchema,
    field_ids: Vec<FieldId>,
    /// The ascending, distinct terms of each field.
    field_terms: Vec<Vec<Term>>,
    query: ParsedQuery,
}

impl<'a> QueryTerms<'a> {
    fn new(schema: &'a TenantSchema, query: &TextQuery) -> Result<Self, ApiError> {
        let (mut field_ids, mut analyzers) = (Vec::new(), Vec::new());
        for (name, weight) in query.get_weighted_fields() {
            let field = get_text_field(schema, name)?;
            field_ids.push(field.id);
            analyzers.push((field.get_analyzer(), weight));
        }
        let query = ParsedQuery::new(&query.query, &analyzers, query.match_mode);
        check_limit(
            "the token count of the phrase",
            query.get_phrase_length(),
            limits::MAX_PHRASE_TOKEN_COUNT,
        )?;
        let mut field_terms = vec![Vec::new(); field_ids.len()];
        for clause in query.get_clauses() {
            field_terms[clause.field_index].push(clause.term);
        }
        for terms in &mut field_terms {
            terms.sort_unstable();
            terms.dedup();
        }
        Ok(Self { schema, field_ids, field_terms, query })
    }

    /// Returns the blocks of each field, for each run with a live row among `parts`.
    async fn read_blocks(&self, parts: &[Part]) -> Result<Vec<Option<TextBlocks>>, RunError> {
        let mut runs = Vec::with_capacity(parts.len() * self.field_ids.len());
        for part in parts.iter().filter(|part| part.get_live_row_count() > 0) {
            let Some(run) = part.get_data().get_run() else { continue };
            runs.extend((0..self.field_ids.len()).map(|field_index| (run, field_index)));
        }
        let read_field = |index: usize| {
            let (run, field_index) = runs[index];
            let (field_id, terms) = (self.field_ids[field_index], &self.field_terms[field_index]);
            let needs_positions = self.query.needs_positions();
            UnsearchedBlocks::read(run, field_id, terms, needs_positions, QUERY_READ_OPTIONS)
        };
        let unsearched_blocks = try_join_all((0..runs.len()).map(read_field)).await?;
        let has_few_clauses = self.query.get_clauses().len() <= MAX_PREFETCHED_CLAUSE_COUNT;
        if has_few_clauses {
            unsearched_blocks.iter().flatten().for_each(UnsearchedBlocks::prefetch_terms);
        }
        let mut all_blocks = Vec::with_capacity(runs.len());
        for (blocks, (run, _)) in unsearched_blocks.into_iter().zip(runs) {
            let blocks = blocks.map(UnsearchedBlocks::find_terms).transpose();
            all_blocks.push(blocks.map_err(|cause| run.report_corruption(cause))?);
            if !has_few_clauses {
                yield_if_due().await;
            }
        }
        Ok(all_blocks)
    }

    /// Yields the postings of each clause, given a run's `blocks` of each field.
    fn find_postings<'b>(
        &self,
        blocks: &'b [Option<TextBlocks>],
    ) -> impl Iterator<Item = Result<Option<ClausePostings<'b>>, DecodeError>> {
        self.query.get_clauses().iter().map(|clause| match &blocks[clause.field_index] {
            Some(blocks) => blocks.find_postings(clause.term),
            None => Ok(None),
        })
    }

    async fn add_statistics(
        &self,
        counted_rows: CountedRows<'_>,
        blocks: &[Option<TextBlocks>],
        statistics: &mut TextStatistics,
    ) -> Result<(), DecodeError> {
        for (total, blocks) in statistics.fields.iter_mut().zip(blocks) {
            if let Some(blocks) = blocks {
                *total += blocks.compute_statistics(counted_rows);
            }
        }
        for (clause, total) in
            self.query.get_clauses().iter().zip(&mut statistics.document_frequencies)
        {
            if let Some(blocks) = &blocks[clause.field_index] {
                *total += u64::from(blocks.count_postings(clause.term, counted_rows)?);
            }
            yield_if_due().await;
        }
        Ok(())
    }

    async fn scan_rows<'b>(
        &self,
        counted_rows: CountedRows<'_>,
        rows: &'b MemoryPart,
        statistics: &mut TextStatistics,
        memory: &mut Reservation,
    ) -> Result<PartPostings<'b>, RunError> {
        let clauses = self.query.get_clauses();
        let mut fields = Vec::with_capacity(self.field_ids.len());
        for (&field_id, total) in self.field_ids.iter().zip(&mut statistics.fields) {
            let columns = rows.load_text_columns(self.schema, field_id).await?;
            *total += columns.compute_statistics(counted_rows);
            fields.push(columns);
        }
        let postings = rows.find_postings(&fields, clauses, counted_rows, memory).await?;
        for posting in &postings {
            statistics.document_frequencies[posting.clause_index] += 1;
        }
        Ok(PartPostings::Memory(rows, postings))
    }

    /// Returns the `allowed` rows of a memory part that match and reach `min_score`.
    async fn score_rows(
        &self,
        part: &MemoryPart,
        postings: &[RowPosting],
        scorer: &Bm25Scorer<'_>,
        allowed: &FixedBitSet,
        min_score: f64,
    ) -> Result<Vec<ScoredRow>, RunError> {
        let rows = scorer.sum_postings(postings, allowed, min_score);
        if self.query.is_disjunction() {
            return Ok(rows);
        }
        let (mut matching_rows, mut texts) = (Vec::new(), Vec::new());
        let (mut matcher, mut positions) = (PhraseMatcher::default(), Vec::new());
        for (index, row) in rows.into_iter().enumerate() {
            if index % 32 == 31 {
                yield_if_due().await;
            }
            texts.clear();
            let stored_row = &part.get_rows()[row.ordinal as usize];
            for &field_id in &self.field_ids {
                texts.push(stored_row.get_analyzed_text(self.schema, field_id)?);
            }
            if scorer.score_terms(&texts).is_none() {
                continue;
            }
            if self.query.needs_positions() {
                let clauses = self.query.get_clauses().iter();
                positions.clear();
                positions.extend(clauses.map(|clause| clause.get_positions(&texts)));
            }
            let is_match = loop {
                match matcher.match_row(&self.query, &positions) {
                    Some(is_match) => break is_match,
                    None => yield_if_due().await,
                }
            };
            matching_rows.extend(is_match.then_some(row));
        }
        Ok(matching_rows)
    }
}
