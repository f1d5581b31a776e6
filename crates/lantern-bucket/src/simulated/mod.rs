//! A model of an object store with latency, throttling, stale listings and ambiguous writes.
//!
//! [`SimulatedStore`] holds all the semantics. [`MemoryBucket`] exposes it in process, for tests
//! and the deterministic simulation; the S3 simulator exposes the same model over HTTP.

mod catalog;
mod contention;
mod injector;
mod link;
mod memory;
mod profile;
mod shards;
mod store;

pub use catalog::{CatalogPage, StoredObject};
pub use injector::StoreError;
pub use link::{CHUNK_BYTES, Direction};
pub use memory::MemoryBucket;
pub use profile::{Connectivity, FaultProfile, Latency};
pub use shards::ShardSet;
pub use store::{ALL_CLIENTS, Persistence, Request, SimulatedStore, StoreStatistics};

impl crate::Bucket {
    /// Leaves every read of `classes` in its queue, as the worst overload would, until the next call.
    /// It has no effect on the classes of the log and of commits.
    pub fn stall_reads(&self, classes: &'static [lantern_scheduler::Class]) {
        self.update_scheduler(crate::RequestKind::Get, |scheduler| {
            scheduler.get_budget(crate::RequestKind::Get).stalled_classes = classes;
        });
    }
}
