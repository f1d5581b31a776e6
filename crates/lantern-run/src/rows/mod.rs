//! The row section: the fields and the `f32` vectors of each row, in ordinal order.
//!
//! A row's vectors are in the block before its fields. So one read returns both, and reranking or a
//! scan verifies and caches only the block that it needs.

mod build;
mod directory;
mod encoding;
mod read;
mod version_1;

pub(crate) use build::build_section;
pub(crate) use encoding::StoredRow;
pub(crate) use read::{read_stored_rows, read_vectors};
