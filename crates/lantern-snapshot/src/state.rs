//! The checkpoint state: what a manifest stores to restore a snapshot.
//!
//! It is a format version byte followed by a postcard encoding; the manifest has the checksum.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use lantern_api::{Position, check_format_version};
use lantern_bucket::{Bucket, Priority};
use lantern_cache::{ObjectHandle, ReadOptions, StoredObject, verify_block};
use lantern_run::{
    DecodeError, LogicalSize, OverlaySize, PartData, PartSummary, Run, RunError, RunReference,
    RunReferenceV1, RunStore, TenantSchema, TenantSchemaV1, verify_run,
};
use lantern_threshold::Threshold;
use serde::{Deserialize, Serialize};

use crate::part_list::PartList;
use crate::snapshot::SnapshotState;
use crate::stored_marks;
use crate::{PartId, Snapshot};

/// A state has version 2 unless its schema has the extended encoding, or its backup has generations.
const FORMAT_VERSION: u8 = 4;
/// What errors name in place of an object key.
const STATE_KEY: &str = "(checkpoint state)";
/// Larger marks get an object, so that a manifest stays small enough for a quick takeover.
const MAX_INLINE_MARK_BYTES: Threshold = Threshold::new(64 << 10, 1..=16);
/// A search reads about half of an index of this size, so it is downloaded in large pieces. The
/// first search of a larger tenant has more bytes to wait for already.
const MAX_SMALL_INDEX_BYTES: Threshold = Threshold::new(24 << 20, 1..=4096);

/// Version 1 has another schema, other run references, and no logical sizes.
#[derive(Serialize, Deserialize)]
struct StoredState<Schema = Arc<TenantSchema>, Sizes = Vec<LogicalSize>, Reference = RunReference> {
    schema: Schema,
    request_horizon_ms: Option<u64>,
    runs: Vec<StoredRun<Reference>>,
    marks: MarksLocation,
    /// One for each run.
    logical_sizes: Sizes,
}

#[derive(Serialize, Deserialize)]
struct StoredRun<Reference = RunReference> {
    reference: Reference,
    dead_row_count: u32,
    dead_edge_count: u32,
    /// If any run has an overlay, the sizes of all follow the state.
    #[serde(skip)]
    overlay_size: OverlaySize,
}

#[derive(Serialize, Deserialize)]
enum MarksLocation {
    Inline(Bytes),
    Object { key: String, size: u32 },
}

impl StoredState {
    fn encode(&self) -> Bytes {
        let version = match self.schema.has_extended_encoding() {
            _ if self.schema.has_analyzer_4() => FORMAT_VERSION,
            true => 3,
            false => 2,
        };
        let mut bytes = postcard::to_extend(self, vec![version]);
        let overlay_sizes: Vec<_> = self.runs.iter().map(|run| run.overlay_size).collect();
        if overlay_sizes.iter().any(|size| size.row_count > 0) {
            bytes = bytes.and_then(|bytes| postcard::to_extend(&overlay_sizes, bytes));
        }
        bytes.expect("postcard can encode every type in the state").into()
    }

    fn decode(encoded: &[u8]) -> postcard::Result<Self> {
        let (mut state, remainder): (Self, _) = postcard::take_from_bytes(encoded)?;
        if !remainder.is_empty() {
            let sizes: Vec<OverlaySize> = postcard::from_bytes(remainder)?;
            state.runs.iter_mut().zip(sizes).for_each(|(run, size)| run.overlay_size = size);
        }
        Ok(state)
    }
}

type StoredStateV1 = StoredState<TenantSchemaV1, (), RunReferenceV1>;

impl From<StoredStateV1> for StoredState {
    fn from(state: StoredStateV1) -> Self {
        let StoredState { schema, request_horizon_ms, runs, marks, .. } = state;
        let convert_run = |run: StoredRun<RunReferenceV1>| StoredRun {
            reference: run.reference.into(),
            dead_row_count: run.dead_row_count,
            dead_edge_count: run.dead_edge_count,
            overlay_size: OverlaySize::default(),
        };
        let runs: Vec<StoredRun> = runs.into_iter().map(convert_run).collect();
        let logical_sizes =
            runs.iter().map(|run| estimate_logical_size(&run.reference.summary)).collect();
        Self { schema: Arc::new(schema.into()), request_horizon_ms, runs, marks, logical_sizes }
    }
}

/// A run of Lantern 0.1 is about 1.22 times its data, and a typical edge has 20 bytes. The next
/// merge of the run replaces this estimate.
fn estimate_logical_size(summary: &PartSummary) -> LogicalSize {
    let total_bytes =
        (summary.byte_count.saturating_sub(summary.request_bytes) as f64 / 1.22) as u64;
    let edge_bytes = match summary.row_count {
        0 => total_bytes,
        _ => (20 * u64::from(summary.edge_count)).min(total_bytes / 2),
    };
    LogicalSize {
        row_bytes: total_bytes - edge_bytes,
        edge_bytes,
        max_row_bytes: summary.byte_count,
    }
}

/// Returns the state of a snapshot that has `schema` and no data.
pub fn encode_empty_state(schema: TenantSchema) -> Bytes {
    let marks = MarksLocation::Inline(Bytes::new());
    StoredState {
        schema: schema.into(),
        request_horizon_ms: None,
        runs: Vec::new(),
        marks,
        logical_sizes: Vec::new(),
    }
    .encode()
}

pub struct EncodedState {
    pub bytes: Bytes,
    /// The key of every object that `bytes` references.
    pub object_keys: Vec<String>,
}

impl Snapshot {
    /// Resolves the pending edge deletions of `part_id`, which [`Self::encode_state`] would do
    /// otherwise. Every snapshot that derives from this one shares the result.
    pub async fn resolve_edge_deletions(
        &self,
        part_id: PartId,
        priority: Priority,
    ) -> Result<(), RunError> {
        let Some(part) = self.load_parts().await?.iter().find(|part| part.id == part_id) else {
            return Ok(());
        };
        part.resolve_dead_edges(ReadOptions { priority, retain_in_memory: false }).await.map(drop)
    }

    /// Encodes this snapshot, whose parts must all be in the bucket, for [`Self::open`].
    ///
    /// This resolves the pending edge deletions. Large marks are uploaded to `marks_key`, which
    /// must never have been used.
    #[lantern_runtime::boxed_future]
    pub async fn encode_state(
        &self,
        marks_key: &str,
        priority: Priority,
    ) -> Result<EncodedState, RunError> {
        let parts = self.load_parts().await?;
        let options = ReadOptions { priority, retain_in_memory: false };
        let marks = stored_marks::encode_marks(parts, options).await?;
        let mut runs = Vec::with_capacity(parts.len());
        let mut object_keys = Vec::new();
        for part in parts {
            let run = (part.data.get_run().filter(|run| !run.is_in_memory()))
                .ok_or(RunError::InvalidArgument("the snapshot has a part that is in memory"))?;
            let dead_edges = part.resolve_dead_edges(options).await?;
            object_keys.extend(run.get_reference().get_object_keys());
            runs.push(StoredRun {
                reference: run.get_reference().clone(),
                dead_row_count: part.dead_row_count,
                dead_edge_count: dead_edges.outgoing.len() as u32,
                overlay_size: part.overlay_size,
            });
        }
        let marks = if !MAX_INLINE_MARK_BYTES.is_exceeded_by(marks.len()) {
            MarksLocation::Inline(marks.into())
        } else {
            let object = stored_marks::encode_object(&marks);
            let size = object.len() as u32;
            let handle = ObjectHandle::new(marks_key, size.into());
            self.get_store().write_object(&handle, object.into(), priority).await?;
            object_keys.push(marks_key.to_owned());
            MarksLocation::Object { key: marks_key.to_owned(), size }
        };
        let schema = self.0.schema.clone();
        let logical_sizes = runs.iter().map(|run| run.reference.summary.logical_size).collect();
        let state = StoredState {
            schema,
            request_horizon_ms: self.0.request_horizon_ms,
            runs,
            marks,
            logical_sizes,
        };
        Ok(EncodedState { bytes: state.encode(), object_keys })
    }

    /// Restores the snapshot at `position` from the result of [`Self::encode_state`], or returns
    /// an empty one if `state` is empty. Nothing is read until the snapshot is used.
    pub fn open(store: RunStore, position: Position, state: &[u8]) -> Result<Self, RunError> {
        let mut snapshot = SnapshotState::new(store, position);
        let Some(stored) = decode_state(state)? else { return Ok(snapshot.into_snapshot()) };
        snapshot.schema = stored.schema;
        snapshot.request_horizon_ms = stored.request_horizon_ms;
        let index_bytes: u64 =
            stored.runs.iter().map(|run| run.reference.count_index_bytes()).sum();
        let mut parts = Vec::with_capacity(stored.runs.len());
        for (mut run, logical_size) in stored.runs.into_iter().zip(stored.logical_sizes) {
            run.reference.summary.logical_size = logical_size;
            let open_run = match !MAX_SMALL_INDEX_BYTES.is_exceeded_by(index_bytes as usize)
                && run.reference.get_version() > 1
            {
                true => Run::open_with_small_index,
                false => Run::open,
            };
            let data = PartData::Run(open_run(&snapshot.lineage.store, run.reference));
            let mut part = snapshot.lineage.create_part(data);
            part.dead_row_count = run.dead_row_count;
            part.overlay_size = run.overlay_size;
            part.shared.dead_edge_count.store(run.dead_edge_count.into(), Ordering::Relaxed);
            parts.push(part);
        }
        let marks_object = match stored.marks {
            MarksLocation::Inline(marks) => {
                stored_marks::decode_marks(&marks, &mut parts).map_err(report_corruption)?;
                None
            }
            MarksLocation::Object { key, size } => Some(ObjectHandle::new(key, size.into())),
        };
        Ok(snapshot.create_snapshot(PartList::new(parts, marks_object)))
    }
}

/// Returns the objects that the checkpoint `state` references, without reading any.
pub fn list_state_objects(state: &[u8]) -> Result<Vec<StoredObject>, RunError> {
    let Some(stored) = decode_state(state)? else { return Ok(Vec::new()) };
    let mut objects: Vec<_> =
        stored.runs.iter().flat_map(|run| run.reference.iterate_objects()).collect();
    if let MarksLocation::Object { key, size } = stored.marks {
        objects.push(StoredObject::new_index(ObjectHandle::new(key, size.into())));
    }
    Ok(objects)
}

/// Returns the checkpoint `state` with each object's key replaced, without reading any.
pub fn rename_state_objects(
    state: &[u8],
    get_new_key: impl Fn(&str) -> String,
) -> Result<Bytes, RunError> {
    let Some(mut stored) = decode_state(state)? else { return Ok(Bytes::new()) };
    for run in &mut stored.runs {
        run.reference.key = get_new_key(&run.reference.key);
    }
    if let MarksLocation::Object { key, .. } = &mut stored.marks {
        *key = get_new_key(key);
    }
    Ok(stored.encode())
}

/// Reads every object that the checkpoint `state` references from the bucket, and returns one
/// error for each that is missing, unreadable or damaged.
#[lantern_runtime::boxed_future]
pub async fn verify_state(bucket: &Bucket, state: &[u8]) -> Vec<RunError> {
    verify_new_objects(bucket, state, &mut BTreeSet::new()).await
}

/// Like [`verify_state`], but skips the runs in `verified_keys`, and adds the others.
pub async fn verify_new_objects(
    bucket: &Bucket,
    state: &[u8],
    verified_keys: &mut BTreeSet<String>,
) -> Vec<RunError> {
    let stored = match decode_state(state) {
        Ok(Some(stored)) => stored,
        other => return other.err().into_iter().collect(),
    };
    let mut errors = Vec::new();
    for run in &stored.runs {
        if verified_keys.insert(run.reference.key.clone()) {
            errors.extend(verify_run(bucket, &run.reference).await);
        }
    }
    if let MarksLocation::Object { key, .. } = stored.marks {
        errors.extend(match bucket.get(&key, Priority::Background).await {
            Err(error) => Some(error.into()),
            Ok(None) => Some(RunError::NotFound { key }),
            Ok(Some(object)) => match verify_block(object.bytes) {
                Some(payload) => stored_marks::decode_object(&key, &payload).err(),
                None => Some(RunError::Corrupt { key, cause: DecodeError("wrong checksum") }),
            },
        });
    }
    errors
}

fn decode_state(state: &[u8]) -> Result<Option<StoredState>, RunError> {
    let stored: StoredState = match state {
        [] => return Ok(None),
        [1, encoded @ ..] => postcard::from_bytes::<StoredStateV1>(encoded)
            .map_err(|_| report_corruption(DecodeError("invalid encoding")))?
            .into(),
        [2..=FORMAT_VERSION, encoded @ ..] => StoredState::decode(encoded)
            .map_err(|_| report_corruption(DecodeError("invalid encoding")))?,
        [version, ..] => {
            check_format_version("snapshot state", *version, FORMAT_VERSION)
                .map_err(|cause| RunError::NewerFormat { key: STATE_KEY.to_owned(), cause })?;
            return Err(report_corruption(DecodeError("invalid format version")));
        }
    };
    let is_consistent = |run: &StoredRun| {
        let summary = &run.reference.summary;
        // A row takes several bytes, which bounds the bitset that is allocated for its marks.
        run.dead_row_count <= summary.row_count
            && run.dead_edge_count <= summary.edge_count
            && u64::from(summary.row_count) <= summary.byte_count
    };
    match stored.runs.iter().all(is_consistent) && stored.runs.len() == stored.logical_sizes.len() {
        true => Ok(Some(stored)),
        false => Err(report_corruption(DecodeError("counts of a run contradict each other"))),
    }
}

fn report_corruption(cause: DecodeError) -> RunError {
    RunError::Corrupt { key: STATE_KEY.to_owned(), cause }
}
