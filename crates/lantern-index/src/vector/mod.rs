//! Nearest-neighbour search over quantized codes.
//!
//! A [`Trainer`] fits a [`Quantizer`] to a run: an origin and, for a large run, the centroids of an
//! inverted file. A [`ListEncoder`] writes two codes for each vector. A search takes every
//! list that its [`ListRanking`] cannot prove to be too far. A [`Cascade`] rejects most of their vectors
//! by the 1-bit codes, and puts the others on a [`Shortlist`] with estimates from the fine codes. The
//! search reranks that with a [`QueryVector`].

mod cascade;
mod centroids;
mod coarse_list;
mod codes;
mod distance;
mod extent;
mod fit;
mod gaps;
mod kernels;
mod list_scan;
mod packing;
mod positions;
mod quantizer;
mod query;
mod ranking;
mod screen;
#[cfg(test)]
mod screen_tests;
mod shortlist;
mod simd;
#[cfg(test)]
mod tests;
mod training;
mod transform;

pub use cascade::{Cascade, FineMatch};
pub use coarse_list::CoarseList;
pub use codes::{CHUNK_VECTOR_COUNT, EncodedChunk, FineFormat, ListEncoder, RowCode};
pub use distance::{Confidence, QueryVector};
pub use extent::{ListExtent, NormBounds};
pub use gaps::{GapColumn, GapTable};
pub use list_scan::{ListScan, Selection};
pub use packing::{pack_floats, unpack_floats};
pub use positions::{AllowedPositions, RowPositions};
pub use quantizer::Quantizer;
pub use query::{ListGeometry, ListQuery, RunQuery};
pub use ranking::{ListRanking, RankedList};
pub use screen::Screen;
pub use shortlist::{Candidate, Shortlist, sort_candidates};
pub use simd::count_common_rows;
pub use training::{MAX_LIST_COUNT, Trainer, select_sample_indexes};
