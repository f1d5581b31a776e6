//! Reads what a takeover would recover, without fencing a writer or changing the bucket.

use std::collections::BTreeMap;

use lantern_api::{Epoch, Position};
use lantern_bucket::{Bucket, Priority};
use tokio::sync::OnceCell;

use crate::{
    Log, LogError, LogOptions, Manifest, NodeIdentity, Slot, StreamId, format::StoredRecord,
    replay::Replay, store::Store,
};

/// The logs of some tenants, each with at least the records that were acknowledged before this
/// value was created. A checkpoint that follows a manifest can make its records unreadable, so an
/// error is damage, and a result is complete, only if no such checkpoint explains it.
pub struct LogReader {
    log: Log,
    ends: BTreeMap<StreamId, EndSearch>,
}

#[derive(Default)]
struct EndSearch {
    /// The manifests show that every earlier slot has held a segment.
    min_end: Slot,
    result: OnceCell<Result<Slot, LogError>>,
}

impl LogReader {
    /// Prepares to read the streams of `manifests`. Records are downloaded with `priority`.
    pub fn new<'a>(
        bucket: &Bucket,
        manifests: impl IntoIterator<Item = &'a Manifest>,
        priority: Priority,
    ) -> Self {
        let (runtime, options) = (bucket.get_runtime().clone(), LogOptions::default());
        let mut store = Store::new(bucket.clone(), runtime.clone(), options.pack_slot_count);
        store.download_priority = Some(priority);
        let identity = NodeIdentity { address: String::new(), instance_id: 0 };
        let mut ends = BTreeMap::<StreamId, EndSearch>::new();
        for (stream, min_end) in manifests.into_iter().flat_map(Manifest::list_min_ends) {
            let search = ends.entry(stream).or_default();
            search.min_end = search.min_end.max(min_end);
        }
        Self { log: Log::from_store(store, runtime, identity, options), ends }
    }

    /// Returns the slot that a takeover would have sealed. Every call has the first one's result.
    ///
    /// # Panics
    ///
    /// If no manifest that was given to [`Self::new`] refers to stream `id`.
    #[lantern_runtime::boxed_future]
    pub async fn find_stream_end(&self, id: StreamId) -> Result<Slot, LogError> {
        let (search, stream) = (&self.ends[&id], self.log.0.tails.get_stream(id));
        stream.record_min_end(search.min_end);
        search.result.get_or_init(|| stream.find_end_without_sealing()).await.clone()
    }

    /// Returns the consecutive records after the checkpoint of `manifest`, which was given to
    /// [`Self::new`]. It reads no blob.
    #[lantern_runtime::boxed_future]
    pub async fn read_records(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<(Epoch, Position, StoredRecord)>, LogError> {
        crate::check_loss_record(&self.log.0.store.bucket, manifest).await?;
        let mut replay = Replay::new(&self.log, manifest);
        for extent in &manifest.closed_extents {
            replay.read_closed_extent(extent).await?;
        }
        if let Some(binding) = manifest.binding {
            let stream = self.log.0.tails.get_stream(binding.stream);
            replay.read_extent(&stream, binding, self.find_stream_end(stream.id).await?).await?;
        }
        Ok(replay.records)
    }
}
