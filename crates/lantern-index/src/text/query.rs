//! A text query as clauses: one for each distinct query token and field.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_api::MatchMode;

use super::{Analyzer, Term};

/// One term in one field.
#[derive(Clone, Copy, Debug)]
pub struct Clause {
    pub field_index: usize,
    pub term: Term,
    /// The weight of the field times the number of times that the query has the token.
    pub weight: f64,
}

/// The clauses of one query token. The analyzers of the fields may give it different terms.
#[derive(Clone, Debug)]
pub(super) struct ClauseGroup {
    pub clauses: Range<usize>,
    /// Whether a matching row must match one of these clauses.
    pub is_required: bool,
}

#[derive(Clone, Debug)]
pub struct ParsedQuery {
    pub(super) clauses: Vec<Clause>,
    pub(super) groups: Vec<ClauseGroup>,
    /// For each field that has tokens, their clause indexes and positions. Empty unless the mode
    /// is [`MatchMode::Phrase`].
    pub(super) phrases: Vec<Vec<(usize, u32)>>,
}

impl ParsedQuery {
    /// `fields` are the analyzer and the non-negative weight of each queried field.
    pub fn new(text: &str, fields: &[(Analyzer, f64)], mode: MatchMode) -> Self {
        let mut terms_by_position: BTreeMap<u32, Vec<(usize, Term)>> = BTreeMap::new();
        for (field_index, (analyzer, _)) in fields.iter().enumerate() {
            for token in analyzer.analyze_query(text) {
                terms_by_position
                    .entry(token.position)
                    .or_default()
                    .push((field_index, token.term));
            }
        }
        let (mut clauses, mut groups) = (Vec::new(), Vec::new());
        let mut phrases = vec![Vec::new(); fields.len()];
        let mut first_clause_indexes = BTreeMap::new();
        for (&position, terms) in &terms_by_position {
            let first_index = *first_clause_indexes.entry(terms).or_insert_with(|| {
                let start = clauses.len();
                let create_clause =
                    |&(field_index, term)| Clause { field_index, term, weight: 0.0 };
                clauses.extend(terms.iter().map(create_clause));
                // A stop word of any field cannot be required, since that field may contain it.
                let is_required = mode != MatchMode::Any && terms.len() == fields.len();
                groups.push(ClauseGroup { clauses: start..clauses.len(), is_required });
                start
            });
            for (clause_index, &(field_index, _)) in (first_index..).zip(terms) {
                clauses[clause_index].weight += fields[field_index].1;
                phrases[field_index].push((clause_index, position));
            }
        }
        phrases.retain(|phrase| mode == MatchMode::Phrase && !phrase.is_empty());
        Self { clauses, groups, phrases }
    }

    /// Empty if the query has no terms, in which case nothing matches.
    pub fn get_clauses(&self) -> &[Clause] {
        &self.clauses
    }

    /// Returns the number of tokens of the longest phrase, or zero if the mode is another.
    pub fn get_phrase_length(&self) -> usize {
        self.phrases.iter().map(Vec::len).max().unwrap_or(0)
    }

    /// Whether every row that has one of the clauses matches.
    pub fn is_disjunction(&self) -> bool {
        self.phrases.is_empty() && self.groups.iter().all(|group| !group.is_required)
    }

    pub fn needs_positions(&self) -> bool {
        !self.phrases.is_empty()
    }

    /// Whether a row satisfies the phrase condition, if there is one, given the positions of each
    /// clause in it.
    pub(super) fn matches_phrase<'a>(&self, get_positions: impl Fn(usize) -> &'a [u32]) -> bool {
        let contains_phrase = |phrase: &Vec<(usize, u32)>| {
            let (first_clause, first_position) = phrase[0];
            get_positions(first_clause).iter().any(|start| {
                phrase[1..].iter().all(|&(clause, position)| {
                    let expected = start.saturating_add(position - first_position);
                    get_positions(clause).binary_search(&expected).is_ok()
                })
            })
        };
        self.phrases.is_empty() || self.phrases.iter().any(contains_phrase)
    }
}
