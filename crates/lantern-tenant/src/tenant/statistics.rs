//! What a [`Tenant`] reports about its size and its activity, without a request to the bucket.

use lantern_api::ApiError;
use lantern_snapshot::PartKind;

use super::Tenant;
use crate::{engine::Engine, policy::RunSize};

/// This many commits await their segment when they keep one core busy.
const UNCONFIRMED_COMMITS_PER_CORE: u64 = 128;

/// The size and activity of one tenant in this epoch.
#[derive(Clone, Debug, Default)]
pub struct TenantStatistics {
    /// Records that were recovered or got a position.
    pub record_count: u64,
    pub record_bytes: u64,
    pub query_count: u64,
    /// Bytes of log records that no checkpoint covers.
    pub memtable_bytes: u64,
    /// As of the last applied record.
    pub row_count: u64,
    /// Runs in the bucket.
    pub run_count: usize,
    pub run_bytes: u64,
    /// The share of `run_bytes` that request ids take.
    pub request_bytes: u64,
    /// An estimate of the share of `run_bytes` that a full compaction would reclaim.
    pub dead_bytes: u64,
    /// Whether a release would end a cursor.
    pub has_cursors: bool,
    /// Whether a release would end the view on which the pages of a search are ranked.
    pub has_search_pages: bool,
    pub has_pins: bool,
    /// Whether a release would end a cursor, or delay a merge, a collection or a pin's expiry.
    pub is_busy: bool,
    /// Whether a release would discard the work of a merge, a compaction or an index build.
    pub is_rewriting: bool,
    /// The corruption that keeps checkpoints from finishing. Commits are refused with it.
    pub failure: Option<ApiError>,
}

impl Tenant {
    pub fn get_statistics(&self) -> TenantStatistics {
        let (engine, view) = (&self.engine, self.engine.replica.get_view());
        let (has_pins, has_cursors) = (engine.checkpointer.has_pins(), !engine.cursors.is_empty());
        let mut statistics = TenantStatistics {
            query_count: engine.reads.get_query_count(),
            row_count: view.snapshot.get_row_count(),
            has_search_pages: !engine.reads.search_pages.views.is_empty(),
            is_rewriting: engine.maintenance.has_pending_compaction()
                || !engine.checkpointer.list_uncleaned_restores().is_empty()
                || engine.sequencer.is_indexing(),
            has_pins,
            has_cursors,
            failure: self.get_failure(),
            ..Default::default()
        };
        let head = engine.head.lock_state();
        statistics.record_count = head.get_record_count();
        statistics.record_bytes = head.get_record_bytes();
        statistics.memtable_bytes = head.get_memtable_bytes();
        drop(head);
        for part in
            view.snapshot.get_part_statistics().iter().filter(|part| part.kind == PartKind::Stored)
        {
            statistics.is_rewriting |= part.is_reserved;
            statistics.run_count += 1;
            statistics.run_bytes += part.summary.byte_count;
            statistics.request_bytes += part.summary.request_bytes;
            statistics.dead_bytes += RunSize::estimate(part, 0).dead_bytes;
        }
        statistics.is_busy = has_cursors
            || has_pins
            || statistics.has_search_pages
            || statistics.is_rewriting
            || engine.checkpointer.is_collecting_orphans();
        statistics
    }

    /// Returns [`TenantStatistics::failure`] without visiting the runs.
    pub fn get_failure(&self) -> Option<ApiError> {
        self.engine.checkpointer.get_run_count().err()
    }

    /// Returns the number of the tenant's queries, checkpoints and merges that have work left here.
    /// Its commits count as one for each core that they use.
    pub fn count_running_tasks(&self) -> usize {
        let Engine { log, reads, maintenance, .. } = &*self.engine;
        let commit_count = log.get_last_position().0.saturating_sub(log.get_confirmed_position().0);
        reads.count_running_queries()
            + maintenance.count_builds()
            + commit_count.div_ceil(UNCONFIRMED_COMMITS_PER_CORE) as usize
    }

    /// Returns the bytes of log records that no checkpoint covers.
    pub fn get_memtable_bytes(&self) -> u64 {
        self.engine.head.lock_state().get_memtable_bytes()
    }

    pub fn estimate_key_download(&self) -> crate::KeyDownloadEstimate {
        self.engine.maintenance.estimate_key_download()
    }

    /// Returns the keys of the objects that the manifest, a pin or a reader of this tenant holds.
    pub fn list_object_keys(&self) -> Vec<String> {
        self.engine.scope.get_objects().list_keys()
    }
}
