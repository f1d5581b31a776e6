//! The history of an open tenant: its reads, and the task that makes it expire.

use std::{sync::Arc, time::Duration};

use lantern_api::{ApiError, ErrorCode, HistoryRange, Position, format_time_ms};
use lantern_log::TenantLog;
use tokio::sync::{Mutex, MutexGuard};

use crate::{
    TenantError,
    checkpointer::{Checkpointer, FlushKind},
    cursors::Cursors,
    error::Result,
    head::{Head, HeadState},
    history::{
        EXPIRY_STEP_DIVISOR, History, Predecessor, Timeline, extend_predecessor_copy,
        report_missing_history,
    },
    job::Job,
    scope::TenantScope,
    view::View,
};

/// How often a history is checked for expiry. It costs no request.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);

/// No method proves that this process still owns the tenant.
pub(crate) struct Retention {
    scope: Arc<TenantScope>,
    log: TenantLog,
    head: Arc<Head>,
    checkpointer: Arc<Checkpointer>,
    cursors: Arc<Cursors>,
    expiry_job: Job,
    purge_lock: Mutex<()>,
}

impl Retention {
    pub fn new(
        scope: Arc<TenantScope>,
        log: TenantLog,
        head: Arc<Head>,
        checkpointer: Arc<Checkpointer>,
        cursors: Arc<Cursors>,
    ) -> Arc<Self> {
        let expiry_job = Job::new("HistoryExpiry", &scope);
        let purge_lock = Mutex::default();
        Arc::new(Self { scope, log, head, checkpointer, cursors, expiry_job, purge_lock })
    }

    /// Returns the history up to at least the confirmed position.
    pub async fn get_timeline(&self) -> Result<Timeline<'_>> {
        self.get_timeline_after(Position(0)).await
    }

    /// Like [`Self::get_timeline`], but the result may lack the records up to `position`.
    pub async fn get_timeline_after(&self, position: Position) -> Result<Timeline<'_>> {
        // A separation is final, so a history that is taken after this check is at least as new.
        let may_be_inherited = self.checkpointer.get_inherited_deadline_ms().is_some();
        let mut history = self.get_history_after(position)?;
        if may_be_inherited {
            history.remove_inherited_part(&self.scope).await?;
        }
        Ok(Timeline::new(&self.scope, history))
    }

    fn get_history_after(&self, position: Position) -> Result<History, ApiError> {
        // A checkpoint publishes its history before it removes records under this lock.
        let mut head = self.head.lock_state();
        let (schema, end) = (head.get_schema().clone(), self.log.get_confirmed_position());
        let history = self.checkpointer.get_history().filter(|_| schema.get_retention_ms() > 0);
        let history = history.ok_or_else(report_missing_history)?;
        let start = history.get_last_position();
        let is_recent = (start.next().max(head.get_schema_position())..=end).contains(&position);
        let skipped_count = if is_recent { (position.0 - start.0) as usize } else { 0 };
        let records = head.get_unarchived_records().get_range(start, end);
        let records = records.ok_or_else(report_missing_history)?[skipped_count..].to_vec();
        drop(head);
        let mut history = Arc::unwrap_or_clone(history);
        history.extend_tail(is_recent.then_some((position, schema)), records);
        Ok(history)
    }

    /// Awaits `read`, once the head has all records. An object that is missing because it has expired
    /// meanwhile is no corruption.
    pub async fn detect_expiry<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        self.head.wait_for_download(HeadState::find_download).await?;
        let get_start = || self.checkpointer.get_history().map(|history| history.get_start());
        let start = get_start();
        match Box::pin(read).await {
            Err(error) if error.get_unreadable_data_error().is_some() && get_start() != start => {
                let message = "a part of the history expired while it was read";
                Err(ApiError::new(ErrorCode::Unavailable, message).into())
            }
            result => result,
        }
    }

    pub async fn find_position(&self, time_ms: u64) -> Result<Position> {
        // An unconfirmed record may have an earlier timestamp, and would change the answer later.
        self.log.wait_confirmed(self.log.get_last_position()).await?;
        self.detect_expiry(async { self.get_timeline().await?.select_position(time_ms).await })
            .await
    }

    /// Returns whether `position` is known to be within the retention.
    #[lantern_runtime::boxed_future]
    pub async fn has_position(&self, position: Position) -> bool {
        let check = async { self.get_timeline().await?.check_position(position).await };
        self.detect_expiry(check).await.is_ok()
    }

    /// Returns the view at `position`, and keeps it like that of a cursor for the next read.
    /// Later reads do not renew it, because the history may replace the root whose runs it has.
    pub async fn read_view(&self, position: Position) -> Result<View> {
        self.detect_expiry(async {
            let timeline = self.get_timeline().await?;
            timeline.check_position(position).await?;
            if let Some(view) = self.cursors.find_view((position, 0)) {
                return Ok(view);
            }
            let view = timeline.load_view(position).await?;
            self.cursors.retain_view(view.clone(), position);
            Ok(view)
        })
        .await
    }

    /// Returns the view of the root at `position`, or `None` if the history has none there.
    pub async fn open_root(&self, position: Position) -> Result<Option<View>> {
        let history = self.checkpointer.get_history();
        let Some(history) = history.filter(|history| history.get_start().0 <= position) else {
            return Ok(None);
        };
        Timeline::new(&self.scope, Arc::unwrap_or_clone(history)).open_root(position).await
    }

    pub async fn read_range(&self) -> Result<HistoryRange> {
        self.detect_expiry(async {
            let timeline = match self.get_timeline().await {
                Err(TenantError::Api(error)) if error.code == ErrorCode::SnapshotExpired => {
                    let position = self.log.get_confirmed_position();
                    return Ok(HistoryRange {
                        earliest_position: position,
                        earliest_time: None,
                        position,
                    });
                }
                result => result?,
            };
            let (time_ms, (start, start_time_ms)) =
                (timeline.get_earliest_time_ms(), timeline.get_start());
            // Timestamps never descend, so any number of retained records can have the start's time.
            let earliest_position = match time_ms == start_time_ms {
                true => start,
                false => timeline.find_position(time_ms).await?,
            };
            Ok(HistoryRange {
                earliest_position,
                earliest_time: Some(format_time_ms(time_ms)),
                position: timeline.get_last_position(),
            })
        })
        .await
    }

    /// Returns whether the history already is what a retention of `seconds` requires.
    pub fn has_retention(&self, seconds: u64) -> bool {
        match self.checkpointer.get_history() {
            None => seconds == 0,
            Some(history) => {
                history.get_retention_ms() / 1000 == seconds
                    && self.get_history_after(Position(0)).is_ok()
            }
        }
    }

    /// Returns whether the settings have another retention than the last manifest's history.
    pub fn is_retention_pending(&self) -> bool {
        let retention_ms = self.head.lock_state().get_schema().get_retention_ms();
        retention_ms
            != self.checkpointer.get_history().map_or(0, |history| history.get_retention_ms())
    }

    /// Starts the task that removes expired history, if the tenant has a history or needs one.
    pub fn start_expiry(self: &Arc<Self>) {
        if self.is_enabled() {
            self.expiry_job.start_or_repeat(self, Self::run_expiry);
        }
    }

    fn is_enabled(&self) -> bool {
        self.checkpointer.get_history().is_some()
            || self.checkpointer.find_predecessor_due_time_ms().is_some()
            || self.head.lock_state().get_schema().get_retention_ms() > 0
    }

    async fn run_expiry(self: Arc<Self>) -> Result<()> {
        // An earlier release has stored its predecessors only in the manifest.
        let predecessors = self.checkpointer.list_unexpired_predecessors();
        if let Err(error) = Box::pin(extend_predecessor_copy(&self.scope, predecessors)).await {
            self.scope.report_failure("PredecessorCopy", &error.into());
        }
        // Without a last epoch, damage to a predecessor would stop the erasure of this tenant.
        if !self.checkpointer.list_unexpired_predecessors().iter().all(Predecessor::has_last_epoch)
            && let Err(error) = Box::pin(self.checkpointer.update_predecessors()).await
        {
            self.scope.report_failure("PredecessorKey", &error);
        }
        // A record that no checkpoint covers, and when it was first seen. A tenant that is written
        // slowly may have no other reason to checkpoint.
        let mut oldest_record = None;
        let (mut collected_root_count, mut collection_time_ms) = (0, 0);
        while self.is_enabled() {
            let now_ms = self.scope.get_context().get_expiry_cutoff_ms();
            if let Err(error) = self.checkpointer.separate_inherited_history().await {
                self.scope.report_failure("HistorySeparation", &error);
            }
            oldest_record = (oldest_record.or(Some((self.log.get_confirmed_position(), now_ms))))
                .filter(|(position, _)| *position > self.log.get_checkpoint_position());
            let max_record_age_ms =
                self.head.lock_state().get_schema().get_retention_ms() / EXPIRY_STEP_DIVISOR;
            let due_time_ms =
                self.checkpointer.get_history().and_then(|history| history.get_due_time_ms());
            let due_time_ms = due_time_ms
                .into_iter()
                .chain(self.checkpointer.find_predecessor_due_time_ms())
                .min();
            if (self.is_retention_pending()
                || due_time_ms.is_some_and(|time_ms| time_ms <= now_ms)
                || oldest_record.is_some_and(|(_, time_ms)| time_ms + max_record_age_ms <= now_ms))
                && let Err(error) = self.publish_history().await
            {
                self.scope.report_failure("HistoryExpiry", &error);
            }
            // A collection reads every page, so thinned roots get one only as often as expired ones.
            let root_count = self
                .checkpointer
                .get_history()
                .map_or(0, |history| history.get_thinned_root_count());
            if root_count != collected_root_count
                && collection_time_ms + max_record_age_ms <= now_ms
            {
                (collected_root_count, collection_time_ms) = (root_count, now_ms);
                self.checkpointer.start_orphan_collection();
            }
            tokio::time::sleep(EXPIRY_INTERVAL).await;
        }
        Ok(())
    }

    async fn publish_history(&self) -> Result<()> {
        let mut checkpoint = self.checkpointer.flush_unlocked(FlushKind::Requested).await?;
        self.checkpointer
            .publish_checkpoint(&mut checkpoint, self.checkpointer.get_unexpired_pins())
            .await
    }

    /// Held from before a purge takes its position until it has published its manifest. Otherwise
    /// an earlier purge could start the history after that position, with runs not yet compacted.
    pub async fn lock_purge(&self) -> MutexGuard<'_, ()> {
        self.purge_lock.lock().await
    }
}
