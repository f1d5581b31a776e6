//! Nearest-neighbour search over quantized codes.
//!
//! A [`Trainer`] fits a [`Quantizer`] to a run: an origin and, for a large run, the centroids of an
//! inverted file. A [`ListEncoder`] writes two codes for each vector. A search takes as many
//! lists of a [`ListRanking`] as [`compute_max_margin`] allows, rejects most vectors by their 1-bit codes,
//! puts the others on a [`Shortlist`] with estimates from their 4-bit codes, and reranks that with a
//! [`QueryVector`].

mod batch;
mod calibration;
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
pub use calibration::RunStatistics;
pub use codes::{CHUNK_VECTOR_COUNT, EncodedChunk, ListEncoder, RowCode};
pub use distance::QueryVector;
pub use packing::{pack_floats, unpack_floats};
pub use probe::{compute_max_margin, plan_first_round};
pub use quantizer::Quantizer;
pub use ranking::ListRanking;
pub use scan::{ListQuery, RunQuery};
pub use shortlist::{Candidate, Shortlist, sort_candidates};
pub use simd::count_common_rows;
pub use training::Trainer;
