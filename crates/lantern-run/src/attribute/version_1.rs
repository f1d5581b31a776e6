//! Adapts dictionaries of format version 1, which index a timestamp by its written text alone.
//!
//! The first query that compares the instants of a path converts that path's keys in memory. A
//! merge indexes the run's rows again, which ends the need for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use lantern_index::attribute::{DictionaryBuilder, KeyRange, convert_version_1_timestamp};
use lantern_scheduler::PriorityCell;
use parking_lot::Mutex;

use super::PathIndex;
use super::memory::PathDictionary;
use crate::RunError;

/// Holds `None` for a path without timestamps.
type Conversion = Arc<PriorityCell<Option<PathDictionary>>>;

/// The converted dictionaries of one run, by encoded path.
#[derive(Default)]
pub(super) struct ConvertedPaths(Mutex<BTreeMap<Vec<u8>, Conversion>>);

impl ConvertedPaths {
    /// Returns the dictionary that replaces the stored `index` of `path`, if it has timestamps.
    pub async fn load_dictionary(
        &self,
        path: &[u8],
        index: &PathIndex<'_>,
    ) -> Result<Option<PathDictionary>, RunError> {
        let is_known = self.0.lock().contains_key(path);
        // Paths that the run does not have get no entry, which bounds the map.
        if !is_known
            && !index.walk_values(&KeyRange::cover_digit_strings(), false).advance().await?
        {
            return Ok(None);
        }
        let conversion = self.0.lock().entry(path.to_vec()).or_default().clone();
        conversion.get_or_try_init(|| convert_dictionary(index)).await.cloned()
    }

    pub fn get_memory_bytes(&self) -> usize {
        let conversions = self.0.lock();
        let dictionaries = conversions.values().filter_map(|conversion| conversion.get()?.as_ref());
        dictionaries.flat_map(|dictionary| dictionary.blocks.iter()).map(|block| block.len()).sum()
    }
}

async fn convert_dictionary(index: &PathIndex<'_>) -> Result<Option<PathDictionary>, RunError> {
    let mut walk = index.walk_values(&KeyRange::cover_digit_strings(), false);
    loop {
        if !walk.advance().await? {
            return Ok(None);
        } else if convert_version_1_timestamp(walk.get_value()).is_some() {
            break;
        }
    }
    let (mut value_bytes, mut occurrences) = (Vec::new(), Vec::new());
    let mut walk = index.walk_whole_range(&KeyRange::cover_prefix(&[]));
    while walk.advance().await? {
        let mut add_value = |value: &[u8]| {
            let range = value_bytes.len()..value_bytes.len() + value.len();
            value_bytes.extend_from_slice(value);
            walk.visit_ordinals(|ordinal| occurrences.push((ordinal, range.clone())))
        };
        match convert_version_1_timestamp(walk.get_value()) {
            Some(values) => values.iter().try_for_each(|value| add_value(value))?,
            None => add_value(walk.get_value())?,
        }
    }
    let mut builder = DictionaryBuilder::default();
    builder
        .add_values(occurrences.into_iter().map(|(ordinal, range)| (ordinal, &value_bytes[range])));
    Ok(Some(PathDictionary::new(builder, index.row_count).await))
}
