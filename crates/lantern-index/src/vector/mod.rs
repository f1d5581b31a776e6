//! Nearest-neighbour search over quantized codes.
//!
//! A [`Trainer`] fits a [`Quantizer`] to a run: an origin and, for a large run, the centroids of an
//! inverted file. A [`ListEncoder`] writes two codes for each vector. A search takes as many
//! lists of a [`ListRanking`] as a [`ProbePlan`] chooses, rejects most vectors by their 1-bit codes,
//! puts the others on a [`Shortlist`] with estimates from their 4-bit codes, and reranks that with a
//! [`QueryVector`].

mod batch;
mod centroids;
mod codes;
mod distance;
mod packing;
mod probe;
mod quantizer;
mod ranking;
mod scan;
mod shortlist;
mod simd;
#[cfg(test)]
mod tests;
mod training;
mod transform;

pub use batch::{CoarseBatch, CoarseMatch, MatchQueue, refine_matches};
pub use codes::{CHUNK_VECTOR_COUNT, EncodedChunk, ListEncoder, RowCode};
pub use distance::QueryVector;
pub use packing::{pack_floats, unpack_floats};
pub use probe::{MIN_OBSERVED_ROW_COUNT, ProbePlan, count_common_rows};
pub use quantizer::Quantizer;
pub use ranking::ListRanking;
pub use scan::{ListQuery, RunQuery};
pub use shortlist::{Candidate, Shortlist, sort_candidates};
pub use training::Trainer;
