//! Changes a tenant's settings, and holds its commits to the storage quota.
//!
//! The settings are stored in the schema, so the same record and checkpoint make them durable.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{
    ApiError, CommitRequest, Operation, Position, Quotas, SettingKey, SettingsUpdate,
    TenantSettings,
};
use lantern_run::TenantSchema;
use lantern_scheduler::{Class, CriticalSection, TaskSize};

use super::Sequencer;
use crate::{
    error::{Result, report_unknown_outcome},
    head::HeadState,
    record::encode_schema_record,
    record::measure_expanded_record,
};

/// The tenant's logical size with and without one more record.
pub(super) struct Growth {
    /// `State::record_bytes` at the head that was measured.
    record_bytes: u64,
    old_bytes: u64,
    new_bytes: u64,
}

pub(super) enum StorageVerdict {
    Fits,
    /// The record needs a newer [`Growth`].
    Unmeasured,
    Exceeds(ApiError),
}

impl Sequencer {
    /// Compares the size after `record`, which holds the effects of `request`, with the quota. An
    /// upper bound decides all commits that are not near it.
    pub(super) fn check_storage_quota(
        &self,
        state: &HeadState,
        request: &CommitRequest,
        record: &[u8],
        growth: Option<Growth>,
    ) -> StorageVerdict {
        use Operation::{Delete, DeleteEdges, DeleteWhere};
        let Some(quota) = state.get_schema().get_setting(SettingKey::LogicalBytes) else {
            return StorageVerdict::Fits;
        };
        let view = self.replica.get_view();
        let unapplied_bytes =
            state.get_record_bytes() - view.record_bytes + measure_expanded_record(record);
        if view.snapshot.get_max_logical_bytes() + unapplied_bytes <= quota
            || request
                .operations
                .iter()
                .all(|operation| matches!(operation, Delete(_) | DeleteWhere(_) | DeleteEdges(_)))
        {
            return StorageVerdict::Fits;
        }
        let Some(Growth { record_bytes, old_bytes, new_bytes }) = growth else {
            return StorageVerdict::Unmeasured;
        };
        if new_bytes <= old_bytes || new_bytes + (state.get_record_bytes() - record_bytes) <= quota
        {
            StorageVerdict::Fits
        } else if new_bytes <= quota {
            StorageVerdict::Unmeasured
        } else {
            let message = format!(
                "the commit would raise the tenant's size from {old_bytes} to {new_bytes} bytes, \
                 above its quota logical_bytes of {quota}"
            );
            StorageVerdict::Exceeds(
                ApiError::limit_exceeded(message).with_detail("quota", "logical_bytes"),
            )
        }
    }

    /// Applies `record` to a private copy of the head, in a task of `class`.
    pub(super) async fn measure_growth(
        self: &Arc<Self>,
        record: Bytes,
        class: Class,
    ) -> Result<Growth> {
        self.scope.admit_task(class, TaskSize::Unbounded)?;
        let sequencer = self.clone();
        let measure = async move {
            let (view, _) = sequencer.fork_head().await?;
            let (record_bytes, position) = (view.record_bytes, view.get_position().next());
            let old_bytes = view.snapshot.measure_usage().await?.logical_bytes;
            let view = view.apply_records(&[(position, record)]).await?;
            let new_bytes = view.snapshot.measure_usage().await?.logical_bytes;
            Ok(Growth { record_bytes, old_bytes, new_bytes })
        };
        self.scope.spawn_request_task(class, TaskSize::Unbounded, measure).await
    }

    /// Returns the position before which a purge that began in `generation` erases the history. A
    /// late copy gets the position of the first, and so erases nothing newer.
    pub async fn sequence_purge(self: &Arc<Self>, generation: u64) -> Result<Position> {
        let position = {
            let _guards = (CriticalSection::enter(), self.append_gate.read().await);
            let mut state = self.head.lock_state();
            let change = (SettingKey::PurgePosition, Some(state.get_position().next().0));
            if let Some(schema) = state.get_schema().change_settings(&[change], generation) {
                self.append_record(&mut state, encode_schema_record(&schema), None)?;
            }
            Position(state.get_schema().get_setting(SettingKey::PurgePosition).unwrap_or(0))
        };
        self.log.wait_confirmed(position).await.map_err(report_unknown_outcome)?;
        Ok(position)
    }

    pub async fn update_settings(
        self: &Arc<Self>,
        mut update: SettingsUpdate,
        generation: u64,
    ) -> Result<TenantSettings> {
        if let Some(seconds) = &mut update.retention_seconds {
            seconds.get_or_insert(self.scope.get_options().default_retention.as_secs());
        }
        let (position, settings, is_appended) = {
            let _guards = (CriticalSection::enter(), self.append_gate.read().await);
            let mut state = self.head.lock_state();
            let new_schema = state.get_schema().change_settings(&update.list_changes(), generation);
            if let Some(schema) = &new_schema {
                self.append_record(&mut state, encode_schema_record(schema), None)?;
            }
            (state.get_schema_position(), get_settings(state.get_schema()), new_schema.is_some())
        };
        match is_appended {
            true => self.log.wait_confirmed(position).await.map_err(report_unknown_outcome)?,
            false => self.confirm_head(position).await?,
        }
        Ok(settings)
    }
}

fn get_settings(schema: &TenantSchema) -> TenantSettings {
    let quotas = Quotas {
        commits_per_second: schema.get_setting(SettingKey::CommitsPerSecond),
        queries_per_second: schema.get_setting(SettingKey::QueriesPerSecond),
        logical_bytes: schema.get_setting(SettingKey::LogicalBytes),
    };
    TenantSettings { retention_seconds: schema.get_retention_ms() / 1000, quotas }
}
