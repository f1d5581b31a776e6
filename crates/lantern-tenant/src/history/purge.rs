//! Starts a history again after a purge, without a gap in the change feed.

use bytes::Bytes;
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_run::RunError;

use super::{
    History, RootCandidate, ValueReader,
    archive::{Archive, get_record_time_ms},
    index::Entry,
    write_archive,
};
use crate::scope::TenantScope;

impl History {
    /// Returns the position before the first record.
    pub(super) fn get_feed_start(&self) -> Position {
        let first_archive = self.archives.get_entries().first();
        first_archive.map_or(self.get_start().0, |archive| Position(archive.position.0 - 1))
    }

    /// Returns a history whose only root is `root`, the checkpoint that `records` lead to. It keeps
    /// the records from `purge_position` on, which were committed during the compaction.
    pub async fn purge_before(
        mut self,
        scope: &TenantScope,
        purge_position: Position,
        records: Vec<Bytes>,
        mut root: RootCandidate,
    ) -> Result<Self, RunError> {
        let record_time_ms = records.last().map_or(0, |record| get_record_time_ms(record));
        root.time_ms = root.time_ms.max(self.last_time_ms).max(record_time_ms);
        self.tail.records.extend(records);
        let history = Self::start(scope, &root).await?;
        match self.archive_only_after(scope, Position(purge_position.0 - 1)).await {
            Ok(()) => Ok(Self { archives: self.archives, ..history }),
            // Damage must not prevent an erasure.
            Err(RunError::Corrupt { .. } | RunError::NotFound { .. }) => Ok(history),
            Err(error) => Err(error),
        }
    }

    /// Makes the archives hold exactly the records after `start`.
    async fn archive_only_after(
        &mut self,
        scope: &TenantScope,
        start: Position,
    ) -> Result<(), RunError> {
        let reader = &ValueReader::from_scope(scope, Priority::Checkpoint);
        let has_purged_record = |archive: &Entry| archive.position <= start;
        let last_leaf = self.archives.find_last_leaf(reader, has_purged_record).await?;
        self.archives.remove_prefix(reader, has_purged_record).await?;
        if let Some(leaf) = last_leaf.filter(|_| start < self.tail.base_position) {
            let mut archive: Archive = reader.read_value(&leaf.value).await?;
            archive.split_until(start);
            if !archive.records.is_empty() {
                self.archives.prepend_leaf(write_archive(scope, archive).await?);
            }
        }
        self.tail.split_until(start);
        self.archive_tail(scope).await
    }
}
