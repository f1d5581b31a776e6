//! Fenced tenant logs on an object store.
//!
//! A tenant's log is a sequence of opaque records with one writer at a time. The writer groups
//! records into *segments* and creates them in the numbered *slots* of a [`Stream`]. The tenant's
//! [`Manifest`] says which stream holds which epoch.
//!
//! # Append
//!
//! [`TenantLog::append`] assigns a position. Several segments are in flight at once, each under
//! `If-None-Match: *`, and a record counts only when every slot up to its own is confirmed. A
//! segment of a shared stream also repeats the records of up to two earlier slots, so it can confirm them.
//!
//! # Takeover
//!
//! ```text
//! Log::claim ──▶ Claim::recover ──────────────────▶ Recovered::open ──▶ TenantLog
//! CAS epoch + 1    seal, verify, read the tail       wait out the lease,
//!                                                    CAS the new binding
//! ```
//!
//! A claim stops the old owner's checkpoints but not its appends, because a condition covers one
//! key. So the successor creates a *seal* in the first empty slot of the old stream, and in
//! the next two, which could repeat its records. That slot can then never be confirmed, so the old writer's confirmed prefix never passes it: whatever it
//! acknowledges, however late, lies before the seal, and the successor reads all of that. A stale
//! segment can still land after the seal, but nobody acknowledges or replays it.
//!
//! A shared stream also has *packs*, which let a successor read its own tenants' records in a few
//! ranges. They are a cache of the confirmed segments.
//!
//! # Collection
//!
//! A stream's *trim* is the first slot that anyone needs. It rises only over segments whose batches
//! are all covered by their tenants' checkpoints, never over the end, and it is published before
//! anything below it is deleted. A successor therefore rereads it to learn whether its seal took
//! an empty slot or a collected one, and looks for later objects to learn whether it took the slot
//! of a lost segment. [`LogReader`] finds the same end without a seal.
//!
//! # Reads
//!
//! A deposed owner still has its memory. [`TenantLog::take_barrier`] and
//! [`TenantLog::holds_read_lease`] establish that no successor has opened yet.
//!
//! `docs/protocol.md` gives the rules in full, and `tests/model` checks them exhaustively.

mod append_lease;
mod barrier;
mod binding_record;
mod collect;
mod deferred;
mod delayed_jobs;
mod delegated_seal;
mod end_record;
mod erase;
mod error;
mod flush;
pub mod format;
mod frontier;
mod ids;
mod late_evidence;
mod log;
mod manifest;
mod mutation;
mod pack;
mod policy;
mod position_bound;
mod queue;
mod reader;
mod redaction;
mod replay;
mod reported_slots;
mod seal;
mod shared_listing;
mod store;
mod stream;
mod sweep;
mod tail;
mod takeover;
mod tenant_listing;
mod tenant_log;
mod tenant_scan;
mod unowned;
mod unreadable;
mod unreferenced;
mod upload;
mod version_record;

pub use barrier::READ_LEASE;
pub use collect::Collection;
pub use deferred::{DeferredRecords, KeyHash, KeyHasher, RecordSummary};
pub use delayed_jobs::DelayedJobs;
pub use delegated_seal::{SealDelegate, SealRequest, VerifiedEnd};
pub use erase::PlaceholderClaim;
pub use error::LogError;
pub use ids::{
    MANIFEST_PREFIX, STREAM_PREFIX, Slot, StreamId, get_blob_key, get_blob_prefix,
    get_manifest_key, parse_manifest_key, parse_pack_key, parse_slot_key,
};
pub use late_evidence::{LateLoss, check_copy_source, check_loss_record};
pub use log::{Log, LogCounters, LogOptions};
pub use manifest::{
    Binding, Extent, Manifest, ManifestState, NodeIdentity, RecoveredEnd, StoredManifest,
};
pub use mutation::is_mutation_active;
pub use policy::{FlushPolicy, READ_COST, RequestRates};
pub use queue::{StreamTail, TenantTail, UnconfirmedRecord};
pub use reader::LogReader;
pub use reported_slots::SlotReports;
pub use shared_listing::SharedListing;
pub use stream::Stream;
pub use takeover::{Claim, Recovered, RecoveryTimes};
pub use tenant_listing::{
    has_tenant_objects, is_unlisted_directory, list_all_tenants, list_changed_tenants,
    list_tenant_page,
};
pub use tenant_log::TenantLog;
pub use tenant_scan::{TenantPage, scan_tenant_pages, visit_tenants};
pub use version_record::{REVERTED_MANIFEST_PROBLEM, has_version_record, is_reverted_manifest};
