//! A bucket and shorthands for changes, merges and checkpoints.

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_api::RELEASE_0_5_WRITE_VERSION;
use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_cache::{Cache, CacheOptions};
use lantern_run::{
    BuildOptions, Destination, Direction, Edge, EdgeScan, RequestRecord, Row, RowVectors, RunStore,
};
use lantern_runtime::Runtime;
use lantern_snapshot::{Change, Effect, PartId, Snapshot};

pub struct Fixture {
    pub bucket: MemoryBucket,
    runtime: Runtime,
    key_count: Cell<u32>,
}

impl Fixture {
    pub fn new() -> Self {
        let bucket = MemoryBucket::new(FaultProfile::default(), 1);
        Self { bucket, runtime: Runtime::new_simulated(1), key_count: Cell::new(0) }
    }

    /// Returns a store with an empty cache and request counters of its own.
    pub fn create_store(&self) -> RunStore {
        let bucket = self.bucket.open_bucket(&self.runtime);
        let cache = Cache::new(bucket, self.runtime.clone(), CacheOptions::default());
        RunStore { cache, runtime: self.runtime.clone() }
    }

    pub fn create_snapshot(&self) -> Snapshot {
        Snapshot::new(self.create_store(), Position(0))
    }

    pub fn create_key(&self) -> String {
        format!("runs/test/1-{}", self.key_count.replace(self.key_count.get() + 1))
    }

    pub fn create_build_options(&self, drop_requests_before_ms: u64) -> BuildOptions {
        let destination =
            Destination::Bucket { key: self.create_key(), priority: Priority::Checkpoint };
        BuildOptions::new(destination, drop_requests_before_ms)
    }

    /// Merges all parts into one run in the bucket.
    pub async fn compact(&self, snapshot: &Snapshot, drop_requests_before_ms: u64) -> Snapshot {
        let options = self.create_build_options(drop_requests_before_ms);
        let merge = snapshot.merge_parts(&list_part_ids(snapshot), &options).await.unwrap();
        snapshot.replace_parts(&merge).unwrap()
    }

    /// Merges the parts in memory into a run in the bucket, and returns the checkpoint state.
    pub async fn checkpoint(&self, snapshot: &Snapshot) -> Bytes {
        let mut parts = snapshot.get_part_statistics();
        parts.retain(|part| part.kind != lantern_snapshot::PartKind::Stored);
        let part_ids: Vec<PartId> = parts.iter().map(|part| part.id).collect();
        let merge = snapshot.merge_parts(&part_ids, &self.create_build_options(0)).await.unwrap();
        self.encode_state(&snapshot.replace_parts(&merge).unwrap()).await
    }

    /// Returns the checkpoint state of `snapshot`, whose parts must all be stored.
    pub async fn encode_state(&self, snapshot: &Snapshot) -> Bytes {
        let key = self.create_key();
        let state = snapshot
            .encode_state(&key, None, RELEASE_0_5_WRITE_VERSION, Priority::Checkpoint)
            .await
            .unwrap();
        assert!(state.object_keys.iter().all(|key| self.bucket.inspect_object(key).is_some()));
        state.bytes
    }

    /// Checkpoints `snapshot` and opens the result on an empty cache. The state is encoded twice.
    pub async fn reopen(&self, snapshot: &Snapshot) -> Snapshot {
        let open_state = |state: Bytes| {
            Snapshot::open(self.create_store(), snapshot.get_position(), &state).unwrap()
        };
        let reopened = open_state(self.checkpoint(snapshot).await);
        open_state(self.encode_state(&reopened).await)
    }
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    lantern_virtual_time::run_with_seed(0, future)
}

pub fn list_part_ids(snapshot: &Snapshot) -> Vec<PartId> {
    snapshot.get_part_statistics().iter().map(|part| part.id).collect()
}

/// Returns the number of GETs and of bytes that `snapshot`'s store has downloaded.
pub fn count_downloads(snapshot: &Snapshot) -> (u64, u64) {
    let metrics = snapshot.get_store().cache.get_bucket().get_metrics();
    (metrics.requests.get, metrics.downloaded_bytes)
}

pub async fn commit(snapshot: &Snapshot, effects: Vec<Effect>) -> Snapshot {
    let change = Change { position: snapshot.get_position().next(), effects, request: None };
    snapshot.apply(&[change]).await.unwrap()
}

pub fn put_row(id: &str, fields: &str) -> Effect {
    let fields = Bytes::copy_from_slice(fields.as_bytes());
    Effect::PutRow(Arc::new(Row::new(id, Position(1), fields, RowVectors::new())))
}

pub fn put_edge(source: &str, label: &str, target: &str) -> Effect {
    let (source, label, target) = (source.into(), label.into(), target.into());
    Effect::PutEdge(Edge { source, label, target, fields: Bytes::from_static(b"{}") })
}

pub fn delete_edges(source: Option<&str>, target: Option<&str>) -> Effect {
    Effect::DeleteEdges {
        source: source.map(Into::into),
        label: None,
        target: target.map(Into::into),
    }
}

pub fn create_scan(direction: Direction, node: Option<&str>, limit: usize) -> EdgeScan<'_> {
    EdgeScan { direction, node, label: None, after: None, limit, includes_fields: true }
}

pub fn format_uuid(timestamp_ms: u64) -> String {
    format!("{:08x}-{:04x}-7abc-8def-0123456789ab", timestamp_ms >> 16, timestamp_ms & 0xffff)
}

pub fn create_request(id: &str, position: Position) -> RequestRecord {
    let outcome = vec![7; position.0 as usize % 3].into();
    RequestRecord { id: id.into(), fingerprint: [position.0 as u8; 16], position, outcome }
}
