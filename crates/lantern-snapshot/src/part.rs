//! A run or a memory part together with its dead marks.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use fixedbitset::FixedBitSet;
use lantern_run::{
    BuildInput, CompactString, DeadEdges, EdgePattern, FieldSizeCache, FilterUse, IdBatch,
    OverlaySize, PartData, PartSummary, QUERY_READ_OPTIONS, ReadOptions, RunError,
};
use lantern_scheduler::PriorityMutex;

use crate::edge_marks::{EdgeMarks, MarkChain};
use crate::provisional::SupersededIds;

/// Identifies a part in all snapshots that derive from one [`Snapshot::open`](crate::Snapshot::open)
/// or [`Snapshot::new`](crate::Snapshot::new). A part that was created later has a larger id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartKind {
    /// Rows without indexes.
    Memory,
    /// A run in memory.
    Frozen,
    /// A run in the bucket.
    Stored,
}

/// What a compaction policy needs to know about a part.
#[derive(Clone, Debug)]
pub struct PartStatistics {
    pub id: PartId,
    pub kind: PartKind,
    pub summary: PartSummary,
    pub dead_row_count: u32,
    /// As of the last time that the part's edge deletions were resolved, at the latest in the last
    /// checkpoint.
    pub dead_edge_count: u32,
    /// Whether the part still holds values of a dropped field.
    pub has_masked_fields: bool,
    /// Whether the part is a run of version 1, whose logical size is only an estimate.
    pub has_old_format: bool,
    pub overlay_size: OverlaySize,
    pub is_reserved: bool,
}

impl PartStatistics {
    /// Returns whether the part holds removed rows, edges or values, or centroids that may derive from
    /// such rows. Every erasure asks this, after the part's edge deletions have been resolved.
    pub fn has_removed_data(&self) -> bool {
        self.dead_row_count > 0
            || self.dead_edge_count > 0
            || self.overlay_size.row_count > 0
            || self.has_masked_fields
            || self.summary.unused_row_bytes > 0
            || self.summary.has_inherited_quantizer
    }
}

/// The state of a part that is the same in every snapshot.
#[derive(Default)]
pub(crate) struct SharedPartState {
    pub is_reserved: AtomicBool,
    /// Unlike `is_reserved`, this stays set after a merge has replaced the part in later snapshots.
    pub was_reserved: AtomicBool,
    pub dead_edge_count: AtomicU64,
    pub field_sizes: FieldSizeCache,
    /// Where the cache keeps the neighbor hints of each direction.
    pub hint_namespaces: [OnceLock<u64>; 2],
    /// Lets concurrent readers wait for one resolution of edge deletions instead of repeating it.
    resolution_lock: PriorityMutex<()>,
}

#[derive(Clone)]
pub struct Part {
    pub(crate) id: PartId,
    pub(crate) data: PartData,
    pub(crate) dead_rows: Arc<FixedBitSet>,
    pub(crate) dead_row_count: u32,
    /// Is set only in the stored runs of a [provisional](crate::provisional) snapshot.
    pub(crate) superseded_ids: Option<SupersededIds>,
    pub(crate) overlay_size: OverlaySize,
    pub(crate) edge_marks: Arc<EdgeMarks>,
    pub(crate) shared: Arc<SharedPartState>,
}

impl Part {
    pub(crate) fn new(id: PartId, data: PartData) -> Self {
        Self {
            id,
            dead_rows: Arc::new(FixedBitSet::with_capacity(data.get_summary().row_count as usize)),
            dead_row_count: 0,
            superseded_ids: None,
            overlay_size: OverlaySize::default(),
            edge_marks: EdgeMarks::new(DeadEdges::default()),
            shared: Arc::default(),
            data,
        }
    }

    pub fn get_id(&self) -> PartId {
        self.id
    }

    pub fn get_data(&self) -> &PartData {
        &self.data
    }

    pub fn get_kind(&self) -> PartKind {
        match &self.data {
            PartData::Memory(_) => PartKind::Memory,
            PartData::Run(run) if run.is_in_memory() => PartKind::Frozen,
            PartData::Run(_) => PartKind::Stored,
        }
    }

    /// Returns the number of ordinals, dead rows included.
    pub fn get_row_count(&self) -> u32 {
        self.data.get_summary().row_count
    }

    pub fn get_live_row_count(&self) -> u32 {
        self.get_row_count() - self.dead_row_count
    }

    /// Returns one bit for each ordinal. Snapshots share the `Arc` until a row of the part dies.
    pub fn get_dead_rows(&self) -> &Arc<FixedBitSet> {
        &self.dead_rows
    }

    /// Returns the complement of [`Self::get_dead_rows`].
    pub fn compute_live_rows(&self) -> FixedBitSet {
        lantern_index::bitmap::compute_complement(&self.dead_rows)
    }

    /// Returns the id of each row in `ordinals`, which may be in any order.
    pub async fn get_ids(&self, ordinals: &[u32]) -> Result<Vec<CompactString>, RunError> {
        self.data.get_ids(ordinals, QUERY_READ_OPTIONS).await
    }

    /// Returns the first ordinal whose id is at least `id` in byte order, or the row count.
    pub async fn find_lower_bound(&self, id: &[u8]) -> Result<u32, RunError> {
        self.data.find_lower_bound(id, QUERY_READ_OPTIONS).await
    }

    /// Like [`PartData::find_ordinals`], but finds nothing without a live row. A restore keeps such a
    /// run for its request ids, also if its other sections are damaged.
    pub(crate) async fn find_ordinals(
        &self,
        ids: &IdBatch<'_>,
        filter_use: FilterUse,
    ) -> Result<Vec<(usize, u32)>, RunError> {
        match self.get_live_row_count() {
            0 => Ok(Vec::new()),
            _ => self.data.find_ordinals(ids, filter_use, QUERY_READ_OPTIONS).await,
        }
    }

    /// Returns false if the part has no edge, or its resolved marks cover all.
    pub(crate) fn may_have_live_edges(&self) -> bool {
        let edge_count = u64::from(self.data.get_summary().edge_count);
        // The shared count can come from a later snapshot, but saves the lock in most calls.
        self.shared.dead_edge_count.load(Ordering::Relaxed) < edge_count
            || edge_count > 0 && self.edge_marks.get_chain().resolved.outgoing.len() < edge_count
    }

    /// Returns (index in `ids`, ordinal) for each id whose live row is in this part.
    pub(crate) async fn find_live_ordinals(
        &self,
        ids: &IdBatch<'_>,
        filter_use: FilterUse,
    ) -> Result<Vec<(usize, u32)>, RunError> {
        let mut matches = self.find_ordinals(ids, filter_use).await?;
        matches.retain(|(_, ordinal)| !self.dead_rows.contains(*ordinal as usize));
        if let Some(superseded_ids) = &self.superseded_ids {
            matches.retain(|(index, _)| !superseded_ids.contains(ids.get_id(*index)));
        }
        Ok(matches)
    }

    /// Returns the edge marks for a scan of `entry_count` entries, resolved if that is cheaper.
    pub(crate) async fn load_edge_marks(&self, entry_count: usize) -> Result<MarkChain, RunError> {
        let chain = self.edge_marks.get_chain();
        if chain.is_cheaper_to_check(entry_count) {
            return Ok(chain);
        }
        let resolved = self.resolve_dead_edges(QUERY_READ_OPTIONS).await?;
        Ok(MarkChain { resolved, batches: Vec::new() })
    }

    pub(crate) fn mark_rows_dead(&mut self, ordinals: impl IntoIterator<Item = u32>) {
        for ordinal in ordinals {
            if !self.dead_rows.contains(ordinal as usize) {
                Arc::make_mut(&mut self.dead_rows).insert(ordinal as usize);
                self.dead_row_count += 1;
            }
        }
    }

    /// Resolves the pending edge deletions, which may read the part's edge tables.
    #[lantern_runtime::boxed_future]
    pub(crate) async fn resolve_dead_edges(
        &self,
        options: ReadOptions,
    ) -> Result<Arc<DeadEdges>, RunError> {
        if let Some(dead_edges) = self.edge_marks.get_resolved() {
            return Ok(dead_edges);
        }
        let resolution = Box::pin(self.resolve_edge_deletions(options));
        match self.get_kind() {
            PartKind::Stored => self.shared.resolution_lock.run_locked(resolution).await,
            _ => resolution.await,
        }
    }

    async fn resolve_edge_deletions(
        &self,
        options: ReadOptions,
    ) -> Result<Arc<DeadEdges>, RunError> {
        let chain = self.edge_marks.get_chain();
        if chain.resolved.outgoing.len() == u64::from(self.data.get_summary().edge_count) {
            self.edge_marks.set_resolved(chain.resolved.clone());
            return Ok(chain.resolved);
        }
        let patterns: Vec<&EdgePattern> =
            chain.batches.iter().flat_map(|batch| batch.list_patterns()).collect();
        let found = self.data.find_edges(&patterns, options).await?;
        let mut dead_edges = chain.resolved;
        if !found.outgoing.is_subset(&dead_edges.outgoing) {
            let dead_edges = Arc::make_mut(&mut dead_edges);
            dead_edges.outgoing |= found.outgoing;
            dead_edges.incoming |= found.incoming;
        }
        self.shared.dead_edge_count.fetch_max(dead_edges.outgoing.len(), Ordering::Relaxed);
        self.edge_marks.set_resolved(dead_edges.clone());
        Ok(dead_edges)
    }

    pub(crate) async fn create_build_input(
        &self,
        options: ReadOptions,
    ) -> Result<BuildInput, RunError> {
        self.check_exact_marks()?;
        let dead_edges = self.resolve_dead_edges(options).await?;
        Ok(BuildInput { data: self.data.clone(), dead_rows: self.dead_rows.clone(), dead_edges })
    }

    /// Fails if the dead marks of this part are incomplete.
    pub(crate) fn check_exact_marks(&self) -> Result<(), RunError> {
        match self.superseded_ids {
            Some(_) => Err(RunError::InvalidArgument("the snapshot is provisional")),
            None => Ok(()),
        }
    }

    pub(crate) fn is_reserved(&self) -> bool {
        self.shared.is_reserved.load(Ordering::Relaxed)
    }
}
