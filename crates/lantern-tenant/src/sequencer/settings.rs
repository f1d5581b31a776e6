//! Changes a tenant's settings.
//!
//! The settings are stored in the schema, so the same record and checkpoint make them durable.

use std::sync::Arc;

use lantern_api::{Position, Quotas, SettingKey, SettingsUpdate, TenantSettings};
use lantern_run::TenantSchema;

use super::Sequencer;
use crate::{
    error::{Result, report_unknown_outcome},
    record::encode_schema_record,
};

impl Sequencer {
    /// Returns the position before which a purge that began in `generation` erases the history. A
    /// late copy gets the position of the first, and so erases nothing newer.
    pub async fn sequence_purge(self: &Arc<Self>, generation: u64) -> Result<Position> {
        let position = {
            let _guard = self.append_gate.lock_shared().await;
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
            let _guard = self.append_gate.lock_shared().await;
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
