//! Full-text search: analysis, posting lists and BM25.

mod analyzed;
mod analyzer;
mod stem_cache;

pub use analyzed::AnalyzedText;
pub use analyzer::{Analyzer, Term, Token, TokenKind};
