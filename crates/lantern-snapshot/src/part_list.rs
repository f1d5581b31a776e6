//! The parts of a snapshot, whose dead marks and overlays may still be in the bucket.
//!
//! A [`Part`] without them would return deleted rows and unpatched values, so none leaves this
//! module. [`PartList::load`] waits for the marks, and [`PartMetadata`] offers only what is correct
//! without them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::try_join_all;
use lantern_bucket::Priority;
use lantern_run::{
    Direction, OverlaySize, PartData, PartSummary, QUERY_READ_OPTIONS, RequestKey, RequestRecord,
    Row, Run, RunError, RunStore, TenantSchema,
};
use lantern_scheduler::PriorityCell;

use crate::part::SharedPartState;
use crate::stored_marks::MarksSource;
use crate::{MemoryUsage, Part, PartId, PartKind, PartStatistics};

/// The rows of a memory part from which its memory is estimated.
const SAMPLE_ROW_COUNT: usize = 32;

#[derive(Clone)]
pub(crate) struct PartList {
    /// If `stored_marks` is set, these have the right counts but no marks and no overlays.
    parts: Vec<Part>,
    stored_marks: Option<Arc<StoredMarks>>,
}

/// Marks in objects of their own, which are read on first use.
struct StoredMarks {
    source: MarksSource,
    marked_parts: PriorityCell<Vec<Part>>,
}

impl PartList {
    /// `marks_source` holds the marks of `parts`; with `None`, they have their marks already.
    pub fn new(parts: Vec<Part>, marks_source: Option<MarksSource>) -> Self {
        let create_marks =
            |source| Arc::new(StoredMarks { source, marked_parts: PriorityCell::default() });
        Self { parts, stored_marks: marks_source.map(create_marks) }
    }

    /// Returns the parts with their marks and overlays.
    pub async fn load(&self, store: &RunStore) -> Result<&[Part], RunError> {
        let Some(marks) = &self.stored_marks else { return Ok(&self.parts) };
        let load = || async {
            // Whoever needs the marks needs the headers next, and reports a failure to read them.
            futures::join!(marks.source.load_marks(store, &self.parts), self.prefetch_headers()).0
        };
        Box::pin(marks.marked_parts.get_or_try_init(load)).await.map(Vec::as_slice)
    }

    /// Returns the result of [`Self::load`], or `None` if that has to read the marks.
    pub fn get_loaded(&self) -> Option<&[Part]> {
        match &self.stored_marks {
            None => Some(&self.parts),
            Some(marks) => marks.marked_parts.get().map(Vec::as_slice),
        }
    }

    pub fn iterate_metadata(&self) -> impl Iterator<Item = PartMetadata<'_>> {
        self.get_loaded().unwrap_or(&self.parts).iter().map(PartMetadata)
    }

    pub fn get_object_keys(&self) -> Vec<String> {
        let marks_objects =
            self.get_marks_source().into_iter().flat_map(MarksSource::iterate_objects);
        let run_keys =
            self.iterate_stored_runs().flat_map(|run| run.get_reference().get_object_keys());
        run_keys.chain(marks_objects.map(|(key, _)| key.to_owned())).collect()
    }

    /// Returns these parts with the run handles of `other`, where it has the same run.
    pub fn share_runs(&self, other: &Self) -> Self {
        let parts = self.replace_runs(|run| {
            let key = &run.get_reference().key;
            let shared_run =
                other.iterate_stored_runs().find(|run| run.get_reference().key == *key);
            shared_run.unwrap_or(run).clone()
        });
        Self::new(parts, self.get_marks_source().cloned())
    }

    pub fn rename_objects(&self, store: &RunStore, get_new_key: impl Fn(&str) -> String) -> Self {
        let parts = self.replace_runs(|run| {
            let mut reference = run.get_reference().clone();
            reference.rename_objects(&get_new_key);
            Run::open(store, reference)
        });
        let mut marks_source = self.get_marks_source().cloned();
        marks_source.iter_mut().for_each(|source| source.rename_objects(&get_new_key));
        Self::new(parts, marks_source)
    }

    pub fn release_headers(&self) {
        self.iterate_runs().for_each(Run::release_header);
    }

    /// Loads the headers of all runs with live rows or edges.
    pub async fn prefetch_headers(&self) -> Result<(), RunError> {
        let mut reads = Vec::new();
        for part in &self.parts {
            // This count can come from a later snapshot. A reader then loads the header itself.
            let dead_edge_count = part.shared.dead_edge_count.load(Ordering::Relaxed);
            let has_edges = dead_edge_count < part.data.get_summary().edge_count.into();
            if let Some(run) = part.data.get_run()
                && (part.get_live_row_count() > 0 || has_edges)
            {
                reads.push(run.prefetch_header(QUERY_READ_OPTIONS));
            }
        }
        try_join_all(reads).await.map(drop)
    }

    pub async fn prefetch_objects(&self, priority: Priority) -> Result<(), RunError> {
        let mut downloads = Vec::new();
        for run in self.iterate_runs() {
            downloads.push(run.prefetch_objects(priority));
        }
        try_join_all(downloads).await.map(drop)
    }

    pub async fn prefetch_edge_directories(&self, direction: Direction) -> Result<(), RunError> {
        let mut reads = Vec::new();
        for part in self.parts.iter().filter(|part| part.get_kind() == PartKind::Stored) {
            reads.push(part.data.prefetch_edge_directory(direction, QUERY_READ_OPTIONS));
        }
        try_join_all(reads).await.map(drop)
    }

    /// Request ids have no marks.
    pub async fn find_request(&self, id: &str) -> Result<Option<RequestRecord>, RunError> {
        let key = RequestKey::new(id);
        let mut lookups = Vec::new();
        for part in &self.parts {
            if part.data.get_summary().may_contain_request(&key) {
                lookups.push(part.data.find_request(id, &key, QUERY_READ_OPTIONS));
            }
        }
        Ok(try_join_all(lookups).await?.into_iter().flatten().next())
    }

    fn get_marks_source(&self) -> Option<&MarksSource> {
        self.stored_marks.as_ref().map(|marks| &marks.source)
    }

    fn replace_runs(&self, get_new_run: impl Fn(&Run) -> Run) -> Vec<Part> {
        let mut parts = self.parts.clone();
        for part in &mut parts {
            if let Some(run) = part.data.get_run() {
                part.replace_run(get_new_run(run));
            }
        }
        parts
    }

    fn iterate_runs(&self) -> impl Iterator<Item = &Run> {
        self.parts.iter().filter_map(|part| part.data.get_run())
    }

    fn iterate_stored_runs(&self) -> impl Iterator<Item = &Run> {
        self.iterate_runs().filter(|run| !run.is_in_memory())
    }
}

/// The counts and sizes of a part whose marks may not be loaded. It gives no access to rows or edges.
#[derive(Clone, Copy)]
pub(crate) struct PartMetadata<'a>(&'a Part);

impl<'a> PartMetadata<'a> {
    pub fn get_id(self) -> PartId {
        self.0.id
    }

    pub fn get_kind(self) -> PartKind {
        self.0.get_kind()
    }

    pub fn get_run(self) -> Option<&'a Run> {
        self.0.data.get_run()
    }

    pub fn get_summary(self) -> &'a PartSummary {
        self.0.data.get_summary()
    }

    pub fn get_live_row_count(self) -> u32 {
        self.0.get_live_row_count()
    }

    pub fn get_overlay_size(self) -> OverlaySize {
        self.0.overlay_size
    }

    pub fn get_shared_state(self) -> &'a Arc<SharedPartState> {
        &self.0.shared
    }

    /// Stored marks have no pending deletions.
    pub fn count_pending_edge_deletions(self) -> usize {
        self.0.edge_marks.get_chain().count_deletions()
    }

    /// Returns whether the part is a run that was built before `generation`.
    pub fn is_built_before(self, generation: u64) -> bool {
        self.0.data.get_run().is_some_and(|run| run.get_reference().drop_generation < generation)
    }

    pub fn get_statistics(self, schema: &TenantSchema) -> PartStatistics {
        let Self(part) = self;
        PartStatistics {
            id: part.id,
            kind: part.get_kind(),
            summary: part.data.get_summary().clone(),
            dead_row_count: part.dead_row_count,
            dead_edge_count: part.shared.dead_edge_count.load(Ordering::Relaxed) as u32,
            has_masked_fields: !part.data.get_masked_fields(schema).is_empty()
                || part.data.get_run().map(Run::get_reference).is_some_and(|run| {
                    run.summary.row_count > 0 && schema.has_replacement_after(run.drop_generation)
                }),
            has_old_format: part
                .data
                .get_run()
                .is_some_and(|run| run.get_reference().get_version() == 1),
            overlay_size: part.overlay_size,
            is_reserved: part.is_reserved(),
        }
    }

    /// Estimates the sum of `measure_row` over the rows in memory, dead or not, from a sample.
    pub fn estimate_memory_rows(self, measure_row: impl Fn(&Row) -> usize) -> u64 {
        let PartData::Memory(part) = &self.0.data else { return 0 };
        let rows = part.get_rows();
        let sample = rows.iter().step_by(rows.len() / SAMPLE_ROW_COUNT + 1);
        // Rows differ in size, so the sample is scaled by bytes.
        let get_size = |row: &Arc<Row>| (size_of::<Row>() + row.fields.len()) as u64;
        let sample_bytes: u64 = sample.clone().map(get_size).sum();
        let total_bytes: u64 = rows.iter().map(get_size).sum();
        sample.map(|row| measure_row(row) as u64).sum::<u64>() * total_bytes / sample_bytes.max(1)
    }

    pub fn add_memory_usage(self, usage: &mut MemoryUsage) {
        let summary = self.get_summary();
        if self.get_kind() != PartKind::Stored {
            usage.memtable_bytes += summary.byte_count;
        }
        if let Some(run) = self.0.data.get_run() {
            usage.header_bytes += run.get_header_bytes() as u64;
            usage.mark_bytes += run.get_overlay().get_memory_bytes() as u64;
            usage.mark_bytes += self.0.shared.field_sizes.get_memory_bytes() as u64;
        }
        let dead_edge_count = self.0.shared.dead_edge_count.load(Ordering::Relaxed);
        usage.mark_bytes += u64::from(summary.row_count / 8)
            + (2 * dead_edge_count).min(u64::from(summary.edge_count / 4));
    }
}
