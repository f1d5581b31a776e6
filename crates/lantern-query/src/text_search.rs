//! The text side of a search.
//!
//! A first step over all parts finds the postings and sums the statistics of the live, visible rows.
//! A second one scores the allowed rows, and carries the score to beat from part to part.

use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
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
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};
use lantern_snapshot::{Part, Snapshot};

use crate::execution::Execution;
use crate::search::{Hit, keep_best_hits};

pub(crate) fn get_text_field<'a>(
    schema: &'a TenantSchema,
    name: &str,
) -> Result<&'a TextField, ApiError> {
    schema.text.get(name).ok_or_else(|| schema.report_missing_index(name, "text"))
}

/// Returns the best `limit` rows in `allowed` and their ties, at most `limit` from each part.
pub(crate) async fn search_text(
    execution: &Execution<'_>,
    query: &TextQuery,
    allowed: &[FixedBitSet],
    limit: usize,
) -> Result<Vec<Hit>, ApiError> {
    let search = TextSearch::new(execution.snapshot.get_schema(), query)?;
    if search.query.get_clauses().is_empty() {
        return Ok(Vec::new());
    }
    let (parts, visible_rows) = (execution.parts, execution.get_visible_rows().await?);
    let clause_bytes = RunSearch::CLAUSE_BYTES + parts.len() * size_of::<ClausePostings>();
    let _clause_memory =
        execution.budget.reserve(search.query.get_clauses().len() * clause_bytes)?;
    // This depends on when the last checkpoint was, so it is outside the limit of a query.
    let mut posting_memory = MemoryAccount::get_current().record_bytes(0);
    let blocks = try_join_all(parts.iter().map(|part| search.read_blocks(part))).await?;
    let mut statistics = Statistics {
        fields: vec![FieldStatistics::default(); search.field_ids.len()],
        document_frequencies: vec![0; search.query.get_clauses().len()],
    };
    let mut part_matches = Vec::with_capacity(parts.len());
    for (part_index, (part, blocks)) in parts.iter().zip(&blocks).enumerate() {
        // Statistics omit the rows that the top-level filter hides, or scores would reveal their terms.
        let counted_rows = match visible_rows {
            Some(rows) => CountedRows::Only(&rows[part_index]),
            None if part.get_live_row_count() == part.get_row_count() => CountedRows::All,
            None => CountedRows::Except(part.get_dead_rows()),
        };
        part_matches.push(match part.get_data() {
            PartData::Memory(rows) => {
                search.scan_rows(counted_rows, rows, &mut statistics, &mut posting_memory).await?
            }
            PartData::Run(run) => {
                let postings = search.find_postings(counted_rows, blocks, &mut statistics).await;
                PartMatches::Run(run, postings.map_err(|cause| run.report_corruption(cause))?)
            }
        });
    }

    let scorer =
        Bm25Scorer::new(&search.query, &statistics.fields, &statistics.document_frequencies);
    // The largest part most likely has the best rows, which lets the others prune the most.
    let mut order: Vec<usize> = (0..parts.len()).collect();
    order.sort_by_key(|&index| std::cmp::Reverse(parts[index].get_row_count()));
    let (mut hits, mut min_score) = (Vec::<Hit>::new(), 0.0);
    for (pass_index, pass) in scorer.get_passes().iter().enumerate() {
        for &part_index in &order {
            let allowed = &allowed[part_index];
            let rows = match &part_matches[part_index] {
                PartMatches::Run(run, postings) if pass.get_max_score() >= min_score => {
                    let report = |cause| run.report_corruption(cause);
                    let mut search =
                        RunSearch::new(&scorer, pass, postings, allowed, limit, min_score)
                            .map_err(report)?;
                    let earlier_hits = hits.iter().filter(|hit| hit.part_index == part_index);
                    search.exclude_rows(earlier_hits.map(|hit| hit.ordinal).collect());
                    while search.search_window().map_err(report)? {
                        yield_if_due().await;
                    }
                    search.finish()
                }
                PartMatches::Memory(part, postings) if pass_index == 0 => {
                    search.score_rows(part, postings, &scorer, allowed, min_score).await?
                }
                _ => continue,
            };
            if !rows.is_empty() {
                hits.extend(rows.iter().map(|row| Hit::new(part_index, row.ordinal, row.score)));
                min_score = keep_best_hits(&mut hits, limit).unwrap_or(min_score);
            }
        }
    }
    Ok(hits)
}

/// Starts the downloads that [`search_text`] will need, whatever the allowed rows.
pub(crate) async fn prefetch_postings(
    snapshot: &Snapshot,
    query: &TextQuery,
) -> Result<(), ApiError> {
    let search = TextSearch::new(snapshot.get_schema(), query)?;
    try_join_all(snapshot.load_parts().await?.iter().map(|part| search.read_blocks(part))).await?;
    Ok(())
}

struct TextSearch<'a> {
    schema: &'a TenantSchema,
    field_ids: Vec<FieldId>,
    query: ParsedQuery,
}

/// Sums over the live, visible rows of a snapshot, whatever the query's own filter.
struct Statistics {
    fields: Vec<FieldStatistics>,
    /// For each clause.
    document_frequencies: Vec<u64>,
}

/// What the first step found in one part.
enum PartMatches<'a> {
    /// The postings of each clause.
    Run(&'a Run, Vec<Option<ClausePostings<'a>>>),
    /// The postings of the live rows.
    Memory(&'a MemoryPart, Vec<RowPosting>),
}

impl<'a> TextSearch<'a> {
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

    async fn find_postings<'b>(
        &self,
        counted_rows: CountedRows<'_>,
        blocks: &'b [Option<TextBlocks>],
        statistics: &mut Statistics,
    ) -> Result<Vec<Option<ClausePostings<'b>>>, DecodeError> {
        for (total, blocks) in statistics.fields.iter_mut().zip(blocks) {
            *total += blocks
                .as_ref()
                .map(|blocks| blocks.compute_statistics(counted_rows))
                .unwrap_or_default();
        }
        let mut found = Vec::with_capacity(self.query.get_clauses().len());
        for (clause, total) in
            self.query.get_clauses().iter().zip(&mut statistics.document_frequencies)
        {
            let blocks = blocks.get(clause.field_index).and_then(Option::as_ref);
            let postings =
                blocks.map(|blocks| blocks.find_postings(clause.term)).transpose()?.flatten();
            if let Some(postings) = postings {
                *total += u64::from(counted_rows.count_postings(postings.list)?);
            }
            found.push(postings);
            yield_if_due().await;
        }
        Ok(found)
    }

    async fn scan_rows<'b>(
        &self,
        counted_rows: CountedRows<'_>,
        rows: &'b MemoryPart,
        statistics: &mut Statistics,
        memory: &mut Reservation,
    ) -> Result<PartMatches<'b>, RunError> {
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
        Ok(PartMatches::Memory(rows, postings))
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
        let is_allowed = |posting: &&RowPosting| allowed.contains(posting.ordinal as usize);
        let mut rows = scorer.sum_postings(postings.iter().filter(is_allowed));
        rows.retain(|row| row.score >= min_score);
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
