//! The text side of a search without patterns.
//!
//! [`TermSearch::open`] finds the postings in all parts, and sums the statistics of their live,
//! visible rows. [`TermSearch::find_hits`] scores the allowed rows under the statistics of the whole
//! snapshot, and carries the score to beat from part to part.

use fixedbitset::FixedBitSet;
use futures::future::{try_join, try_join_all};
use lantern_api::{ApiError, TextQuery, check_limit, limits};
use lantern_index::text::{
    Bm25Scorer, ClausePostings, CountedRows, FieldStatistics, ParsedQuery, PhraseMatcher,
    RowPosting, RunSearch, ScoredRow,
};
use lantern_run::text::TextBlocks;
use lantern_run::{
    DecodeError, FieldId, MemoryPart, PartData, QUERY_READ_OPTIONS, Run, RunError, TenantSchema,
    TextField,
};
use lantern_scheduler::{MemoryAccount, Reservation, StageTimer, yield_if_due};
use lantern_snapshot::Part;

use super::{PartSearcher, ResolvedFilter, TextStatistics};
use crate::hit::{Hit, keep_best_hits};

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
    statistics: TextStatistics,
    _clause_memory: crate::budget::Reservation<'a>,
    /// This depends on when the last checkpoint was, so it is outside the limit of a query.
    _posting_memory: Reservation,
}

enum PartPostings<'a> {
    /// The blocks of each field.
    Run(&'a Run, Vec<Option<TextBlocks>>),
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
        let clause_bytes = RunSearch::CLAUSE_BYTES + parts.len() * size_of::<ClausePostings>();
        let clause_memory = searcher.budget.reserve(clause_count * clause_bytes)?;
        let mut posting_memory = MemoryAccount::get_current().record_bytes(0);
        let read_blocks =
            async { Ok(try_join_all(parts.iter().map(|part| terms.read_blocks(part))).await?) };
        let (blocks, visible_rows) =
            try_join(read_blocks, searcher.get_visible_rows(permission_filter)).await?;
        let mut statistics = TextStatistics {
            fields: vec![FieldStatistics::default(); terms.field_ids.len()],
            document_frequencies: vec![0; clause_count],
        };
        let mut found = Vec::with_capacity(parts.len());
        for (part_index, (part, blocks)) in parts.iter().zip(blocks).enumerate() {
            let counted_rows = get_counted_rows(part, visible_rows.map(|rows| &rows[part_index]));
            let postings = match part.get_data() {
                _ if part.get_live_row_count() == 0 => continue,
                PartData::Memory(rows) => {
                    let memory = &mut posting_memory;
                    terms.scan_rows(counted_rows, rows, &mut statistics, memory).await?
                }
                PartData::Run(run) => {
                    (terms.add_statistics(counted_rows, &blocks, &mut statistics).await)
                        .map_err(|cause| run.report_corruption(cause))?;
                    PartPostings::Run(run, blocks)
                }
            };
            found.push((part_index, postings));
        }
        found.sort_by_key(|(index, _)| std::cmp::Reverse(parts[*index].get_row_count()));
        Ok(Self {
            terms,
            parts: found,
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
        for (pass_index, pass) in scorer.get_passes().iter().enumerate() {
            for &(part_index, ref postings) in &self.parts {
                let allowed = &allowed[part_index];
                let rows = match postings {
                    PartPostings::Run(run, blocks) if pass.get_max_score() >= min_score => {
                        let report = |cause| run.report_corruption(cause);
                        let postings: Result<Vec<_>, _> = terms.find_postings(blocks).collect();
                        let postings = postings.map_err(report)?;
                        let mut search =
                            RunSearch::new(&scorer, pass, &postings, allowed, limit, min_score)
                                .map_err(report)?;
                        let earlier_hits = hits.iter().filter(|hit| hit.part_index == part_index);
                        search.exclude_rows(earlier_hits.map(|hit| hit.ordinal).collect());
                        while search.search_window().map_err(report)? {
                            yield_if_due().await;
                        }
                        search.finish()
                    }
                    PartPostings::Memory(part, postings) if pass_index == 0 => {
                        terms.score_rows(part, postings, &scorer, allowed, min_score).await?
                    }
                    _ => continue,
                };
                if !rows.is_empty() {
                    hits.extend(
                        rows.iter().map(|row| Hit::new(part_index, row.ordinal, row.score)),
                    );
                    min_score = keep_best_hits(&mut hits, limit).unwrap_or(min_score);
                }
            }
        }
        Ok(hits)
    }
}

/// Starts the downloads that [`TermSearch::open`] will need.
pub(super) async fn prefetch_postings(
    searcher: &PartSearcher<'_>,
    query: &TextQuery,
) -> Result<(), ApiError> {
    let terms = QueryTerms::new(searcher.snapshot.get_schema(), query)?;
    try_join_all(searcher.parts.iter().map(|part| terms.read_blocks(part))).await?;
    Ok(())
}

struct QueryTerms<'a> {
    schema: &'a TenantSchema,
    field_ids: Vec<FieldId>,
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
        Ok(Self { schema, field_ids, query })
    }

    /// Returns the blocks of each field, or nothing for a part in memory.
    async fn read_blocks(&self, part: &Part) -> Result<Vec<Option<TextBlocks>>, RunError> {
        let Some(run) = part.get_data().get_run().filter(|_| part.get_live_row_count() > 0) else {
            return Ok(Vec::new());
        };
        let mut reads = Vec::new();
        for (field_index, &field_id) in self.field_ids.iter().enumerate() {
            let clauses = self.query.get_clauses().iter().filter(|c| c.field_index == field_index);
            let terms = clauses.map(|clause| clause.term).collect();
            reads.push(TextBlocks::read(
                run,
                field_id,
                terms,
                self.query.needs_positions(),
                QUERY_READ_OPTIONS,
            ));
        }
        try_join_all(reads).await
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
