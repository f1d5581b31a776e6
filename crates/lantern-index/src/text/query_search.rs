//! Searches the runs of one query, each with bitmaps or with cursors, whichever is faster.

use fixedbitset::FixedBitSet;

use super::best_rows::BestRows;
use super::bitmap_search::BitmapSearch;
use super::search::RunSearch;
use super::{Bm25Scorer, ClausePostings, ScoredRow};
use crate::bitmap::{count_members, count_word_members};
use crate::codec::DecodeError;

/// For each run, call [`Self::start_run`], then [`Self::search_window`] until it returns false, and
/// then [`Self::finish_run`].
pub struct QuerySearch<'a> {
    scorer: &'a Bm25Scorer<'a>,
    limit: usize,
    /// The postings of each clause in the current run.
    postings: Vec<Option<ClausePostings<'a>>>,
    method: Method<'a>,
    /// It is `None` if the threshold is not predicted.
    progress: Option<Progress<'a>>,
    /// It is created for the first run that needs it.
    bitmap_search: Option<Box<BitmapSearch<'a>>>,
    best_rows: BestRows,
}

enum Method<'a> {
    /// The run has no matching row.
    Skip,
    /// With the allowed rows.
    Bitmaps(&'a FixedBitSet),
    Cursors(Box<RunSearch<'a>>),
}

/// How many of the allowed rows of a run were searched before the last prediction.
struct Progress<'a> {
    allowed: &'a FixedBitSet,
    allowed_count: usize,
    searched_word_count: usize,
    searched_count: usize,
}

impl Progress<'_> {
    /// Returns the fraction of the allowed rows that precede `next_ordinal`, if that has grown by half
    /// since the last result.
    fn advance_to(&mut self, next_ordinal: u32) -> Option<f64> {
        let word_count = next_ordinal as usize / 64;
        if 2 * word_count <= 3 * self.searched_word_count {
            return None;
        }
        let words = self.allowed.as_slice().get(self.searched_word_count..word_count)?;
        self.searched_count += count_word_members(words);
        self.searched_word_count = word_count;
        Some(self.searched_count as f64 / self.allowed_count.max(1) as f64)
    }
}

impl<'a> QuerySearch<'a> {
    /// Returns the memory that the search of a query with `clause_count` clauses takes.
    pub fn estimate_bytes(clause_count: usize) -> usize {
        clause_count * (RunSearch::CLAUSE_BYTES + 2 * size_of::<ClausePostings>())
            + BitmapSearch::estimate_bytes(clause_count)
    }

    /// Searches for the best `limit` rows of each run.
    pub fn new(scorer: &'a Bm25Scorer<'a>, limit: usize) -> Self {
        let (postings, progress, bitmap_search, best_rows) = Default::default();
        Self { scorer, limit, postings, method: Method::Skip, progress, bitmap_search, best_rows }
    }

    /// Starts the search for the rows in `allowed` that score at least `min_score`. `postings` has an
    /// entry for each clause.
    pub fn start_run(
        &mut self,
        postings: impl IntoIterator<Item = Result<Option<ClausePostings<'a>>, DecodeError>>,
        allowed: &'a FixedBitSet,
        min_score: f64,
    ) -> Result<(), DecodeError> {
        self.postings.clear();
        for postings in postings {
            self.postings.push(postings?);
        }
        // A `min_score` comes from a larger run, so it is already close to the final threshold.
        self.progress = (min_score == 0.0).then(|| Progress {
            allowed,
            allowed_count: count_members(allowed),
            searched_word_count: 0,
            searched_count: 0,
        });
        self.start_method(allowed, min_score)
    }

    fn start_method(
        &mut self,
        allowed: &'a FixedBitSet,
        min_score: f64,
    ) -> Result<(), DecodeError> {
        let (scorer, postings, has_threshold) = (self.scorer, &self.postings, min_score > 0.0);
        self.method = Method::Skip;
        self.best_rows.start_run(self.limit, min_score);
        if self.limit == 0 || postings.iter().all(Option::is_none) {
            return Ok(());
        }
        self.method = if BitmapSearch::is_preferred(scorer, postings, allowed.len()) {
            let search = self.bitmap_search.get_or_insert_with(BitmapSearch::new);
            search.start_run(scorer, postings, allowed.len(), has_threshold)?;
            Method::Bitmaps(allowed)
        } else {
            Method::Cursors(RunSearch::new(scorer, postings, allowed, has_threshold)?.into())
        };
        Ok(())
    }

    /// Does a bounded amount of work, and returns false if the run has no more.
    pub fn search_window(&mut self) -> Result<bool, DecodeError> {
        let best_rows = &mut self.best_rows;
        let (has_more, next_ordinal) = match (&mut self.method, &mut self.bitmap_search) {
            (Method::Bitmaps(allowed), Some(search)) => {
                (search.search_window(allowed, best_rows)?, search.get_next_ordinal())
            }
            (Method::Cursors(search), _) => {
                (search.search_window(best_rows)?, search.get_next_ordinal())
            }
            _ => return Ok(false),
        };
        let Some(progress) = &mut self.progress else { return Ok(has_more) };
        if has_more {
            progress
                .advance_to(next_ordinal)
                .inspect(|&fraction| best_rows.predict_threshold(fraction));
            return Ok(true);
        }
        let Err(min_score) = best_rows.check_prediction() else { return Ok(false) };
        let allowed = progress.allowed;
        self.progress = None;
        self.start_method(allowed, min_score).map(|()| true)
    }

    /// Returns the best rows of the run in no particular order. Of rows that tie, lower ordinals are kept.
    pub fn finish_run(&mut self) -> &[ScoredRow] {
        self.best_rows.finish_run()
    }
}
