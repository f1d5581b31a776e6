//! The snapshot type and its metadata.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_run::{MemoryPart, PartData, RunError, RunStore, TenantSchema};

use crate::part_list::PartList;
use crate::{KeyLookups, Part, PartId, PartKind, PartStatistics};

/// A tenant's data at one position. Clones are cheap.
#[derive(Clone)]
pub struct Snapshot(pub(crate) Arc<SnapshotState<PartList>>);

/// With a `Vec<Part>`, this is a snapshot under construction, whose parts all have their marks.
pub(crate) struct SnapshotState<Parts = Vec<Part>> {
    pub lineage: Arc<Lineage>,
    pub position: Position,
    pub schema: Arc<TenantSchema>,
    pub request_horizon_ms: Option<u64>,
    pub key_lookups: KeyLookups,
    pub parts: Parts,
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
            key_lookups: KeyLookups::default(),
            parts: Vec::new(),
        }
    }

    pub fn into_snapshot(mut self) -> Snapshot {
        let parts = PartList::new(std::mem::take(&mut self.parts), None);
        self.create_snapshot(parts)
    }
}

impl<Parts> SnapshotState<Parts> {
    pub fn with_parts<NewParts>(&self, parts: NewParts) -> SnapshotState<NewParts> {
        SnapshotState {
            lineage: self.lineage.clone(),
            position: self.position,
            schema: self.schema.clone(),
            request_horizon_ms: self.request_horizon_ms,
            key_lookups: self.key_lookups,
            parts,
        }
    }

    pub fn create_snapshot(&self, parts: PartList) -> Snapshot {
        Snapshot(Arc::new(self.with_parts(parts)))
    }
}

impl Snapshot {
    /// Returns a snapshot without data or declared fields.
    pub fn new(store: RunStore, position: Position) -> Self {
        SnapshotState::new(store, position).into_snapshot()
    }

    /// Returns a snapshot that has the fields of `schema`, and no data.
    pub fn from_schema(store: RunStore, schema: TenantSchema) -> Self {
        SnapshotState { schema: schema.into(), ..SnapshotState::new(store, Position(0)) }
            .into_snapshot()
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
        self.0.parts.iterate_metadata().map(|part| u64::from(part.get_live_row_count())).sum()
    }

    /// Returns the number of live rows in the runs that were built before `generation`.
    pub fn count_rows_before(&self, generation: u64) -> u64 {
        let parts = self.0.parts.iterate_metadata().take_while(|_| generation > 0);
        let parts = parts.filter(|part| part.is_built_before(generation));
        parts.map(|part| u64::from(part.get_live_row_count())).sum()
    }

    /// Returns an upper bound on the size of an edge's `fields`.
    pub fn get_max_edge_field_bytes(&self) -> usize {
        let sizes =
            self.0.parts.iterate_metadata().map(|part| part.get_summary().max_edge_field_bytes);
        sizes.max().unwrap_or(0) as usize
    }

    /// Returns the parts, always in the same order. This waits only on the first use of an opened
    /// checkpoint whose dead marks have an object of their own.
    pub async fn load_parts(&self) -> Result<&[Part], RunError> {
        self.0.parts.load(self.get_store()).await
    }

    /// Returns the same rows and edges at the same locations, with an empty part in place of each stored
    /// run that has no live one. A restore keeps such a run, also if it is damaged.
    ///
    /// The result lacks the request ids of those runs, so it is only for queries.
    pub async fn omit_dead_runs(&self) -> Result<Self, RunError> {
        let is_dead_run = |part: &Part| {
            part.get_live_row_count() == 0
                && part.get_kind() == PartKind::Stored
                && !part.may_have_live_edges()
        };
        let parts = self.load_parts().await?;
        match parts.iter().any(is_dead_run) {
            true => self.retain_parts(|index| !is_dead_run(&parts[index])).await,
            false => Ok(self.clone()),
        }
    }

    /// Returns a snapshot for queries that has an empty part at each index for which `is_kept` is
    /// false, so that the other rows keep their locations.
    pub async fn retain_parts(&self, is_kept: impl Fn(usize) -> bool) -> Result<Self, RunError> {
        let mut state = self.fork_state().await?;
        let data = PartData::Memory(MemoryPart::new(Vec::new(), &[], &[]).into());
        for (_, part) in state.parts.iter_mut().enumerate().filter(|(index, _)| !is_kept(*index)) {
            // Neighbor hints name rows by `part.id`, and would take those of this run for live.
            *part = Part::new(PartId(u64::MAX), data.clone());
        }
        Ok(state.into_snapshot())
    }

    /// Returns a snapshot for queries that has only the parts at `part_indexes`, in that order.
    pub async fn select_parts(&self, part_indexes: &[usize]) -> Result<Self, RunError> {
        let parts = self.load_parts().await?;
        let parts = Vec::from_iter(part_indexes.iter().map(|&index| parts[index].clone()));
        Ok(self.0.with_parts(parts).into_snapshot())
    }

    /// Returns a copy of the state, with its marks loaded, to derive another snapshot from.
    pub(crate) async fn fork_state(&self) -> Result<SnapshotState, RunError> {
        Ok(self.0.with_parts(self.load_parts().await?.to_vec()))
    }

    /// Returns this snapshot as of `position`. No later change may have had an effect.
    pub async fn rewind_to(&self, position: Position) -> Result<Self, RunError> {
        let mut state = self.fork_state().await?;
        state.position = position;
        Ok(state.into_snapshot())
    }

    /// Describes each part without reading anything.
    pub fn get_part_statistics(&self) -> Vec<PartStatistics> {
        self.0.parts.iterate_metadata().map(|part| part.get_statistics(&self.0.schema)).collect()
    }

    /// Returns the key of every object that this snapshot may read.
    pub fn get_object_keys(&self) -> Vec<String> {
        self.0.parts.get_object_keys()
    }

    pub fn get_memory_usage(&self) -> MemoryUsage {
        let mut usage = MemoryUsage::default();
        self.0.parts.iterate_metadata().for_each(|part| part.add_memory_usage(&mut usage));
        usage
    }

    /// Makes a snapshot that was just opened share the decoded headers of the runs that `other` has too.
    pub fn share_runs(&mut self, other: &Self) {
        *self = self.0.create_snapshot(self.0.parts.share_runs(&other.0.parts));
    }

    /// Frees the decoded headers of all runs. Reads load them again through the cache.
    pub fn release_headers(&self) {
        self.0.parts.release_headers();
    }

    /// Loads the dead marks and the headers of all runs with live rows or edges in one round trip.
    pub async fn prefetch_headers(&self) -> Result<(), RunError> {
        futures::try_join!(self.load_parts(), self.0.parts.prefetch_headers()).map(drop)
    }

    /// Loads the headers, and downloads all runs into the cache.
    pub async fn warm(&self, priority: Priority) -> Result<(), RunError> {
        self.prefetch_headers().await?;
        self.0.parts.prefetch_objects(priority).await
    }
}
