//! What is built on a tenant's past: the change feed, copies, and the states of backups.
//!
//! This crate stands above the engine in `lantern-tenant`, which never calls it. It takes none of a
//! tenant's locks, appends no record, and writes no manifest. It uses two interfaces:
//!
//! - [`lantern_tenant::HistoryReader`] returns the past records and snapshots of an open tenant.
//!   The change feed turns them into operations.
//! - [`lantern_tenant::StateBuilder`] writes the objects of a tenant that has no owner. A copy, a backup
//!   and a restore from a backup each return a checkpoint state, which the caller publishes in a manifest.
//!
//! The stored history, its expiry, pins and the restore of an open tenant belong to the engine, because
//! each of them changes the manifest atomically with a checkpoint.

// The nested futures of a search exceed the default depth.
#![recursion_limit = "256"]

pub mod backup;
mod changes;
mod copy;
mod reminders;

pub use changes::read_changes;
pub use copy::{encode_copied_state, format_copied_key};
pub use reminders::{COPY_REMINDER_DELAY, run_with_reminders};

type Result<T, E = lantern_tenant::TenantError> = std::result::Result<T, E>;
