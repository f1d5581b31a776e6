//! Changes a tenant's settings.
//!
//! The settings are stored in the schema, so the same record and checkpoint make them durable.

use std::{sync::Arc, time::Duration};

use lantern_api::{
    ApiError, Outcome, Position, Quotas, SettingKey, SettingsUpdate, TenantSettings,
};
use lantern_run::{RunError, TenantSchema};
use lantern_scheduler::Class;

use super::{Sequencer, quota_copy::QuotaCopy};
use crate::error::{Result, report_unknown_outcome};

/// Keeps the check of the [`QuotaCopy`] out of a takeover.
const QUOTA_COPY_REPAIR_DELAY: Duration = Duration::from_secs(30);

impl Sequencer {
    /// Returns the position before which a purge that began in `generation` erases the history. A
    /// late copy gets the position of the first, and so erases nothing newer.
    pub async fn sequence_purge(self: &Arc<Self>, generation: u64) -> Result<Position> {
        let position = {
            let _guard = self.append_gate.lock_shared().await;
            let mut state = self.head.lock_state();
            let change = (SettingKey::PurgePosition, Some(state.get_position().next().0));
            if let Some(schema) = state.get_schema().change_settings(&[change], generation) {
                self.append_schema(&mut state, &schema)?;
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
            let _guard = self.append_gate.lock_shared().await;
            let mut state = self.head.lock_state();
            let new_schema = state.get_schema().change_settings(&update.list_changes(), generation);
            if let Some(schema) = &new_schema {
                self.append_schema(&mut state, schema)?;
            }
            (state.get_schema_position(), get_settings(state.get_schema()), new_schema.is_some())
        };
        match is_appended {
            true => self.log.wait_confirmed(position).await.map_err(report_unknown_outcome)?,
            false => self.confirm_head(position).await?,
        }
        if update.quotas.is_some() {
            let result = self.write_quota_copy(position, settings.quotas).await;
            result.map_err(|error| ApiError::from(error).with_outcome(Outcome::Unknown))?;
        }
        Ok(settings)
    }

    /// Copies the quotas that an earlier release, a backup or an interrupted request has set.
    pub fn start_quota_copy_repair(self: &Arc<Self>) {
        let quotas = get_settings(self.head.lock_state().get_schema()).quotas;
        if quotas == Quotas::default() {
            return;
        }
        let (sequencer, position) = (self.clone(), self.log.get_confirmed_position());
        self.scope.spawn_task(Class::Log, async move {
            tokio::time::sleep(QUOTA_COPY_REPAIR_DELAY).await;
            if let Err(error) = sequencer.write_quota_copy(position, quotas).await {
                sequencer.scope.report_failure("QuotaCopy", &error.into());
            }
            Ok(())
        });
    }

    async fn write_quota_copy(&self, position: Position, quotas: Quotas) -> Result<(), RunError> {
        let bucket = self.scope.get_context().store.cache.get_bucket();
        QuotaCopy { position, quotas }.write_object(bucket, self.scope.get_tenant()).await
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
