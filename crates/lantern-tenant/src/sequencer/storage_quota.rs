//! Holds a tenant's commits to its quota `logical_bytes`.
//!
//! A record adds at most its expanded size, so an upper bound decides all commits that are not near
//! the quota. The others are applied to a private copy of the head and measured exactly.
//!
//! That reads the rows of bulk patches once. The manifest keeps the result, so a successor reads none.

use std::{
    cmp::Reverse,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use lantern_api::{ApiError, CommitRequest, Operation, SettingKey};
use lantern_run::SizePrecision;
use lantern_scheduler::{Class, TaskSize, run_in_class};

use super::Sequencer;
use crate::{
    error::{Result, verify_corruption},
    head::HeadState,
    record::measure_expanded_record,
    view::View,
};

/// Indexing in place adds 4 bytes, without any record, for each component of at least 2 bytes of JSON.
const MAX_INDEXING_GROWTH_FACTOR: u64 = 3;

/// When the upper bound exceeds this percentage of the quota, the owner tightens it in the background.
const MEASUREMENT_START_PERCENT: u64 = 90;
/// It reads the patched rows unless the dead rows alone take the bound below this percentage.
const MEASUREMENT_END_PERCENT: u64 = 80;

fn has_bulk_patch(record: &[u8]) -> bool {
    measure_expanded_record(record) > record.len() as u64
}

/// An upper bound on the logical size. The least one is the tightest of the newest schema.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SizeBound {
    /// The generation of the schema under which it was measured.
    generation: Reverse<u64>,
    /// Apart from indexing in place, the size is at most `HeadState::record_bytes` plus this.
    offset: i64,
}

impl SizeBound {
    pub const UNKNOWN: Self = Self { generation: Reverse(0), offset: i64::MAX };
}

/// The tenant's logical size with and without one more record.
pub(super) struct Growth {
    /// `HeadState::record_bytes` at the head that was measured.
    record_bytes: u64,
    old_bytes: u64,
    new_bytes: u64,
}

impl Growth {
    fn exceeds_quota(&self, quota: u64) -> bool {
        self.new_bytes > self.old_bytes.max(quota)
    }
}

pub(super) enum StorageVerdict {
    Fits,
    /// The record needs a [`Growth`] at the present head.
    Unmeasured,
    Exceeds(ApiError),
}

impl Sequencer {
    /// Returns the quota, unless `record`, which holds the effects of `request`, certainly fits.
    pub(super) fn find_quota_to_check(
        &self,
        state: &HeadState,
        request: &CommitRequest,
        record: &[u8],
    ) -> Option<u64> {
        use Operation::*;
        let quota = state.get_schema().get_setting(SettingKey::LogicalBytes)?;
        let may_add_data = |operation: &Operation| match operation {
            Delete(_) | DeleteWhere(_) | DeleteEdges(_) => false,
            Upsert(_) | Patch(_) | PatchWhere(_) | UpsertEdge(_) => true,
        };
        (self.compute_max_size(state, record) > quota
            && request.operations.iter().any(may_add_data))
        .then_some(quota)
    }

    /// Returns an upper bound on the logical size after the head and `record`.
    pub(super) fn compute_max_size(&self, state: &HeadState, record: &[u8]) -> u64 {
        let view = self.replica.get_view();
        self.record_size_bound(&view, view.snapshot.get_max_logical_bytes());
        let (bound, schema) = (*self.size_bound.lock(), state.get_schema());
        let may_have_new_vectors = bound.generation.0 != schema.get_drop_generation()
            || schema.iterate_vector_fields().count() > schema.vectors.len();
        (state.get_record_bytes() + measure_expanded_record(record))
            .saturating_add_signed(bound.offset)
            .saturating_mul(if may_have_new_vectors { MAX_INDEXING_GROWTH_FACTOR } else { 1 })
    }

    fn record_size_bound(&self, view: &View, max_logical_bytes: u64) {
        let mut bound = self.size_bound.lock();
        *bound = bound.min(SizeBound {
            generation: Reverse(view.snapshot.get_schema().get_drop_generation()),
            offset: max_logical_bytes as i64 - view.record_bytes as i64,
        });
    }

    pub(super) fn check_storage_quota(
        &self,
        state: &HeadState,
        request: &CommitRequest,
        record: &[u8],
        growth: Option<Growth>,
    ) -> StorageVerdict {
        let Some(quota) = self.find_quota_to_check(state, request, record) else {
            return StorageVerdict::Fits;
        };
        let Some(growth @ Growth { record_bytes, old_bytes, new_bytes }) = growth else {
            return StorageVerdict::Unmeasured;
        };
        if growth.exceeds_quota(quota) {
            let message = format!(
                "the commit would raise the tenant's size from {old_bytes} to {new_bytes} bytes, \
                 above its quota logical_bytes of {quota}"
            );
            StorageVerdict::Exceeds(
                ApiError::limit_exceeded(message).with_detail("quota", "logical_bytes"),
            )
        } else if record_bytes == state.get_record_bytes() {
            StorageVerdict::Fits
        } else {
            // A later record may have removed what this one replaces.
            StorageVerdict::Unmeasured
        }
    }

    /// Measures the head in a task of `class`. Returns `None` if the new upper bound admits `record`.
    pub(super) async fn measure_growth(
        self: &Arc<Self>,
        record: Bytes,
        quota: u64,
        class: Class,
    ) -> Result<Option<Growth>> {
        self.scope.admit_task(class, TaskSize::Unbounded)?;
        let sequencer = self.clone();
        let measure = async move {
            let (view, _) = sequencer.fork_head().await?;
            let mut old_bytes = 0;
            for precision in [SizePrecision::UpperBound, SizePrecision::Exact] {
                old_bytes = view.snapshot.measure_usage_with(precision).await?.logical_bytes;
                sequencer.record_size_bound(&view, old_bytes);
                if sequencer.compute_max_size(&sequencer.head.lock_state(), &record) <= quota {
                    return Ok(None);
                }
            }
            let (record_bytes, position) = (view.record_bytes, view.get_position().next());
            let view = view.apply_records(&[(position, record)]).await?;
            let usage = view.snapshot.measure_usage_with(SizePrecision::Exact).await?;
            Ok(Some(Growth { record_bytes, old_bytes, new_bytes: usage.logical_bytes }))
        };
        run_in_class(
            Class::Commit,
            self.scope.spawn_request_task(class, TaskSize::Unbounded, measure),
        )
        .await
    }

    /// If only a measurement admits the bulk patch in `record`, makes it and stores its result. That
    /// precedes the append, so a successor does not find the record without the sizes.
    pub(super) async fn store_patch_sizes(
        self: &Arc<Self>,
        request: &CommitRequest,
        record: &Bytes,
    ) -> Result<()> {
        let quota = self.find_quota_to_check(&self.head.lock_state(), request, record);
        let Some(quota) = quota else { return Ok(()) };
        if has_bulk_patch(record) {
            let growth = self.measure_growth(record.clone(), quota, Class::Commit).await?;
            if !growth.is_some_and(|growth| growth.exceeds_quota(quota))
                && self.replica.get_view().snapshot.has_unstored_field_sizes()
            {
                self.maintenance.store_field_sizes().await?;
            }
        }
        Ok(())
    }

    /// Measures the bulk patches that the upper bound has admitted, before a commit has to wait for
    /// that. `record` is the last one of `state`.
    pub(super) fn start_patch_measurement_if_due(
        self: &Arc<Self>,
        state: &HeadState,
        record: &[u8],
        is_request: bool,
    ) {
        if state.get_schema().get_setting(SettingKey::LogicalBytes).is_none() {
            return;
        }
        // A schema record may set the quota after patches.
        if !is_request || has_bulk_patch(record) {
            self.has_new_patches.store(true, Relaxed);
        }
        if self.has_new_patches.load(Relaxed)
            && self.may_exceed_percentage(state, MEASUREMENT_START_PERCENT)
        {
            self.has_new_patches.store(false, Relaxed);
            self.measurement_job.start_or_repeat(self, |sequencer| async move {
                let measure = sequencer.clone().measure_patches();
                let task = sequencer.scope.spawn_task(Class::Checkpoint, measure).abort_on_drop();
                verify_corruption(&sequencer.log, task.await).await
            });
        }
    }

    fn may_exceed_percentage(&self, state: &HeadState, percentage: u64) -> bool {
        let quota = state.get_schema().get_setting(SettingKey::LogicalBytes);
        let max_bytes = self.compute_max_size(state, &[]);
        quota.is_some_and(|quota| max_bytes > quota / 100 * percentage)
    }

    async fn measure_patches(self: Arc<Self>) -> Result<()> {
        self.log.wait_confirmed(self.log.get_last_position()).await?;
        let view = self.replica.apply_confirmed().await?;
        if !view.snapshot.has_patched_rows() {
            return Ok(());
        }
        let usage = view.snapshot.measure_usage_with(SizePrecision::UpperBound).await?;
        self.record_size_bound(&view, usage.logical_bytes);
        if self.may_exceed_percentage(&self.head.lock_state(), MEASUREMENT_END_PERCENT) {
            view.snapshot.measure_patched_fields().await?;
        } else {
            self.has_new_patches.store(true, Relaxed);
        }
        // Sizes that only this owner knows may be what lowers its bound.
        self.maintenance.store_field_sizes().await
    }
}
