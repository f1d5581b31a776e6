//! Backs a running database up to another prefix, bucket or store, and restores it from there.
//!
//! A backup has the layout of a database whose tenants are all released, so `lantern verify` checks
//! it as it is. Each tenant's manifest is written after its objects, so an interrupted run leaves
//! every tenant at its old state or at its new one.

mod backup;
mod database;
mod restore;
mod tail;

pub use backup::back_up_database;
pub use database::{Database, TransferSummary};
pub use restore::restore_database;

/// Holds the names of a backup's tenants, one on each line, so a restore depends on no listing. It
/// also keeps either command from taking a database for a backup.
pub const CATALOG_KEY: &str = "backup";

/// How many tenants are transferred at once.
const TENANT_CONCURRENCY: usize = 32;
