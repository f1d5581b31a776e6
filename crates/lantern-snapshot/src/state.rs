//! The checkpoint state: what a manifest stores to restore a snapshot.
//!
//! It is a format version byte followed by a tagged [`StoredState`]; the manifest has the checksum.
//! From version 5, the format version is the write version that its schema and its runs need.

mod legacy;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use lantern_api::{
    Position, RELEASE_0_4_WRITE_VERSION, RELEASE_0_5_WRITE_VERSION, check_format_version,
};
use lantern_bucket::{Bucket, Priority};
use lantern_cache::{ObjectHandle, ReadOptions, StoredObject, verify_block};
use lantern_encoding::Encoding;
use lantern_run::{
    DecodeError, OverlaySize, PartData, Run, RunError, RunReference, RunStore, TenantSchema,
    verify_run,
};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;
use serde::{Deserialize, Serialize};

use crate::marks_base::{KeyedMarks, MarksBase, StoredBase};
use crate::part_list::PartList;
use crate::snapshot::SnapshotState;
use crate::stored_marks::{self, MarksLocation, MarksSource, RunMarks};
use crate::{PartId, Snapshot};

const MIN_TAGGED_VERSION: u8 = RELEASE_0_4_WRITE_VERSION;
const MAX_FORMAT_VERSION: u8 = RELEASE_0_5_WRITE_VERSION;
/// What errors name in place of an object key.
const STATE_KEY: &str = "(checkpoint state)";
/// Larger marks get an object, so that a manifest stays small enough for a quick takeover.
const MAX_INLINE_MARK_BYTES: Threshold = Threshold::new(64 << 10, 1..=16);
/// Smaller bitmaps are not worth the second GET of each reader.
const MIN_BASE_BYTES: Threshold = Threshold::new(256 << 10, 8..=64);
/// A search reads about half of an index of this size, so it is downloaded in large pieces. The
/// first search of a larger tenant has more bytes to wait for already.
const MAX_SMALL_INDEX_BYTES: Threshold = Threshold::new(24 << 20, 1..=4096);

#[derive(Serialize, Deserialize)]
struct StoredState {
    schema: Arc<TenantSchema>,
    request_horizon_ms: Option<u64>,
    runs: Vec<StoredRun>,
    marks: MarksLocation,
    #[serde(default, with = "lantern_api::tagged_only")]
    marks_base: Option<StoredBase>,
}

#[derive(Serialize, Deserialize)]
struct StoredRun {
    reference: RunReference,
    dead_row_count: u32,
    dead_edge_count: u32,
    #[serde(default, with = "lantern_api::tagged_only")]
    overlay_size: OverlaySize,
}

impl StoredState {
    fn get_marks_source(&self) -> MarksSource {
        MarksSource { marks: self.marks.clone(), base: self.marks_base.clone() }
    }

    fn encode(&self, write_version: u8) -> Bytes {
        // A successor may learn the write version later than the owner that changed the schema.
        let version = match write_version < MAX_FORMAT_VERSION {
            true => write_version.max(self.schema.get_min_write_version()),
            false => MAX_FORMAT_VERSION,
        };
        let bytes = Encoding::Tagged.encode_value(&[version], self, &[]);
        // A state stays in memory while its tenant is open, so it should have no spare capacity.
        bytes.into_boxed_slice().into()
    }
}

/// Returns the lowest supported write version whose nodes read the snapshot `state`.
pub fn get_state_write_version(state: &[u8]) -> u8 {
    state.first().map_or(MIN_TAGGED_VERSION, |version| MIN_TAGGED_VERSION.max(*version))
}

/// Returns the state of a snapshot that has `schema` and no data.
pub fn encode_empty_state(schema: TenantSchema, write_version: u8) -> Bytes {
    let marks = MarksLocation::Inline(Bytes::new());
    StoredState {
        schema: schema.into(),
        request_horizon_ms: None,
        runs: Vec::new(),
        marks,
        marks_base: None,
    }
    .encode(write_version)
}

pub struct EncodedState {
    pub bytes: Bytes,
    /// The key of every object that `bytes` references.
    pub object_keys: Vec<String>,
    /// The base of the marks that `bytes` references, if any.
    pub marks_base: Option<MarksBase>,
}

/// Lets [`Snapshot::encode_state`] store large marks as a delta.
pub struct BaseOptions {
    /// The base of an earlier state. The caller must keep its object in the bucket.
    pub previous: Option<MarksBase>,
    /// Receives a new base if one is due. It must never have been used.
    pub new_key: String,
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
        base_options: Option<BaseOptions>,
        write_version: u8,
        priority: Priority,
    ) -> Result<EncodedState, RunError> {
        let parts = self.load_parts().await?;
        let options = ReadOptions { priority, retain_in_memory: false };
        let (mut runs, mut keyed_marks, mut object_keys) = (Vec::new(), Vec::new(), Vec::new());
        for (part, marks) in parts.iter().zip(RunMarks::resolve_all(parts, options).await?) {
            let run = (part.data.get_run().filter(|run| !run.is_in_memory()))
                .ok_or(RunError::InvalidArgument("the snapshot has a part that is in memory"))?;
            object_keys.extend(run.get_reference().get_object_keys());
            runs.push(StoredRun {
                reference: run.get_reference().clone(),
                dead_row_count: part.dead_row_count,
                dead_edge_count: marks.dead_edges.outgoing.len() as u32,
                overlay_size: part.overlay_size,
            });
            keyed_marks.push((run.get_reference().key.as_str(), marks));
        }
        let (mut marks, marks_base) =
            self.encode_bitmaps(&keyed_marks, base_options, priority).await?;
        marks.extend(stored_marks::encode_entries(parts));
        let marks = if !MAX_INLINE_MARK_BYTES.is_exceeded_by(marks.len()) {
            MarksLocation::Inline(marks.into())
        } else {
            let size =
                stored_marks::write_object(self.get_store(), marks_key, &marks, priority).await?;
            MarksLocation::Object { key: marks_key.to_owned(), size }
        };
        let state = StoredState {
            schema: self.0.schema.clone(),
            request_horizon_ms: self.0.request_horizon_ms,
            runs,
            marks,
            marks_base: marks_base.as_ref().map(|base| base.to_stored(&keyed_marks)),
        };
        object_keys
            .extend(state.get_marks_source().iterate_objects().map(|(key, _)| key.to_owned()));
        Ok(EncodedState { bytes: state.encode(write_version), object_keys, marks_base })
    }

    /// Returns the bitmaps of `runs`, and the base of which they are a delta. It uploads a new one.
    async fn encode_bitmaps(
        &self,
        runs: &KeyedMarks<'_>,
        mut base_options: Option<BaseOptions>,
        priority: Priority,
    ) -> Result<(Vec<u8>, Option<MarksBase>), RunError> {
        if let Some(mut base) = base_options.as_mut().and_then(|options| options.previous.take()) {
            let delta = base.encode_delta(runs).await;
            if !base.is_outdated(runs) {
                return Ok((delta, Some(base)));
            }
        }
        let (mut bitmaps, mut ends) = (Vec::new(), Vec::new());
        for (_, marks) in runs {
            marks.encode(None, &mut bitmaps);
            ends.push(bitmaps.len());
            yield_if_due().await;
        }
        let Some(BaseOptions { new_key, .. }) =
            base_options.filter(|_| MIN_BASE_BYTES.is_reached_by(bitmaps.len()))
        else {
            return Ok((bitmaps, None));
        };
        let size =
            stored_marks::write_object(self.get_store(), &new_key, &bitmaps, priority).await?;
        let mut base = MarksBase::new(&new_key, size, runs, &ends);
        Ok((base.encode_delta(runs).await, Some(base)))
    }

    /// Restores the snapshot at `position` from the result of [`Self::encode_state`], or returns
    /// an empty one if `state` is empty. Nothing is read until the snapshot is used.
    pub fn open(store: RunStore, position: Position, state: &[u8]) -> Result<Self, RunError> {
        let mut snapshot = SnapshotState::new(store, position);
        let Some(stored) = decode_state(state)? else { return Ok(snapshot.into_snapshot()) };
        let marks_source = stored.get_marks_source();
        snapshot.schema = stored.schema;
        snapshot.request_horizon_ms = stored.request_horizon_ms;
        let index_bytes: u64 =
            stored.runs.iter().map(|run| run.reference.count_index_bytes()).sum();
        let mut parts = Vec::with_capacity(stored.runs.len());
        for run in stored.runs {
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
        let marks_source = match marks_source {
            MarksSource { marks: MarksLocation::Inline(marks), base: None } => {
                stored_marks::decode_marks(&marks, &mut parts).map_err(report_corruption)?;
                None
            }
            source => Some(source),
        };
        Ok(snapshot.create_snapshot(PartList::new(parts, marks_source)))
    }
}

/// Returns the objects that the checkpoint `state` references, without reading any.
pub fn list_state_objects(state: &[u8]) -> Result<Vec<StoredObject>, RunError> {
    let Some(stored) = decode_state(state)? else { return Ok(Vec::new()) };
    let mut objects: Vec<_> =
        stored.runs.iter().flat_map(|run| run.reference.iterate_objects()).collect();
    for (key, size) in stored.get_marks_source().iterate_objects() {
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
        run.reference.rename_objects(&get_new_key);
    }
    let mut source = stored.get_marks_source();
    source.rename_objects(get_new_key);
    (stored.marks, stored.marks_base) = (source.marks, source.base);
    Ok(stored.encode(get_state_write_version(state)))
}

/// Reads every object that the checkpoint `state` references from the bucket, and returns one
/// error for each that is missing, unreadable or damaged.
#[lantern_runtime::boxed_future]
pub async fn verify_state(bucket: &Bucket, state: &[u8]) -> Vec<RunError> {
    verify_new_objects(bucket, state, &mut BTreeSet::new()).await
}

/// Like [`verify_state`], but skips the runs and row files in `verified_keys`, and adds the others.
pub async fn verify_new_objects(
    bucket: &Bucket,
    state: &[u8],
    verified_keys: &mut BTreeSet<String>,
) -> Vec<RunError> {
    let stored = match decode_state(state) {
        Ok(Some(stored)) => stored,
        other => return other.err().into_iter().collect(),
    };
    let (mut errors, marks_source) = (Vec::new(), stored.get_marks_source());
    for StoredRun { mut reference, .. } in stored.runs {
        if verified_keys.insert(reference.key.clone()) {
            reference.row_files.retain(|file| verified_keys.insert(file.key.clone()));
            errors.extend(verify_run(bucket, &reference).await);
        }
    }
    for key in Vec::from_iter(marks_source.iterate_objects().map(|(key, _)| key.to_owned())) {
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
    let stored = match state {
        [] => return Ok(None),
        [1, encoded @ ..] => legacy::decode_state_v1(encoded),
        [2..=4, encoded @ ..] => legacy::decode_state_v2(encoded),
        [MIN_TAGGED_VERSION..=MAX_FORMAT_VERSION, encoded @ ..] => {
            Encoding::Tagged.decode_value(encoded)
        }
        [version, ..] => {
            check_format_version("snapshot state", *version, MAX_FORMAT_VERSION)
                .map_err(|cause| RunError::NewerFormat { key: STATE_KEY.to_owned(), cause })?;
            return Err(report_corruption(DecodeError("invalid format version")));
        }
    };
    let stored = stored.map_err(|_| report_corruption(DecodeError("invalid encoding")))?;
    let is_consistent = |run: &StoredRun| {
        let summary = &run.reference.summary;
        // A row takes several bytes, which bounds the bitset that is allocated for its marks.
        run.dead_row_count <= summary.row_count
            && run.dead_edge_count <= summary.edge_count
            && u64::from(summary.row_count) <= summary.byte_count
    };
    match stored.runs.iter().all(is_consistent) {
        true => Ok(Some(stored)),
        false => Err(report_corruption(DecodeError("counts of a run contradict each other"))),
    }
}

fn report_corruption(cause: DecodeError) -> RunError {
    RunError::Corrupt { key: STATE_KEY.to_owned(), cause }
}
