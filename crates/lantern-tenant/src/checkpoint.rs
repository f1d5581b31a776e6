//! The snapshots that the manifest holds or is about to hold, and the objects that they name.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use lantern_api::{PinnedSnapshot, Position};
use lantern_bucket::Priority;
use lantern_scheduler::Class;
use lantern_snapshot::{
    BaseOptions, MarksBase, MergeOutput, PartId, Reservation, list_state_objects,
};

use crate::{
    TenantContext,
    checkpoint_state::{CLEANING_PIN_ID, PinHolders},
    error::Result,
    history::History,
    merge_schedule::MergeSchedule,
    object_keys::{create_object_key, strip_key_suffix},
    objects::{ObjectRegistry, ObjectSet},
    pin_records::{PinRecords, parse_single_use_id},
    scope::TenantScope,
    view::View,
};

/// This many ended pins are remembered at any age.
const MIN_ENDED_PIN_COUNT: usize = 64;

#[derive(Clone)]
pub(crate) struct Pin {
    pub holders: PinHolders,
    pub encoded_snapshot: Bytes,
    pub view: View,
}

impl Pin {
    pub fn list_holders(&self) -> impl Iterator<Item = PinnedSnapshot> {
        let position = self.view.get_position();
        let holders = self.holders.iter().filter(|(id, _)| id.as_deref() != Some(CLEANING_PIN_ID));
        holders.map(move |(id, &expires_at)| PinnedSnapshot {
            id: id.clone(),
            position,
            expires_at,
        })
    }
}

pub(crate) fn find_position(pins: &BTreeMap<Position, Pin>, id: &str) -> Option<Position> {
    let id = Some(id.to_owned());
    pins.iter().find(|(_, pin)| pin.holders.contains_key(&id)).map(|(position, _)| *position)
}

/// Appends to `hashes` the single-use ids of `old_pins` that `new_pins` lacks.
pub(crate) fn add_ended_pins(
    mut hashes: PinRecords<u64>,
    old_pins: &BTreeMap<Position, Pin>,
    new_pins: &BTreeMap<Position, Pin>,
    now_ms: u64,
) -> PinRecords<u64> {
    let old_ids = old_pins.values().flat_map(|pin| pin.holders.keys()).flatten();
    let ended_ids = old_ids.filter(|id| find_position(new_pins, id).is_none());
    for (hash, time_ms) in ended_ids.filter_map(|id| parse_single_use_id(id)) {
        hashes.add_record(hash, time_ms, now_ms, MIN_ENDED_PIN_COUNT);
    }
    hashes
}

/// The builds of a later checkpoint, which run without the lock.
pub(crate) struct PendingFlush {
    pub view: View,
    pub builds: Shared<BoxFuture<'static, Result<Vec<MergeOutput>>>>,
    /// The runs that it merges with the memtable.
    pub merged_runs: Vec<PartId>,
    pub start_time: Duration,
    pub _reservation: Reservation,
    /// Keeps the orphan collection away from the outputs.
    pub _outputs: ObjectSet,
}

/// The newest snapshot that consists only of runs in the bucket.
pub(crate) struct Checkpoint {
    view: View,
    /// The encoding of `view` and the objects that it names, once it has been computed.
    encoded: Option<(Bytes, ObjectSet)>,
    /// The base of the dead marks in the last encoding. Only one that `linked_objects` holds is used again.
    marks_base: Option<MarksBase>,
    /// Whether the manifest holds `view`.
    is_published: bool,
    /// The objects that the last manifest names.
    linked_objects: ObjectSet,
    /// The objects that have been written since the last manifest.
    new_objects: Vec<ObjectSet>,
    schedule: MergeSchedule,
    /// Oldest first.
    pub pending_flushes: VecDeque<PendingFlush>,
    /// Those of `linked_objects` that the history may name. Only the orphan collection, which reads
    /// the history, deletes them.
    retained_keys: BTreeSet<String>,
    /// The keys of the history's last root, if this epoch knows them. The end of a root starts a collection.
    root_keys: BTreeSet<String>,
    /// Is set while the manifest state is built that finishes the purge at this position.
    pub purge_position: Option<Position>,
    /// Whether the next manifest must add a root that no replay of a later position skips.
    pub needs_permanent_root: bool,
    /// The live rows of the last such root are in runs of at least this generation.
    pub indexed_generation: u64,
}

impl Checkpoint {
    pub fn new(
        context: &TenantContext,
        registry: &ObjectRegistry,
        view: View,
        encoded_snapshot: Bytes,
        pins: &BTreeMap<Position, Pin>,
    ) -> Self {
        Self {
            linked_objects: hold_manifest_objects(registry, &view.objects, pins),
            encoded: Some((encoded_snapshot, view.objects.clone())),
            schedule: MergeSchedule::new(context, &view),
            view,
            marks_base: None,
            pending_flushes: VecDeque::new(),
            is_published: true,
            new_objects: Vec::new(),
            retained_keys: BTreeSet::new(),
            root_keys: BTreeSet::new(),
            purge_position: None,
            needs_permanent_root: false,
            indexed_generation: 0,
        }
    }

    pub fn set_view(&mut self, view: View) {
        self.schedule.record_runs(&view);
        self.new_objects.push(view.objects.clone());
        (self.view, self.encoded, self.is_published) = (view, None, false);
    }

    pub fn get_view(&self) -> &View {
        &self.view
    }

    pub fn get_position(&self) -> Position {
        self.view.get_position()
    }

    /// Returns the encoded snapshot of a published checkpoint, and the objects that it names.
    pub fn get_encoding(&self) -> (Bytes, ObjectSet) {
        self.encoded.clone().expect("a published checkpoint is encoded")
    }

    pub fn is_published(&self) -> bool {
        self.is_published
    }

    pub fn get_schedule(&mut self) -> &mut MergeSchedule {
        &mut self.schedule
    }

    /// Returns the encoding of the checkpoint's snapshot, which may upload its dead marks.
    pub async fn encode_snapshot(&mut self, scope: &TenantScope) -> Result<Bytes> {
        if let Some((bytes, _)) = &self.encoded {
            return Ok(bytes.clone());
        }
        let (view, marks_key) = (self.view.clone(), create_object_key(scope));
        let write_version = scope.get_context().get_write_version();
        let is_linked =
            |base: &MarksBase| self.linked_objects.iterate_keys().any(|key| key == base.get_key());
        let previous = self.marks_base.clone().filter(is_linked);
        let base_options = Some(BaseOptions { previous, new_key: format!("{marks_key}b") });
        let encode = async move {
            Ok(view
                .snapshot
                .encode_state(&marks_key, base_options, write_version, Priority::Checkpoint)
                .await?)
        };
        let encoded = scope.spawn_task(Class::Checkpoint, encode).abort_on_drop().await?;
        let objects = scope.get_objects().hold_objects(encoded.object_keys);
        self.new_objects.push(objects.clone());
        self.encoded = Some((encoded.bytes.clone(), objects));
        self.marks_base = encoded.marks_base;
        Ok(encoded.bytes)
    }

    /// Call if the history of the manifest that opened this epoch is not empty.
    pub fn retain_linked_objects(&mut self) {
        self.retained_keys.extend(self.linked_objects.iterate_keys().map(str::to_owned));
    }

    /// Returns the size of the objects of `published_snapshot` that this checkpoint, which must be
    /// encoded, leaves to the history.
    pub fn count_retained_bytes(&self, published_snapshot: &[u8]) -> Result<u64> {
        let (mut objects, (_, current)) =
            (list_state_objects(published_snapshot)?, self.get_encoding());
        let current_keys = BTreeSet::from_iter(current.iterate_keys());
        objects.retain(|object| {
            let key = object.handle.get_key();
            self.retained_keys.contains(key) && !current_keys.contains(key)
        });
        Ok(objects.iter().map(|object| object.handle.get_size()).sum())
    }

    /// Call when the manifest has this checkpoint and `history`.
    pub fn record_last_root(&mut self, history: Option<&History>) {
        match history {
            Some(history) if history.ends_with_root() => {
                self.root_keys = self.get_encoding().1.iterate_keys().map(str::to_owned).collect();
                self.retained_keys.extend(self.root_keys.iter().cloned());
            }
            Some(_) => {}
            None => self.root_keys.clear(),
        }
    }

    /// Returns whether the manifest with this checkpoint, which must be encoded, needs an orphan
    /// collection if it replaces `old_pins` by `new_pins`. It does if it stops naming an object that
    /// the last root lacks, and that is either left to the collection or was pinned. The erasure of a
    /// pinned object may be due already, so it must not depend on the deletion queue, which a crash loses.
    pub fn needs_collection(
        &self,
        old_pins: &BTreeMap<Position, Pin>,
        new_pins: &BTreeMap<Position, Pin>,
    ) -> bool {
        let (_, objects) = self.get_encoding();
        let linked_keys =
            BTreeSet::from_iter(objects.iterate_keys().chain(iterate_pinned_keys(new_pins)));
        let mut keys =
            self.retained_keys.iter().map(String::as_str).chain(iterate_pinned_keys(old_pins));
        keys.any(|key| !linked_keys.contains(key) && !self.root_keys.contains(key))
    }

    /// Call only after a manifest write with this checkpoint and `pins` is known to have won.
    pub fn mark_published(&mut self, registry: &ObjectRegistry, pins: &BTreeMap<Position, Pin>) {
        let (_, objects) = &self.get_encoding();
        let linked_objects = hold_manifest_objects(registry, objects, pins);
        let old_objects = std::mem::replace(&mut self.linked_objects, linked_objects);
        let linked_keys = BTreeSet::from_iter(self.linked_objects.iterate_keys());
        let retained_keys = self.retained_keys.iter().map(String::as_str);
        let kept_objects = registry.hold_objects(retained_keys.chain(linked_keys.iter().copied()));
        for objects in self.new_objects.drain(..).chain([old_objects]) {
            objects.unlink_except(&kept_objects);
        }
        self.retained_keys.retain(|key| linked_keys.contains(key.as_str()));
        (self.is_published, self.needs_permanent_root) = (true, false);
    }

    /// Returns those of `listed_keys` that the manifest does not name: first those that something
    /// holds, then the others. The caller has locked the checkpoint. Every object that a checkpoint
    /// may come to name is held, and a running merge or a pending flush holds the key of its first object.
    pub fn partition_unlinked_keys(
        &self,
        registry: &ObjectRegistry,
        mut listed_keys: Vec<String>,
    ) -> (Vec<String>, Vec<String>) {
        let held_keys = BTreeSet::from_iter(registry.list_keys());
        let linked_keys = BTreeSet::from_iter(self.linked_objects.iterate_keys());
        listed_keys.retain(|key| !linked_keys.contains(key.as_str()));
        // A build whose first object is in the manifest has ended, and its other outputs have their own holders.
        let is_running_build = |key: &str| held_keys.contains(key) && !linked_keys.contains(key);
        listed_keys
            .into_iter()
            .partition(|key| held_keys.contains(key) || is_running_build(strip_key_suffix(key)))
    }
}

fn hold_manifest_objects(
    registry: &ObjectRegistry,
    snapshot_objects: &ObjectSet,
    pins: &BTreeMap<Position, Pin>,
) -> ObjectSet {
    registry.hold_objects(snapshot_objects.iterate_keys().chain(iterate_pinned_keys(pins)))
}

fn iterate_pinned_keys(pins: &BTreeMap<Position, Pin>) -> impl Iterator<Item = &str> {
    pins.values().flat_map(|pin| pin.view.objects.iterate_keys())
}
