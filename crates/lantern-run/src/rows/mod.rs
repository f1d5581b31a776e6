//! The row section: the fields and the `f32` vectors of each row.
//!
//! A row's vectors are in the block before its fields. So one read returns both, and reranking or a
//! scan verifies and caches only the block that it needs.
//!
//! Rows are about four fifths of a run, and a merge does not change them. So a large build writes
//! them to a *row file*, and later merges write only new indexes and a directory that points into
//! the files of their inputs. `file_reuse` decides when a file is copied after all.

mod build;
mod dense_reads;
mod directory;
mod encoding;
mod file_reuse;
mod groups;
mod read;
mod version_1;

pub(crate) use build::build_section;
pub use build::estimate_extra_batch_bytes;
pub(crate) use encoding::StoredRow;
pub use read::LazyRow;
pub(crate) use read::{load_directory, read_stored_rows, read_vectors};
