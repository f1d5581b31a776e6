//! One tenant: sequencer, transactions, checkpoints, compaction and collection.
//!
//! A [`Tenant`] turns an open [`lantern_log::TenantLog`] into a database. Each record of the log
//! passes four positions, which never cross:
//!
//! ```text
//! checkpoint <= applied <= confirmed <= head
//! ```
//!
//! - **Head.** The sequencer evaluates a request against every earlier record, without holding a
//!   lock, and appends its resolved effects if nothing that it read has changed meanwhile.
//! - **Confirmed.** The record is durable. Only now may any reply depend on it.
//! - **Applied.** The first reader that needs them applies the confirmed records to the snapshot
//!   in one batch. A commit never waits for this.
//! - **Checkpoint.** The snapshot's memory parts are written as runs and the manifest names them.
//!
//! `engine.rs` lists the parts of a tenant, and `docs/engine.md` explains the design. The crate
//! `lantern-history` builds on this one through [`HistoryReader`] and [`StateBuilder`].

// The nested futures of a search exceed the default depth.
#![recursion_limit = "256"]

mod build;
mod change;
mod checkpoint;
mod checkpoint_state;
mod checkpointer;
mod cleaning_threshold;
mod collection;
mod context;
mod copy_cleaning;
mod counters;
mod cursor_registry;
mod cursors;
mod engine;
mod error;
mod evaluation;
mod feed;
mod field_changes;
mod field_validation;
mod fingerprint;
mod head;
mod held_snapshots;
mod history;
mod history_reader;
mod job;
mod maintenance;
mod memory;
mod merge_schedule;
mod merges;
mod mutation;
mod object_keys;
mod objects;
mod options;
mod patches;
mod pin_records;
mod pins;
mod policy;
mod query_counts;
mod query_profiler;
mod reachability;
mod read;
mod read_gate;
mod reader;
mod recent;
mod record;
mod record_queue;
mod recovery;
mod replay_cost;
mod replica;
mod replication;
mod request_meter;
mod restore;
mod restore_cleaning;
mod retention;
mod scope;
mod search_pages;
mod sequencer;
mod state_builder;
mod tail_pacer;
mod tenant;
mod timestamp_offset;
mod tombstone;
mod tombstone_collection;
mod usage;
mod view;
mod word_paths;

pub use checkpoint_state::{
    CheckpointState, encode_initial_state, has_pins, may_have_inherited_history, verify_checkpoint,
};
pub use context::{ShardRouter, TenantContext, TenantMetrics};
pub use copy_cleaning::list_runs_with_dead_data;
pub use engine::OPEN_TENANT_BYTES;
pub use error::TenantError;
pub use feed::Feed;
pub use field_changes::STALE_GENERATION_KEY;
pub use head::hash_record_key;
pub use history::{DECODED_EFFECT_BYTES, REMINDER_PREFIX, Restoration, parse_reminder_key};
pub use history_reader::{DecodedRecord, HistoryReader, PastRecord, PastSnapshot, RecordBatch};
pub use lantern_query::TenantConnector;
pub use object_keys::format_object_prefix;
pub use options::TenantOptions;
pub use policy::CompactionPolicy;
pub use query_counts::QueryCountReport;
pub use reader::Replicas;
pub use record::{SentRequest, verify_record};
pub use recovery::Recovery;
pub use replay_cost::KeyDownloadEstimate;
pub use replication::{FeedUpdate, ReadPosition, ReaderRefusal, ReaderStatus};
pub use restore::{CopySource, PreparedRestore, RestorePlan};
pub use sequencer::SequencedCommit;
pub use state_builder::StateBuilder;
pub use tail_pacer::{TailPacer, TailReservation};
pub use tenant::{Tenant, TenantStatistics};
pub use tombstone::{ErasureScope, has_history, is_retaining_tombstone, report_required_purge};
