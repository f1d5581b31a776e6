//! Snapshots that skip the lookups of written ids in stored runs.
//!
//! [`Snapshot::apply`] finds the old copy of every written row, which on an empty cache downloads a
//! key block for each scattered id. A *provisional* snapshot only adds those ids to a set of
//! *superseded* ids: a row of a stored run is dead if it has a dead mark or its id is in that set.
//!
//! A lookup by id checks the set, so point reads and graph traversals are exact. The indexes yield
//! ordinals and know only the dead marks, so a filter may also match superseded copies. Its caller
//! passes the matching ids to [`Snapshot::mark_superseded_rows`], and evaluates the filter again.
//! That reads only key blocks which the first evaluation has read already.
//!
//! Counts, sizes and scores of a provisional snapshot include the superseded copies, so it must not
//! answer queries, and it cannot be merged or encoded.

use std::sync::Arc;

use foldhash::HashSet;
use futures::future::try_join_all;
use lantern_run::{CompactString, FilterUse, IdBatch, RunError};

use crate::apply::KeyLookupMode;
use crate::snapshot::SnapshotState;
use crate::{Change, Part, PartKind, Snapshot};

pub(crate) type SupersededIds = Arc<HashSet<CompactString>>;

impl Snapshot {
    /// Like [`Self::apply`], but returns a provisional snapshot. It reads key tables only for the
    /// ids of bulk patches.
    pub async fn apply_provisionally(&self, changes: &[Change]) -> Result<Self, RunError> {
        self.apply_changes(changes, KeyLookupMode::SkipStoredRuns).await
    }

    /// Returns the number of superseded ids, which is 0 unless this snapshot is provisional. Each
    /// has at most one copy that lacks a dead mark.
    pub fn count_superseded_ids(&self) -> usize {
        self.0.parts.get_loaded().and_then(find_superseded_ids).map_or(0, |ids| ids.len())
    }

    /// Returns this snapshot with dead marks for the superseded copies of `ids`, or `None` if none of
    /// `ids` is superseded. With `ids` of `None`, it marks all superseded copies.
    #[lantern_runtime::boxed_future]
    pub async fn mark_superseded_rows(
        &self,
        ids: Option<&[String]>,
    ) -> Result<Option<Self>, RunError> {
        let mut state = self.fork_state().await?;
        let superseded_ids = find_superseded_ids(&state.parts).cloned().unwrap_or_default();
        let mut ids: Vec<&str> = match ids {
            Some(ids) => ids.iter().map(String::as_str).collect(),
            None => superseded_ids.iter().map(CompactString::as_str).collect(),
        };
        ids.retain(|id| superseded_ids.contains(*id));
        if ids.is_empty() {
            return Ok(None);
        }
        ids.sort_unstable();
        let (batch, mut lookups) = (&IdBatch::new(ids), Vec::new());
        for part in state.parts.iter_mut().filter(|part| part.get_kind() == PartKind::Stored) {
            lookups.push(async move {
                let matches = part.find_ordinals(batch, FilterUse::All).await?;
                part.mark_rows_dead(matches.into_iter().map(|(_, ordinal)| ordinal));
                Ok::<_, RunError>(())
            });
        }
        try_join_all(lookups).await?;
        Ok(Some(state.into_snapshot()))
    }
}

impl SnapshotState {
    pub(crate) fn add_superseded_ids(&mut self, new_ids: &[&str]) {
        let mut ids = find_superseded_ids(&self.parts).cloned().unwrap_or_default();
        Arc::make_mut(&mut ids).extend(new_ids.iter().copied().map(CompactString::from));
        for part in self.parts.iter_mut().filter(|part| part.get_kind() == PartKind::Stored) {
            part.superseded_ids = Some(ids.clone());
        }
    }
}

/// All stored runs of a provisional snapshot share one set.
fn find_superseded_ids(parts: &[Part]) -> Option<&SupersededIds> {
    parts.iter().find_map(|part| part.superseded_ids.as_ref())
}
