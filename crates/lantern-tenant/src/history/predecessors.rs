//! The histories of the deleted tenants that had this name before.
//!
//! Creating a tenant by mistake must make no deletion final, but the new tenant may belong to someone
//! else. So the manifest keeps the old history until its own deadline, apart from the new one, and
//! only an operator's copy reads it.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_api::{Epoch, Position};
use lantern_bucket::Priority;
use lantern_run::RunError;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    History, ValueReader,
    archive::Archive,
    index::Entry,
    list_root_names,
    predecessor_copy::extend_predecessor_copy,
    store::{ObjectKind, ValueLocation, write_value_object},
};
use crate::{
    object_keys::{create_object_key, get_object_name, parse_object_epoch},
    reachability::HistoryObjects,
    scope::TenantScope,
};

/// In the name of a predecessor's object, this precedes the highest epoch of the objects that it names.
const LAST_EPOCH_PREFIX: &str = "-last";

/// Returns a new key for `history`. Its last epoch is in the key, which outlasts damage to the object.
async fn create_history_key(scope: &TenantScope, history: &History) -> Result<String, RunError> {
    let mut key = create_object_key(scope);
    match history.list_object_names(&ValueReader::from_scope(scope, Priority::Checkpoint)).await {
        Ok(names) => {
            let epoch =
                names.iter().filter_map(|name| parse_object_epoch(name)).max().unwrap_or_default();
            let offset = key.rfind('-').expect("a hyphen follows the epoch of a key");
            key.insert_str(offset, &format!("{LAST_EPOCH_PREFIX}{epoch}"));
        }
        Err(error @ RunError::Bucket(_)) => return Err(error),
        // A damaged history must not prevent the reuse of its name.
        Err(_) => {}
    }
    Ok(key)
}

/// Applies [`Predecessor::update_history`] to the intact `predecessors`. Returns whether any changed.
pub(crate) async fn update_predecessors(
    scope: &TenantScope,
    predecessors: &mut [Predecessor],
) -> Result<bool, RunError> {
    let mut updates = Vec::new();
    for predecessor in predecessors {
        updates.push(async move {
            match predecessor.update_history(scope).await {
                Err(RunError::NotFound { .. } | RunError::Corrupt { .. }) => Ok(false),
                result => result,
            }
        });
    }
    Ok(try_join_all(updates).await?.contains(&true))
}

/// Returns `None` unless all of `bytes` are the encoding of one `T`.
fn decode_exactly<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    positions: Range<Position>,
    times_ms: Range<u64>,
    /// The bucket has a reminder for this time.
    pub erasure_time_ms: u64,
    history: ValueLocation,
    /// The first incarnation of a later tenant that another one has replaced. Only a predecessor
    /// without a last epoch has it.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub later_incarnation: Option<Epoch>,
}

impl Predecessor {
    /// Stores `history`, whose successor was created at `end_time_ms`.
    pub async fn store(
        scope: &TenantScope,
        history: &History,
        end_position: Position,
        end_time_ms: u64,
    ) -> Result<Self, RunError> {
        let (start_position, start_time_ms) = history.get_start();
        let key = Box::pin(create_history_key(scope, history)).await?;
        let predecessor = Self {
            positions: start_position..end_position,
            times_ms: start_time_ms..end_time_ms,
            erasure_time_ms: history.get_erasure_time_ms(),
            history: write_value_object(scope, key, history).await?,
            later_incarnation: None,
        };
        Box::pin(extend_predecessor_copy(scope, vec![predecessor.clone()])).await?;
        Ok(predecessor)
    }

    /// Returns whether the key of the history's object has the last epoch, which earlier releases omit.
    pub fn has_last_epoch(&self) -> bool {
        self.find_epoch_bound().is_some_and(|(name, _)| name.contains(LAST_EPOCH_PREFIX))
    }

    /// Call when a new incarnation replaces `incarnation`, which [`Self::may_need_object`] needs.
    pub fn record_incarnation(&mut self, incarnation: Epoch) {
        if !self.has_last_epoch() && incarnation.0 > 1 {
            self.later_incarnation.get_or_insert(incarnation);
        }
    }

    /// Stores the history again if a part has expired or its key lacks the last epoch. Returns
    /// whether it did.
    async fn update_history(&mut self, scope: &TenantScope) -> Result<bool, RunError> {
        let reader = ValueReader::from_scope(scope, Priority::Checkpoint);
        let mut history = self.read_history(&reader).await?;
        if !history.shorten_intact(scope).await? && self.has_last_epoch() {
            return Ok(false);
        }
        // The new key of a damaged history would have a higher bound than the old one.
        history.list_object_names(&reader).await?;
        let key = create_history_key(scope, &history).await?;
        self.history = write_value_object(scope, key, &history).await?;
        extend_predecessor_copy(scope, vec![self.clone()]).await?;
        Ok(true)
    }

    /// Earlier releases store a small history in the manifest.
    pub(super) fn is_inline(&self) -> bool {
        matches!(self.history, ValueLocation::Inline(_))
    }

    pub fn contains_point(&self, position: Option<Position>, time_ms: Option<u64>) -> bool {
        position.is_some_and(|position| self.positions.contains(&position))
            || time_ms.is_some_and(|time_ms| self.times_ms.contains(&time_ms))
    }

    pub async fn read_history(&self, reader: &ValueReader) -> Result<History, RunError> {
        reader.read_value(&self.history).await
    }

    /// Returns the name of the history's object, and an upper bound of the epochs of those that it names.
    pub fn find_epoch_bound(&self) -> Option<(&str, Epoch)> {
        let ValueLocation::Object { name, .. } = &self.history else { return None };
        let suffix = name.split_once(LAST_EPOCH_PREFIX).map_or(name.as_str(), |(_, suffix)| suffix);
        Some((name, parse_object_epoch(suffix)?))
    }

    /// Returns whether this predecessor, which is unreadable, may need the object `key` of `size`
    /// bytes once it is repaired. `incarnation` is that of the name's last tenant, or 0 if unknown.
    ///
    /// Without a last epoch, the bound includes epochs of a later tenant. Of those, a predecessor
    /// needs no run and no dead marks, and no archive or page after its own positions.
    pub async fn may_need_object(
        &self,
        reader: &ValueReader,
        incarnation: Epoch,
        key: &str,
        size: u64,
    ) -> Result<bool, RunError> {
        let name = get_object_name(key);
        let (Some((history_name, bound)), Some(epoch)) =
            (self.find_epoch_bound(), parse_object_epoch(name))
        else {
            return Ok(true);
        };
        let incarnation = self.later_incarnation.unwrap_or(incarnation);
        let is_later_epoch = |epoch| epoch >= bound || (Epoch(2)..=epoch).contains(&incarnation);
        if name == history_name || epoch > bound || self.has_last_epoch() || !is_later_epoch(epoch)
        {
            return Ok(name == history_name || epoch <= bound);
        }
        let bytes = match reader.classify_object(key, size).await? {
            ObjectKind::RunOrMarks => return Ok(false),
            ObjectKind::HistoryValue(bytes) => bytes,
            ObjectKind::Unknown => return Ok(true),
        };
        let end = self.positions.end;
        let is_later_page = |page: Vec<Entry>| page.iter().any(|entry| entry.position > end);
        let is_later_root = |root: Bytes| {
            list_root_names(&root).is_ok_and(|names| {
                names.iter().filter_map(|name| parse_object_epoch(name)).any(is_later_epoch)
            })
        };
        // Every type as which the value decodes must agree.
        let verdicts = [
            decode_exactly(&bytes).map(|archive: Archive| archive.base_position >= end),
            decode_exactly(&bytes).map(is_later_page),
            decode_exactly(&bytes).map(is_later_root),
        ];
        Ok(verdicts.contains(&Some(false)) || !verdicts.contains(&Some(true)))
    }

    /// Returns the objects that this predecessor needs; see [`History::list_objects`].
    pub async fn list_objects(
        &self,
        reader: &ValueReader,
        ambiguous_names: &BTreeSet<&str>,
    ) -> Result<HistoryObjects, RunError> {
        let history = self.read_history(reader).await?;
        let mut objects = history.list_objects(reader, ambiguous_names).await?;
        if let ValueLocation::Object { name, .. } = &self.history {
            objects.names.insert(name.clone());
        }
        Ok(objects)
    }
}
