//! One checkpoint on a reader, and the records after it.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_cache::StoredObject;
use lantern_run::RunError;
use lantern_scheduler::{Class, WorkContext};
use lantern_snapshot::list_state_objects;
use parking_lot::Mutex;

use crate::{
    error::Result,
    record_queue::RecordQueue,
    replica::{RecordSource, Replica},
    replication::FeedCheckpoint,
    scope::TenantScope,
    view::View,
};

/// Objects are at most 16 MiB.
const MAX_DOWNLOAD_COUNT: usize = 4;

/// The owner sends only confirmed records.
impl RecordSource for Mutex<RecordQueue> {
    fn get_confirmed_position(&self) -> Position {
        self.lock().get_last_position()
    }

    fn get_confirmed_records(&self, applied_position: Position) -> Vec<(Position, Bytes)> {
        self.lock()
            .iterate_after(applied_position)
            .expect("only applied records are removed")
            .collect()
    }

    fn set_applied_position(&self, position: Position) {
        self.lock().remove_until(position);
    }
}

#[derive(Clone)]
pub(super) struct Generation {
    pub checkpoint: FeedCheckpoint,
    pub replica: Arc<Replica>,
    unapplied_records: Arc<Mutex<RecordQueue>>,
}

impl Generation {
    /// `records` follow `checkpoint`. The decoded run headers of `previous` are reused.
    pub fn open(
        scope: &Arc<TenantScope>,
        checkpoint: &FeedCheckpoint,
        records: RecordQueue,
        previous: Option<&Self>,
    ) -> Result<Self> {
        let FeedCheckpoint { position, encoded_snapshot, .. } = checkpoint;
        let mut view =
            View::open(scope.get_context(), scope.get_objects(), *position, encoded_snapshot)?;
        if let Some(previous) = previous {
            view.snapshot.share_runs(&previous.replica.get_view().snapshot);
        }
        let unapplied_records = Arc::new(Mutex::new(records));
        let replica = Replica::new(scope, unapplied_records.clone(), view);
        Ok(Self { checkpoint: checkpoint.clone(), replica, unapplied_records })
    }

    pub fn push_record(&self, record: Bytes) {
        self.unapplied_records.lock().push_record(record);
    }

    /// Caches the index and applies the records, so that no query waits for either.
    pub async fn prepare_queries(&self) -> Result<()> {
        let context = WorkContext { class: Class::Warming, ..WorkContext::get_current() };
        let snapshot = self.replica.get_view().snapshot;
        let cache = &snapshot.get_store().cache;
        let download_index = |StoredObject { handle, index_range }| async move {
            cache
                .prefetch_range(&handle, index_range, Priority::Warming)
                .await
                .map_err(RunError::from)
        };
        let objects = stream::iter(list_state_objects(&self.checkpoint.encoded_snapshot)?);
        context
            .attach_to(objects.map(Ok).try_for_each_concurrent(MAX_DOWNLOAD_COUNT, download_index))
            .await?;
        snapshot.prefetch_headers().await?;
        self.replica.prepare_query_view().await.map(drop)
    }
}
