//! Immutable versions of one tenant's data.
//!
//! A [`Snapshot`] is a schema and an unordered set of [`Part`]s, each with marks for its dead rows
//! and edges. **Every live row and edge is in exactly one part.** So a query is a union over the
//! parts, and any subset of them can be merged.
//!
//! Every operation returns a new snapshot that shares what did not change:
//!
//! - [`Snapshot::apply`] marks the old copies of written rows dead and adds one memory part.
//! - [`Snapshot::merge_parts`] builds a run, and [`Snapshot::replace_parts`] installs it in that
//!   snapshot or a later one.
//! - [`Snapshot::encode_state`] and [`Snapshot::open`] save and restore a checkpoint.

mod apply;
mod change;
mod edge_marks;
mod key_lookups;
mod marks_base;
mod merge;
mod part;
mod part_list;
mod provisional;
mod read;
mod restore;
mod shard_state;
mod snapshot;
mod state;
mod stored_marks;
mod usage;

pub use lantern_encoding::Encoding;

pub use change::{Change, Effect};
pub use key_lookups::{KeyLookups, ReplayKind};
pub use marks_base::MarksBase;
pub use merge::{MergeOutput, Reservation};
pub use part::{Part, PartId, PartKind, PartStatistics};
pub use read::{NeighborScan, RowBatchReader, RowLocation, locate_rows_in_parts};
pub use shard_state::{SentValues, ShardCache, ShardEncoder, ShardState};
pub use snapshot::{MemoryUsage, Snapshot};
pub use state::{
    BaseOptions, EncodedState, encode_empty_state, get_state_write_version, list_state_objects,
    rename_state_objects, verify_new_objects, verify_state,
};
pub use usage::DataUsage;
