//! Divides the search of a disjunction into two passes over all runs.
//!
//! The first finds the rows that have a rare clause. They are few and usually the best, so the
//! second, for the rows that have only common clauses, starts with nearly the final threshold. In
//! one pass, the common clauses would be scored until enough rows with a rare one had been seen.

use lantern_threshold::Threshold;

use super::ParsedQuery;
use super::bm25::ClauseScorer;
use super::skip_entry::BlockBound;

/// The rare clauses together have at most one in this many of the query's postings.
const RARE_POSTINGS_DIVISOR: u64 = 8;
/// The bounds of more clauses would exceed the threshold, so that neither pass could prune.
const MAX_COMMON_CLAUSE_COUNT: Threshold = Threshold::new(4, 1..=2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClauseRole {
    /// The pass finds the rows that have the clause.
    Searched,
    /// The clause only adds to the score of the rows that others find.
    Probed,
    /// An earlier pass has searched the clause.
    Finished,
}

pub struct SearchPass {
    /// For each clause.
    pub(super) roles: Vec<ClauseRole>,
    max_score: f64,
}

impl SearchPass {
    /// Returns at least the score of every row that the pass can find.
    pub fn get_max_score(&self) -> f64 {
        self.max_score
    }
}

/// `scorers` and `document_frequencies` have an entry for each clause.
pub(super) fn plan_passes(
    query: &ParsedQuery,
    scorers: &[ClauseScorer],
    document_frequencies: &[u64],
) -> Vec<SearchPass> {
    let mut order: Vec<usize> = (0..scorers.len()).collect();
    order.sort_by_key(|&index| document_frequencies[index]);
    let max_posting_count = document_frequencies.iter().sum::<u64>() / RARE_POSTINGS_DIVISOR;
    let (mut is_rare, mut posting_count) = (vec![false; scorers.len()], 0);
    for (rank, index) in order.into_iter().enumerate() {
        is_rare[index] = MAX_COMMON_CLAUSE_COUNT.is_exceeded_by(scorers.len() - rank)
            || posting_count + document_frequencies[index] <= max_posting_count;
        posting_count += if is_rare[index] { document_frequencies[index] } else { 0 };
    }
    let create_pass = |rare_role, common_role| {
        let roles: Vec<_> =
            is_rare.iter().map(|&is_rare| if is_rare { rare_role } else { common_role }).collect();
        let unfinished =
            scorers.iter().zip(&roles).filter(|(_, role)| **role != ClauseRole::Finished);
        SearchPass {
            max_score: unfinished
                .map(|(scorer, _)| scorer.compute_bound(BlockBound::UNLIMITED))
                .sum(),
            roles,
        }
    };
    if posting_count == 0 || !query.is_disjunction() {
        return vec![create_pass(ClauseRole::Searched, ClauseRole::Searched)];
    }
    vec![
        create_pass(ClauseRole::Searched, ClauseRole::Probed),
        create_pass(ClauseRole::Finished, ClauseRole::Searched),
    ]
}
