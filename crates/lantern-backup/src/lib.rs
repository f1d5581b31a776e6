//! Backs a running database up to another prefix, bucket or store, and restores it from there.
//!
//! A backup has the layout of a database whose tenants are all released, so `lantern verify` checks
//! it as it is. Each tenant's manifest is written after its objects, so an interrupted run leaves
//! every tenant at its old state or at its new one.

mod adoption;
mod backup;
mod catalog;
mod checked_json;
mod claim;
mod database;
mod format_marker;
mod generations;
mod held_copies;
mod holds;
mod keys;
mod lineage;
mod manifest_format;
mod origin;
mod pending_restores;
mod record;
mod restore;
mod tail;
mod versions;

pub use adoption::is_unfinished_tombstone;
pub use backup::{BackupOptions, back_up_database};
pub use catalog::{decode_catalog, decode_unfinished_tenants};
pub use database::{Database, TransferSummary};
pub use format_marker::FORMAT_MARKER;
pub use generations::{Generation, ManifestObjects};
pub use held_copies::format_held_prefix;
pub use lantern_cluster::BACKUP_CATALOG_KEY as CATALOG_KEY;
pub use pending_restores::{PENDING_RESTORES_KEY, check_pending_restores};
pub use record::{RECORD_KEY, decode_generations, is_record_lost};
pub use restore::{RestoreOptions, restore_database};
pub use versions::{ManifestVersions, VERSIONS_KEY};

/// How many tenants are transferred at once.
const TENANT_CONCURRENCY: usize = 32;
