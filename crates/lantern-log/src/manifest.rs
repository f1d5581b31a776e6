//! The manifest: the one mutable object of a tenant, which chains its epochs.

use std::ops::Deref;

use bytes::Bytes;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::Etag;
use serde::{Deserialize, Serialize};

use crate::{Slot, StreamId, mutation::Mutation};

/// One run of a node process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    /// The advertised URL.
    pub address: String,
    /// Random for each start, which tells a restarted node from its predecessor.
    pub instance_id: u64,
}

/// The life-cycle state of a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ManifestState {
    /// The owner serves this epoch.
    Open,
    /// The owner has claimed this epoch; the binding is still its predecessor's.
    Recovering,
    /// No owner, and the checkpoint holds every record.
    Released,
    /// A tombstone. It keeps the last epoch and position for a tenant recreated under this name.
    Deleted,
}

/// Where the batches of the newest opened epoch are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    pub epoch: Epoch,
    pub stream: StreamId,
    /// No later than the stream's first unconfirmed slot, nor than the first uncovered batch.
    pub first_slot: Slot,
}

/// The part of a sealed stream that holds records of an earlier epoch after the checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub binding: Binding,
    /// The slot after the last batch.
    pub end_slot: Slot,
    pub last_position: Position,
}

/// The slot that a takeover took for the end of a shared stream. Late evidence can contradict it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveredEnd {
    pub stream: StreamId,
    pub slot: Slot,
    /// The store's Unix time after which an open or a copy drops this entry.
    pub expiry_time_seconds: u64,
}

/// One version of a tenant's manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub tenant: TenantName,
    /// Rises with each write, so that no two versions have the same bytes and ETag.
    pub counter: u64,
    /// Random for each write, so that a writer recognizes its own version.
    pub nonce: u64,
    pub epoch: Epoch,
    /// Identifies the tenant among those of its name. It is above every epoch of the earlier ones,
    /// and at most the epoch that created this one.
    pub incarnation: Epoch,
    /// Only a tombstone whose epoch has risen since the deletion has this; see
    /// [`Self::get_next_incarnation`].
    #[serde(default, with = "lantern_api::tagged_only")]
    pub next_incarnation: Option<Epoch>,
    /// A stream whose newest segments proved to be lost after the tenant was recovered from it; see
    /// [`crate::check_loss_record`].
    #[serde(default, with = "lantern_api::tagged_only", skip_serializing_if = "Option::is_none")]
    pub truncated_stream: Option<StreamId>,
    /// The recent takeovers on which the data of this name depends. A tombstone and a copy inherit them,
    /// and so does the next tenant of the name if the tombstone has a history.
    #[serde(default, with = "lantern_api::tagged_only", skip_serializing_if = "Vec::is_empty")]
    pub recovered_ends: Vec<RecoveredEnd>,
    /// `None` when deleted. A released tenant may name its last owner, as a hint for placement.
    pub owner: Option<NodeIdentity>,
    pub state: ManifestState,
    pub binding: Option<Binding>,
    /// Replayed in order, after the checkpoint and before the binding.
    pub closed_extents: Vec<Extent>,
    pub checkpoint_position: Position,
    /// The engine's state at `checkpoint_position`, which the log does not interpret.
    pub checkpoint_state: Bytes,
}

impl Manifest {
    /// Returns the incarnation of a tenant that replaces this tombstone. The expiry of a history
    /// raises the tombstone's epoch but not this value, which a client may already have looked up.
    pub fn get_next_incarnation(&self) -> Epoch {
        self.next_incarnation.unwrap_or(self.epoch.next())
    }

    /// Returns whether a batch that ends at `last_position` is no longer needed. Positions never
    /// restart, not even after a delete, so this one comparison is the whole test.
    pub fn covers(&self, last_position: Position) -> bool {
        let was_deleted = self.state == ManifestState::Deleted || self.incarnation > Epoch(1);
        last_position <= self.checkpoint_position
            || Mutation::TrimUncoveredBatch.is_active()
            || (Mutation::TrimOnceDeletedTenant.is_active() && was_deleted)
    }

    /// Returns the streams that a takeover would read.
    pub fn list_streams(&self) -> impl Iterator<Item = StreamId> {
        self.list_min_ends().map(|(stream, _)| stream)
    }

    /// Returns those streams, each with a slot before which every slot has held a segment.
    pub(crate) fn list_min_ends(&self) -> impl Iterator<Item = (StreamId, Slot)> {
        let extents =
            self.closed_extents.iter().map(|extent| (extent.binding.stream, extent.end_slot));
        extents.chain(self.binding.map(|binding| (binding.stream, binding.first_slot)))
    }

    /// Returns whether this or a later version can refer to the blob of `epoch` at `position`.
    pub(crate) fn may_reference_blob(&self, epoch: Epoch, position: Position) -> bool {
        let is_in_extent =
            |extent: &Extent| extent.binding.epoch == epoch && position <= extent.last_position;
        position > self.checkpoint_position
            && (epoch > self.epoch
                || (epoch == self.epoch && self.binding.is_some())
                || self.binding.is_some_and(|binding| binding.epoch == epoch)
                || self.closed_extents.iter().any(is_in_extent))
    }
}

/// A manifest as read from or written to the bucket. It dereferences to [`Manifest`].
#[derive(Clone, Debug)]
pub struct StoredManifest {
    pub(crate) manifest: Manifest,
    pub(crate) etag: Etag,
}

impl Deref for StoredManifest {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn released_encodings_are_unchanged() {
        let samples = include_str!("format/encoding_samples.json");
        lantern_encoding::samples::check_samples::<super::Manifest>(samples, "Manifest");
    }
}
