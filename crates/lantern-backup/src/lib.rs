//! Backs a running database up to another prefix, bucket or store, and restores it from there.
//!
//! A backup has the layout of a database whose tenants are all released, so `lantern verify` checks
//! it as it is. Each tenant's manifest is written after its objects, so an interrupted run leaves
//! every tenant at its old state or at its new one.
//!
//! A restore only reads the backup, and never coordinates with its runs. It can rely on the objects
//! that it has selected because a run deletes an object no earlier than [`DELETION_DELAY`] after the
//! last state that needed it has become unselectable.

mod adoption;
mod backup;
mod catalog;
mod checked_json;
mod claim;
mod conversion;
mod database;
mod deletions;
mod generations;
mod keys;
mod legacy_record;
mod lineage;
mod listing;
mod origin;
mod pending_restores;
mod record;
mod replacement;
mod restore;
mod selection;
mod tail;
mod tenant_restore;
mod versions;

pub use adoption::{is_empty_tombstone, is_unfinished_tombstone};
pub use backup::{BackupOptions, back_up_database};
pub use catalog::{decode_catalog, decode_unfinished_tenants};
pub use conversion::is_format_marker;
pub use database::{Database, TransferSummary};
pub use deletions::DELETION_DELAY;
pub use generations::{Generation, ManifestObjects};
pub use lantern_cluster::BACKUP_CATALOG_KEY as CATALOG_KEY;
pub use legacy_record::{LEGACY_RECORD_KEY, decode_legacy_generations};
pub use pending_restores::{PENDING_RESTORES_KEY, check_pending_restores};
pub use record::{RECORD_KEY, decode_generations, find_lost_record};
pub use replacement::{
    APPLIED_REPLACEMENTS_KEY, ClusterConnection, ReplacementOutcome, check_applied_replacements,
    replace_tenant,
};
pub use restore::restore_database;
pub use selection::RestoreOptions;
pub use versions::{ManifestVersions, VERSIONS_KEY};

/// How many tenants are transferred at once.
const TENANT_CONCURRENCY: usize = 32;
