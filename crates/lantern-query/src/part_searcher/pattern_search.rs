//! The text side of a search with `prefix` or `fuzzy`.
//!
//! A pattern stands for any number of words, and has no bounds to prune with. So this scores every
//! matching row, one query word at a time. The fixed order makes the sums independent of the parts.
//!
//! The scores take memory for each row, so only one group of parts is scored at a time. Counting the
//! rows of a pattern is most of the work of scoring them. So [`PatternSearch::compute_statistics`]
//! scores each group under its own statistics. If that group is the whole snapshot, as it usually is,
//! those scores are final and are kept. Otherwise each later phase scores the groups again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_api::{ApiError, MatchMode, TextQuery, check_limit, limits};
use lantern_index::text::{
    ClauseScorer, CountedRows, FieldStatistics, PatternQuery, QueryWord, WordPattern,
};
use lantern_run::text::PartTerms;
use lantern_run::words::PartWords;
use lantern_run::{TenantSchema, TextField};
use lantern_scheduler::{MemoryAccount, Reservation, StageTimer, yield_if_due};
use lantern_snapshot::Part;

use super::pattern_phrases::find_phrases;
use super::text_search::{get_counted_rows, get_text_field};
use super::{PartSearcher, ResolvedFilter, TextScoring, TextStatistics};
use crate::hit::{Hit, keep_best_hits};

/// The weight of a word in a field that has it only by its pattern.
const PATTERN_WEIGHT: f64 = 0.5;
/// A row's score, its frequency of one pattern, and its bits in about eight sets.
pub(super) const ROW_BYTES: usize = size_of::<f64>() + 2;

/// One query with patterns in the parts of one searcher.
pub(super) struct PatternSearch<'a> {
    searcher: &'a PartSearcher<'a>,
    query: &'a TextQuery,
    visible_rows: Option<&'a [FixedBitSet]>,
    last_group: Mutex<Option<Arc<ScoredGroup<'a>>>>,
}

/// The scores of all rows of a group of parts.
pub(super) struct ScoredGroup<'a> {
    pub part_indexes: Range<usize>,
    /// The statistics from which the scores were computed.
    statistics: TextStatistics,
    pub fields: Vec<FieldSearch<'a>>,
    parts: Vec<PartScores<'a>>,
    max_inexact_score: f64,
    /// This depends on how the rows are divided into parts, so it is outside the limit of a query.
    _memory: Reservation,
}

/// The parts that are being scored, and the statistics that their words have used so far.
struct GroupScoring<'a, 'b> {
    schema: &'a TenantSchema,
    parts: &'a [Part],
    /// The statistics of the snapshot, or `None` to use those of `parts`.
    given_statistics: Option<&'b TextStatistics>,
    document_frequencies: Vec<u64>,
}

impl GroupScoring<'_, '_> {
    /// Returns the document frequency of the next term or pattern. `count_rows` counts it in `parts`.
    fn take_frequency(
        &mut self,
        count_rows: impl FnOnce() -> Result<u64, ApiError>,
    ) -> Result<u64, ApiError> {
        let index = self.document_frequencies.len();
        let given = self.given_statistics.and_then(|given| given.document_frequencies.get(index));
        self.document_frequencies.push(given.copied().map_or_else(count_rows, Ok)?);
        Ok(self.document_frequencies[index])
    }
}

impl<'a> PatternSearch<'a> {
    pub async fn open(
        searcher: &'a PartSearcher<'a>,
        query: &'a TextQuery,
        permission_filter: Option<ResolvedFilter<'_>>,
    ) -> Result<Self, ApiError> {
        let visible_rows = searcher.get_visible_rows(permission_filter).await?;
        Ok(Self { searcher, query, visible_rows, last_group: Mutex::default() })
    }

    pub async fn compute_statistics(&self) -> Result<TextStatistics, ApiError> {
        let (_timer, mut statistics) = (StageTimer::start("text"), TextStatistics::default());
        for part_indexes in self.searcher.group_parts() {
            statistics.add_statistics(&self.load_group(part_indexes, None).await?.statistics);
        }
        Ok(statistics)
    }

    /// Returns the best `scoring.limit` rows in `allowed`, and the best score of a visible row that
    /// matches only through a pattern. Except for a phrase, the ties of the last row are included.
    pub async fn find_hits(
        &self,
        scoring: TextScoring<'_>,
        allowed: &[FixedBitSet],
    ) -> Result<(Vec<Hit>, f64), ApiError> {
        let TextScoring { statistics, limit, exact_bonus, .. } = scoring;
        let (mut hits, mut max_inexact_score) = (Vec::new(), 0.0);
        for part_indexes in self.searcher.group_parts() {
            let group = self.load_group(part_indexes.clone(), Some(statistics)).await?;
            max_inexact_score = group.max_inexact_score.max(max_inexact_score);
            if limit == 0 {
                continue;
            }
            let mut candidates = allowed[part_indexes].to_vec();
            for (rows, part) in candidates.iter_mut().zip(&group.parts) {
                rows.intersect_with(&part.matches.rows);
            }
            hits.extend(match self.query.match_mode {
                MatchMode::Phrase => {
                    find_phrases(self.searcher, &group, candidates, exact_bonus, limit).await?
                }
                _ => select_best_rows(&group, &candidates, exact_bonus, limit).await,
            });
            keep_best_hits(&mut hits, limit);
        }
        Ok((hits, max_inexact_score))
    }

    /// Returns the scores of a group under `statistics`, or else under the group's own.
    async fn load_group(
        &self,
        part_indexes: Range<usize>,
        statistics: Option<&TextStatistics>,
    ) -> Result<Arc<ScoredGroup<'a>>, ApiError> {
        let lock_last_group = || self.last_group.lock().expect("no holder of the lock panics");
        let last_group = lock_last_group().take().filter(|group| {
            group.part_indexes == part_indexes && Some(&group.statistics) == statistics
        });
        let group = match last_group {
            Some(group) => group,
            None => Arc::new(Box::pin(self.score_group(part_indexes, statistics)).await?),
        };
        *lock_last_group() = Some(group.clone());
        Ok(group)
    }

    async fn score_group(
        &self,
        part_indexes: Range<usize>,
        given_statistics: Option<&TextStatistics>,
    ) -> Result<ScoredGroup<'a>, ApiError> {
        let (schema, mode) = (self.searcher.snapshot.get_schema(), self.query.match_mode);
        let mut fields = parse_fields(schema, self.query)?;
        let group = &self.searcher.parts[part_indexes.clone()];
        let row_count: usize = group.iter().map(|part| part.get_row_count() as usize).sum();
        let memory = MemoryAccount::get_current().reserve_bytes(ROW_BYTES * row_count)?;
        let create_part =
            |(index, part)| PartScores::new(part, self.visible_rows.map(|rows| &rows[index]));
        let mut parts = Vec::from_iter(part_indexes.clone().zip(group).map(create_part));
        try_join_all(fields.iter_mut().map(|field| field.open_parts(schema, group, &parts)))
            .await?;
        for (field, given) in fields.iter_mut().zip(given_statistics.map_or(&[][..], |s| &s.fields))
        {
            field.statistics = *given;
        }
        let mut scoring = GroupScoring {
            schema,
            parts: group,
            given_statistics,
            document_frequencies: Vec::new(),
        };
        let has_required_word = score_words(&mut scoring, &fields, mode, &mut parts).await?;
        let statistics = TextStatistics {
            fields: fields.iter().map(|field| field.statistics).collect(),
            document_frequencies: scoring.document_frequencies.clone(),
        };
        let max_inexact_score =
            parts.iter().map(PartScores::find_max_inexact_score).fold(0.0, f64::max);
        if mode == MatchMode::Phrase {
            require_stop_words(&mut scoring, &fields, &mut parts, has_required_word).await?;
        }
        Ok(ScoredGroup {
            part_indexes,
            statistics,
            fields,
            parts,
            max_inexact_score,
            _memory: memory,
        })
    }
}

fn parse_fields<'a>(
    schema: &'a TenantSchema,
    query: &'a TextQuery,
) -> Result<Vec<FieldSearch<'a>>, ApiError> {
    let (mut fields, mut word_count) = (Vec::new(), 0);
    for (path, weight) in query.get_weighted_fields() {
        let field = get_text_field(schema, path)?;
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
    scoring: &mut GroupScoring<'_, '_>,
    fields: &[FieldSearch<'_>],
    mode: MatchMode,
    parts: &mut [PartScores<'_>],
) -> Result<bool, ApiError> {
    let mut has_required_word = false;
    for words in group_words(fields, |field| &field.scored_query) {
        let mut word_matches = Vec::from_iter(scoring.parts.iter().map(Matches::new));
        let mut field_count = 0;
        for (field, index) in words {
            let (word, patterns) =
                (&field.scored_query.words[index], field.scored_query.list_patterns(index));
            field
                .score_word(scoring, word, &patterns, field.weight, parts, &mut word_matches)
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
    scoring: &mut GroupScoring<'_, '_>,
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
        let mut word_matches = Vec::from_iter(scoring.parts.iter().map(Matches::new));
        for (field, index) in words {
            let (word, patterns) = (&field.query.words[index], field.query.list_patterns(index));
            let word = QueryWord { terms: word.list_matching_terms(MatchMode::Phrase), ..*word };
            field.score_word(scoring, &word, &patterns, 0.0, parts, &mut word_matches).await?;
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
    counted_rows: CountedRows<'a>,
    scores: Vec<f64>,
    matches: Matches,
}

impl<'a> PartScores<'a> {
    fn new(part: &'a Part, visible_rows: Option<&'a FixedBitSet>) -> Self {
        Self {
            counted_rows: get_counted_rows(part, visible_rows),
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

pub(super) struct FieldSearch<'a> {
    pub path: &'a str,
    pub field: &'a TextField,
    weight: f64,
    pub query: PatternQuery,
    /// `query` without the stop words of a phrase.
    scored_query: PatternQuery,
    statistics: FieldStatistics,
    /// The index and the terms of each part that may have a live row with the field.
    parts: Vec<(usize, PartTerms<'a>)>,
}

impl<'a> FieldSearch<'a> {
    async fn open_parts(
        &mut self,
        schema: &'a TenantSchema,
        group: &'a [Part],
        parts: &[PartScores<'_>],
    ) -> Result<(), ApiError> {
        let terms =
            self.query.words.iter().flat_map(|word| word.list_matching_terms(MatchMode::Phrase));
        let terms = &Vec::from_iter(BTreeSet::from_iter(terms));
        let field_id = self.field.id;
        let (mut part_indexes, mut openings) = (Vec::new(), Vec::new());
        for (index, part) in
            group.iter().enumerate().filter(|(_, part)| part.get_live_row_count() > 0)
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
        scoring: &mut GroupScoring<'_, '_>,
        word: &QueryWord,
        patterns: &[&WordPattern],
        weight: f64,
        parts: &mut [PartScores<'_>],
        matches: &mut [Matches],
    ) -> Result<(), ApiError> {
        let mut field_matches = Vec::from_iter(scoring.parts.iter().map(Matches::new));
        for &term in &word.terms {
            let row_count = scoring.take_frequency(|| {
                let counts = self.parts.iter().map(|(index, terms)| {
                    Ok(u64::from(terms.count_postings(term, parts[*index].counted_rows)?))
                });
                counts.sum()
            })?;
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
            self.score_pattern(scoring, patterns, weight, parts, &mut field_matches).await?;
        }
        for (matches, field_matches) in matches.iter_mut().zip(&field_matches) {
            matches.combine(field_matches, FixedBitSet::union_with);
        }
        Ok(())
    }

    /// Scores all words of `patterns` as one term, in the rows that are not among the exact `matches`.
    async fn score_pattern(
        &self,
        scoring: &mut GroupScoring<'_, '_>,
        patterns: &[&WordPattern],
        weight: f64,
        parts: &mut [PartScores<'_>],
        matches: &mut [Matches],
    ) -> Result<(), ApiError> {
        let (schema, mut searches) = (scoring.schema, Vec::new());
        for (index, _) in &self.parts {
            let part = scoring.parts[*index].get_data();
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
        let row_count = scoring.take_frequency(|| Ok(row_count))?;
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

/// `candidates` has the eligible matches of each part of `group`.
pub(super) async fn select_best_rows(
    group: &ScoredGroup<'_>,
    candidates: &[FixedBitSet],
    exact_bonus: f64,
    limit: usize,
) -> Vec<Hit> {
    let (mut hits, mut min_score) = (Vec::new(), 0.0);
    let parts = group.part_indexes.clone().zip(&group.parts).zip(candidates);
    for ((part_index, PartScores { scores, matches, .. }), rows) in parts {
        // Earlier parts may have left ties.
        let max_hit_count = 2 * (hits.len() + limit);
        for ordinal in rows.ones() {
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
