//! Gives another node a snapshot of some stored runs, exactly as one position has them.
//!
//! That node, the *holder*, does not follow the log, so it cannot be behind or ahead. Each request
//! carries a [`ShardState`], which names the schema and each run's reference, overlay and dead rows by
//! the hash of its content. The holder's [`ShardCache`] keeps the last few values of each.
//!
//! The sender's [`ShardEncoder`] remembers what the holder has last acknowledged, and omits it. Dead
//! rows change with most commits, so they are sent as the difference from the acknowledged bitmap, which
//! may be older or newer. If the holder lacks a value, after a restart for example, it says so, and the
//! sender repeats the request with all values. A wrong guess thus costs a round trip, never an answer.
//!
//! The holder's snapshot has no dead marks for edges, so it serves only the phases of a search.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_api::Position;
use lantern_encoding::Encoding;
use lantern_index::codec::Reader;
use lantern_run::{
    OverlayEntry, PartData, PatchOverlay, RowPatch, Run, RunError, RunStore, TenantSchema,
};
use lantern_threshold::Threshold;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::snapshot::SnapshotState;
use crate::{Part, PartId, Snapshot};

/// A holder keeps this many versions of a value, since concurrent queries have different positions.
const MAX_VERSION_COUNT: Threshold = Threshold::new(8, 1..=2);

/// The dead rows of a large run change with almost every query. A difference refers to the version of
/// the last answered query, so a holder needs as many as it gets queries during one phase.
const MAX_DEAD_ROW_VERSION_COUNT: Threshold = Threshold::new(32, 1..=2);

type ContentHash = u128;

/// What a holder needs to open the snapshot of one request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardState {
    position: Position,
    schema: Content,
    runs: Vec<RunState>,
}

impl ShardState {
    /// Returns this state for a holder that has all of its values.
    #[must_use]
    pub fn omit_values(&self) -> Self {
        let omit_run_values = |run: &RunState| RunState {
            reference: Content(run.reference.0, None),
            overlay: Content(run.overlay.0, None),
            dead_rows: run.dead_rows,
            base_rows: Some(run.dead_rows),
            toggled_rows: Bytes::new(),
        };
        let runs = self.runs.iter().map(omit_run_values).collect();
        Self { position: self.position, schema: Content(self.schema.0, None), runs }
    }
}

/// The hash of a value's tagged encoding, and that encoding unless the holder has acknowledged it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Content(ContentHash, Option<Bytes>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RunState {
    reference: Content,
    /// A list of [`EncodedOverlayEntry`].
    overlay: Content,
    dead_rows: ContentHash,
    /// The dead rows that `toggled_rows` applies to. `None` stands for the bitmap without a dead row.
    base_rows: Option<ContentHash>,
    /// A portable Roaring bitmap, or no bytes if it is empty.
    toggled_rows: Bytes,
}

/// The version, the patch and the ordinals of an [`OverlayEntry`].
type EncodedOverlayEntry = (Position, Bytes, Bytes);

impl Content {
    fn encode(value: &impl Serialize) -> Self {
        let bytes = Encoding::Tagged.encode_value(&[], value, &[]);
        Self(XxHash3_128::oneshot(&bytes), Some(bytes.into()))
    }

    fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        Encoding::Tagged.decode_value(self.1.as_ref()?).ok()
    }
}

fn hash_rows(rows: &FixedBitSet) -> ContentHash {
    XxHash3_128::oneshot(bytemuck::cast_slice(rows.as_slice()))
}

fn encode_bitmap(bitmap: &RoaringBitmap) -> Bytes {
    let mut bytes = Vec::new();
    if !bitmap.is_empty() {
        bitmap.serialize_into(&mut bytes).expect("writing to a Vec does not fail");
    }
    bytes.into()
}

/// Returns `None` if `bytes` are malformed, or have an ordinal that is not below `row_count`.
fn decode_bitmap(bytes: &[u8], row_count: u32) -> Option<RoaringBitmap> {
    let bitmap = match bytes {
        [] => RoaringBitmap::new(),
        _ => RoaringBitmap::deserialize_from(bytes).ok()?,
    };
    bitmap.max().is_none_or(|ordinal| ordinal < row_count).then_some(bitmap)
}

/// One run as a request has described it.
#[derive(Clone)]
struct SentRun {
    run: Run,
    dead_rows: Arc<FixedBitSet>,
    reference_hash: ContentHash,
    overlay_hash: ContentHash,
    dead_row_hash: ContentHash,
}

/// The values that a holder has, once it has answered a request.
#[derive(Clone, Default)]
pub struct SentValues {
    schema: Option<(Arc<TenantSchema>, ContentHash)>,
    /// By the key of the run.
    runs: BTreeMap<String, SentRun>,
}

/// Describes snapshots of one tenant to one holder.
#[derive(Default)]
pub struct ShardEncoder {
    acknowledged: Mutex<SentValues>,
}

impl ShardEncoder {
    /// Describes `snapshot`, whose parts must all be stored runs. With `is_complete`, nothing is
    /// omitted. Pass the second result to [`Self::record_acknowledgement`] if the holder answers.
    pub async fn describe_snapshot(
        &self,
        snapshot: &Snapshot,
        is_complete: bool,
    ) -> Result<(ShardState, SentValues), RunError> {
        let known_schema = self.acknowledged.lock().schema.clone().filter(|_| !is_complete);
        let schema = match known_schema {
            Some((schema, hash)) if Arc::ptr_eq(&schema, snapshot.get_schema()) => {
                Content(hash, None)
            }
            _ => Content::encode(snapshot.get_schema()),
        };
        let mut values = SentValues {
            schema: Some((snapshot.get_schema().clone(), schema.0)),
            runs: BTreeMap::new(),
        };
        let mut runs = Vec::new();
        for part in snapshot.load_parts().await? {
            part.check_exact_marks()?;
            let run = (part.data.get_run().filter(|run| !run.is_in_memory()))
                .ok_or(RunError::InvalidArgument("the shard has a part that is in memory"))?;
            let key = &run.get_reference().key;
            let known = self.acknowledged.lock().runs.get(key).filter(|_| !is_complete).cloned();
            let state = describe_run(run, &part.dead_rows, known.as_ref());
            let sent_run = SentRun {
                run: run.clone(),
                dead_rows: part.dead_rows.clone(),
                reference_hash: state.reference.0,
                overlay_hash: state.overlay.0,
                dead_row_hash: state.dead_rows,
            };
            values.runs.insert(key.clone(), sent_run);
            runs.push(state);
        }
        Ok((ShardState { position: snapshot.get_position(), schema, runs }, values))
    }

    pub fn record_acknowledgement(&self, values: SentValues) {
        let mut acknowledged = self.acknowledged.lock();
        acknowledged.schema = values.schema;
        acknowledged.runs.extend(values.runs);
    }

    /// Forgets each run for whose key `is_kept` is false.
    pub fn retain_runs(&self, is_kept: impl Fn(&str) -> bool) {
        self.acknowledged.lock().runs.retain(|key, _| is_kept(key));
    }
}

/// `known` keeps its values alive, so an equal address proves an equal value.
fn describe_run(run: &Run, dead_rows: &Arc<FixedBitSet>, known: Option<&SentRun>) -> RunState {
    let known = known.filter(|known| std::ptr::eq(known.run.get_reference(), run.get_reference()));
    let Some(known) = known else {
        return RunState {
            reference: Content::encode(run.get_reference()),
            overlay: encode_overlay(run.get_overlay()),
            dead_rows: hash_rows(dead_rows),
            base_rows: None,
            toggled_rows: encode_ordinals(dead_rows),
        };
    };
    let overlay = match Arc::ptr_eq(known.run.get_overlay(), run.get_overlay()) {
        true => Content(known.overlay_hash, None),
        false => encode_overlay(run.get_overlay()),
    };
    let (dead_row_hash, toggled_rows) = match Arc::ptr_eq(&known.dead_rows, dead_rows) {
        true => (known.dead_row_hash, Bytes::new()),
        false => (hash_rows(dead_rows), encode_ordinals(&(&**dead_rows ^ &*known.dead_rows))),
    };
    RunState {
        reference: Content(known.reference_hash, None),
        overlay,
        dead_rows: dead_row_hash,
        base_rows: Some(known.dead_row_hash),
        toggled_rows,
    }
}

fn encode_ordinals(rows: &FixedBitSet) -> Bytes {
    let bitmap = RoaringBitmap::from_sorted_iter(rows.ones().map(|ordinal| ordinal as u32));
    encode_bitmap(&bitmap.expect("the ordinals of a bitmap ascend"))
}

fn encode_overlay(overlay: &PatchOverlay) -> Content {
    let encode_entry = |entry: &OverlayEntry| -> EncodedOverlayEntry {
        let mut patch = Vec::new();
        entry.patch.encode(&mut patch);
        (entry.version, patch.into(), encode_bitmap(&entry.ordinals))
    };
    Content::encode(&Vec::from_iter(overlay.get_entries().iter().map(encode_entry)))
}

fn decode_overlay(content: &Content, row_count: u32) -> Option<Arc<PatchOverlay>> {
    let decode_entry = |(version, patch, ordinals): EncodedOverlayEntry| {
        let patch = RowPatch::decode(&mut Reader::new(&patch)).ok()?.into();
        Some(OverlayEntry { version, patch, ordinals: decode_bitmap(&ordinals, row_count)?.into() })
    };
    let entries = content.decode::<Vec<EncodedOverlayEntry>>()?.into_iter().map(decode_entry);
    Some(PatchOverlay::new(entries.collect::<Option<_>>()?).into())
}

/// The most recently used versions of one value, with the most recent last.
struct Versions<T>(Mutex<Vec<(ContentHash, T)>>, Threshold);

impl<T: Clone> Versions<T> {
    fn new(max_count: Threshold) -> Self {
        Self(Mutex::default(), max_count)
    }

    fn find_value(&self, hash: ContentHash) -> Option<T> {
        let mut entries = self.0.lock();
        let index = entries.iter().rposition(|entry| entry.0 == hash)?;
        entries[index..].rotate_left(1);
        entries.last().map(|entry| entry.1.clone())
    }

    fn find_or_insert(&self, hash: ContentHash, decode: impl FnOnce() -> Option<T>) -> Option<T> {
        self.find_value(hash).or_else(|| {
            let (value, mut entries) = (decode()?, self.0.lock());
            if self.1.is_reached_by(entries.len()) {
                entries.remove(0);
            }
            entries.push((hash, value.clone()));
            Some(value)
        })
    }

    fn sum_bytes(&self, count_bytes: impl Fn(&T) -> usize) -> usize {
        self.0.lock().iter().map(|entry| count_bytes(&entry.1)).sum()
    }
}

struct CachedRun {
    /// It has the decoded headers, and neither dead rows nor an overlay.
    part: Part,
    overlays: Versions<Arc<PatchOverlay>>,
    /// Each bitmap with the number of its members.
    dead_rows: Versions<(Arc<FixedBitSet>, u32)>,
}

impl CachedRun {
    fn open_part(&self, state: &RunState) -> Option<Part> {
        let mut part = self.part.clone();
        let row_count = part.get_row_count();
        let decode = || decode_overlay(&state.overlay, row_count);
        let overlay = self.overlays.find_or_insert(state.overlay.0, decode)?;
        if let PartData::Run(run) = &mut part.data {
            part.overlay_size = overlay.compute_size();
            run.set_overlay(overlay);
        }
        let toggle_rows = || {
            let mut rows = match state.base_rows {
                Some(hash) => self.dead_rows.find_value(hash)?.0,
                None => self.part.dead_rows.clone(),
            };
            let bitmap = Arc::make_mut(&mut rows);
            let ordinals = decode_bitmap(&state.toggled_rows, row_count)?;
            ordinals.iter().for_each(|ordinal| bitmap.toggle(ordinal as usize));
            let dead_row_count = lantern_index::bitmap::count_members(&rows) as u32;
            (hash_rows(&rows) == state.dead_rows).then_some((rows, dead_row_count))
        };
        (part.dead_rows, part.dead_row_count) =
            self.dead_rows.find_or_insert(state.dead_rows, toggle_rows)?;
        Some(part)
    }
}

/// What a holder keeps of one tenant between requests.
pub struct ShardCache {
    store: RunStore,
    schemas: Versions<Arc<TenantSchema>>,
    /// By the hash of the reference.
    runs: Mutex<BTreeMap<ContentHash, Arc<CachedRun>>>,
}

impl ShardCache {
    pub fn new(store: RunStore) -> Self {
        Self { store, schemas: Versions::new(MAX_VERSION_COUNT), runs: Mutex::default() }
    }

    /// Returns the snapshot that `state` describes, or `None` if a value is neither in `state` nor
    /// cached, or is malformed. It reads nothing.
    pub fn open_snapshot(&self, state: &ShardState) -> Option<Snapshot> {
        let mut snapshot = SnapshotState::new(self.store.clone(), state.position);
        snapshot.schema = self.schemas.find_or_insert(state.schema.0, || state.schema.decode())?;
        for run in &state.runs {
            snapshot.parts.push(self.find_or_open_run(&run.reference)?.open_part(run)?);
        }
        Some(snapshot.into_snapshot())
    }

    fn find_or_open_run(&self, reference: &Content) -> Option<Arc<CachedRun>> {
        if let Some(run) = self.runs.lock().get(&reference.0) {
            return Some(run.clone());
        }
        let part = Part::new(PartId(0), PartData::Run(Run::open(&self.store, reference.decode()?)));
        let run = CachedRun {
            part,
            overlays: Versions::new(MAX_VERSION_COUNT),
            dead_rows: Versions::new(MAX_DEAD_ROW_VERSION_COUNT),
        };
        Some(self.runs.lock().entry(reference.0).or_insert(run.into()).clone())
    }

    /// Frees each run for whose key `is_kept` is false. Returns whether a run is left.
    pub fn retain_runs(&self, is_kept: impl Fn(&str) -> bool) -> bool {
        let is_unused = |_: &_, cached: &mut Arc<CachedRun>| {
            !cached.part.data.get_run().is_some_and(|run| is_kept(&run.get_reference().key))
        };
        let _removed_runs = Vec::from_iter(self.runs.lock().extract_if(.., is_unused));
        !self.runs.lock().is_empty()
    }

    /// Returns the memory of the decoded headers, the overlays and the dead rows.
    pub fn get_memory_bytes(&self) -> usize {
        let count_bytes = |cached: &Arc<CachedRun>| {
            cached.part.data.get_run().map_or(0, Run::get_header_bytes)
                + cached.overlays.sum_bytes(|overlay| overlay.get_memory_bytes())
                + cached.dead_rows.sum_bytes(|(rows, _)| rows.len() / 8)
        };
        self.runs.lock().values().map(count_bytes).sum()
    }
}
