//! Lets a tenant open before its records have been downloaded.
//!
//! The open needs only the last position and the slots of the records, which a pack's index and the
//! segments after it give. The records stay uncovered, and so readable, until they are replayed.

use bytes::Bytes;
use lantern_api::{Epoch, Position};
use lantern_runtime::AbortOnDrop;

use crate::{LogError, TenantLog};

/// The hash of the key by which the owner looks a record up.
pub type KeyHash = [u8; 4];

/// Returns `None` for a record without which its tenant must not open.
pub type KeyHasher = fn(&[u8]) -> Option<KeyHash>;

/// What is known of a record when its tenant opens.
#[derive(Clone)]
pub enum RecordSummary {
    Loaded(Bytes),
    Deferred(KeyHash),
}

/// The records after a checkpoint, and the epoch and position of those that are stored as blobs.
pub(crate) type Download = (Vec<(Position, Bytes)>, Vec<(Epoch, Position)>);

/// The records after a checkpoint, while they are being downloaded.
pub struct DeferredRecords {
    /// One for each record, in position order.
    pub summaries: Vec<RecordSummary>,
    pub(crate) download: AbortOnDrop<Result<Download, LogError>>,
}

impl DeferredRecords {
    /// Returns all records, and has `log` delete their blobs once a checkpoint covers them. The
    /// download is retried after every transient failure of the bucket.
    pub async fn wait_for_download(
        self,
        log: &TenantLog,
    ) -> Result<Vec<(Position, Bytes)>, LogError> {
        let (records, blobs) = self.download.await?;
        log.add_recovered_blobs(blobs);
        Ok(records)
    }
}
