//! The text side of a search with `prefix` or `fuzzy`.
//!
//! A pattern stands for any number of words, and has no bounds to prune with. So this scores every
//! matching row, one query word at a time. The fixed order makes the sums independent of the parts.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_api::{ApiError, MatchMode, TextQuery, check_limit, limits};
use lantern_index::text::{
    ClauseScorer, CountedRows, FieldStatistics, PatternQuery, QueryWord, WordPattern,
};
use lantern_run::text::PartTerms;
use lantern_run::words::PartWords;
use lantern_run::{Row, TextField};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::Part;

use crate::execution::Execution;
use crate::ranking::keep_first_by_id;
use crate::search::{Hit, compare_scores, convert_hits, keep_best_hits};
use crate::side_ranking::get_next_depth;
use crate::text_search::get_text_field;

/// The weight of a word in a field that has it only by its pattern.
const PATTERN_WEIGHT: f64 = 0.5;
/// A row's score, its frequency of one pattern, and its bits in about eight sets.
const ROW_BYTES: usize = size_of::<f64>() + 2;

/// Like [`crate::text_search::search_text`].
pub(crate) async fn search_patterns(
    execution: &Execution<'_>,
    query: &TextQuery,
    allowed: &[FixedBitSet],
    limit: usize,
) -> Result<Vec<Hit>, ApiError> {
    let mut fields = parse_fields(execution, query)?;
    let _memory = execution
        .budget
        .reserve(ROW_BYTES * allowed.iter().map(FixedBitSet::len).sum::<usize>())?;
    let visible_rows = execution.get_visible_rows().await?;
    let create_part = |(index, part)| PartScores::new(part, visible_rows.map(|rows| &rows[index]));
    let mut parts = Vec::from_iter((0usize..).zip(execution.parts).map(create_part));
    try_join_all(fields.iter_mut().map(|field| field.open_parts(execution, &parts))).await?;
    let has_required_word = score_words(execution, &fields, query.match_mode, &mut parts).await?;

    let exact_bonus = parts.iter().map(PartScores::find_max_inexact_score).fold(0.0, f64::max);
    if query.match_mode == MatchMode::Phrase {
        require_stop_words(execution, &fields, &mut parts, has_required_word).await?;
    }
    parts
        .iter_mut()
        .zip(allowed)
        .for_each(|(part, allowed)| part.matches.rows.intersect_with(allowed));
    match query.match_mode {
        MatchMode::Phrase => find_phrases(execution, &fields, parts, exact_bonus, limit).await,
        _ => Ok(select_best_rows(&parts, exact_bonus, limit).await),
    }
}

fn parse_fields<'a>(
    execution: &Execution<'a>,
    query: &'a TextQuery,
) -> Result<Vec<FieldSearch<'a>>, ApiError> {
    let (mut fields, mut word_count) = (Vec::new(), 0);
    for (path, weight) in query.get_weighted_fields() {
        let field = get_text_field(execution.snapshot.get_schema(), path)?;
        let parse_query = |mode| PatternQuery::new(field.get_analyzer(), query, mode);
        let mode = query.match_mode;
        let (query, statistics) = (parse_query(mode), Default::default());
        let omits_words =
            mode == MatchMode::Phrase && query.words.iter().any(|word| word.term_weight == 0.0);
        let scored_query = parse_query(if omits_words { MatchMode::All } else { mode });
        word_count += query.words.len();
        fields.push(FieldSearch {
            path,
            field,
            weight,
            query,
            scored_query,
            statistics,
            parts: Vec::new(),
        });
    }
    let description = "with prefix or fuzzy, the word count of text.query times its field count";
    check_limit(description, word_count, limits::MAX_PATTERN_WORD_COUNT)?;
    Ok(fields)
}

/// Returns, for each word of the query, the fields that have it and its index in their `get_query`.
fn group_words<'a, 'b>(
    fields: &'b [FieldSearch<'a>],
    get_query: fn(&'b FieldSearch<'a>) -> &'b PatternQuery,
) -> Vec<Vec<(&'b FieldSearch<'a>, usize)>> {
    let mut words_by_offset = BTreeMap::<usize, Vec<_>>::new();
    for field in fields {
        for (index, word) in get_query(field).words.iter().enumerate() {
            words_by_offset.entry(word.byte_offset).or_default().push((field, index));
        }
    }
    words_by_offset.into_values().collect()
}

/// Sets the scores and the matches of `parts`, which for a phrase are those of [`MatchMode::All`].
/// Returns whether any word is required.
async fn score_words(
    execution: &Execution<'_>,
    fields: &[FieldSearch<'_>],
    mode: MatchMode,
    parts: &mut [PartScores<'_>],
) -> Result<bool, ApiError> {
    let mut has_required_word = false;
    for words in group_words(fields, |field| &field.scored_query) {
        let mut word_matches = Vec::from_iter(execution.parts.iter().map(Matches::new));
        let mut field_count = 0;
        for (field, index) in words {
            let (word, patterns) =
                (&field.scored_query.words[index], field.scored_query.list_patterns(index));
            field
                .score_word(execution, word, &patterns, field.weight, parts, &mut word_matches)
                .await?;
            field_count += usize::from(!word.is_optional());
        }
        // A stop word of any field cannot be required, since that field may contain it.
        let is_required = mode != MatchMode::Any && field_count == fields.len();
        for (part, matches) in parts.iter_mut().zip(word_matches) {
            match (is_required, has_required_word) {
                (false, false) => part.matches.combine(&matches, FixedBitSet::union_with),
                (false, true) => {}
                (true, false) => part.matches = matches,
                (true, true) => part.matches.combine(&matches, FixedBitSet::intersect_with),
            }
        }
        has_required_word |= is_required;
    }
    Ok(has_required_word)
}

/// Restricts the matches of `parts` to the rows with the words of a phrase that [`score_words`] does not
/// require, so that fewer rows are read.
async fn require_stop_words(
    execution: &Execution<'_>,
    fields: &[FieldSearch<'_>],
    parts: &mut [PartScores<'_>],
    mut has_required_word: bool,
) -> Result<(), ApiError> {
    for words in group_words(fields, |field| &field.query) {
        if words.len() < fields.len()
            || !words.iter().any(|(field, index)| field.query.words[*index].is_optional())
        {
            continue;
        }
        let mut word_matches = Vec::from_iter(execution.parts.iter().map(Matches::new));
        for (field, index) in words {
            let (word, patterns) = (&field.query.words[index], field.query.list_patterns(index));
            let word = QueryWord { terms: word.list_matching_terms(MatchMode::Phrase), ..*word };
            field.score_word(execution, &word, &patterns, 0.0, parts, &mut word_matches).await?;
        }
        for (part, matches) in parts.iter_mut().zip(word_matches) {
            match has_required_word {
                true => part.matches.rows.intersect_with(&matches.rows),
                false => part.matches.rows = matches.rows,
            }
        }
        has_required_word = true;
    }
    Ok(())
}

/// The rows of a part that match a word or a query, dead and hidden ones included.
struct Matches {
    rows: FixedBitSet,
    /// Those that match without patterns.
    exact_rows: FixedBitSet,
}

impl Matches {
    fn new(part: &Part) -> Self {
        let rows = FixedBitSet::with_capacity(part.get_row_count() as usize);
        Self { exact_rows: rows.clone(), rows }
    }

    fn combine(&mut self, other: &Self, operation: fn(&mut FixedBitSet, &FixedBitSet)) {
        operation(&mut self.rows, &other.rows);
        operation(&mut self.exact_rows, &other.exact_rows);
    }
}

struct PartScores<'a> {
    /// Statistics omit the rows that the top-level filter hides, or scores would reveal their words.
    counted_rows: CountedRows<'a>,
    scores: Vec<f64>,
    matches: Matches,
}

impl<'a> PartScores<'a> {
    fn new(part: &'a Part, visible_rows: Option<&'a FixedBitSet>) -> Self {
        let counted_rows = match visible_rows {
            Some(rows) => CountedRows::Only(rows),
            None if part.get_live_row_count() == part.get_row_count() => CountedRows::All,
            None => CountedRows::Except(part.get_dead_rows()),
        };
        Self {
            counted_rows,
            scores: vec![0.0; part.get_row_count() as usize],
            matches: Matches::new(part),
        }
    }

    fn retain_counted_rows(&self, rows: &mut FixedBitSet) {
        match self.counted_rows {
            CountedRows::All => {}
            CountedRows::Except(dead_rows) => rows.difference_with(dead_rows),
            CountedRows::Only(visible_rows) => rows.intersect_with(visible_rows),
        }
    }

    fn find_max_inexact_score(&self) -> f64 {
        let mut rows = self.matches.rows.clone();
        rows.difference_with(&self.matches.exact_rows);
        self.retain_counted_rows(&mut rows);
        rows.ones().map(|ordinal| self.scores[ordinal]).fold(0.0, f64::max)
    }
}

struct FieldSearch<'a> {
    path: &'a str,
    field: &'a TextField,
    weight: f64,
    query: PatternQuery,
    /// `query` without the stop words of a phrase.
    scored_query: PatternQuery,
    statistics: FieldStatistics,
    /// The index and the terms of each part that may have a live row with the field.
    parts: Vec<(usize, PartTerms<'a>)>,
}

impl<'a> FieldSearch<'a> {
    async fn open_parts(
        &mut self,
        execution: &Execution<'a>,
        parts: &[PartScores<'_>],
    ) -> Result<(), ApiError> {
        let terms =
            self.query.words.iter().flat_map(|word| word.list_matching_terms(MatchMode::Phrase));
        let terms = &Vec::from_iter(BTreeSet::from_iter(terms));
        let (schema, field_id) = (execution.snapshot.get_schema(), self.field.id);
        let (mut part_indexes, mut openings) = (Vec::new(), Vec::new());
        for (index, part) in
            execution.parts.iter().enumerate().filter(|(_, part)| part.get_live_row_count() > 0)
        {
            part_indexes.push(index);
            openings.push(PartTerms::open(
                part.get_data(),
                schema,
                field_id,
                terms,
                parts[index].counted_rows,
            ));
        }
        for (index, terms) in part_indexes.into_iter().zip(try_join_all(openings).await?) {
            let Some((terms, statistics)) = terms else { continue };
            self.statistics += statistics;
            self.parts.push((index, terms));
        }
        Ok(())
    }

    /// Adds the scores of `word` in this field to `parts`, and its rows to `matches`.
    async fn score_word(
        &self,
        execution: &Execution<'_>,
        word: &QueryWord,
        patterns: &[&WordPattern],
        weight: f64,
        parts: &mut [PartScores<'_>],
        matches: &mut [Matches],
    ) -> Result<(), ApiError> {
        let mut field_matches = Vec::from_iter(execution.parts.iter().map(Matches::new));
        for &term in &word.terms {
            let mut row_count = 0;
            for (index, terms) in &self.parts {
                row_count += u64::from(terms.count_postings(term, parts[*index].counted_rows)?);
            }
            let scorer = ClauseScorer::new(weight * word.term_weight, self.statistics, row_count);
            for (index, terms) in &self.parts {
                let (scores, rows) =
                    (&mut parts[*index].scores, &mut field_matches[*index].exact_rows);
                terms.visit_postings(term, |ordinal, frequency, length| {
                    scores[ordinal as usize] += scorer.compute_score(frequency, length);
                    rows.insert(ordinal as usize);
                })?;
                yield_if_due().await;
            }
        }
        field_matches.iter_mut().for_each(|matches| matches.rows.union_with(&matches.exact_rows));
        if !patterns.is_empty() {
            self.score_pattern(execution, patterns, weight, parts, &mut field_matches).await?;
        }
        for (matches, field_matches) in matches.iter_mut().zip(&field_matches) {
            matches.combine(field_matches, FixedBitSet::union_with);
        }
        Ok(())
    }

    /// Scores all words of `patterns` as one term, in the rows that are not among the exact `matches`.
    async fn score_pattern(
        &self,
        execution: &Execution<'_>,
        patterns: &[&WordPattern],
        weight: f64,
        parts: &mut [PartScores<'_>],
        matches: &mut [Matches],
    ) -> Result<(), ApiError> {
        let (schema, mut searches) = (execution.snapshot.get_schema(), Vec::new());
        for (index, _) in &self.parts {
            let part = execution.parts[*index].get_data();
            let words = PartWords { part, schema, path: self.path, field: self.field };
            searches.push(async move {
                let mut counts = words.count_matches(patterns[0]).await?;
                for pattern in &patterns[1..] {
                    counts.merge_counts(&words.count_matches(pattern).await?);
                    yield_if_due().await;
                }
                Ok::<_, ApiError>(counts)
            });
        }
        let (mut part_counts, mut row_count) = (try_join_all(searches).await?, 0);
        for (&(index, _), counts) in self.parts.iter().zip(&mut part_counts) {
            matches[index].rows.union_with(&counts.rows);
            counts.rows.clone_from(&matches[index].rows);
            parts[index].retain_counted_rows(&mut counts.rows);
            row_count += counts.rows.count_ones(..) as u64;
            counts.rows.difference_with(&matches[index].exact_rows);
        }
        let scorer = ClauseScorer::new(weight * PATTERN_WEIGHT, self.statistics, row_count);
        for ((index, terms), counts) in self.parts.iter().zip(&part_counts) {
            let scores = &mut parts[*index].scores[..];
            for ordinal in counts.rows.ones() {
                scores[ordinal] += scorer
                    .compute_score(counts.get_frequency(ordinal), terms.get_length(ordinal as u32));
            }
            yield_if_due().await;
        }
        Ok(())
    }
}

async fn select_best_rows(parts: &[PartScores<'_>], exact_bonus: f64, limit: usize) -> Vec<Hit> {
    let (mut hits, mut min_score) = (Vec::new(), 0.0);
    for (part_index, PartScores { scores, matches, .. }) in parts.iter().enumerate() {
        // Earlier parts may have left ties.
        let max_hit_count = 2 * (hits.len() + limit);
        for ordinal in matches.rows.ones() {
            let score =
                scores[ordinal] + exact_bonus * f64::from(matches.exact_rows.contains(ordinal));
            if score >= min_score {
                hits.push(Hit::new(part_index, ordinal as u32, score));
                if hits.len() > max_hit_count {
                    min_score = keep_best_hits(&mut hits, limit).unwrap_or(min_score);
                }
            }
        }
        min_score = keep_best_hits(&mut hits, limit).unwrap_or(min_score);
        yield_if_due().await;
    }
    hits
}

/// The words of a pattern have no positions, so this reads the matches of `parts` in rank order.
async fn find_phrases(
    execution: &Execution<'_>,
    fields: &[FieldSearch<'_>],
    mut parts: Vec<PartScores<'_>>,
    exact_bonus: f64,
    limit: usize,
) -> Result<Vec<Hit>, ApiError> {
    let has_phrase = |row: &Row| {
        fields.iter().any(|FieldSearch { path, field, query, .. }| {
            let match_texts = |texts: &[&str]| texts.iter().any(|text| query.matches_phrase(text));
            matches!(row.map_texts(path, field, match_texts), Ok(Some(true)))
        })
    };
    let (mut hits, mut depth, mut rejected_count) = (Vec::new(), limit, 0);
    while hits.len() < limit && parts.iter().any(|part| !part.matches.rows.is_clear()) {
        depth = get_next_depth(depth);
        let mut ranked = convert_hits(&select_best_rows(&parts, exact_bonus, depth).await);
        keep_first_by_id(execution, &mut ranked, depth, compare_scores).await?;
        for batch in ranked.chunks(execution.get_row_batch_size()) {
            let locations = Vec::from_iter(batch.iter().map(|row| row.1));
            for (&(score, location), row) in
                batch.iter().zip(execution.read_rows(&locations, &[]).await?)
            {
                parts[location.part_index].matches.rows.remove(location.ordinal as usize);
                match has_phrase(&row) {
                    true => hits.push(Hit::new(location.part_index, location.ordinal, score)),
                    false => rejected_count += 1,
                }
                if hits.len() == limit {
                    return Ok(hits);
                }
                let description = "with prefix or fuzzy, the count of rows that have all words but not the phrase";
                check_limit(description, rejected_count, limits::MAX_REJECTED_PHRASE_ROW_COUNT)?;
                yield_if_due().await;
            }
        }
    }
    Ok(hits)
}
