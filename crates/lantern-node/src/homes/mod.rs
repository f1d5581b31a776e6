//! Carries payload blocks between the nodes that execute a large tenant's reads and its cache homes.
//! If the tenant has shards, their holders are the homes of its index blocks.
//! A tenant's former owner is the home of whatever its new owner lacks.
//! The cache decides when to ask and verifies the reply, and `placement` keeps the homes warm.

mod client;
mod server;

use lantern_api::TenantName;
use lantern_cache::{BlockRange, ObjectHandle};
use serde::{Deserialize, Serialize};

pub(crate) use self::{client::HomeClient, server::HomeServer};

/// Returns the tenant that the key of a run's object belongs to.
pub(crate) fn parse_run_tenant(key: &str) -> Option<TenantName> {
    key.strip_prefix("runs/")?.split_once('/')?.0.parse().ok()
}

/// Names some blocks of one object.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockRequest {
    key: String,
    object_size: u64,
    checksum_seed: Option<u64>,
    /// Offsets and lengths.
    ranges: Vec<(u64, u32)>,
}

impl BlockRequest {
    fn new(object: &ObjectHandle, ranges: &[BlockRange]) -> Self {
        Self {
            key: object.get_key().to_owned(),
            object_size: object.get_size(),
            checksum_seed: object.get_checksum_seed(),
            ranges: ranges.iter().map(|range| (range.offset, range.length)).collect(),
        }
    }

    fn count_bytes(&self) -> usize {
        self.ranges.iter().map(|(_, length)| *length as usize).sum()
    }

    fn into_parts(self) -> (ObjectHandle, Vec<BlockRange>) {
        let object = ObjectHandle::new(self.key, self.object_size);
        let ranges = self.ranges.into_iter().map(|(offset, length)| BlockRange { offset, length });
        (object.with_checksum_seed(self.checksum_seed), ranges.collect())
    }
}
