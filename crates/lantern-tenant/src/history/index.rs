//! An ordered sequence that grows at its end and expires at its start.
//!
//! Each `PAGE_ENTRY_COUNT` entries of one level are replaced by a reference to a page that holds
//! them, so the manifest has a logarithmic number of entries.

use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::Position;
use lantern_run::RunError;
use lantern_threshold::Threshold;
use serde::{Deserialize, Serialize};

use super::store::{ValueLocation, ValueReader, write_value};
use crate::scope::TenantScope;

/// Pages add one PUT to every 15 entries, and 65,000 entries have four levels.
const PAGE_ENTRY_COUNT: Threshold = Threshold::new(16, 2..=4);
const READ_CONCURRENCY: usize = 32;

/// A page has the `position` and `time_ms` of its first entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub position: Position,
    pub time_ms: u64,
    /// 0 for a leaf. Otherwise `value` is a page of entries of the level below.
    pub level: u8,
    pub value: ValueLocation,
    /// The names of the runs and dead marks that the value of a leaf references.
    pub object_names: Vec<String>,
    /// The cost of replaying a root from the one before it, if that is possible and known.
    #[serde(skip)]
    pub replay_cost: Option<u64>,
}

/// The first entry is always a leaf. Each predicate must hold for a prefix of the leaves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PagedIndex {
    entries: Vec<Entry>,
}

impl PagedIndex {
    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn from_leaf(leaf: Entry) -> Self {
        Self { entries: vec![leaf] }
    }

    pub fn prepend_leaf(&mut self, leaf: Entry) {
        self.entries.insert(0, leaf);
    }

    /// Removes the entry at `index`, a leaf other than the last, and returns the next entry.
    pub fn remove_leaf(&mut self, index: usize) -> &mut Entry {
        self.entries.remove(index);
        &mut self.entries[index]
    }

    /// The newest `unpaged_count` entries stay out of pages.
    pub async fn push_leaf(
        &mut self,
        scope: &TenantScope,
        leaf: Entry,
        unpaged_count: usize,
    ) -> Result<(), RunError> {
        self.entries.push(leaf);
        let newest = self.entries.split_off(self.entries.len().saturating_sub(unpaged_count));
        let page_size = PAGE_ENTRY_COUNT.get_limit_for(self.entries.len());
        while let Some(start @ 1..) = self.entries.len().checked_sub(page_size)
            && self.entries[start..].iter().all(|entry| entry.level == self.entries[start].level)
        {
            let page = self.entries.split_off(start);
            let (level, value) = (page[0].level + 1, write_value(scope, &page).await?);
            self.entries.push(Entry { level, value, object_names: Vec::new(), ..page[0] });
        }
        self.entries.extend(newest);
        Ok(())
    }

    /// Returns the last leaf for which `is_in_prefix` holds.
    pub async fn find_last_leaf(
        &self,
        reader: &ValueReader,
        is_in_prefix: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>, RunError> {
        let mut found = self.entries.iter().rfind(|entry| is_in_prefix(entry)).cloned();
        while let Some(page) = found.take_if(|entry| entry.level > 0) {
            let entries: Vec<Entry> = reader.read_value(&page.value).await?;
            found = entries.into_iter().rfind(&is_in_prefix);
        }
        Ok(found)
    }

    /// Removes the leaves for which `is_in_prefix` holds.
    pub async fn remove_prefix(
        &mut self,
        reader: &ValueReader,
        is_in_prefix: impl Fn(&Entry) -> bool,
    ) -> Result<(), RunError> {
        loop {
            let prefix_length = self.entries.partition_point(&is_in_prefix);
            self.entries.drain(..prefix_length.saturating_sub(1));
            let replacement: Vec<Entry> = match self.entries.first() {
                Some(page) if page.level > 0 => reader.read_value(&page.value).await?,
                Some(_) if prefix_length > 0 => Vec::new(),
                _ => return Ok(()),
            };
            self.entries.splice(..1, replacement);
        }
    }

    /// Keeps only the leaves for which `is_in_prefix` holds.
    pub async fn retain_prefix(
        &mut self,
        reader: &ValueReader,
        is_in_prefix: impl Fn(&Entry) -> bool,
    ) -> Result<(), RunError> {
        loop {
            self.entries.retain(&is_in_prefix);
            let Some(page) = self.entries.pop_if(|entry| entry.level > 0) else { return Ok(()) };
            self.entries.extend(reader.read_value::<Vec<Entry>>(&page.value).await?);
        }
    }

    /// Returns the leaves from the last one at or before `start` up to `end`, and their pages.
    pub async fn list_range(
        &self,
        reader: &ValueReader,
        start: Option<Position>,
        end: Position,
    ) -> Result<(Vec<Entry>, Vec<Entry>), RunError> {
        let (mut entries, mut pages) = (self.entries.clone(), Vec::new());
        loop {
            entries.retain(|entry| entry.position <= end);
            let prefix_length = entries.partition_point(|entry| Some(entry.position) <= start);
            entries.drain(..prefix_length.saturating_sub(1));
            if entries.iter().all(|entry| entry.level == 0) {
                return Ok((entries, pages));
            }
            pages.extend(entries.iter().filter(|entry| entry.level > 0).cloned());
            let expand_entry = |entry: Entry| async move {
                match entry.level {
                    0 => Ok(vec![entry]),
                    _ => reader.read_value(&entry.value).await,
                }
            };
            entries = stream::iter(entries)
                .map(expand_entry)
                .buffered(READ_CONCURRENCY)
                .try_concat()
                .await?;
        }
    }
}
