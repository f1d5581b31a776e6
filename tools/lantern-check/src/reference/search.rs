//! Exact vector distances, BM25 from its formula, and reciprocal rank fusion.

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::*;
use lantern_index::text::{
    Analyzer, AnalyzerVersion, FRAGMENT_STEP, LEADING_FRAGMENT_OFFSET, QueryWord,
    TRAILING_FRAGMENT_OFFSET, Term, Token,
};
use serde_json::Value;

use super::declarations::report_missing_index;
use super::patterns::{Patterns, get_pattern_term};
use super::query::{View, create_row_result};
use super::search_options::{boost_score, check_boost, create_snippet, diversify_ids};
use super::values::{are_equal, collect_values};

const BM25_K1: f64 = 1.2;
const BM25_B: f64 = 0.75;
const PATTERN_WEIGHT: f64 = 0.5;
const MAX_PATTERN_FREQUENCY: f64 = 4.0;
const FUSION_RANK_OFFSET: f64 = 60.0;
const MIN_FUSION_WEIGHT: f64 = 1e-200;

type Scores<'a> = BTreeMap<&'a str, f64>;

/// Best first, and ties by id.
fn rank_ids<'a>(scores: &Scores<'a>) -> Vec<&'a str> {
    let mut ids: Vec<_> = scores.keys().copied().collect();
    ids.sort_by(|left, right| (scores[right] + 0.0).total_cmp(&(scores[left] + 0.0)));
    ids
}

fn compute_distance(metric: Metric, left: &[f32], right: &[f32]) -> f64 {
    let pairs = || left.iter().zip(right).map(|(a, b)| (f64::from(*a), f64::from(*b)));
    let sum = |term: fn(f64, f64) -> f64| pairs().map(|(a, b)| term(a, b)).sum::<f64>();
    match metric {
        Metric::Cosine => 1.0 - sum(|a, b| a * b) / (sum(|a, _| a * a) * sum(|_, b| b * b)).sqrt(),
        Metric::Dot => -sum(|a, b| a * b),
        Metric::Euclidean => sum(|a, b| (a - b) * (a - b)).sqrt(),
    }
}

/// A gap between the positions of two strings keeps a phrase within one.
fn tokenize_array(patterns: &Patterns, texts: &[&str]) -> Vec<Token> {
    let mut tokens = Vec::<Token>::new();
    for text in texts {
        let ends = tokens.iter().map(|token| token.position % FRAGMENT_STEP + 2);
        let start = ends.max().unwrap_or(0);
        let shift = |token: Token| Token { position: start + token.position, ..token };
        tokens.extend(patterns.tokenize_text(text).into_iter().map(shift));
    }
    tokens
}

fn count_terms(document: &[Token], terms: &[Term]) -> f64 {
    document.iter().filter(|token| terms.contains(&token.term)).count() as f64
}

fn get_document_length(document: &[Token]) -> f64 {
    document.iter().filter(|token| token.kind.counts_toward_length()).count() as f64
}

/// Tracks every position at which the phrase so far can end. A word with fragments is either one
/// word, or its leading fragments in order and then its trailing one.
fn contains_phrase(document: &[Token], phrase: &[QueryWord]) -> bool {
    let find_positions = |word: &QueryWord| -> Vec<u32> {
        let terms = word.list_matching_terms(MatchMode::Phrase);
        let tokens = document.iter().filter(|token| terms.contains(&token.term));
        tokens.map(|token| token.position).collect()
    };
    let mut ends = phrase.first().map(find_positions).unwrap_or_default();
    for pair in phrase.windows(2) {
        let get_successors = |&end: &u32| {
            let fragment_position = end % LEADING_FRAGMENT_OFFSET;
            let next = end % FRAGMENT_STEP + pair[1].position - pair[0].position;
            match end - fragment_position {
                LEADING_FRAGMENT_OFFSET => {
                    vec![end + FRAGMENT_STEP, fragment_position + TRAILING_FRAGMENT_OFFSET]
                }
                _ => vec![next, next + LEADING_FRAGMENT_OFFSET],
            }
        };
        let positions = find_positions(&pair[1]);
        ends = ends.iter().flat_map(get_successors).filter(|end| positions.contains(end)).collect();
    }
    !ends.is_empty()
}

/// One queried text field: the query's tokens and those of every visible row that has the field.
struct TextCorpus<'a> {
    weight: f64,
    query: Vec<QueryWord>,
    exact_query: Vec<QueryWord>,
    documents: BTreeMap<&'a str, Vec<Token>>,
}

impl<'a> TextCorpus<'a> {
    fn get_document(&self, id: &str) -> &[Token] {
        self.documents.get(id).map_or(&[], Vec::as_slice)
    }

    fn add_scores(&self, scores: &mut Scores<'a>) {
        let documents = || self.documents.values();
        let document_count = documents().count() as f64;
        let total_length: f64 = documents().map(|document| get_document_length(document)).sum();
        let terms =
            self.query.iter().flat_map(|word| word.terms.iter().map(move |&term| (word, term)));
        for (word, term) in terms {
            let is_pattern = term == get_pattern_term(word);
            let (weight, counted_terms) = match is_pattern {
                true => (self.weight * PATTERN_WEIGHT, &word.terms[..]),
                false => (self.weight * word.term_weight, &[term][..]),
            };
            let matching_count =
                documents().filter(|text| count_terms(text, counted_terms) > 0.0).count();
            let matching_count = matching_count as f64;
            let idf =
                f64::ln(1.0 + (document_count - matching_count + 0.5) / (matching_count + 0.5));
            for (id, document) in &self.documents {
                let frequency = match count_terms(document, &[term]) {
                    count if is_pattern && count < count_terms(document, &word.terms) => 0.0,
                    count if is_pattern => count.min(MAX_PATTERN_FREQUENCY),
                    count => count,
                };
                if frequency > 0.0 {
                    let length = get_document_length(document) / (total_length / document_count);
                    let saturation = frequency + BM25_K1 * (1.0 - BM25_B + BM25_B * length);
                    *scores.entry(id).or_default() +=
                        weight * idf * frequency * (BM25_K1 + 1.0) / saturation;
                }
            }
        }
    }
}

/// Whether each query word occurs in some field. A stop word of any field is not required.
fn contains_all_words(corpora: &[TextCorpus], id: &str) -> bool {
    corpora[0].query.iter().all(|word| {
        let mut is_found = false;
        for corpus in corpora {
            match corpus.query.iter().find(|other| other.byte_offset == word.byte_offset) {
                Some(word) if word.terms == [get_pattern_term(word)] => return true,
                Some(word) if word.stop_term.is_some() => return true,
                Some(word) => is_found |= count_terms(corpus.get_document(id), &word.terms) > 0.0,
                None => return true,
            }
        }
        is_found
    })
}

fn matches_row(corpora: &[TextCorpus], mode: MatchMode, id: &str) -> bool {
    let has_word = |corpus: &TextCorpus| {
        corpus.query.iter().any(|word| count_terms(corpus.get_document(id), &word.terms) > 0.0)
    };
    match mode {
        MatchMode::Any => corpora.iter().any(has_word),
        MatchMode::All => corpora.iter().any(has_word) && contains_all_words(corpora, id),
        MatchMode::Phrase => {
            corpora.iter().any(|corpus| contains_phrase(corpus.get_document(id), &corpus.query))
        }
    }
}

impl<'a> View<'a> {
    /// Returns every hit; the caller applies `limit`.
    pub fn search_rows(&self, query: &SearchQuery, limit: usize) -> Result<QueryResult, ApiError> {
        let mut allowed_ids = self.select_ids(query.filter.as_ref());
        let mut sides = Vec::new();
        let mut distances = Scores::new();
        if let Some(vector) = &query.vector {
            allowed_ids.retain(|id| Some(*id) != vector.id.as_deref());
            distances = self.compute_distances(vector, &allowed_ids)?;
            let mut scores: Scores =
                distances.iter().map(|(id, distance)| (*id, -distance)).collect();
            scores.retain(|id, _| vector.max_distance.is_none_or(|limit| distances[id] <= limit));
            sides.push((scores, vector.weight, vector.candidates));
        }
        if let Some(text) = &query.text {
            let mut scores = self.compute_text_scores(text, &allowed_ids)?;
            scores.retain(|_, score| text.min_score.is_none_or(|limit| *score >= limit));
            sides.push((scores, text.weight, text.candidates));
        }
        let mut scores = sides[0].0.clone();
        if sides.len() == 2 {
            scores.clear();
            let mut candidate_sums = Scores::new();
            for (side_scores, weight, candidates) in &sides {
                let weight = weight.unwrap_or(1.0).max(MIN_FUSION_WEIGHT);
                for (id, rank) in rank_ids(side_scores).into_iter().zip(1..) {
                    let share = weight / (FUSION_RANK_OFFSET + rank as f64);
                    let candidate_sum = candidate_sums.entry(id).or_default();
                    if rank <= candidates.unwrap_or(DEFAULT_CANDIDATE_COUNT) {
                        *candidate_sum += share;
                    }
                    let score = scores.entry(id).or_default();
                    *score = score.max(share).max(*candidate_sum);
                }
            }
        }

        if !query.boost.is_empty() {
            query.boost.iter().try_for_each(check_boost)?;
            let max_count =
                if query.vector.is_some() { limits::MAX_RESULT_COUNT } else { usize::MAX };
            let ids = rank_ids(&scores).into_iter().take(max_count);
            scores = ids
                .map(|id| {
                    let get_values = |path: &str| self.get_scalars(id, path);
                    (id, boost_score(&query.boost, scores[id], query.text.is_none(), get_values))
                })
                .collect();
        }
        let mut ids = rank_ids(&scores);
        if let Some(LimitPer { field, limit }) = &query.limit_per {
            let mut earlier_keys = Vec::new();
            ids.retain(|id| {
                let scalars = self.get_scalars(id, field);
                let is_capped = !scalars.is_empty() && field != ID_FIELD;
                let key = Value::Array(scalars);
                let earlier_count =
                    earlier_keys.iter().filter(|other| are_equal(other, &key)).count();
                earlier_keys.push(key);
                !is_capped || earlier_count < *limit
            });
        }
        if let Some(diversify) = &query.diversify {
            let candidate_count = diversify.get_candidate_count(query).min(ids.len());
            self.diversify_candidates(&mut ids[..candidate_count], &scores, query, diversify)?;
        }
        let mut rows = Vec::new();
        for id in ids.into_iter().skip(query.offset.unwrap_or(0)).take(limit) {
            rows.push(ResultRow {
                score: Some(scores[id]),
                distance: distances.get(id).copied(),
                highlights: self.find_highlights(id, query)?,
                snippets: self.create_snippets(id, query)?,
                ..self.project_row(id, &query.select)
            });
        }
        for field in
            query.snippets.iter().flat_map(|options| &options.fields).chain(&query.highlight)
        {
            self.get_analyzer(field)?;
        }
        Ok(create_row_result(rows.into_iter()))
    }

    fn diversify_candidates(
        &self,
        ids: &mut [&str],
        scores: &Scores,
        query: &SearchQuery,
        Diversify { field, lambda, .. }: &Diversify,
    ) -> Result<(), ApiError> {
        self.get_vector_declaration(field)?;
        let metric =
            query.vector.as_ref().map(|side| self.state.schema.vectors[&side.field].metric);
        let mut scores = scores.clone();
        let has_decay = query.boost.iter().any(|boost| boost.half_life.is_some());
        if has_decay && query.text.is_none() && metric != Some(Metric::Cosine) {
            let count_worse_rows =
                |id: &str| ids.iter().filter(|other| scores[**other] < scores[id]).count();
            scores = scores.keys().map(|&id| (id, count_worse_rows(id) as f64)).collect();
        }
        let [best, worst] = match (&*ids, metric, &query.text) {
            ([], ..) | (_, Some(Metric::Cosine), None) => [0.0, -1.0],
            _ => [ids[0], ids[ids.len() - 1]].map(|id| scores[id]),
        };
        let get_relevance =
            |id: &str| if best > worst { (scores[id] - worst) / (best - worst) } else { 0.0 };
        let get_similarity = |left: &str, right: &str| {
            let [left, right] = [left, right].map(|id| self.state.rows[id].vectors.get(field));
            let distance = left.zip(right).map(|(a, b)| compute_distance(Metric::Cosine, a, b));
            1.0 - distance.filter(|distance| !distance.is_nan()).unwrap_or(1.0).clamp(0.0, 2.0)
        };
        diversify_ids(ids, lambda.unwrap_or(0.5), get_relevance, get_similarity);
        Ok(())
    }

    fn get_vector_declaration(&self, field: &str) -> Result<&VectorField, ApiError> {
        self.state.schema.vectors.get(field).ok_or_else(|| {
            report_missing_index(field, self.state.pending_schema.vectors.contains_key(field))
        })
    }

    fn compute_distances(
        &self,
        query: &VectorQuery,
        allowed_ids: &BTreeSet<&'a str>,
    ) -> Result<Scores<'a>, ApiError> {
        let declaration = self.get_vector_declaration(&query.field)?;
        let target = match &query.id {
            Some(id) => (self.select_ids(None).get(id.as_str()))
                .and_then(|id| self.state.rows[*id].vectors.get(&query.field).cloned())
                .ok_or_else(|| ApiError::invalid_request(format!("row {id:?} has no vector")))?,
            // The vector of a query is not rounded to the field's type.
            None => VectorField { vector_type: VectorType::F32, ..*declaration }
                .decode_vector(&query.field, &query.value)?,
        };
        let distances = allowed_ids.iter().filter_map(|id| {
            let vector = self.state.rows[*id].vectors.get(&query.field)?;
            Some((*id, compute_distance(declaration.metric, vector, &target)))
        });
        Ok(distances.collect())
    }

    pub fn get_analyzer(&self, field: &str) -> Result<Analyzer, ApiError> {
        (self.state.schema.text.get(field))
            .map(|declaration| Analyzer::new(declaration.language, AnalyzerVersion::LATEST))
            .ok_or_else(|| {
                report_missing_index(field, self.state.pending_schema.text.contains_key(field))
            })
    }

    pub fn get_texts(&self, id: &str, path: &str) -> Vec<&'a str> {
        collect_values(&self.state.rows[id].fields, path)
            .into_iter()
            .filter_map(Value::as_str)
            .collect()
    }

    pub fn compute_text_scores(
        &self,
        query: &TextQuery,
        allowed_ids: &BTreeSet<&'a str>,
    ) -> Result<Scores<'a>, ApiError> {
        let mut corpora = Vec::new();
        for (field, weight) in query.get_weighted_fields() {
            let patterns = Patterns::new(self.get_analyzer(field)?, query);
            let documents = self.select_ids(None).into_iter().filter_map(|id| {
                let texts = self.get_texts(id, field);
                (!texts.is_empty()).then(|| (id, tokenize_array(&patterns, &texts)))
            });
            let documents = documents.collect();
            corpora.push(TextCorpus {
                weight,
                documents,
                query: patterns.words,
                exact_query: patterns.exact_words,
            });
        }
        let mut result_ids = allowed_ids.clone();
        result_ids.retain(|id| matches_row(&corpora, query.match_mode, id));
        // A phrase has the scores of `all`.
        let mode = if query.match_mode == MatchMode::Any { MatchMode::Any } else { MatchMode::All };
        for corpus in corpora.iter_mut().filter(|_| query.match_mode == MatchMode::Phrase) {
            let prefix = corpus.query.pop_if(|word| query.prefix && word.term_weight == 0.0);
            corpus.query.retain(|word| word.term_weight > 0.0);
            corpus.query.extend(
                prefix.map(|word| QueryWord { terms: vec![get_pattern_term(&word)], ..word }),
            );
            corpus.exact_query.retain(|word| word.term_weight > 0.0);
        }
        let mut scores = Scores::new();
        corpora.iter().for_each(|corpus| corpus.add_scores(&mut scores));
        scores.retain(|id, _| matches_row(&corpora, mode, id));
        corpora.iter_mut().for_each(|corpus| corpus.query = corpus.exact_query.clone());
        let (exact, inexact): (Vec<_>, Vec<_>) =
            scores.iter_mut().partition(|(id, _)| matches_row(&corpora, mode, id));
        let exact_bonus = inexact.into_iter().map(|(_, score)| *score).fold(0.0, f64::max);
        exact.into_iter().for_each(|(_, score)| *score += exact_bonus);
        Ok(result_ids.into_iter().map(|id| (id, scores.get(id).copied().unwrap_or(0.0))).collect())
    }

    fn create_snippets(
        &self,
        id: &str,
        query: &SearchQuery,
    ) -> Result<Option<BTreeMap<String, Snippet>>, ApiError> {
        let Some(SnippetOptions { fields, length }) = query.snippets.clone() else {
            return Ok(None);
        };
        let text = Some(query.text.clone().unwrap_or_default());
        let highlights =
            self.find_highlights(id, &SearchQuery { text, highlight: fields, ..query.clone() })?;
        let convert = |(field, spans): (String, Vec<_>)| {
            let text = &self.get_texts(id, &field).join("\n");
            (field, create_snippet(text, &spans, length.unwrap_or(DEFAULT_SNIPPET_LENGTH)))
        };
        Ok(Some(highlights.into_iter().flatten().map(convert).collect()))
    }

    /// The occurrences of the query's terms in code points, with overlapping ones joined.
    fn find_highlights(
        &self,
        id: &str,
        query: &SearchQuery,
    ) -> Result<Option<Highlights>, ApiError> {
        let Some(text_query) = query.text.as_ref().filter(|_| !query.highlight.is_empty()) else {
            return Ok(None);
        };
        let mut highlights = Highlights::new();
        for field in &query.highlight {
            let patterns = Patterns::new(self.get_analyzer(field)?, text_query);
            let is_scored =
                |word: &&QueryWord| word.term_weight > 0.0 || patterns.find_pattern(word).is_some();
            let words = Vec::from_iter(patterns.words.iter().filter(is_scored));
            let text = &self.get_texts(id, field).join("\n");
            let mut ranges: Vec<[usize; 2]> = Vec::new();
            for token in patterns.tokenize_text(text) {
                if words.iter().any(|word| word.terms.contains(&token.term)) {
                    let [start, end] =
                        [token.span.start, token.span.end].map(|end| text[..end].chars().count());
                    match ranges.last_mut() {
                        Some(last) if start < last[1] => last[1] = last[1].max(end),
                        _ => ranges.push([start, end]),
                    }
                }
            }
            highlights.insert(field.clone(), ranges);
        }
        Ok(Some(highlights))
    }
}

type Highlights = BTreeMap<String, Vec<[usize; 2]>>;
