//! The parts that a tenant's data is made of, and how they are built, merged and read.
//!
//! A [`Run`] is immutable and fully indexed. It lives in the bucket and is read through the cache,
//! or is frozen in memory in the same format. A [`MemoryPart`] holds a few recent rows, which are
//! scanned. In both, rows are numbered by *ordinal* in id order, and every index refers to rows by
//! ordinal. Neither holds tombstones: which rows and edges are dead is recorded outside, so
//! [`build_run`] can merge any set of parts.
//!
//! `docs/storage-format.md` describes the bytes.

pub mod attribute;
mod build;
mod container;
mod edges;
mod error;
mod field_cache;
mod field_section;
mod field_sizes;
mod in_place;
mod keys;
mod memory_part;
mod overlay;
mod part_data;
mod patch;
mod preparation;
mod requests;
mod row;
mod rows;
mod schema;
mod sizes;
mod table;
pub mod text;
pub mod vector;
pub mod words;

pub use build::{
    BuildContext, BuildInput, BuildOptions, BuildOutput, DEAD_ORDINAL, OrdinalMaps,
    REQUEST_RUN_SUFFIX, RowSource, build_run, needs_request_run,
};
pub use compact_str::CompactString;
pub use container::{
    BLOCK_OVERHEAD_BYTES, BlockAddress, BlockList, BlockStream, Destination, QUERY_READ_OPTIONS,
    ROW_FILE_SUFFIX, RowFile, Run, RunReference, RunReferenceV1, RunStore, RunWriter, Section,
    SectionId, strip_object_prefix, verify_run,
};
pub use edges::{
    DeadEdges, Direction, Edge, EdgeEvaluator, EdgeListBatch, EdgePattern, EdgePatternSet,
    EdgeScan, EdgeScanner,
};
pub use error::RunError;
pub use field_sizes::{FieldSizeCache, FieldSizes};
pub use keys::IdBatch;
pub use lantern_cache::ReadOptions;
pub use lantern_index::codec::DecodeError;
pub use memory_part::MemoryPart;
pub use overlay::{OverlayEntry, OverlaySize, PatchOverlay};
pub use part_data::{LogicalSize, PartData, PartSummary};
pub use patch::{BulkPatch, RowPatch};
pub use requests::{RequestKey, RequestRecord};
pub use row::{Row, RowVectors, limit_fields_depth, split_fields};
pub use rows::{LazyRow, estimate_extra_batch_bytes};
pub use schema::{DeclaredField, FieldId, TenantSchema, TenantSchemaV1, TextField, VectorField};
pub use sizes::SizePrecision;
pub use table::FilterUse;
