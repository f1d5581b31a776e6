//! The rows that one side of a search has found, with their scores.

use lantern_snapshot::RowLocation;

/// A row that one side of a search found. A higher score is better.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hit {
    pub part_index: usize,
    pub ordinal: u32,
    pub score: f64,
}

impl Hit {
    pub fn new(part_index: usize, ordinal: u32, score: f64) -> Self {
        // Adding 0.0 turns -0.0 into 0.0, so that the two tie.
        Self { part_index, ordinal, score: score + 0.0 }
    }

    pub fn get_location(&self) -> RowLocation {
        RowLocation { part_index: self.part_index, ordinal: self.ordinal }
    }
}

/// Keeps the best `limit` hits and those that tie with the last, but at most `limit` ties of one
/// part, since ordinals are in id order. Returns the score of the last if there are `limit` hits.
pub(crate) fn keep_best_hits(hits: &mut Vec<Hit>, limit: usize) -> Option<f64> {
    let index = limit.checked_sub(1).filter(|&index| index < hits.len())?;
    let (_, &mut Hit { score: min_score, .. }, others) =
        hits.select_nth_unstable_by(index, |a, b| b.score.total_cmp(&a.score));
    if !others.iter().any(|hit| hit.score == min_score) {
        hits.truncate(limit);
        return Some(min_score);
    }
    let mut ties: Vec<Hit> = hits.iter().filter(|hit| hit.score == min_score).copied().collect();
    hits.retain(|hit| hit.score > min_score);
    let missing_count = limit - hits.len();
    ties.sort_unstable_by_key(|hit| (hit.part_index, hit.ordinal));
    for part_ties in ties.chunk_by(|left, right| left.part_index == right.part_index) {
        hits.extend(part_ties.iter().take(missing_count));
    }
    Some(min_score)
}

/// Rows with their scores.
pub(crate) type RankedRows = Vec<(f64, RowLocation)>;

pub(crate) fn convert_hits(hits: &[Hit]) -> RankedRows {
    hits.iter().map(|hit| (hit.score, hit.get_location())).collect()
}

pub(crate) fn compare_scores(left: &f64, right: &f64) -> std::cmp::Ordering {
    right.total_cmp(left)
}
