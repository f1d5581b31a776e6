//! The snapshot type and its metadata.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::try_join_all;
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_run::{PartData, QUERY_READ_OPTIONS, Run, RunError, RunStore, TenantSchema};

use crate::stored_marks::StoredMarks;
use crate::{Part, PartId, PartKind, PartStatistics};

/// A tenant's data at one position. Clones are cheap.
#[derive(Clone)]
pub struct Snapshot(pub(crate) Arc<SnapshotState>);

#[derive(Clone)]
pub(crate) struct SnapshotState {
    pub lineage: Arc<Lineage>,
    pub position: Position,
    pub schema: Arc<TenantSchema>,
    pub request_horizon_ms: Option<u64>,
    /// While `stored_marks` is set, these have the right counts but no marks.
    pub parts: Vec<Part>,
    pub stored_marks: Option<Arc<StoredMarks>>,
}

/// What all snapshots that derive from one another share.
pub(crate) struct Lineage {
    pub store: RunStore,
    next_part_id: AtomicU64,
}

impl Lineage {
    pub fn create_part(&self, data: PartData) -> Part {
        Part::new(PartId(self.next_part_id.fetch_add(1, Ordering::Relaxed)), data)
    }
}

/// The memory that a snapshot holds outside the cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    /// Memory parts and frozen runs; a checkpoint frees them.
    pub memtable_bytes: u64,
    /// Decoded run headers; [`Snapshot::release_headers`] frees them.
    pub header_bytes: u64,
    /// An estimate for the dead marks.
    pub mark_bytes: u64,
}

impl MemoryUsage {
    pub fn get_total_bytes(&self) -> u64 {
        self.memtable_bytes + self.header_bytes + self.mark_bytes
    }
}

impl SnapshotState {
    pub fn new(store: RunStore, position: Position) -> Self {
        Self {
            lineage: Arc::new(Lineage { store, next_part_id: AtomicU64::new(0) }),
            position,
            schema: Arc::default(),
            request_horizon_ms: None,
            parts: Vec::new(),
            stored_marks: None,
        }
    }
}

impl Snapshot {
    /// Returns a snapshot without data or declared fields.
    pub fn new(store: RunStore, position: Position) -> Self {
        Self(Arc::new(SnapshotState::new(store, position)))
    }

    pub fn get_position(&self) -> Position {
        self.0.position
    }

    pub fn get_schema(&self) -> &Arc<TenantSchema> {
        &self.0.schema
    }

    pub fn get_store(&self) -> &RunStore {
        &self.0.lineage.store
    }

    /// Returns the newest timestamp among the request ids that merges have dropped, in Unix
    /// milliseconds. An id that is not found and not above it may have been seen.
    pub fn get_request_horizon_ms(&self) -> Option<u64> {
        self.0.request_horizon_ms
    }

    /// Returns the number of live rows.
    pub fn get_row_count(&self) -> u64 {
        self.0.parts.iter().map(|part| u64::from(part.get_live_row_count())).sum()
    }

    /// Returns an upper bound on the size of an edge's `fields`.
    pub fn get_max_edge_field_bytes(&self) -> usize {
        let sizes = self.0.parts.iter().map(|part| part.data.get_summary().max_edge_field_bytes);
        sizes.max().unwrap_or(0) as usize
    }

    /// Returns the parts, always in the same order. This waits only on the first use of an opened
    /// checkpoint whose dead marks have an object of their own.
    pub async fn load_parts(&self) -> Result<&[Part], RunError> {
        match &self.0.stored_marks {
            None => Ok(&self.0.parts),
            Some(marks) => Box::pin(marks.load_parts(self)).await,
        }
    }

    /// Returns a copy of the state, with its marks loaded, to derive another snapshot from.
    pub(crate) async fn fork_state(&self) -> Result<SnapshotState, RunError> {
        Ok(self.copy_state(self.load_parts().await?))
    }

    pub(crate) fn copy_state(&self, parts: &[Part]) -> SnapshotState {
        SnapshotState {
            lineage: self.0.lineage.clone(),
            schema: self.0.schema.clone(),
            parts: parts.to_vec(),
            stored_marks: None,
            ..*self.0
        }
    }

    /// Describes each part without reading anything.
    pub fn get_part_statistics(&self) -> Vec<PartStatistics> {
        let describe_part = |part: &Part| PartStatistics {
            id: part.id,
            kind: part.get_kind(),
            summary: part.data.get_summary().clone(),
            dead_row_count: part.dead_row_count,
            dead_edge_count: part.shared.dead_edge_count.load(Ordering::Relaxed) as u32,
            has_masked_fields: !part.data.get_masked_fields(&self.0.schema).is_empty(),
            overlay_size: part.overlay_size,
            is_reserved: part.is_reserved(),
        };
        self.0.parts.iter().map(describe_part).collect()
    }

    /// Returns the key of every object that this snapshot may read.
    pub fn get_object_keys(&self) -> Vec<String> {
        let runs = self.get_runs().filter(|run| !run.is_in_memory());
        let marks_key = self.0.stored_marks.as_ref().map(|marks| marks.get_key().to_owned());
        runs.flat_map(|run| run.get_reference().get_object_keys()).chain(marks_key).collect()
    }

    pub fn get_memory_usage(&self) -> MemoryUsage {
        let mut usage = MemoryUsage::default();
        for part in &self.0.parts {
            let summary = part.data.get_summary();
            if part.get_kind() != PartKind::Stored {
                usage.memtable_bytes += summary.byte_count;
            }
            usage.header_bytes += part.data.get_run().map_or(0, Run::get_header_bytes) as u64;
            usage.mark_bytes +=
                part.data.get_run().map_or(0, |run| run.get_overlay().get_memory_bytes()) as u64;
            let dead_edge_count = part.shared.dead_edge_count.load(Ordering::Relaxed);
            usage.mark_bytes += u64::from(summary.row_count / 8)
                + (2 * dead_edge_count).min(u64::from(summary.edge_count / 4));
        }
        usage
    }

    /// Makes a snapshot that was just opened share the decoded headers of the runs that `other` has too.
    pub fn share_runs(&mut self, other: &Self) {
        for part in &mut Arc::make_mut(&mut self.0).parts {
            let key = part.data.get_run().map(|run| &run.get_reference().key);
            let mut stored_runs = other.get_runs().filter(|run| !run.is_in_memory());
            if let Some(run) = stored_runs.find(|run| Some(&run.get_reference().key) == key) {
                part.replace_run(run.clone());
            }
        }
    }

    /// Frees the decoded headers of all runs. Reads load them again through the cache.
    pub fn release_headers(&self) {
        self.get_runs().for_each(Run::release_header);
    }

    /// Loads the dead marks and the headers of all runs with rows or edges in one round trip.
    pub async fn prefetch_headers(&self) -> Result<(), RunError> {
        futures::try_join!(self.load_parts(), self.prefetch_run_headers()).map(drop)
    }

    pub(crate) async fn prefetch_run_headers(&self) -> Result<(), RunError> {
        let mut reads = Vec::new();
        for run in self.get_runs() {
            let summary = &run.get_reference().summary;
            if summary.row_count > 0 || summary.edge_count > 0 {
                reads.push(run.prefetch_header(QUERY_READ_OPTIONS));
            }
        }
        try_join_all(reads).await.map(drop)
    }

    /// Loads the headers, and downloads all runs into the cache.
    pub async fn warm(&self, priority: Priority) -> Result<(), RunError> {
        self.prefetch_headers().await?;
        let mut downloads = Vec::new();
        for run in self.get_runs() {
            downloads.push(run.prefetch_objects(priority));
        }
        try_join_all(downloads).await.map(drop)
    }

    fn get_runs(&self) -> impl Iterator<Item = &Run> {
        self.0.parts.iter().filter_map(|part| part.data.get_run())
    }
}
