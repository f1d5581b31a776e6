//! Sorted key-value tables, which hold a part's keys, rows, edges and request ids.
//!
//! An entry's *ordinal* is its index in the table. In a run a table is a list of blocks with a
//! directory and Bloom filters; in a memory part it is a single block.

mod directory;
mod memory;
mod merge;
mod reader;
mod scan;
mod writer;

pub(crate) use memory::{MemoryTable, TableEncoder};
pub(crate) use merge::TableMerger;
pub use reader::FilterUse;
pub(crate) use reader::{Entry, MIN_TRACKED_READ_BYTES, Probe, TableReader};
pub(crate) use scan::TableScan;
pub(crate) use writer::TableWriter;
