//! A text query as clauses: one for each distinct query token and field.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_api::MatchMode;

use super::phrase::PhraseWord;
use super::{AnalyzedText, Analyzer, QueryWord, Term};

/// One term in one field.
#[derive(Clone, Copy, Debug)]
pub struct Clause {
    pub field_index: usize,
    pub term: Term,
    /// The weight of the field times the sum of the weights that the term has in the query.
    pub weight: f64,
}

impl Clause {
    /// Returns the positions of the term in a row that is not in a run, given its text of each field.
    #[inline]
    pub fn get_positions<'a>(&self, texts: &[Option<&'a AnalyzedText>]) -> &'a [u32] {
        texts[self.field_index].map_or(&[], |text| text.get_positions(self.term))
    }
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
    /// The words of each field that has any. Empty unless the mode is [`MatchMode::Phrase`].
    pub(super) phrases: Vec<Vec<PhraseWord>>,
}

impl ParsedQuery {
    /// `fields` are the analyzer and the non-negative weight of each queried field.
    pub fn new(text: &str, fields: &[(Analyzer, f64)], mode: MatchMode) -> Self {
        // Analyzer versions split a text differently, so their positions are not comparable.
        let mut words_by_offset: BTreeMap<usize, Vec<(usize, QueryWord)>> = BTreeMap::new();
        for (field_index, (analyzer, _)) in fields.iter().enumerate() {
            for word in analyzer.analyze_query(text, mode) {
                words_by_offset.entry(word.byte_offset).or_default().push((field_index, word));
            }
        }
        let (mut clauses, mut groups) = (Vec::new(), Vec::new());
        let mut phrases = vec![Vec::new(); fields.len()];
        let mut first_clause_indexes = BTreeMap::new();
        for words in words_by_offset.values() {
            let key: Vec<_> = words
                .iter()
                .map(|(index, word)| (*index, word.list_matching_terms(mode)))
                .collect();
            let mut clause_index = *first_clause_indexes.entry(key).or_insert_with_key(|key| {
                let start = clauses.len();
                for &(field_index, ref terms) in key {
                    clauses.extend(terms.iter().map(|&term| Clause {
                        field_index,
                        term,
                        weight: 0.0,
                    }));
                }
                // A stop word of any field cannot be required, since that field may contain it.
                let is_required = words.len() == fields.len()
                    && match mode {
                        MatchMode::Any => false,
                        MatchMode::All => !words.iter().any(|(_, word)| word.is_optional()),
                        MatchMode::Phrase => true,
                    };
                groups.push(ClauseGroup { clauses: start..clauses.len(), is_required });
                start
            });
            for (field_index, word) in words {
                let range = clause_index..clause_index + word.list_matching_terms(mode).len();
                for clause in &mut clauses[range.clone()][..word.terms.len()] {
                    clause.weight += fields[*field_index].1 * word.term_weight;
                }
                clause_index = range.end;
                phrases[*field_index].push(PhraseWord { clauses: range, position: word.position });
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
}
