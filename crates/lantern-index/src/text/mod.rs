//! Full-text search: analysis, posting lists and BM25.
//!
//! An [`Analyzer`] turns text into terms. A [`TermMerger`] writes term blocks from analyzed rows
//! and from older blocks. A query is parsed into clauses ([`ParsedQuery`]), combined with the
//! statistics of the live rows ([`Bm25Scorer`]) and evaluated on each run ([`QuerySearch`]).

mod adjacency;
mod analyzed;
mod analyzer;
mod best_rows;
mod bitmap_block;
mod bitmap_search;
mod bm25;
mod bound_sums;
mod clause_bitmap;
mod clause_cursor;
mod columns;
mod cursor;
mod inversion;
mod lengths;
mod merge;
mod occurrences;
mod pattern;
mod phrase;
mod posting_batch;
mod posting_buffer;
mod postings;
mod query;
mod query_search;
mod search;
mod skip_entry;
mod spans;
mod stem_cache;
mod term_block;
#[cfg(test)]
mod tests;
mod word_pattern;
mod word_segment;

pub use adjacency::AdjacencyTest;
pub use analyzed::AnalyzedText;
pub use analyzer::{
    Analyzer, AnalyzerVersion, FRAGMENT_STEP, LEADING_FRAGMENT_OFFSET, QueryWord,
    TRAILING_FRAGMENT_OFFSET, Term, Token, TokenKind, TokenText, Tokens,
};
pub use bm25::{Bm25Scorer, ClauseScorer, RowPosting};
pub use columns::{RowTerms, TextColumns};
pub use inversion::{InvertedRows, Inverter};
pub use lengths::{CountedRows, FieldStatistics, RowLengths};
pub use merge::{MergeError, MergeInput, TermMerger, TermRange};
pub use occurrences::{OccurrenceIndex, OccurrenceIndexBuilder};
pub use pattern::{PatternPhraseMatcher, PatternQuery};
pub use phrase::PhraseMatcher;
pub use postings::PostingList;
pub use query::{Clause, ParsedQuery};
pub use query_search::QuerySearch;
pub use search::{ClausePostings, ScoredRow};
pub use spans::{SpanCollector, SpanFinder};
pub use term_block::{EncodedTermBlock, TermBlock};
pub use word_pattern::WordPattern;
pub use word_segment::{
    MAX_WORD_FREQUENCY, Vocabulary, WordCounts, WordSegment, WordSegmentBuilder, WordSegmentWriter,
    append_word_postings, find_word_lists,
};
