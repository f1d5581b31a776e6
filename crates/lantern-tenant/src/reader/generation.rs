//! One checkpoint on a reader, and the records after it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_cache::StoredObject;
use lantern_run::{PartData, RunError};
use lantern_scheduler::{Class, WorkContext};
use lantern_snapshot::{Change, list_state_objects};
use parking_lot::Mutex;

use crate::{
    error::Result,
    record::decode_record,
    record_queue::RecordQueue,
    replica::{RecordSource, Replica},
    replication::FeedCheckpoint,
    scope::TenantScope,
    view::View,
};

/// Objects are at most 16 MiB.
const MAX_DOWNLOAD_COUNT: usize = 4;

/// The records after the newest checkpoint that a generation has applied. The next one shares their
/// rows, and so does not analyze and quantize them again.
pub(super) type DecodedRecords = Arc<Mutex<BTreeMap<Position, Change>>>;

struct UnappliedRecords {
    queue: Mutex<RecordQueue>,
    decoded_records: DecodedRecords,
}

/// The owner sends only confirmed records.
impl RecordSource for UnappliedRecords {
    fn get_confirmed_position(&self) -> Position {
        self.queue.lock().get_last_position()
    }

    fn get_confirmed_records(&self, applied_position: Position) -> Vec<(Position, Bytes)> {
        let queue = self.queue.lock();
        queue.iterate_after(applied_position).expect("only applied records are removed").collect()
    }

    fn decode_record(&self, position: Position, record: &Bytes) -> Result<Change> {
        if let Some(change) = self.decoded_records.lock().get(&position) {
            return Ok(change.clone());
        }
        let change = decode_record(position, record)?;
        self.decoded_records.lock().insert(position, change.clone());
        Ok(change)
    }

    fn set_applied_position(&self, position: Position) {
        self.queue.lock().remove_until(position);
    }
}

#[derive(Clone)]
pub(super) struct Generation {
    pub checkpoint: FeedCheckpoint,
    pub replica: Arc<Replica>,
    unapplied_records: Arc<UnappliedRecords>,
}

impl Generation {
    /// `records` follow `checkpoint`. The decoded run headers of `previous` are reused.
    pub fn open(
        scope: &Arc<TenantScope>,
        checkpoint: &FeedCheckpoint,
        records: RecordQueue,
        decoded_records: DecodedRecords,
        previous: Option<&Self>,
    ) -> Result<Self> {
        let FeedCheckpoint { position, encoded_snapshot, .. } = checkpoint;
        let mut view = View::open(
            &scope.get_context().store,
            scope.get_objects(),
            *position,
            encoded_snapshot,
        )?;
        if let Some(previous) = previous {
            view.snapshot.share_runs(&previous.replica.get_view().snapshot);
        }
        let unapplied_records =
            Arc::new(UnappliedRecords { queue: records.into(), decoded_records });
        let replica = Replica::new(scope, unapplied_records.clone(), view);
        Ok(Self { checkpoint: checkpoint.clone(), replica, unapplied_records })
    }

    pub fn push_record(&self, record: Bytes) {
        self.unapplied_records.queue.lock().push_record(record);
    }

    /// Applies and indexes the records, so that no query waits for that.
    pub async fn prepare_queries(&self) -> Result<()> {
        self.replica.get_view().snapshot.prefetch_headers().await?;
        self.replica.apply_confirmed().await?;
        self.replica.clone().freeze_memtable().await?;
        let snapshot = self.replica.get_view().snapshot;
        let schema = snapshot.get_schema();
        for part in snapshot.load_parts().await? {
            let rows = match part.get_data() {
                PartData::Memory(rows) => rows,
                PartData::Run(_) if part.get_live_row_count() == 0 => continue,
                PartData::Run(run) => {
                    run.prepare_for_search(schema).await?;
                    continue;
                }
            };
            for field in schema.text.values() {
                rows.load_text_columns(schema, field.id).await?;
            }
            for field in schema.vectors.values() {
                rows.load_coarse_codes(schema, field).await;
            }
        }
        self.replica.prepare_query_view().await.map(drop)
    }
}

pub(super) async fn download_index(scope: &TenantScope, checkpoint: &FeedCheckpoint) -> Result<()> {
    let context = WorkContext::new(Class::Warming, scope.get_tenant_key());
    let cache = &scope.get_context().store.cache;
    let download_object = |StoredObject { handle, index_range }| async move {
        cache.prefetch_range(&handle, index_range, Priority::Warming).await.map_err(RunError::from)
    };
    let objects = stream::iter(list_state_objects(&checkpoint.encoded_snapshot)?).map(Ok);
    Ok(context
        .attach_to(objects.try_for_each_concurrent(MAX_DOWNLOAD_COUNT, download_object))
        .await?)
}
