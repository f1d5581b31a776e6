//! Decides which of a tenant's listed objects a manifest needs. Every collection asks this module.
//!
//! A manifest needs the objects of its snapshot, of its pins, of its history and of its predecessors'
//! histories. Snapshots and pins have exact keys. The index of a history has only the names of each
//! root's objects, and one name can stand for two runs. A root with such a name is therefore read, and
//! its own keys decide.
//!
//! This is safe beside an earlier release and a deposed owner. They too read only the keys that a
//! snapshot names, and the names only ever served to keep those keys.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use lantern_api::Epoch;
use lantern_run::RunError;
use lantern_snapshot::list_state_objects;

use crate::{
    checkpoint_state::CheckpointState,
    history::{History, Predecessor, ValueReader},
    object_keys::{get_object_name, list_ambiguous_names},
};

const PREDECESSOR_READ_CONCURRENCY: usize = 16;

/// The objects that one history needs.
#[derive(Default)]
pub(crate) struct HistoryObjects {
    /// Each stands for all keys for which [`get_object_name`] returns it.
    pub names: BTreeSet<String>,
    pub keys: BTreeSet<String>,
}

impl HistoryObjects {
    fn contains_key(&self, key: &str) -> bool {
        self.keys.contains(key) || self.names.contains(get_object_name(key))
    }
}

/// Returns those keys of the listing `sizes` that `history` needs.
pub(crate) async fn select_history_keys(
    reader: &ValueReader,
    history: Option<&History>,
    sizes: &BTreeMap<String, u64>,
) -> Result<BTreeSet<String>, RunError> {
    let Some(history) = history else { return Ok(BTreeSet::new()) };
    let objects = history.list_objects(reader, &list_ambiguous_names(sizes.keys())).await?;
    Ok(sizes.keys().filter(|key| objects.contains_key(key)).cloned().collect())
}

/// Returns those keys of the listing `sizes` that one of `predecessors` may need. For an unreadable
/// predecessor, see [`Predecessor::may_need_object`].
pub(crate) async fn select_predecessor_keys(
    reader: &ValueReader,
    predecessors: &[Predecessor],
    incarnation: Epoch,
    sizes: &BTreeMap<String, u64>,
) -> Result<BTreeSet<String>, RunError> {
    let ambiguous_names = list_ambiguous_names(sizes.keys());
    let reads = predecessors.iter().map(|other| other.list_objects(reader, &ambiguous_names));
    let results: Vec<_> =
        stream::iter(Vec::from_iter(reads)).buffered(PREDECESSOR_READ_CONCURRENCY).collect().await;
    let mut keys = BTreeSet::new();
    for (predecessor, result) in predecessors.iter().zip(results) {
        let objects = match (result, predecessor.find_epoch_bound()) {
            (Err(RunError::NotFound { .. } | RunError::Corrupt { .. }), Some(_)) => {
                let mut objects = HistoryObjects::default();
                for (key, &size) in sizes {
                    if Box::pin(predecessor.may_need_object(reader, incarnation, key, size)).await?
                    {
                        objects.names.insert(get_object_name(key).to_owned());
                    }
                }
                objects
            }
            (result, _) => result?,
        };
        keys.extend(sizes.keys().filter(|key| objects.contains_key(key)).cloned());
    }
    Ok(keys)
}

/// Returns those keys of the listing `sizes` that the manifest with `state` does not need. It reads
/// nothing if the snapshot and the pins need them all.
pub(crate) async fn select_unreachable_keys(
    reader: &ValueReader,
    state: &CheckpointState,
    incarnation: Epoch,
    sizes: &BTreeMap<String, u64>,
) -> Result<BTreeSet<String>, RunError> {
    let mut keys = BTreeSet::from_iter(sizes.keys().cloned());
    for snapshot in state.pins.iter().map(|pin| &pin.2).chain([&state.snapshot]) {
        for object in list_state_objects(snapshot)? {
            keys.remove(object.handle.get_key());
        }
    }
    if !keys.is_empty() {
        let (history_keys, predecessor_keys) = futures::try_join!(
            select_history_keys(reader, state.history.as_ref(), sizes),
            select_predecessor_keys(reader, state.get_predecessors(), incarnation, sizes)
        )?;
        keys.retain(|key| !history_keys.contains(key) && !predecessor_keys.contains(key));
    }
    Ok(keys)
}
