//! The best rows that the search of one run has found so far.
//!
//! The exact threshold, which is the score of the last of `limit` rows, rises slowly: after a tenth of
//! the run it is still that of rank `10 * limit`. So the threshold is raised to a prediction of its final
//! value. If `limit` rows reach the prediction, no better row was skipped. Otherwise the search is repeated.

use super::ScoredRow;

const MAX_RESERVED_ROW_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct BestRows {
    rows: Vec<ScoredRow>,
    limit: usize,
    min_score: f64,
    threshold: f64,
    /// The highest value that [`Self::predict_threshold`] has given to `threshold`, or zero.
    prediction: f64,
}

impl BestRows {
    /// Drops all rows. It then keeps the best `limit` rows that score at least `min_score`.
    pub fn start_run(&mut self, limit: usize, min_score: f64) {
        self.rows.clear();
        self.rows.reserve(MAX_RESERVED_ROW_COUNT.min(2 * limit));
        (self.limit, self.min_score, self.threshold, self.prediction) =
            (limit, min_score, min_score, 0.0);
    }

    /// Returns the score that the next row needs.
    #[inline]
    pub fn get_threshold(&self) -> f64 {
        self.threshold
    }

    /// `row` must reach the threshold and have a higher ordinal than all earlier rows, and `limit`
    /// must be positive.
    #[inline]
    pub fn add_row(&mut self, row: ScoredRow) {
        self.rows.push(row);
        if self.rows.len() > self.limit + self.limit / 2 {
            self.raise_threshold();
        }
    }

    /// Raises the threshold to a score that `limit` rows of the run very probably reach, if the rows so
    /// far are a random `fraction` of them.
    pub fn predict_threshold(&mut self, fraction: f64) {
        // In one run of about 1,400, some prediction has `rank` final rows before it and is too high.
        let mean = self.limit as f64 * fraction;
        let rank = (mean + 3.5 * (mean * (1.0 - fraction)).sqrt()) as usize + 3;
        if rank < self.limit && rank <= self.rows.len() {
            let score = self.select_row(rank).score;
            if score > self.threshold {
                (self.threshold, self.prediction) = (score, score);
            }
        }
    }

    /// Call at the end of the run. If a prediction was too high, it returns a `min_score` for the repetition.
    pub fn check_prediction(&mut self) -> Result<(), f64> {
        if self.prediction == 0.0 {
            return Ok(());
        }
        let has_all_rows = self.rows.len() >= self.limit;
        let score = if has_all_rows { self.select_row(self.limit).score } else { self.min_score };
        if score >= self.prediction { Ok(()) } else { Err(score) }
    }

    /// Returns the best rows in no particular order. Of rows that tie, lower ordinals are kept.
    pub fn finish_run(&mut self) -> &[ScoredRow] {
        self.raise_threshold();
        &self.rows
    }

    /// Keeps the best `limit` rows. Later rows have higher ordinals, so they must beat the worst.
    fn raise_threshold(&mut self) {
        if self.rows.len() > self.limit {
            self.threshold = self.select_row(self.limit).score.next_up().max(self.threshold);
            self.rows.truncate(self.limit);
        }
    }

    /// Moves the best `rank` rows to the front, and returns the last of them.
    fn select_row(&mut self, rank: usize) -> ScoredRow {
        // No score is negative, so the bits of scores have their order.
        let get_rank_key =
            |row: &ScoredRow| u128::from(!row.score.to_bits()) << 64 | u128::from(row.ordinal);
        *self.rows.select_nth_unstable_by_key(rank - 1, get_rank_key).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prediction_holds_only_if_limit_rows_reach_it() {
        for (late_row_count, expected) in [(0, Err(0.0)), (12, Err(4.0)), (17, Ok(()))] {
            let mut rows = BestRows::default();
            rows.start_run(20, 0.0);
            (1..=11).for_each(|ordinal| rows.add_row(ScoredRow { ordinal, score: ordinal.into() }));
            rows.predict_threshold(0.001);
            assert_eq!(rows.get_threshold(), 9.0);
            for ordinal in 100..100 + late_row_count {
                rows.add_row(ScoredRow { ordinal, score: 9.0 });
            }
            assert_eq!(rows.check_prediction(), expected);
        }
    }
}
